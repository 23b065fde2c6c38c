package eventlog

import (
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/store"
)

// TrimThrough removes the sealed segments whose events are all at or below seq.
func (l *Log) TrimThrough(seq int64) error {
	l.trimMutex.Lock()
	defer l.trimMutex.Unlock()
	l.mutex.Lock()
	count := 0
	for count < len(l.segments)-1 && l.segments[count].lastSeq <= seq {
		count++
	}
	obsolete := slices.Clone(l.segments[:count])
	l.segments = slices.Delete(l.segments, 0, count)
	l.mutex.Unlock()
	return l.removeFiles(obsolete)
}

func (l *Log) applyRetention() error {
	if seq := l.findExpiredSeq(); seq > 0 {
		return l.TrimThrough(seq)
	}
	return nil
}

// findExpiredSeq returns the last sequence number of the newest published segment outside retention, or zero.
func (l *Log) findExpiredSeq() int64 {
	if l.options.RetentionBytes == 0 && l.options.RetentionAge == 0 {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var expiredSeq int64
	newerBytes := l.sumSegmentBytes()
	for _, sealed := range l.segments[:len(l.segments)-1] {
		newerBytes -= sealed.size
		exceedsBytes := l.options.RetentionBytes > 0 && newerBytes >= l.options.RetentionBytes
		exceedsAge := l.options.RetentionAge > 0 && time.Since(sealed.modifiedAt) > l.options.RetentionAge
		if sealed.lastSeq > l.publishedSeq || !exceedsBytes && !exceedsAge {
			break
		}
		expiredSeq = sealed.lastSeq
	}
	return expiredSeq
}

// removeFiles syncs each removal, oldest first, so that a crash cannot leave a gap between segments.
func (l *Log) removeFiles(segments []*segment) error {
	for _, obsolete := range segments {
		if err := l.options.FS.Remove(obsolete.path); err != nil {
			return fmt.Errorf("trim log: %w", err)
		}
		if err := store.SyncDirectory(l.options.FS, l.options.Dir); err != nil {
			return err
		}
	}
	return nil
}
