package backend

import (
	"bytes"
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// ErrWrongPassword refuses a sign-in, or a request whose password has been replaced while it was in progress.
var ErrWrongPassword error = xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "Invalid identifier or password")

// CheckStillAuthorized fails if the session of r has ended since r was authenticated as account. For a request without
// a session, it fails if the password has changed. A request can wait for its body or for a lock as long as its client likes,
// so this belongs in the change that takes effect, whose Current is current.
func (b *Backend) CheckStillAuthorized(r *http.Request, account, current *state.Repo) error {
	if current.Version == account.Version {
		return nil
	}
	if claims := b.Auth.FindClaims(r); claims != nil && claims.Subject == account.DID {
		return b.Auth.CheckSession(r, current, claims)
	}
	if !bytes.Equal(current.PasswordHash, account.PasswordHash) {
		return ErrWrongPassword
	}
	return nil
}

// UpdateAsOwner is UpdateAccount for a request that was authenticated as account. See CheckStillAuthorized.
func (b *Backend) UpdateAsOwner(r *http.Request, account *state.Repo, modify func(*commit.Change) error) (*state.Repo, error) {
	return b.Committer.UpdateWithTicket(account.DID, ReadTicket(r), requireAccount(func(change *commit.Change) error {
		if err := b.CheckStillAuthorized(r, account, change.Current); err != nil {
			return err
		}
		return modify(change)
	}))
}

// UpdateDetailsAsOwner is UpdateDetails with the check of UpdateAsOwner.
func (b *Backend) UpdateDetailsAsOwner(r *http.Request, account *state.Repo, modify func(*commit.Change, *state.Details) error) (*state.Repo, error) {
	return b.UpdateAsOwner(r, account, b.includeDetails(modify))
}

// RevokeFormerAccess ends the app passwords of an account that returns, and every session but that of r. Its owner may
// have revoked them on the other host, by changing the password there. It does nothing for any other account.
func (b *Backend) RevokeFormerAccess(r *http.Request, account *state.Repo) error {
	if !account.HasDeparted() {
		return nil
	}
	claims := b.Auth.FindClaims(r)
	_, err := b.UpdateDetailsAsOwner(r, account, func(change *commit.Change, details *state.Details) error {
		details.AppPasswords = nil
		change.Account.EndSessions(func(id int64) bool { return claims == nil || id != claims.SessionID })
		return nil
	})
	return err
}

// RevokeCodes makes command delete every invite code and confirmation code, because an old state cannot tell which are used.
func RevokeCodes(command *state.Command) {
	command.DeletePrefix(state.InviteKey(""))
	command.DeletePrefix(state.ExpiringKey(codeKind, ""))
}
