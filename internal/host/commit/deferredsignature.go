package commit

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

func buildDeferredSignatureKey(did ids.DID) []byte {
	return state.MetadataKey("deferred signature " + string(did))
}

// DeferSignature moves SignHead to the account's next activation, because no relay receives an inactive account's head.
func (c *Change) DeferSignature() {
	c.SignHead = false
	c.Set(buildDeferredSignatureKey(c.DID), []byte(c.Current.Rev.String()))
}

// resumeDeferredSignature sets SignHead if change activates an account whose head is the same as at DeferSignature.
func (c *Committer) resumeDeferredSignature(change *Change) error {
	account := change.Account
	if change.IsRecovery || change.Current.Status() == "" || account.Status() != "" {
		return nil
	}
	key := buildDeferredSignatureKey(change.DID)
	rev, err := c.store.ReadRow(key)
	if rev == nil {
		return err
	}
	change.Delete(key)
	// The end of a fence, an import or a rotation signs the head too.
	if string(rev) == change.Current.Rev.String() && !account.Fenced && account.RevisionFloor == 0 && !account.PendingSigningKey.Defined() {
		change.SignHead = true
	}
	return nil
}
