package eventlog

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// TrimThrough removes the sealed segments whose events are all at or below seq.
func (l *Log) TrimThrough(seq int64) error {
	if l.options.BeforeTrim != nil {
		if err := l.options.BeforeTrim(seq); err != nil {
			return err
		}
	}
	l.trimMutex.Lock()
	defer l.trimMutex.Unlock()
	l.mutex.Lock()
	count := 0
	for count < len(l.segments)-1 && l.segments[count].lastSeq <= min(seq, l.sealedSeq) {
		count++
	}
	obsolete := slices.Clone(l.segments[:count])
	l.segments = slices.Delete(l.segments, 0, count)
	l.mutex.Unlock()
	return l.removeFiles(obsolete)
}

// TrimOldest removes the spares and the oldest segment, unless that is unsealed or unpublished. It reports whether it removed a segment.
func (l *Log) TrimOldest() (isTrimmed bool, err error) {
	l.mutex.Lock()
	seq := l.segments[0].lastSeq
	isTrimmed = len(l.segments) > 1 && seq <= min(l.publishedSeq, l.sealedSeq)
	l.mutex.Unlock()
	if isTrimmed {
		err = l.TrimThrough(seq)
	}
	return isTrimmed, errors.Join(err, l.RemoveSpares())
}

// LimitRetention replaces RetentionBytes while byteCount is lower. Zero removes the limit.
func (l *Log) LimitRetention(byteCount int64) { l.retentionLimit.Store(byteCount) }

func (l *Log) getRetentionBytes() int64 {
	if limit := l.retentionLimit.Load(); limit > 0 && (limit < l.options.RetentionBytes || l.options.RetentionBytes == 0) {
		return limit
	}
	return l.options.RetentionBytes
}

func (l *Log) applyRetention() error {
	if seq := l.findExpiredSeq(l.getRetentionBytes(), l.options.RetentionAge); seq > 0 {
		return l.TrimThrough(seq)
	}
	return nil
}

// GetExpiringSeq returns the sequence number through which the log would be trimmed with half of RetentionBytes and RetentionAge, or zero.
func (l *Log) GetExpiringSeq() int64 {
	return l.findExpiredSeq((l.getRetentionBytes()+1)/2, l.options.RetentionAge/2)
}

// findExpiredSeq returns the last sequence number of the newest published segment outside retentionBytes or retentionAge, or zero.
func (l *Log) findExpiredSeq(retentionBytes int64, retentionAge time.Duration) int64 {
	if retentionBytes == 0 && retentionAge == 0 {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var expiredSeq int64
	newerBytes := l.sumSegmentBytes()
	for _, sealed := range l.segments[:len(l.segments)-1] {
		newerBytes -= sealed.size
		exceedsBytes := retentionBytes > 0 && newerBytes >= retentionBytes
		if sealed.lastSeq > min(l.publishedSeq, l.sealedSeq) || !exceedsBytes && !l.exceedsAge(sealed, retentionAge) {
			break
		}
		expiredSeq = sealed.lastSeq
	}
	return expiredSeq
}

// removeFiles syncs each removal, oldest first, so that a crash cannot leave a gap between segments.
func (l *Log) removeFiles(segments []*segment) error {
	for _, obsolete := range segments {
		if err := l.removeFile(obsolete); err != nil {
			return fmt.Errorf("trim log: %w", err)
		}
	}
	return nil
}

// removeFile keeps a full file as a spare, unless there are enough or its events must not outlive RetentionAge.
// It requires trimMutex.
func (l *Log) removeFile(obsolete *segment) error {
	fs := l.options.FS
	l.mutex.Lock()
	isExpired := l.exceedsAge(obsolete, l.options.RetentionAge)
	isKept := len(l.sparePaths) < l.options.SpareSegments && obsolete.size >= l.options.SegmentBytes && !isExpired
	l.mutex.Unlock()
	if !isKept {
		err := fs.Remove(obsolete.path)
		if isExpired { // The spares are older still.
			err = errors.Join(err, l.RemoveSpares())
		}
		return errors.Join(err, durable.SyncDirectory(fs, l.options.Dir))
	}
	sparePath := strings.TrimSuffix(obsolete.path, segmentSuffix) + spareSuffix
	if err := errors.Join(fs.Rename(obsolete.path, sparePath), durable.SyncDirectory(fs, l.options.Dir)); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sparePaths = append(l.sparePaths, sparePath)
	return nil
}

// RemoveSpares removes the trimmed files that were kept to be overwritten.
func (l *Log) RemoveSpares() (err error) {
	for path := l.takeSpare(); path != ""; path = l.takeSpare() {
		err = errors.Join(err, l.options.FS.Remove(path))
	}
	return err
}

// takeSpare returns the path of the oldest spare file, or "".
func (l *Log) takeSpare() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.sparePaths) == 0 {
		return ""
	}
	path := l.sparePaths[0]
	l.sparePaths = l.sparePaths[1:]
	return path
}

// exceedsAge requires mutex.
func (l *Log) exceedsAge(sealed *segment, retentionAge time.Duration) bool {
	return retentionAge > 0 && time.Since(sealed.modifiedAt) > retentionAge
}

// SegmentAge says that the events up to LastSeq are at least as old as Age.
type SegmentAge struct {
	LastSeq int64         `json:"lastSeq"`
	Age     time.Duration `json:"age"`
}

// ListSegmentAges returns what a copy of the log needs for Backdate, oldest first. It is empty without RetentionAge.
func (l *Log) ListSegmentAges() (ages []SegmentAge) {
	if l.options.RetentionAge == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, sealed := range l.segments[:len(l.segments)-1] {
		ages = append(ages, SegmentAge{LastSeq: sealed.lastSeq, Age: max(time.Since(sealed.modifiedAt), 0)})
	}
	return append(ages, SegmentAge{LastSeq: l.active.lastSeq})
}

// Backdate makes RetentionAge count from appendedAt at the latest for the events up to lastSeq, and syncs them.
// Call it before a later event is appended.
func (l *Log) Backdate(lastSeq int64, appendedAt time.Time) error {
	if l.AppendedSeq() <= lastSeq {
		l.SealSegment()
	}
	if err := l.Sync(); err != nil {
		return err
	}
	l.trimMutex.Lock()
	defer l.trimMutex.Unlock()
	var paths []string
	l.mutex.Lock()
	for _, sealed := range l.segments[:len(l.segments)-1] {
		if sealed.lastSeq <= min(lastSeq, l.sealedSeq) && sealed.modifiedAt.After(appendedAt) {
			sealed.modifiedAt, paths = appendedAt, append(paths, sealed.path)
		}
	}
	l.mutex.Unlock()
	for _, path := range paths {
		if err := l.setFileTime(path, appendedAt); err != nil {
			return err
		}
	}
	return nil
}

// setFileTime sets the time from which the next process counts the age of a segment.
func (l *Log) setFileTime(path string, modifiedAt time.Time) error {
	if vfs.Root(l.options.FS) != vfs.Default { // vfs has no such operation.
		return nil
	}
	return os.Chtimes(path, time.Time{}, modifiedAt)
}
