package commit

import (
	"cmp"

	"mumble.social/mumble/internal/host/state"
)

// sealAccount returns the encrypted seals that change must publish in order, or none if the latest one is still right.
func (c *Committer) sealAccount(change *Change) (encrypted [][]byte, err error) {
	seal := change.RecoveredSeal
	if !change.IsRecovery {
		seal, err = c.issueSeal(change)
	}
	if seal == nil || err != nil {
		return nil, err
	}
	change.SetSealTime(seal.IssuedAt)
	// Relays ignore a seal above firehose.MaxSealSize. Failing instead would let an account prevent its takedown.
	// The small form is last, because alone it would replace a relay's previous seal, which has preferences.
	for _, form := range []*state.Seal{seal, seal.DeriveSmallSeal()} {
		if form != nil {
			data, encryptionErr := c.store.GetSecrets().EncryptSeal(form)
			encrypted, err = append(encrypted, data), cmp.Or(err, encryptionErr)
		}
	}
	return encrypted, err
}

// issueSeal returns nil if change needs no seal, or defers it.
func (c *Committer) issueSeal(change *Change) (*state.Seal, error) {
	_, hasNewDetails := change.FindRow(state.DetailsKey(change.DID))
	_, hasNewPreferences := change.FindRow(state.PreferencesKey(change.DID))
	if !change.RenewSeal && !hasNewDetails && !(hasNewPreferences && c.store.HasFormat(state.Format4)) && !change.Account.NeedsNewSeal(change.Current.Account) {
		return nil, nil
	}
	if change.IsDerived {
		if mayLackSeal, err := c.store.MayLackSeal(change.DID); mayLackSeal || err != nil {
			change.DeferSeal()
			return nil, err
		}
	}
	previous, err := c.store.ReadSealTime(change.DID)
	if err != nil {
		return nil, err
	}
	rev := max(cmp.Or(change.Head, &change.Current.Head).Rev, change.Account.RevisionFloor)
	seal := &state.Seal{IssuedAt: c.Clock.NewRevision(previous + 1), Rev: rev, Account: change.Account} // See DeriveSmallSeal.
	return seal, c.store.CompleteSeal(seal, func(key []byte) ([]byte, error) {
		if row, isWritten := change.FindRow(key); isWritten {
			return row, nil
		}
		return c.store.ReadRow(key)
	})
}
