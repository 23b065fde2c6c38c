package commit

import (
	"cmp"

	"mumble.social/mumble/internal/host/state"
)

// sealAccount returns the encrypted seal that change must publish, or nil if the latest one is still right.
func (c *Committer) sealAccount(change *Change) (encrypted []byte, err error) {
	seal := change.RecoveredSeal
	if !change.IsRecovery {
		seal, err = c.issueSeal(change)
	}
	if seal == nil {
		return nil, err
	}
	change.SetSealTime(seal.IssuedAt)
	// Relays ignore a seal above firehose.MaxSealSize. Failing instead would let an account prevent its takedown.
	return c.store.GetSecrets().EncryptSeal(seal)
}

// issueSeal returns nil if change needs no seal.
func (c *Committer) issueSeal(change *Change) (*state.Seal, error) {
	detailsKey := state.DetailsKey(change.DID)
	details, hasNewDetails := change.FindRow(detailsKey)
	if !hasNewDetails && !change.Account.NeedsNewSeal(change.Current.Account) {
		return nil, nil
	}
	previous, err := c.store.ReadSealTime(change.DID)
	if err == nil && !hasNewDetails {
		details, err = c.store.ReadRow(detailsKey)
	}
	if err != nil {
		return nil, err
	}
	rev := max(cmp.Or(change.Head, &change.Current.Head).Rev, change.Account.RevisionFloor)
	return &state.Seal{IssuedAt: c.Clock.NewRevision(previous), Rev: rev, Account: change.Account, Details: details}, nil
}
