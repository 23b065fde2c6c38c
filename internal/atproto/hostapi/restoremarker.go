package hostapi

import "mumble.social/mumble/internal/atproto/ids"

// An account's first commit after a restore of its host has a marker in the low bits of its revision. It states that the
// host may have acknowledged revisions between the commit's parent and the commit, and has lost them. The marker is signed,
// and every relay preserves it. An accidental one is harmless, because the history has no revision in that range.
// See journal/bugs/first-commit-after-a-restore.md.
const (
	// RestoreClockID is the clock ID of a marked revision. A host does not use it otherwise.
	RestoreClockID = 1023

	restoreMarkerMask = 1<<20 - 1 // The clock ID, and 10 bits of the microseconds.
	restoreMarker     = 0x2a5<<10 | RestoreClockID
)

// AddRestoreMarker returns the lowest marked revision that is at least rev. It is at most 1,024 µs later.
func AddRestoreMarker(rev ids.TID) ids.TID { return rev + (restoreMarker-rev)&restoreMarkerMask }

// HasRestoreMarker reports whether rev is a result of AddRestoreMarker.
func HasRestoreMarker(rev ids.TID) bool { return rev&restoreMarkerMask == restoreMarker }
