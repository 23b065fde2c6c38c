package identity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/storage/store"
)

// A block is a stored run of export lines, with the checkpoint at its end. A mirror that keeps the log stores all of
// them, and any other the newest, which it returns to a directory that has lost them.

const (
	minRetainedEntries = 1000
	// maxCopyPageBytes ends a page of the copy after the block that reaches it.
	maxCopyPageBytes = 8 << 20
)

var errBlockMissing = errors.New("the copy of the log lacks entries")

func makeBlockKey(lastSeq int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixBlock}, uint64(lastSeq))
}

// encodeBlock returns the block of the longest suffix of entries that has no gap and at most maxCount entries.
func encodeBlock(entries []logEntry, checkpoint plc.Checkpoint, maxCount int) []byte {
	start := max(0, len(entries)-maxCount)
	for checkpoint.N-entries[start].Seq >= int64(len(entries)-start) {
		start++
	}
	text, _ := checkpoint.MarshalText() // It never fails.
	content := append(text, 0)
	for index := range entries[start:] {
		content = append(append(content, entries[start+index].line...), '\n')
	}
	return plc.Compress(content)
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
		if count > len(lines) || len(page.Lines)+count > plc.MaxSlotExportCount || pageBytes >= maxCopyPageBytes {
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
