package backend

import (
	"net/http"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// ViewReadableRepo calls view with a snapshot and the state in it of the repository that a DID or a
// handle names, if the request may read it.
func (b *Backend) ViewReadableRepo(r *http.Request, identifier string, view func(pebble.Reader, *state.Repo) error) error {
	found, err := b.Store.FindRepo(identifier)
	if err != nil {
		return err
	}
	return b.Store.View(func(snapshot pebble.Reader) error {
		repo, err := state.ReadRepo(snapshot, found.DID)
		if err != nil {
			return err
		}
		if err := b.CheckReadable(r, repo); err != nil {
			return err
		}
		return view(snapshot, repo)
	})
}

// CheckReadable returns nil if the repository is active, or the request is its owner's or its new host's.
func (b *Backend) CheckReadable(r *http.Request, repo *state.Repo) error {
	err := repo.CheckReadable()
	if err == nil || b.IsSuccessor(r, repo) {
		return nil
	}
	if r.Header.Get("Authorization") == "" {
		return err
	}
	owner, authError := b.Auth.Authenticate(r)
	if authError == nil && owner.DID == repo.DID {
		return nil
	}
	// A client recovers from these errors, by a refresh, a new DPoP nonce or a retry.
	if failure := xrpc.ToError(authError); authError != nil && !repo.IsDeleted() &&
		(failure.Name == "ExpiredToken" || failure.Challenge != "" || failure.Status >= http.StatusInternalServerError) {
		return authError
	}
	return err
}

// IsSuccessor reports whether r is from the new host of an account that only its departure hides.
func (b *Backend) IsSuccessor(r *http.Request, account *state.Repo) bool {
	if account == nil || !account.HasDeparted() || account.IsDeactivated() || account.Takendown || account.IsDesynchronized() {
		return false
	}
	token, err := servicetoken.Parse(r.Header.Get(handover.SuccessorHeader))
	if err != nil || token.Issuer != account.DID || token.Check(b.Committer.Clock.Now(), handover.SuccessorMethod, b.DID) != nil {
		return false
	}
	key, err := signing.ParseDIDKey(account.OtherKey())
	return err == nil && token.VerifySignature(key) == nil
}

// CheckItemNotTakendown returns an error named errorName if the operator has taken down a record path or a blob CID.
func (b *Backend) CheckItemNotTakendown(did ids.DID, item, errorName string) error {
	details, err := b.Store.ReadDetails(did)
	if details.IsTakendown(item) {
		return xrpc.NewError(http.StatusBadRequest, errorName, "the host's operator has taken down %s of %s", item, did)
	}
	return err
}
