package accounts

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

var errWrongPassword = xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "Invalid identifier or password")

// writeSession describes an account, with new tokens if session is not nil.
func (s service) writeSession(w http.ResponseWriter, account *state.Repo, session *state.Session) error {
	output := struct {
		auth.Tokens
		DID    ids.DID `json:"did"`
		Handle string  `json:"handle"`
		Email  string  `json:"email,omitempty"`
		Active bool    `json:"active"`
		Status string  `json:"status,omitempty"`
	}{DID: account.DID, Handle: account.Handle, Email: account.Email, Active: account.Status() == "", Status: account.Status()}
	if session != nil {
		var err error
		if output.Tokens, err = s.Auth.IssueTokens(account.DID, *session); err != nil {
			return err
		}
	}
	return xrpc.WriteJSON(w, output)
}

func (s service) getSession(w http.ResponseWriter, _ *http.Request, account *state.Repo) error {
	return s.writeSession(w, account, nil)
}

// findAccount returns the account that a DID, a handle or an email address names, or nil.
func (s service) findAccount(identifier string) (*state.Repo, error) {
	if email := normalizeEmail(identifier); strings.LastIndex(email, "@") > 0 {
		return s.Store.FindRepoByKey(state.EmailKey(email))
	}
	account, err := s.Store.FindRepo(identifier)
	if xrpc.HasErrorName(err, "RepoNotFound", "InvalidRequest") {
		return nil, nil
	}
	return account, err
}

func (s service) createSession(w http.ResponseWriter, r *http.Request) error {
	var input struct {
		Identifier, Password string
		AllowTakendown       bool
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.findAccount(input.Identifier)
	if err != nil {
		return err
	}
	if matches, err := s.CheckPassword(r, account, input.Password); err != nil {
		return err
	} else if !matches {
		return errWrongPassword
	}
	var session state.Session
	updated, err := s.UpdateAccount(account.DID, func(change *commit.Change) error {
		if !bytes.Equal(change.Account.PasswordHash, account.PasswordHash) {
			return errWrongPassword
		}
		session = s.Auth.AddSession(change.Account)
		if input.AllowTakendown {
			return nil
		}
		return change.Account.CheckNotTakendown()
	})
	if err != nil {
		return err
	}
	return s.writeSession(w, updated, &session)
}

func (s service) refreshSession(w http.ResponseWriter, r *http.Request) error {
	account, claims, err := s.Auth.AuthenticateScope(r, auth.ScopeRefresh)
	if err != nil {
		return err
	}
	if err := s.Limits.Refreshes.Take(string(account.DID), 1); err != nil {
		return err
	}
	var session state.Session
	updated, err := s.UpdateAccount(account.DID, func(change *commit.Change) (err error) {
		session, err = s.Auth.RefreshSession(change.Account, claims)
		return err
	})
	if err != nil {
		return err
	}
	return s.writeSession(w, updated, &session)
}

// deleteSession also takes a refresh token that has expired or has been replaced, and can be repeated.
func (s service) deleteSession(_ http.ResponseWriter, r *http.Request) error {
	claims, err := s.Auth.DecodeRefreshToken(r)
	if err != nil {
		return err
	}
	account := s.Store.GetRepo(claims.Subject)
	if account == nil || account.FindSession(claims.SessionID) < 0 {
		return nil
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		change.Account.Sessions = slices.DeleteFunc(change.Account.Sessions, func(session state.Session) bool {
			return session.ID == claims.SessionID
		})
		return nil
	})
	return err
}
