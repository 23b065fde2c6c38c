package state

import "mumble.social/mumble/internal/atproto/ids"

// A host that has not compared every relay may lack an account's takedown or deactivation, so its commits prove no
// activation. Their signed revisions record that. See journal/reboot-drops-late-takedown.md.

// interimClockID is the highest clock ID of a TID, and thus also its mask.
const interimClockID = 1<<10 - 1

// IsInterimRevision reports whether rev was issued while SealDeferralKey was present.
func IsInterimRevision(rev ids.TID) bool { return rev&interimClockID == interimClockID }

// MarkRevision returns the lowest revision from rev on for which IsInterimRevision describes the current state.
func (s *Store) MarkRevision(rev ids.TID) (ids.TID, error) {
	row, err := s.ReadRow(SealDeferralKey)
	if row != nil {
		rev |= interimClockID
	} else if IsInterimRevision(rev) {
		rev++
	}
	return rev, err
}
