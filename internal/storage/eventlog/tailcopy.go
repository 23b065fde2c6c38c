package eventlog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// With one copy, a commit that was damaged after its fsync looks like one that a crash interrupted. Options.SyncedSeq tells them
// apart, but costs a second fsync. CommitWithCopy instead writes a small commit twice under one fsync: at the end of the segment, and
// into one of two slots of a reserved record. Open restores the end from the slots.
//
// The slots alternate, so an interrupted commit leaves the copy of the previous one intact. They are used only after SyncedSeq covers an
// event that follows them, so damage that extends from a slot to the end, such as a truncation, is still reported.
// See journal/decisions/one-fsync-with-two-copies.md.
//
// A slot starts at a page boundary. Its fields, little-endian:
//
//	0  CRC-32C of the remaining fields, seeded with the segment's salt
//	4  offset of the commit in the segment
//	8  length of the commit
//	12 the commit's records
const (
	slotCount       = 2
	slotBytes       = 32 << 10
	slotHeaderBytes = 12
	// reservedBytes is the payload of the reserved record, with room for the alignment.
	reservedBytes = slotCount*slotBytes + pageBytes
	// minCommitsForSlots keeps the slots out of segments that get few commits.
	minCommitsForSlots = 8
)

// tailCopier is the state of the slots of the newest file. Its zero value has none.
type tailCopier struct {
	commitCount    int
	reservedOffset int64 // Of the reserved record.
	isUsable       bool
	nextSlot       int64
}

func getSlotOffset(reservedOffset, slot int64) int64 {
	return (reservedOffset+recordHeaderBytes+pageBytes-1)&^(pageBytes-1) + slot*slotBytes
}

// CommitWithCopy is Commit for the only copy of the events. Unless isCopied, the caller must durably store LastSeq, as the next
// Options.SyncedSeq, before it relies on them or calls again. Open then repairs or reports any damage to them.
func (l *Log) CommitWithCopy() (isCopied bool, err error) {
	seq := l.AppendedSeq()
	l.syncMutex.Lock()
	l.startSegmentIfDue()
	if isCopied, err = l.copyUnsynced(); err == nil {
		err = l.syncAppended()
	}
	if err == nil {
		l.prepareSlots()
	}
	l.syncMutex.Unlock()
	if err != nil {
		return false, err
	}
	l.Publish(seq)
	return isCopied, l.applyRetention()
}

// copyUnsynced writes the appended records to the next slot, if they fit. It requires syncMutex, as does prepareSlots.
func (l *Log) copyUnsynced() (isCopied bool, err error) {
	writer, copier := &l.writer, &l.writer.copier
	if !copier.isUsable || l.getFailure() != nil || l.UnsyncedBytes() > slotBytes-slotHeaderBytes {
		return false, nil
	}
	chunks, last := l.listUnwrittenChunks()
	if last != writer.segment {
		return false, nil
	}
	slot := append(l.slotBuffer[:0], make([]byte, slotHeaderBytes)...)
	for _, next := range chunks {
		if next.segment == last {
			slot = append(slot, next.data[max(writer.writtenBytes-next.offset, 0):]...)
		}
	}
	if l.slotBuffer = slot; len(slot) == slotHeaderBytes || len(slot) > slotBytes {
		return false, nil
	}
	binary.LittleEndian.PutUint32(slot[4:], uint32(writer.writtenBytes))
	binary.LittleEndian.PutUint32(slot[8:], uint32(len(slot)-slotHeaderBytes))
	binary.LittleEndian.PutUint32(slot, crc32.Update(last.salt, checksumTable, slot[4:]))
	_, err = writer.file.WriteAt(slot, getSlotOffset(copier.reservedOffset, copier.nextSlot))
	copier.nextSlot = (copier.nextSlot + 1) % slotCount
	return true, l.recordFailure(err)
}

// prepareSlots follows each commit. It appends the reserved record, and later allows its use.
func (l *Log) prepareSlots() {
	copier := &l.writer.copier
	if copier.reservedOffset != 0 {
		copier.isUsable = l.writer.writtenBytes > copier.reservedOffset+recordHeaderBytes+reservedBytes
		return
	}
	if copier.commitCount++; copier.commitCount < minCommitsForSlots {
		return
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.active == l.writer.segment && l.active.lastSeq > l.active.baseSeq && l.active.size+2*reservedBytes < l.options.SegmentBytes {
		copier.reservedOffset = l.active.size
		l.appendRecord(Event{Seq: l.active.lastSeq, Payload: padding[:reservedBytes]}, reservedMarker)
	}
}

// restoreTail rewrites the end of file from a slot that has its first invalid record, and reports whether there was one.
// It returns ErrCorrupt if a slot has only a later commit, which proves that the invalid record had been synced.
func (s *segment) restoreTail(file vfs.File, scan segmentScan) (isRestored bool, _ error) {
	var corruption error
	for index := int64(0); index < slotCount && scan.reservedOffset != 0; index++ {
		slot, err := readAt(file, getSlotOffset(scan.reservedOffset, index), slotBytes)
		if err != nil {
			return false, err
		}
		offset, records := decodeSlot(slot, scan.salt)
		switch {
		case offset > scan.validBytes:
			corruption = s.newCorruptionError(scan.validBytes)
		case offset+int64(len(records)) > scan.validBytes:
			_, err := file.WriteAt(records, offset)
			return err == nil, err
		}
	}
	return false, corruption
}

// decodeSlot returns zero and no records for a slot that is unused, torn or damaged.
func decodeSlot(slot []byte, salt uint32) (offset int64, records []byte) {
	if len(slot) < slotHeaderBytes {
		return 0, nil
	}
	end := slotHeaderBytes + int64(binary.LittleEndian.Uint32(slot[8:]))
	if end > int64(len(slot)) || binary.LittleEndian.Uint32(slot) != crc32.Update(salt, checksumTable, slot[4:end]) {
		return 0, nil
	}
	return int64(binary.LittleEndian.Uint32(slot[4:])), slot[slotHeaderBytes:end]
}

// scanAndRestore is scan for the last segment, which can end in a commit that only a slot has.
func (s *segment) scanAndRestore(file vfs.File, resumedThroughSeq int64) (segmentScan, error) {
	scan, err := s.scan(file, resumedThroughSeq)
	for restoredCount := 0; err == nil && restoredCount < slotCount; restoredCount++ {
		var isRestored bool
		if isRestored, err = s.restoreTail(file, scan); !isRestored {
			break
		}
		scan, err = s.scan(file, resumedThroughSeq)
	}
	return scan, err
}
