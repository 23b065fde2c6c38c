package viewstate

import (
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestRevSetKeepsTheRevisionsBetweenItsRangesOut(t *testing.T) {
	set := NewRevSet(RevRange{30, 40}, RevRange{}, RevRange{9, 8}).Union(NewRevSet(RevRange{10, 20}, RevRange{35, 45}))
	if actual, expected := set.ListRanges(), []RevRange{{10, 20}, {30, 45}}; !slices.Equal(actual, expected) {
		t.Errorf("ranges = %v, expected %v", actual, expected)
	}
	for rev, expected := range map[ids.TID]bool{9: false, 10: true, 20: true, 25: false, 45: true, 46: false} {
		if set.Contains(rev) != expected {
			t.Errorf("Contains(%d) = %t, expected %t", rev, !expected, expected)
		}
	}
}

func TestFullRevSetLosesNoRevision(t *testing.T) {
	var set RevSet
	for rev := ids.TID(10); rev <= 20*maxRevRanges; rev += 10 {
		set = set.Union(NewRevSet(RevRange{rev, rev}))
	}
	if ranges := set.ListRanges(); len(ranges) != maxRevRanges || ranges[0] != (RevRange{10, 10 * (maxRevRanges + 1)}) {
		t.Errorf("ranges = %v, expected %d, of which the first covers those beyond the limit", ranges, maxRevRanges)
	}
}
