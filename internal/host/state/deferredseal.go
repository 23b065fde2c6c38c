package state

import (
	"encoding/binary"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// A host that starts without a relay defers the seals of changes that it derives from the directory, because they would
// supersede that relay's. See journal/recovery-supersedes-late-seal.md.

// SealDeferralKey is present from such a start until every relay has been compared. Its value is that start's Unix time in microseconds.
var SealDeferralKey = MetadataKey("seal deferral")

// BuildDeferredSealKey returns the key that is present while an account may differ from its latest seal.
func BuildDeferredSealKey(did ids.DID) []byte { return MetadataKey("deferred seal " + string(did)) }

// BeginSealDeferral sets SealDeferralKey.
func (c *Command) BeginSealDeferral(startedAt time.Time) {
	c.Set(SealDeferralKey, binary.BigEndian.AppendUint64(nil, uint64(startedAt.UnixMicro())))
}

// DeferSeal adds the command's account to ListDeferredSeals.
func (c *Command) DeferSeal() { c.Set(BuildDeferredSealKey(c.DID), []byte{1}) }

// MayLackSeal reports whether a relay that has not been compared can have a later seal of the account.
func (s *Store) MayLackSeal(did ids.DID) (bool, error) {
	startTime, err := s.ReadDeferralStart()
	if startTime == 0 {
		return false, err
	}
	sealedAt, err := s.ReadSealTime(did)
	if sealedAt < startTime {
		return true, err
	}
	details, err := s.ReadDetails(did) // An interim sign-up or deletion has a later time.
	return details.Interim != nil, err
}

// ReadDeferralStart returns the time at SealDeferralKey, or 0.
func (s *Store) ReadDeferralStart() (ids.TID, error) {
	row, err := s.ReadRow(SealDeferralKey)
	if row == nil {
		return 0, err
	}
	return ids.NewTID(time.UnixMicro(int64(binary.BigEndian.Uint64(row))), 0), nil
}

// ListDeferredSeals returns the accounts that need a new seal once every relay has been compared.
func (s *Store) ListDeferredSeals() ([]ids.DID, error) { return s.listDIDs(BuildDeferredSealKey("")) }
