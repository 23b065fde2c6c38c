package rollback

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

// A group that has lost a majority of its disks continues from the longest log that remains, and so may abandon
// committed entries. Raft never compares a follower's committed entries with the leader's, so a disk that still has them
// must be recognized here. A suspected rollback therefore starts a new term range, which the abandoned history
// cannot have reached, and the replicated state records where each term range began.

const (
	termsPerRange = 1 << 20
	// Term ranges are numbered by the wall clock where possible, because old disks do not know those of the abandoned history.
	rangesPerSecond = 10
	rangeOriginMs   = 1_767_225_600_000 // The start of 2026, in Unix time.
	// maxClockRange keeps a wrong clock from exhausting the terms.
	maxClockRange = 1 << 36
)

// IsSameTermRange reports whether two terms belong to one term range.
func IsSameTermRange(term, otherTerm uint64) bool {
	return term/termsPerRange == otherTerm/termsPerRange
}

// GetNextRangeStart returns the first term of a term range that is not below term.
func GetNextRangeStart(term uint64, now time.Time) uint64 {
	clockRange := uint64(min(max(now.UnixMilli()-rangeOriginMs, 0)/(1000/rangesPerSecond), maxClockRange))
	if term%termsPerRange == 0 && term > 0 && term/termsPerRange+10*rangesPerSecond > clockRange {
		return term // Another member has just started this term range.
	}
	return max(term/termsPerRange+1, clockRange) * termsPerRange
}

// TermRangeBoundary is two consecutive committed entries of different term ranges.
type TermRangeBoundary struct {
	LastID  raftlog.EntryID `json:"lastId"`
	FirstID raftlog.EntryID `json:"firstId"`
}

// AreIncompatible reports whether no log can hold both entries, because terms never decrease along a log.
func AreIncompatible(first, second raftlog.EntryID) bool {
	return first.Index <= second.Index && first.Term > second.Term || second.Index <= first.Index && second.Term > first.Term
}

// IsAbandoned reports whether the history with the given boundaries has continued without a committed entry.
func IsAbandoned(committedID raftlog.EntryID, boundaries []TermRangeBoundary) bool {
	return slices.ContainsFunc(boundaries, func(boundary TermRangeBoundary) bool {
		return boundary.FirstID.Term > committedID.Term &&
			(AreIncompatible(committedID, boundary.LastID) || AreIncompatible(committedID, boundary.FirstID))
	})
}
