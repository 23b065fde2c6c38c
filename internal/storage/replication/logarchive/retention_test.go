package logarchive

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The model runs a service for a month, in steps of ten minutes, with idle periods and bursts.
func TestRetentionKeepsItsWindowAndErasesWithinThreeDays(t *testing.T) {
	const step, erasureTime, maxSnapshotCount = 10 * time.Minute, 72 * time.Hour, snapshotsPerRetention + 4
	options := Options{}.WithDefaults()
	for seed := range uint64(50) {
		random, startedAt := rand.New(rand.NewPCG(seed, 0)), time.Unix(1_800_000_000, 0)
		end := Position{ID: EntryID{Term: 1, Index: 1}, Segment: 1}
		manifest := Manifest{
			Timelines: []Timeline{{Number: 1, Start: end, StartedAt: startedAt}},
			Snapshots: []Snapshot{{Position: end, Number: 1, Timeline: 1, TakenAt: startedAt}},
		}
		writeTimes := map[uint64]time.Time{} // By the index of an entry, which may delete data.
		var bytesPerStep int64
		for now := startedAt; now.Sub(startedAt) < 30*24*time.Hour; now = now.Add(step) {
			if random.IntN(200) == 0 {
				bytesPerStep = []int64{0, 0, 1 << 10, 1 << 30}[random.IntN(4)]
			}
			if bytesPerStep > 0 {
				end.ID.Index, end.Segment, end.Offset = end.ID.Index+1, end.Segment+1, end.Offset+bytesPerStep
				writeTimes[end.ID.Index] = now
			}
			if last := manifest.getLastSnapshot(); manifest.isSnapshotDue(end, now, options) {
				if end.ID == last.ID && !last.HasEarlierData {
					t.Fatalf("seed %d: an unchanged state gets a snapshot", seed)
				}
				manifest.Snapshots = append(manifest.Snapshots, Snapshot{Position: end, Number: last.Number + 1, Timeline: 1, TakenAt: now, HasEarlierData: bytesPerStep > 0})
			}
			manifest.applyRetention(now, options.Retention)
			firstKeptIndex := manifest.Snapshots[0].ID.Index + 1
			if manifest.Snapshots[0].HasEarlierData {
				firstKeptIndex--
			}
			switch writtenAt, exists := writeTimes[firstKeptIndex]; {
			case exists && now.Sub(writtenAt) > erasureTime:
				t.Fatalf("seed %d: the archive has data that was deleted %v ago", seed, now.Sub(writtenAt))
			case now.Sub(startedAt) >= options.Retention && len(manifest.ListSnapshots(now.Add(-options.Retention))) == 0:
				t.Fatalf("seed %d: no snapshot is %v old", seed, options.Retention)
			case len(manifest.Snapshots) > maxSnapshotCount:
				t.Fatalf("seed %d: %d snapshots are kept", seed, len(manifest.Snapshots))
			}
		}
	}
}

func TestRetentionKeepsTheSnapshotThatARestoreToATimeContinues(t *testing.T) {
	getTime := func(hours int) time.Time { return time.Unix(1_800_000_000, 0).Add(time.Duration(hours) * time.Hour) }
	getPosition := func(index uint64) Position { return Position{ID: EntryID{Term: 1, Index: index}, Segment: index} }
	manifest := Manifest{Timelines: []Timeline{{Number: 1, StartedAt: getTime(0)}, {Number: 2, Parent: 1, Start: getPosition(15), StartedAt: getTime(10)}}}
	for number := range 5 {
		manifest.Snapshots = append(manifest.Snapshots, Snapshot{Position: getPosition(uint64(10 * number)), Number: uint64(number + 1), Timeline: 1, TakenAt: getTime(number)})
	}
	manifest.applyRetention(getTime(100), DefaultRetention)
	if usable := manifest.ListSnapshots(time.Time{}); len(usable) != 1 || usable[0].ID.Index != 10 {
		t.Fatalf("the usable snapshots are %+v, expected the one at index 10", usable)
	}
}
