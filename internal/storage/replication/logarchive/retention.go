package logarchive

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// snapshotsPerRetention bounds the snapshots that are kept besides the newest two.
	snapshotsPerRetention = 8
	// logBytesPerSnapshotByte trades the CPU time of snapshots against the log that a restore replays.
	logBytesPerSnapshotByte = 4
)

// isSnapshotDue reports whether the log up to end has outgrown the last snapshot, or may hold old deleted data.
func (m *Manifest) isSnapshotDue(end Position, now time.Time, options Options) bool {
	last := m.ListSnapshots(time.Time{})[0]
	age := now.Sub(last.TakenAt).Abs() // The clock may have been wrong.
	return end.Offset-last.Offset > max(logBytesPerSnapshotByte*last.SizeBytes, options.MinLogBytes) ||
		age >= options.Retention/2 && (end.ID != last.ID || last.HasEarlierData)
}

// applyRetention drops the snapshots and timelines that no restore to a time within retention needs, and reports
// whether there were any.
func (m *Manifest) applyRetention(now time.Time, retention time.Duration) bool {
	usable := m.ListSnapshots(time.Time{})
	oldestIndex := 0
	for index, snapshot := range m.Snapshots {
		// After a restore to a time, later snapshots can be of the abandoned timeline.
		if now.Sub(snapshot.TakenAt) >= retention && slices.ContainsFunc(usable, func(other Snapshot) bool { return other.Number == snapshot.Number }) {
			oldestIndex = index
		}
	}
	kept := []Snapshot{m.Snapshots[oldestIndex]}
	for index := oldestIndex + 1; index < len(m.Snapshots); index++ {
		snapshot, previous := m.Snapshots[index], kept[len(kept)-1]
		isNeeded := index >= len(m.Snapshots)-2 || snapshot.Timeline != previous.Timeline || len(usable) > 0 && snapshot.Number == usable[0].Number
		if isNeeded || snapshot.TakenAt.Sub(previous.TakenAt).Abs() >= retention/snapshotsPerRetention {
			kept = append(kept, snapshot)
		}
	}
	isChanged := len(kept) < len(m.Snapshots)
	m.Snapshots = kept
	m.Timelines = slices.DeleteFunc(slices.Clone(m.Timelines), func(timeline Timeline) bool { return timeline.Number < kept[0].Timeline })
	return isChanged
}

// deleteGarbage deletes the objects that neither manifest nor any later one refers to.
func (l *Log) deleteGarbage(ctx context.Context, manifest *Manifest) error {
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentReads / 4)
	deleteObjects := func(prefix string, endNumber uint64, isKept func(name string) bool) error {
		for object, err := range l.archive.ListObjects(ctx, prefix, "") {
			number := parseNumber(prefix, object.Name)
			if err != nil || number >= endNumber {
				return err
			}
			if number > 0 && !isKept(object.Name) {
				deletions.Go(func() error { return l.archive.DeleteObject(ctx, object.Name) })
			}
		}
		return nil
	}
	err := deleteObjects(snapshotPrefix, manifest.getLastSnapshot().Number+1, func(name string) bool {
		return slices.ContainsFunc(manifest.Snapshots, func(snapshot Snapshot) bool { return snapshot.Name == name })
	})
	if err == nil {
		err = deleteObjects(segmentPrefix, manifest.Snapshots[0].Segment, func(name string) bool {
			return slices.Contains(manifest.Fences, parseNumber(segmentPrefix, name))
		})
	}
	if deletionErr := deletions.Wait(); err == nil {
		err = deletionErr
	}
	return err
}
