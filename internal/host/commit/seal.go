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
	mayLackSeal, err := c.store.MayLackSeal(change.DID)
	previous, readErr := c.store.ReadSeal(change.Current.Account)
	if err := cmp.Or(err, readErr); err != nil {
		return nil, err
	}
	exists := change.Current.Version != 0 && !change.Current.Deleted
	isInterim := mayLackSeal && (exists || change.IsCreation) && !(change.Account.Deleted && change.IsDerived)
	if isInterim {
		if change.DeferSeal(); change.IsDerived && !previous.IsInterim() {
			return nil, nil
		}
	}
	rev := max(cmp.Or(change.Head, &change.Current.Head).Rev, change.Account.RevisionFloor)
	issuedAt := c.Clock.NewRevision(max(previous.IssuedAt, previous.GetTime()) + state.SealTimeStep - 1)
	seal := &state.Seal{IssuedAt: issuedAt, Rev: rev, Account: change.Account}
	if err := c.store.CompleteSeal(seal, func(key []byte) ([]byte, error) { return c.readChangedRow(change, key) }); err != nil {
		return nil, err
	}
	if isInterim {
		startTime, err := c.store.ReadDeferralStart()
		err = cmp.Or(err, seal.RecordChange(previous, startTime, change.Intent))
		change.Set(state.DetailsKey(change.DID), seal.Details)
		return seal, err
	}
	details, err := state.DecodeDetails(seal.Details)
	if err == nil && details.ClearInterim() {
		err = change.SetDetails(details)
		seal.Details, _ = change.FindRow(state.DetailsKey(change.DID))
	}
	return seal, err
}

// readChangedRow returns the value that key has after change.
func (c *Committer) readChangedRow(change *Change, key []byte) ([]byte, error) {
	if row, isWritten := change.FindRow(key); isWritten {
		return row, nil
	}
	return c.store.ReadRow(key)
}
