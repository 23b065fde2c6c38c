package identity

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/storage/store"
)

// A block is a stored run of export lines, with the checkpoint at its end. A replica that keeps the log stores all of
// them, and any other the newest, which it returns to a directory that has lost them. An entry that a filtered page
// omitted is stored as omittedLinePrefix and its leaf in hexadecimal.

const (
	maxRetainedEntries = 100_000
	// trimInterval is the number of entries after which the oldest blocks are removed.
	trimInterval      = 1000
	omittedLinePrefix = "#"
	// maxCopyPageBytes ends a page of the copy after the block that reaches it.
	maxCopyPageBytes = 8 << 20
)

var errBlockMissing = errors.New("the copy of the log lacks entries")

func makeBlockKey(lastSeq int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBlock}, uint64(lastSeq))
}

// encodeBlock returns the block of the last count entries of a signed page, omitted ones included.
func encodeBlock(page logPage, count int64) []byte {
	text, _ := page.checkpoint.MarshalText() // It never fails.
	content, entries := append(text, 0), page.entries
	for seq := page.checkpoint.N - count + 1; seq <= page.checkpoint.N; seq++ {
		for entries[0].Seq < seq {
			entries = entries[1:]
		}
		if entries[0].Seq == seq {
			content = append(content, entries[0].line...)
		} else {
			content = hex.AppendEncode(append(content, omittedLinePrefix...), page.leaves[int64(len(page.leaves))-1-(page.checkpoint.N-seq)][:])
		}
		content = append(content, '\n')
	}
	return plc.Compress(content)
}

func isOmittedLine(line []byte) bool {
	return bytes.HasPrefix(line, []byte(omittedLinePrefix))
}

// decodeStoredLines returns the entries that are not omitted, and the leaves of all.
func decodeStoredLines(lines [][]byte) (entries []logEntry, leaves []plc.Leaf, err error) {
	whole := slices.DeleteFunc(slices.Clone(lines), isOmittedLine)
	entries, leaves = make([]logEntry, len(whole)), make([]plc.Leaf, len(lines))
	if err := decodeLines(entries, whole); err != nil {
		return nil, nil, err
	}
	remaining := entries
	for index, line := range lines {
		if !isOmittedLine(line) {
			leaves[index], remaining = plc.NewLeaf(remaining[0].DID.Slot(), line), remaining[1:]
		} else if decoded, err := hex.DecodeString(string(line[len(omittedLinePrefix):])); err != nil || copy(leaves[index][:], decoded) != plc.LeafSize {
			return nil, nil, fmt.Errorf("stored leaf %.100q is invalid", line)
		}
	}
	return entries, leaves, nil
}

func decodeBlock(encoded []byte) (checkpointText []byte, lines [][]byte, err error) {
	content, err := plc.Decompress(encoded)
	checkpointText, joined, _ := bytes.Cut(content, []byte{0})
	return checkpointText, bytes.Split(bytes.TrimSuffix(joined, []byte("\n")), []byte("\n")), err
}

// readBlocks returns the stored entries after afterSeq, up to the end of some block. Its HeadSeq is that of the last
// signed entry.
func (d *database) readBlocks(afterSeq int64) (page plc.ExportPage, err error) {
	page.Checkpoint = d.getTree().Checkpoint
	if page.Linearizable, page.HeadSeq = true, page.Checkpoint.N; afterSeq >= page.HeadSeq {
		return page, nil
	}
	var checkpointText []byte
	var pageBytes int
	bounds := &pebble.IterOptions{LowerBound: makeBlockKey(afterSeq + 1), UpperBound: makeBlockKey(page.HeadSeq + 1)}
	err = store.Scan(d.pebble, bounds, func(key, value []byte) error {
		text, lines, err := decodeBlock(value)
		if err != nil {
			return err
		}
		count := int(int64(binary.BigEndian.Uint64(key[1:]))-afterSeq) - len(page.Lines)
		if count > len(lines) || len(page.Lines)+count > plc.MaxSlotExportCount || pageBytes >= maxCopyPageBytes ||
			slices.ContainsFunc(lines[len(lines)-count:], isOmittedLine) {
			return store.ErrStopScan
		}
		for _, line := range lines[len(lines)-count:] {
			page.Lines, pageBytes = append(page.Lines, line), pageBytes+len(line)
		}
		checkpointText = text
		return nil
	})
	if err == nil && len(page.Lines) == 0 {
		err = fmt.Errorf("%w: it has not read seq %d from the directory yet", errBlockMissing, afterSeq+1)
	}
	if err != nil {
		return page, err
	}
	return page, page.Checkpoint.UnmarshalText(checkpointText)
}

// readNewestBlocks returns the stored lines that lead up to lastSeq without a gap, about maxRetainedEntries at most, and
// the sequence number before each of their blocks, in descending order.
func (d *database) readNewestBlocks(lastSeq int64) (lines [][]byte, blockStarts []int64, err error) {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: makeBlockKey(0), UpperBound: makeBlockKey(lastSeq + 1)})
	if err != nil {
		return nil, nil, err
	}
	afterSeq := lastSeq
	for isValid := iterator.Last(); isValid && err == nil && len(lines) < maxRetainedEntries; isValid = iterator.Prev() {
		var blockLines [][]byte
		_, blockLines, err = decodeBlock(iterator.Value())
		endSeq := int64(binary.BigEndian.Uint64(iterator.Key()[1:]))
		if endSeq < afterSeq {
			break
		}
		if startSeq := endSeq - int64(len(blockLines)); startSeq < afterSeq {
			slices.Reverse(blockLines[:afterSeq-startSeq])
			lines, blockStarts, afterSeq = append(lines, blockLines[:afterSeq-startSeq]...), append(blockStarts, startSeq), startSeq
		}
	}
	slices.Reverse(lines)
	return lines, blockStarts, errors.Join(err, iterator.Close())
}

// findBlockStart returns the end of the last block that ends at or before seq, or seq if there is none.
func (d *database) findBlockStart(seq int64) (int64, error) {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: makeBlockKey(0), UpperBound: makeBlockKey(seq + 1)})
	if err != nil {
		return 0, err
	}
	if iterator.Last() {
		seq = int64(binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	return seq, iterator.Close()
}

// writeBlock durably stores a whole page in place of the blocks that end within it.
func (d *database) writeBlock(afterSeq int64, page logPage) error {
	batch := d.pebble.NewBatch()
	defer batch.Close()
	key := makeBlockKey(page.checkpoint.N)
	err := errors.Join(batch.DeleteRange(makeBlockKey(afterSeq+1), key, nil), batch.Set(key, encodeBlock(page, int64(len(page.entries))), nil))
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}
