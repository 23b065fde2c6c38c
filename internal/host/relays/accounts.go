package relays

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// restoreAccounts applies the seals, after the commits, and fences the repositories that remain incomplete.
func (c *comparison) restoreAccounts() error {
	// Accounts may have exchanged handles or email addresses, so all are released before any is claimed.
	for _, step := range []func(*commit.Change, *state.Seal) error{c.releaseNames, c.applySeal} {
		for did, seal := range c.seals {
			if err := c.updateFromSeal(did, seal, step); err != nil {
				return err
			}
		}
	}
	for did, rev := range c.provenRevs {
		if err := c.fenceIncompleteRepo(did, rev); err != nil {
			return err
		}
	}
	return c.reportLostPreferences()
}

// updateFromSeal does nothing if a later seal of the account supersedes seal.
func (c *comparison) updateFromSeal(did ids.DID, seal *state.Seal, modify func(*commit.Change, *state.Seal) error) error {
	_, err := c.Committer.Update(did, func(change *commit.Change) error {
		combined, err := c.combineWithStored(change.Current.Account, seal, c.getCheckedReturn)
		if change.IsRecovery = true; err != nil || combined == nil {
			return cmp.Or(err, errUnchanged)
		}
		if combined.Account.Deleted && !change.Current.Deleted && c.supersededDeletions[did] != nil {
			change.DeferSeal() // It replaces the deletion at the relays.
			return nil
		}
		return modify(change, combined)
	})
	if errors.Is(err, errUnchanged) {
		return nil
	}
	return err
}

// combineWithStored returns nil if account reflects seal.
func (c *comparison) combineWithStored(account *state.Account, seal *state.Seal, hasReturned state.ReturnCheck) (*state.Seal, error) {
	stored, err := c.Store.ReadSeal(account)
	if err != nil || stored.Reflects(seal) {
		return nil, err
	}
	return state.CombineSeals(stored, seal, hasReturned)
}

var errUnchanged = errors.New("the account needs no change")

func (c *comparison) releaseNames(change *commit.Change, seal *state.Seal) error {
	sealed, err := c.mergeIdentity(change, seal)
	if err != nil {
		return err
	}
	account := change.Account
	if account.Handle != sealed.Handle {
		account.Handle = ""
	}
	if account.Email != sealed.Email {
		account.Email = ""
	}
	if !account.NeedsNewSeal(change.Current.Account) {
		return errUnchanged
	}
	if !seal.IsInterim() {
		return nil
	}
	stored, err := c.Store.ReadSeal(change.Current.Account) // applySeal merges it again.
	return errors.Join(err, change.PreserveBaseAccess(stored))
}

func (c *comparison) applySeal(change *commit.Change, seal *state.Seal) error {
	current := change.Current
	account, err := c.mergeIdentity(change, seal)
	if err != nil {
		return err
	}
	if seal.IsInterim() {
		change.DeferSeal()
	}
	if change.RecoveredSeal = seal; account.Deleted {
		backend.EraseAccount(change)
		change.Account = account
		change.Rows = append(change.Rows, state.Row{Key: state.DetailsKey(change.DID), Value: seal.Details}) // Its takedowns.
		return nil
	}
	change.Account, account.RevisionFloor = account, current.RevisionFloor // An import is in no event.
	change.Rows = append(change.Rows, state.Row{Key: state.DetailsKey(change.DID), Value: seal.Details})
	c.restorePreferences(change, seal)
	switch {
	case current.Rev <= state.PlaceholderRev:
		// No relay has the repository's start. Views must not take an empty one in its place.
		account.Deactivated, change.SignHead = true, !current.Commit.Defined()
		c.Logger.Error("no relay supplied the account's repository; it is deactivated until its owner imports one", "did", change.DID)
	case seal.Precedes(current.Rev) && current.Rev.Time().Before(c.unconfirmedSince) && !state.IsInterimRevision(current.Rev):
		// Later commits show that the relays lack, or withhold, the seal of an activation.
		account.Deactivated, account.Takendown = current.Deactivated, current.Takendown
	}
	lacksLaterImport, err := c.lacksLaterImport(current, seal)
	if err != nil {
		return err
	}
	// The fence is atomic with the seal, whose Rev a later pass would not compare.
	storedRev := max(current.Rev, current.RevisionFloor)
	lacksCommits := c.provenRevs[change.DID] > storedRev || lacksImport(current, seal) || lacksLaterImport
	if lacksCommits && !hasLeft(account) || seal.Account.IsDesynchronized && lacksImport(current, seal) || getDepartureRev(seal) > storedRev {
		c.Store.FenceIncomplete(change.Command, current.Commit)
	}
	change.PublishHead = current.Status() != "" && account.Status() == "" && current.CommitSeq == 0
	return errors.Join(c.dropTakenName(change.DID, state.HandleKey, &account.Handle), c.dropTakenName(change.DID, state.EmailKey, &account.Email))
}

