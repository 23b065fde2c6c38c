package rollback

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/storage/replication/raftlog"
)

// A group that has lost a majority of its disks continues from the longest log that remains, and so may abandon
// committed entries. Raft never compares a follower's committed entries with the leader's, so a disk that still has them
// must be recognized here. A suspected rollback therefore starts a new epoch, a range of terms that the abandoned history
// cannot have reached, and the replicated state records where each epoch began.

const (
	termsPerEpoch = 1 << 20
	// Epochs are numbered by the wall clock where possible, because old disks do not know those of the abandoned history.
	epochsPerSecond = 10
	epochOriginMs   = 1_767_225_600_000 // The start of 2026, in Unix time.
	// maxClockEpoch keeps a wrong clock from exhausting the terms.
	maxClockEpoch = 1 << 36
)

// IsSameEpoch reports whether two terms belong to one epoch.
func IsSameEpoch(term, otherTerm uint64) bool { return term/termsPerEpoch == otherTerm/termsPerEpoch }

// GetNextEpochTerm returns the first term of an epoch that is not below term.
func GetNextEpochTerm(term uint64, now time.Time) uint64 {
	clockEpoch := uint64(min(max(now.UnixMilli()-epochOriginMs, 0)/(1000/epochsPerSecond), maxClockEpoch))
	if term%termsPerEpoch == 0 && term > 0 && term/termsPerEpoch+10*epochsPerSecond > clockEpoch {
		return term // Another member has just started this epoch.
	}
	return max(term/termsPerEpoch+1, clockEpoch) * termsPerEpoch
}

// EpochBoundary is two consecutive committed entries of different epochs.
type EpochBoundary struct {
	LastID  raftlog.EntryID `json:"lastId"`
	FirstID raftlog.EntryID `json:"firstId"`
}

// AreIncompatible reports whether no log can hold both entries, because terms never decrease along a log.
func AreIncompatible(first, second raftlog.EntryID) bool {
	return first.Index <= second.Index && first.Term > second.Term || second.Index <= first.Index && second.Term > first.Term
}

// IsAbandoned reports whether the history with the given boundaries has continued without a committed entry.
func IsAbandoned(committedID raftlog.EntryID, boundaries []EpochBoundary) bool {
	return slices.ContainsFunc(boundaries, func(boundary EpochBoundary) bool {
		return boundary.FirstID.Term > committedID.Term &&
			(AreIncompatible(committedID, boundary.LastID) || AreIncompatible(committedID, boundary.FirstID))
	})
}
