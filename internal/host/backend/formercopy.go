package backend

import (
	"fmt"
	"net/http"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// DescribeFormerCopy returns a warning for the owner of an account that has moved away, and otherwise "".
func (b *Backend) DescribeFormerCopy(account *state.Repo) string {
	if !account.HasDeparted() || account.OtherHost() == "" || account.OtherHost() == b.PublicURL {
		return ""
	}
	return fmt.Sprintf("This account has moved to %.300s. %s has only an old copy, and nothing that you change or delete here affects the account there.",
		account.OtherHost(), b.PublicURL)
}

// CheckNotFormerCopy refuses a method whose response could not carry the warning of DescribeFormerCopy.
func (b *Backend) CheckNotFormerCopy(account *state.Repo) error {
	if warning := b.DescribeFormerCopy(account); warning != "" {
		return xrpc.NewError(http.StatusBadRequest, "AccountMigrated", "%s To change the old copy, use %s/account.", warning, b.PublicURL)
	}
	return nil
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
