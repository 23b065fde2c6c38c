package hostapi

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// MaxLostRevRanges bounds the result of MergeRevRanges.
const MaxLostRevRanges = 32

// Contains reports whether rev is in the range.
func (r RevRange) Contains(rev ids.TID) bool { return r.First <= rev && rev <= r.Last }

// ContainsRev reports whether one of ranges contains rev.
func ContainsRev(ranges []RevRange, rev ids.TID) bool {
	return slices.ContainsFunc(ranges, func(revs RevRange) bool { return revs.Contains(rev) })
}

// MergeRevRanges returns the union of lists, as sorted and disjoint ranges. Beyond MaxLostRevRanges it joins the
// lowest ones, so it never omits a revision.
func MergeRevRanges(lists ...[]RevRange) (merged []RevRange) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(a, b RevRange) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		switch last := len(merged) - 1; {
		case next.Last == 0 || next.Last < next.First:
		case last >= 0 && next.First <= merged[last].Last:
			merged[last].Last = max(merged[last].Last, next.Last)
		default:
			merged = append(merged, next)
		}
	}
	if excessCount := len(merged) - MaxLostRevRanges; excessCount > 0 {
		merged[excessCount].First = merged[0].First
		merged = merged[excessCount:]
	}
	return merged
}

// ListSkippedRevs returns the revisions between the imported head and the commit that continues it.
func (i Import) ListSkippedRevs() []RevRange {
	if i.NextRev <= i.Rev+1 {
		return nil
	}
	return []RevRange{{First: i.Rev + 1, Last: i.NextRev - 1}}
}

// ListLostRevs returns every revision that the server knows to be missing from the history of the head. An import of a
// lost revision has brought the earlier ones of its range back, and has skipped the later ones.
func (h SignedHead) ListLostRevs() []RevRange {
	ranges := slices.Clone(h.LostRevs)
	for index, revs := range ranges {
		if h.LastImport.NextRev != 0 && revs.Contains(h.LastImport.Rev) {
			ranges[index].First = h.LastImport.Rev + 1
		}
	}
	return MergeRevRanges(ranges, h.LastImport.ListSkippedRevs())
}
