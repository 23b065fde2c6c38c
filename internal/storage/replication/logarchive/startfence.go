package logarchive

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/archive"
)

// Disks that have the log's end may still be old copies, and an upload of the history that they lack may be in flight. That
// upload is for the next segment, because a writer sends one at a time. So a start without a proof takes that segment before
// it writes an entry of its own: either the upload is refused, or the start sees it and restores.

// entryStartFence is the type of the only entry of such a segment. The entry has the ID of the last archived one, so every
// reader skips it, also one of an earlier release.
const entryStartFence raftpb.EntryType = 255

func (s *segment) isStartFence() bool {
	return len(s.entries) == 1 && s.entries[0].GetType() == entryStartFence
}

// WriteStartFence returns nil if end, which is from FindEnd for manifest, is still the end of the log, and no earlier
// upload can extend it. It returns ErrChanged if another segment has arrived, or if its own response was lost.
func (l *Log) WriteStartFence(ctx context.Context, manifest *Manifest, end End) error {
	if end.IsFenced { // A segment would reopen the timeline that a restore has closed.
		return nil
	}
	err := l.createSegment(ctx, end.Segment, &segment{
		incarnation: manifest.Incarnation, offset: end.Offset, timesMicros: []int64{l.now().UnixMicro()},
		entries: []*raftpb.Entry{{Term: &end.ID.Term, Index: &end.ID.Index, Type: entryStartFence.Enum()}},
	})
	if errors.Is(err, archive.ErrExists) {
		return fmt.Errorf("%w: segment %d exists", ErrChanged, end.Segment)
	}
	return err
}
