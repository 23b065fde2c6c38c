package commit

import (
	"cmp"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// buildDeferredSignatureKey returns the key at which an earlier release stored Details.OutdatedRev.
func buildDeferredSignatureKey(did ids.DID) []byte {
	return state.MetadataKey("deferred signature " + string(did))
}

// DeferSignature moves SignHead to the account's next activation, because no relay receives an inactive account's head.
func (c *Change) DeferSignature(details state.Details) error {
	c.SignHead, details.OutdatedRev = false, c.Current.Rev
	return c.SetDetails(details)
}

// resumeDeferredSignature sets SignHead if change activates an account whose head is the same as at DeferSignature.
func (c *Committer) resumeDeferredSignature(change *Change) error {
	account := change.Account
	if change.IsRecovery || change.Current.Status() == "" || account.Status() != "" {
		return nil
	}
	key := buildDeferredSignatureKey(change.DID)
	rev, err := c.store.ReadRow(key)
	details, detailsErr := c.store.ReadDetails(change.DID)
	if err := cmp.Or(err, detailsErr); err != nil || rev == nil && details.OutdatedRev == 0 {
		return err
	}
	change.Delete(key)
	isOutdated := string(rev) == change.Current.Rev.String() || details.OutdatedRev == change.Current.Rev
	// The end of a fence, an import or a rotation signs the head too.
	if isOutdated && account.Phase() == handover.Active && account.RevisionFloor == 0 {
		change.SignHead = true
	}
	return nil
}
