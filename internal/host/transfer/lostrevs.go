package transfer

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// InheritLostRevs makes change keep the revisions that an imported repository had lost elsewhere, and those that the
// previous import has skipped, whose record the next commit replaces. It does nothing unless that commit stores another import.
//
// Only ranges below the imported head count. The import itself skips those above it, and has undone a loss that
// contains it. So no caller can make views refuse a revision that this host signs later.
func InheritLostRevs(store *state.Store, change *commit.Change, reported []hostapi.RevRange) error {
	if change.Current.RevisionFloor == 0 && !change.StartsStay {
		return nil
	}
	stored, storedErr := store.ReadInheritedRevs(change.DID)
	previous, err := store.ReadLastImport(change.DID)
	if err := cmp.Or(storedErr, err); err != nil {
		return err
	}
	ranges := slices.DeleteFunc(slices.Concat(stored, previous.ListSkippedRevs(), reported), func(revs hostapi.RevRange) bool {
		return revs.Last >= change.Current.Rev
	})
	if ranges = joinIdleStays(hostapi.MergeRevRanges(ranges)); !slices.Equal(ranges, stored) {
		change.SetInheritedRevs(ranges)
	}
	return nil
}

// maxUnjoinedRanges leaves room, below hostapi.MaxLostRevRanges, for the ranges that a head reports beside the inherited ones.
const maxUnjoinedRanges = hostapi.MaxLostRevRanges * 3 / 4

// joinIdleStays joins, in a long list, the ranges that only one revision separates. That is the empty commit of an activation
// which no write has followed. Otherwise the lowest ranges would be joined, with the writes between them.
func joinIdleStays(ranges []hostapi.RevRange) (joined []hostapi.RevRange) {
	if len(ranges) <= maxUnjoinedRanges {
		return ranges
	}
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && next.First <= joined[last].Last+2 && !hostapi.HasRestoreMarker(next.First-1) {
			joined[last].Last = next.Last
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
