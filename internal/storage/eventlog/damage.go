package eventlog

import (
	"errors"
	"fmt"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrShortened accompanies ErrCorrupt if only Options.SyncedSeq shows that the end of the log is damaged.
var ErrShortened = errors.New("its last events had been synced")

// findRecord returns the first valid record at or after offset that accept selects by its header, or nil.
func findRecord(file vfs.File, salt uint32, offset int64, accept func(header record, offset int64) bool) (record, int64, error) {
	for ; ; offset += scanBlockBytes {
		block, err := readAt(file, offset, scanBlockBytes+recordHeaderBytes)
		if err != nil || len(block) < recordHeaderBytes {
			return nil, 0, err
		}
		for start := 0; start+recordHeaderBytes <= len(block); start++ {
			candidate, recordOffset := record(block[start:]), offset+int64(start)
			if !accept(candidate, recordOffset) || !candidate.hasValidHeader(salt) {
				continue
			}
			// One checksum is too weak for the millions of offsets in the rest of a recycled file.
			if valid, err := readRecords(file, salt, recordOffset, 0); err != nil || len(valid) > 0 {
				return valid, recordOffset, err
			}
		}
	}
}

// checkTornTail returns ErrCorrupt if syncedSeq or a later record proves that the first invalid byte had been synced.
// Valid records alone prove nothing, because a power loss can keep any subset of the unsynced blocks.
func (s *segment) checkTornTail(file vfs.File, scan segmentScan, syncedSeq int64) error {
	proof, _, err := findRecord(file, scan.salt, scan.validBytes, func(header record, offset int64) bool {
		return header.syncedBytes() > scan.validBytes && header.syncedBytes() <= offset
	})
	switch {
	case err != nil:
		return err
	case proof != nil:
		return s.newCorruptionError(scan.validBytes)
	case scan.lastSeq < syncedSeq:
		return fmt.Errorf("%w, although %w", s.newCorruptionError(scan.validBytes), ErrShortened)
	}
	return nil
}

// discardPartialBatch shortens the scan of the segment after baseSeq to its last complete batch. See Options.EndsBatch.
func (scan *segmentScan) discardPartialBatch(file vfs.File, baseSeq int64, options Options) error {
	for len(scan.index) > 0 {
		start := scan.index[len(scan.index)-1].offset
		block, err := readAt(file, start, int(scan.validBytes-start))
		if err != nil {
			return err
		}
		scan.validBytes = start
		for offset := 0; offset < len(block); {
			next := record(block[offset:])
			if offset += next.size(); next.seq() <= options.SyncedSeq || options.EndsBatch(next.event()) {
				scan.lastSeq, scan.validBytes = next.seq(), start+int64(offset)
			}
		}
		if scan.validBytes > start {
			return nil
		}
		scan.index = scan.index[:len(scan.index)-1]
	}
	scan.lastSeq = baseSeq
	return nil
}

// skipDamage advances scan to the next valid record whose sequence number is at most lastSeq, if there is one.
func (scan *segmentScan) skipDamage(file vfs.File, lastSeq int64) (isFound bool, err error) {
	if scan.lastSeq >= lastSeq {
		return false, nil
	}
	next, offset, err := findRecord(file, scan.salt, scan.validBytes, func(header record, _ int64) bool {
		return header.seq() > scan.lastSeq && header.seq() <= lastSeq
	})
	if next == nil {
		return false, err
	}
	scan.index, scan.validBytes = append(scan.index, indexEntry{next.seq(), offset}), offset
	return true, nil
}

// FindSeqAfterDamage returns a later position for a cursor at afterSeq that has failed with ErrCorrupt. It skips the
// unreadable events, and few others. That cursor can fail again.
func (l *Log) FindSeqAfterDamage(afterSeq int64) int64 {
	damaged, err := l.findSegment(afterSeq)
	if err != nil {
		return l.TrimmedSeq()
	}
	_ = l.loadSegment(damaged, true) // A segment without an index is skipped as a whole.
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if next := sort.Search(len(damaged.index), func(i int) bool { return damaged.index[i].seq > afterSeq+1 }); next < len(damaged.index) {
		return damaged.index[next].seq - 1
	}
	return damaged.lastSeq
}

// limitResumption returns the argument of segment.scan for a segment that is known to be synced up to syncedSeq.
func (l *Log) limitResumption(syncedSeq int64) int64 {
	if l.options.ToleratesDamage {
		return syncedSeq
	}
	return 0
}
