package logarchive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/platform/archive"
)

// maxDecisionDelay exceeds the time from a prepared command to the release that acknowledges it.
const maxDecisionDelay = 5 * time.Minute

// PointInTime describes a restore that has given up entries of the archive.
type PointInTime struct {
	Incarnation uint64 `json:"incarnation"`
	// FirstSegment has, or precedes, the first entry that was given up, and the prepared commands that were undecided then.
	FirstSegment uint64 `json:"firstSegment"`
	// CancelsPrepared means that the parent's log continues, so those commands had not been applied at the chosen time.
	CancelsPrepared bool `json:"cancelsPrepared,omitempty"`
}

// ErrUnknownChanges means that the archive cannot show everything that a restore has given up.
var ErrUnknownChanges = errors.New("the log that a restore has given up is incomplete")

// findCanceledIndex returns the index up to which the present history drops the prepared commands that it has not applied.
// A restore that was never started has not archived that decision, so later restores repeat it.
func (m *Manifest) findCanceledIndex() (index uint64) {
	for _, timeline := range m.listAncestry(time.Time{}) {
		if timeline.PointInTime.CancelsPrepared {
			index = timeline.Start.ID.Index
		}
	}
	return index
}

// findLastPointInTime returns the restore to a point in time that the present history has not continued by any entry, or the zero value.
func (m *Manifest) findLastPointInTime() Timeline {
	for _, timeline := range slices.Backward(m.listAncestry(time.Time{})) {
		if timeline.Start.ID == m.getLastTimeline().Start.ID && timeline.PointInTime.Incarnation != 0 {
			return timeline
		}
	}
	return Timeline{}
}

// ReadGivenUpEntries passes visit what the restores to a point in time after an incarnation have given up, in every
// timeline, after the last entries that they have kept. An entry can be passed twice. After ErrUnknownChanges, a repetition
// has the same result.
func (l *Log) ReadGivenUpEntries(ctx context.Context, afterIncarnation uint64, visit func(entry *raftpb.Entry, isKept bool) error) error {
	manifest, err := l.FetchManifest(ctx)
	if err != nil {
		return err
	}
	var number, endNumber uint64
	ancestry, lastKeptIndexes := manifest.listAncestry(time.Time{}), make(map[uint64]uint64)
	for _, timeline := range ancestry {
		if lastKeptIndexes[timeline.Parent] = timeline.Start.ID.Index; timeline.PointInTime.Incarnation > afterIncarnation {
			number, endNumber = cmp.Or(number, timeline.PointInTime.FirstSegment), timeline.Start.Segment
		}
	}
	if number == 0 && len(ancestry) > 1 { // An earlier release has not marked its restore, so any timeline may be that one.
		if index := slices.IndexFunc(manifest.Snapshots, func(snapshot Snapshot) bool { return snapshot.Timeline == ancestry[0].Number }); index >= 0 {
			number, endNumber = manifest.Snapshots[index].Segment, manifest.getLastTimeline().Start.Segment
		}
	}
	if number == 0 || slices.ContainsFunc(manifest.Timelines, func(timeline Timeline) bool {
		return timeline.Parent == 0 && timeline.Start.Segment > number && timeline.Start.Segment <= endNumber
	}) {
		return ErrUnknownChanges
	}
	for content, err := range l.iterateSegments(ctx, number, endNumber) {
		if errors.Is(err, archive.ErrDamaged) {
			return fmt.Errorf("%w: %w", ErrUnknownChanges, err)
		} else if err != nil {
			return err
		}
		var lastKeptIndex uint64
		for _, timeline := range manifest.Timelines {
			if timeline.Start.Segment <= number {
				lastKeptIndex = lastKeptIndexes[timeline.Number]
			}
		}
		for _, entry := range content.entries {
			if err := visit(entry, entry.GetIndex() <= lastKeptIndex); err != nil {
				return err
			}
		}
		number++
	}
	return nil
}
