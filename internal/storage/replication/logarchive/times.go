package logarchive

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A segment has the time at which its uploader applied each entry, which is too late for one that an earlier process has
// acknowledged. So a leader also writes its time into the log, before each batch of proposals.

// EntryCancel is the type of an entry that drops the prepared commands up to an index. One with the index 0 drops none, so
// every release that has an archive applies it as a no-op, and it can carry the time.
const EntryCancel raftpb.EntryType = 20

// NewTimeEntry returns the entry that gives the following ones of its term a time.
func NewTimeEntry(now time.Time) *raftpb.Entry {
	return &raftpb.Entry{Type: EntryCancel.Enum(), Data: binary.BigEndian.AppendUint64(make([]byte, 8, 16), uint64(now.UnixMicro()))}
}

// logClock follows the time entries of a log.
type logClock struct {
	term uint64
	time time.Time
}

// readTime returns the time of the entry at an index of content, or false for one that changes nothing. It must get every entry in order.
func (c *logClock) readTime(content *segment, index int) (_ time.Time, hasEffect bool) {
	entry := content.entries[index]
	data := entry.GetData()
	if entry.GetType() == EntryCancel && len(data) == 16 {
		c.term, c.time = entry.GetTerm(), time.UnixMicro(int64(binary.BigEndian.Uint64(data[8:])))
		return c.time, false
	}
	if c.term == entry.GetTerm() {
		return c.time, len(data) > 0
	}
	return time.UnixMicro(content.timesMicros[index]), len(data) > 0
}
