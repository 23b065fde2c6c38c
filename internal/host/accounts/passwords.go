package accounts

import (
	"bytes"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// changePassword ends every session other than the request's.
func (s service) changePassword(_ http.ResponseWriter, r *http.Request) error {
	account, claims, err := s.Auth.AuthenticateWithClaims(r)
	if err != nil {
		return err
	}
	var input struct{ Password, NewPassword string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if err := s.ConfirmOwner(r, account, input.Password); err != nil {
		return err
	}
	hash, err := s.Passwords.Hash(r.Context(), input.NewPassword)
	if err != nil {
		return err
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		if !bytes.Equal(change.Account.PasswordHash, account.PasswordHash) {
			return errWrongPassword
		}
		change.Account.PasswordHash = hash
		change.Account.Sessions = slices.DeleteFunc(change.Account.Sessions, func(session state.Session) bool { return session.ID != claims.SessionID })
		return nil
	})
	return err
}