// lacksImport detects the import of an export that is not above the head, or a loss that an earlier restore has found.
// seal.Rev shows neither.
func lacksImport(current *state.Repo, seal *state.Seal) bool {
	floor := seal.Account.RevisionFloor
	return floor > current.RevisionFloor && floor >= current.Rev ||
		seal.Account.IsDesynchronized && floor == 0 && current.Rev <= seal.Rev
}

// lacksLaterImport detects that the stored import was replaced or continued, which leaves RevisionFloor unchanged.
func (c *comparison) lacksLaterImport(current *state.Repo, seal *state.Seal) (bool, error) {
	if current.RevisionFloor == 0 || seal.Account.RevisionFloor == 0 {
		return false, nil
	}
	stored, readErr := c.Store.ReadDetails(current.DID)
	sealed, err := state.DecodeDetails(seal.Details)
	head := sealed.PendingImport.Commit
	return head != "" && head != stored.PendingImport.Commit && head != current.Commit.String(), errors.Join(readErr, err)
}

func (c *comparison) restorePreferences(change *commit.Change, seal *state.Seal) {
	if seal.Extension == nil || seal.LacksPreferences() {
		return
	}
	// An earlier format has accepted preferences that this one would refuse, and they must not stop the recovery.
	if err := backend.RestorePreferences(change.Command, seal.Extension.Preferences); err != nil {
		c.Logger.Error("the account's recovered mutes and bookmarks are invalid, and do not apply", "did", change.DID, "error", err)
	}
}

// reportLostPreferences names the accounts whose preferences differ from the digest in an applied seal.
func (c *comparison) reportLostPreferences() error {
	for did := range c.seals {
		for _, seal := range c.concurrentSeals[did] {
			if account := c.Store.GetRepo(did); !seal.LacksPreferences() || account == nil || account.Deleted {
				continue
			}
			stored, err := c.Store.ReadRow(state.PreferencesKey(did))
			if err != nil {
				return err
			}
			if !bytes.Equal(state.DigestPreferences(stored), seal.Extension.PreferencesDigest) {
				c.Logger.Error("the account's preferences, mutes, bookmarks and drafts exceed a seal, and have lost their last changes", "did", did)
			}
		}
	}
	return nil
}

// reportMissingBlobs names the accounts whose recovered records refer to blobs, of which no relay has a copy.
func (c *comparison) reportMissingBlobs() error {
	for did := range c.recoveredDIDs {
		referencedCount, uploadedCount, err := blobs.CountBlobs(context.Background(), c.Store.Group.Reader(), c.Store.GetRepo(did))
		if err != nil {
			return err
		}
		if uploadedCount < referencedCount {
			c.Logger.Error("the account's records refer to blobs that this host lacks; its owner finds them with listMissingBlobs, and can upload them again",
				"did", did, "blobs", referencedCount-uploadedCount)
		}
	}
	return nil
}

// hasLeft reports whether the relays' head of account is that of another host.
func hasLeft(account *state.Account) bool { return account.Fenced && account.OtherKey != "" }

// getDepartureRev returns this host's last revision of an account that has left, and otherwise 0. A change of the identity can
// make that head the current one again.
func getDepartureRev(seal *state.Seal) ids.TID {
	if !backend.HasDeparted(seal.Account) {
		return 0
	}
	return cmp.Or(seal.Account.RevisionFloor, seal.Rev)
}

// hasUncomparedDeparture reports whether the host may have recorded account's OtherKey before it had compared every relay.
// Such a relay can have later commits of this host.
func (c *comparison) hasUncomparedDeparture(account *state.Account) bool {
	hasRow := func(key []byte) bool {
		row, err := c.Store.ReadRow(key)
		return row != nil || err != nil
	}
	return account.OtherHost == c.PublicURL && hasRow(state.BuildLostRotationKey(account.DID)) ||
		backend.HasDeparted(account) && account.RevisionFloor == 0 && hasRow(state.BuildDeferredSealKey(account.DID))
}

// dropTakenName clears a handle or an email address that another account has.
func (c *comparison) dropTakenName(did ids.DID, buildKey func(string) []byte, name *string) error {
	holder, err := c.Store.ReadRow(buildKey(*name))
	if holder != nil && ids.DID(holder) != did {
		c.Logger.Error("another account has the handle or email address of a recovered account", "did", did, "holder", string(holder))
		*name = ""
	}
	return err
}

// fenceIncompleteRepo keeps a repository whose later commits are lost from forking. Its owner can
// import an export that has them, or give them up, and then activate the account.
func (c *comparison) fenceIncompleteRepo(did ids.DID, missingRev ids.TID) error {
	account := c.Store.GetRepo(did)
	if account == nil || account.Deleted || max(account.Rev, account.RevisionFloor) >= missingRev || hasLeft(account.Account) && !c.hasUncomparedDeparture(account.Account) {
		return nil
	}
	c.Logger.Error("no relay supplied the account's last commits; it is hidden, and refuses writes, until it is activated",
		"did", did, "rev", account.Rev, "relayRev", missingRev)
	_, err := c.UpdateAccount(did, func(change *commit.Change) error {
		change.IsRecovery = true
		c.Store.FenceIncomplete(change.Command, change.Current.Commit)
		return nil
	})
	return err
}
