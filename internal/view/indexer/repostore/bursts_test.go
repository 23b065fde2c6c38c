package repostore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestBacklogOfASmallPartitionSurvivesARestartAndNeedsFormat6(t *testing.T) {
	const eventCount = 100 // The backlog of one such change is below viewstate.MaxBacklogOutsideBurst, and that of two is above it.
	for _, formatVersion := range []int{5, 6} {
		h := newHarness(t, indexertest.Indexes())
		h.submit(h.newUpdate(alice))
		h.formatVersion, h.now = formatVersion, h.now.Add(-10*time.Second) // The feed's time then stays constant.
		for changeIndex := range 2 {
			h.restart(indexertest.Indexes())
			h.machine.metadata.Slots = ids.SlotRange{First: alice.Slot(), Last: alice.Slot()}
			var writes []Write
			for index := range eventCount {
				writes = append(writes, h.newPut(alice, fmt.Sprint("test.mumble.note/", changeIndex*eventCount+index), map[string]any{}))
			}
			h.submit(h.newUpdate(alice, writes...))
		}
		var expected []viewstate.Burst
		if start := h.machine.feedTime; formatVersion == 6 {
			expected = []viewstate.Burst{{Start: start, End: start + 2*eventCount*viewstate.BacklogPerEvent*ids.SlotCount}}
		}
		if bursts, err := LoadBursts(h.db); err != nil || !slices.Equal(bursts, expected) {
			t.Errorf("format %d: bursts = %v and error = %v, expected %v", formatVersion, bursts, err, expected)
		}
	}
}

func TestJoinedBurstsCoverTheirTimes(t *testing.T) {
	var bursts []viewstate.Burst
	for index := range int64(maxBursts + 2) {
		bursts = appendBurst(bursts, viewstate.Burst{Start: 10 * index, End: 10*index + 2})
		bursts = appendBurst(bursts, viewstate.Burst{Start: 10*index + 1, End: 10*index + 5})
	}
	if expected := (viewstate.Burst{Start: 0, End: 25}); len(bursts) != maxBursts || bursts[0] != expected {
		t.Errorf("%d bursts start with %v, expected %d and %v", len(bursts), bursts[0], maxBursts, expected)
	}
}
