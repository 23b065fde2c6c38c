package viewstate

import (
	"cmp"
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// RevRange is an inclusive range of revisions. It is empty if Last is zero or below First.
type RevRange struct{ First, Last ids.TID }

// RevSet is a comparable set of revisions. The zero value is empty.
type RevSet struct {
	packed string // Both ends of each range. The ranges are sorted and disjoint.
}

const (
	maxRevRanges  = 32
	revRangeBytes = 16
)

// NewRevSet returns the union of ranges. Beyond maxRevRanges, it also contains the revisions between the lowest ranges.
func NewRevSet(ranges ...RevRange) RevSet {
	var merged []RevRange
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b RevRange) int { return cmp.Compare(a.First, b.First) }) {
		switch last := len(merged) - 1; {
		case next.Last == 0 || next.Last < next.First:
		case last >= 0 && next.First <= merged[last].Last:
			merged[last].Last = max(merged[last].Last, next.Last)
		default:
			merged = append(merged, next)
		}
	}
	if excessCount := len(merged) - maxRevRanges; excessCount > 0 {
		merged[excessCount].First = merged[0].First
		merged = merged[excessCount:]
	}
	var packed []byte
	for _, revs := range merged {
		packed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(packed, uint64(revs.First)), uint64(revs.Last))
	}
	return RevSet{string(packed)}
}

// IsEmpty reports whether the set has no revision.
func (s RevSet) IsEmpty() bool { return s.packed == "" }

// ListRanges returns the ranges of the set in ascending order.
func (s RevSet) ListRanges() (ranges []RevRange) {
	for ends := range slices.Chunk([]byte(s.packed), revRangeBytes) {
		ranges = append(ranges, RevRange{ids.TID(binary.BigEndian.Uint64(ends)), ids.TID(binary.BigEndian.Uint64(ends[revRangeBytes/2:]))})
	}
	return ranges
}

// Union returns the revisions of both sets.
func (s RevSet) Union(other RevSet) RevSet {
	if other.IsEmpty() {
		return s
	}
	return NewRevSet(append(s.ListRanges(), other.ListRanges()...)...)
}

// RemoveAncestors returns s without the last revision of each range of kept, and without what precedes that in its range of s.
func (s RevSet) RemoveAncestors(kept RevSet) RevSet {
	if kept.IsEmpty() {
		return s
	}
	ranges := s.ListRanges()
	for _, commit := range kept.ListRanges() {
		for index := range ranges {
			if revs := &ranges[index]; revs.First <= commit.Last && commit.Last <= revs.Last {
				revs.First = commit.Last + 1
			}
		}
	}
	return NewRevSet(ranges...)
}

// Contains reports whether rev is in the set.
func (s RevSet) Contains(rev ids.TID) bool {
	return slices.ContainsFunc(s.ListRanges(), func(revs RevRange) bool { return revs.First <= rev && rev <= revs.Last })
}
