package identity

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"strconv"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/storage/store"
)

// A replica that keeps the log of a directory without checkpoints stores unsigned blocks, so that other nodes need not read
// that directory at its rate limit. Its sequence numbers can skip, so a block names the entry that precedes it.

func makeUnsignedBlockKey(lastSeq int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixUnsignedBlock}, uint64(lastSeq))
}

// encodeUnsignedBlocks returns the blocks of the entries that follow afterSeq, by their last sequence number.
func encodeUnsignedBlocks(afterSeq int64, entries []logEntry) map[int64][]byte {
	blocks := make(map[int64][]byte)
	for chunk := range slices.Chunk(entries, plc.MaxExportCount) {
		content := append(strconv.AppendInt(nil, afterSeq, 10), 0)
		for index := range chunk {
			content = append(append(content, chunk[index].line...), '\n')
		}
		afterSeq = chunk[len(chunk)-1].Seq
		blocks[afterSeq] = plc.Compress(content)
	}
	return blocks
}

// readUnsignedPage answers a request as the directory did.
func (d *database) readUnsignedPage(request plc.ExportRequest) (page plc.ExportPage, err error) {
	count, nextAfterSeq, headSeq := min(request.Count, plc.MaxExportCount), request.After, d.getAnchor().Seq
	bounds := &pebble.IterOptions{LowerBound: makeUnsignedBlockKey(request.After + 1), UpperBound: []byte{prefixUnsignedBlock + 1}}
	err = store.Scan(d.pebble, bounds, func(key, value []byte) error {
		header, lines, err := decodeBlock(value)
		if err != nil {
			return err
		}
		afterSeq, err := strconv.ParseInt(string(header), 10, 64)
		if err != nil || afterSeq > nextAfterSeq || len(page.Lines) >= count {
			return cmp.Or(err, store.ErrStopScan)
		}
		if afterSeq < request.After {
			if lines, err = skipLines(lines, request.After); err != nil {
				return err
			}
		}
		page.Lines, nextAfterSeq = append(page.Lines, lines...), int64(binary.BigEndian.Uint64(key[1:]))
		return nil
	})
	if err == nil && len(page.Lines) < count && nextAfterSeq < headSeq { // A short page would claim that the log ends here.
		err = fmt.Errorf("%w: an earlier release has merged those after seq %d", errBlockMissing, nextAfterSeq)
	}
	page.Lines = page.Lines[:min(len(page.Lines), count)]
	return page, err
}

// skipLines returns the lines whose sequence numbers exceed afterSeq.
func skipLines(lines [][]byte, afterSeq int64) ([][]byte, error) {
	entries := make([]logEntry, len(lines))
	if err := decodeLines(entries, lines); err != nil {
		return nil, err
	}
	return lines[sort.Search(len(entries), func(index int) bool { return entries[index].Seq > afterSeq }):], nil
}
