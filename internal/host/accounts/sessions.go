package accounts

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/permission"
	"mumble.social/mumble/internal/host/state"
)

// writeSession describes an account. tokens may be zero.
func (s *Service) writeSession(w http.ResponseWriter, account *state.Repo, tokens auth.Tokens, includesEmail bool) error {
	output := struct {
		auth.Tokens
		DID            ids.DID `json:"did"`
		Handle         string  `json:"handle"`
		Email          string  `json:"email,omitempty"`
		EmailConfirmed *bool   `json:"emailConfirmed,omitempty"`
		Active         bool    `json:"active"`
		Status         string  `json:"status,omitempty"`
	}{Tokens: tokens, DID: account.DID, Handle: cmp.Or(account.Handle, syntax.HandleInvalid.String()), Active: account.Status() == "", Status: account.Status()}
	if includesEmail && account.Email != "" {
		details, err := s.Store.ReadDetails(account.DID)
		if err != nil {
			return err
		}
		output.Email, output.EmailConfirmed = account.Email, &details.EmailConfirmed
	}
	return xrpc.WriteJSON(w, output)
}

func (s *Service) writeNewSession(w http.ResponseWriter, account *state.Repo, session state.Session, scope auth.Scope) error {
	tokens, err := s.Auth.IssueTokens(account.DID, session, scope)
	if err != nil {
		return err
	}
	return s.writeSession(w, account, tokens, true)
}

func (s *Service) getSession(w http.ResponseWriter, r *http.Request) error {
	account, claims, err := s.Auth.AuthenticateWithClaims(r)
	if err != nil {
		return err
	}
	return s.writeSession(w, account, auth.Tokens{}, s.Auth.Authorize(claims, permission.ReadEmail) == nil)
}

// findAccount returns the account that a DID, a handle or an email address names, or nil.
func (s *Service) findAccount(identifier string) (*state.Repo, error) {
	if email := normalizeEmail(identifier); strings.LastIndex(email, "@") > 0 {
		return s.Store.FindRepoByKey(state.EmailKey(email))
	}
	account, err := s.Store.FindRepo(s.CompleteHandle(identifier))
	if xrpc.HasErrorName(err, "RepoNotFound", "InvalidRequest") {
		return nil, nil
	}
	return account, err
}

// SignIn returns the account that identifier names, if password is its own and not an app password.
func (s *Service) SignIn(r *http.Request, identifier, password string) (*state.Repo, error) {
	account, appPassword, err := s.checkCredentials(r, identifier, password)
	if appPassword != nil {
		return nil, xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "Use the account's own password here, not an app password")
	}
	return account, err
}

// checkCredentials returns the account that identifier names, and the app password that matches unless its own does.
func (s *Service) checkCredentials(r *http.Request, identifier, password string) (*state.Repo, *state.AppPassword, error) {
	account, err := s.findAccount(identifier)
	if err == nil {
		err = s.CountAttempt(r, account)
	}
	if err != nil || account == nil {
		return nil, nil, cmp.Or(err, auth.ErrWrongPassword)
	}
	if appPassword, err := s.findAppPassword(account.DID, password); err != nil || appPassword != nil {
		return account, appPassword, err
	}
	defer s.ExtendReservation(r, account.DID)()
	if matches, err := s.Passwords.Verify(r.Context(), account.PasswordHash, password); err != nil || !matches {
		return nil, nil, cmp.Or(err, auth.ErrWrongPassword)
	}
	return account, nil, nil
}

func (s *Service) createSession(w http.ResponseWriter, r *http.Request) error {
	var input struct {
		Identifier, Password string
		AllowTakendown       bool
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, appPassword, err := s.checkCredentials(r, input.Identifier, input.Password)
	if err != nil {
		return err
	}
	if err := account.CheckNotTakendown(); err != nil && !input.AllowTakendown {
		return err
	}
	session, scope := state.Session{}, auth.ScopeAccess
	updated, err := s.Mutate(mutation.ForSessions(account.DID), func(change *commit.Change) error {
		if appPassword == nil {
			session = s.Auth.AddSession(change.Account)
			return ownership.CheckCredentialsUnchanged(change, account)
		}
		if current, err := s.findAppPassword(account.DID, input.Password); current == nil { // It has just been revoked.
			return cmp.Or(err, auth.ErrWrongPassword)
		}
		if session, scope = s.Auth.AddAppSession(change.Account, appPassword.ID), auth.ScopeAppPassword; appPassword.Privileged {
			scope = auth.ScopePrivilegedAppPassword
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.writeNewSession(w, updated, session, scope)
}

func (s *Service) refreshSession(w http.ResponseWriter, r *http.Request) error {
	token, err := auth.GetBearerToken(r)
	if err != nil {
		return err
	}
	account, claims, err := s.Auth.CheckToken(r.Context(), token, auth.RefreshScopes...)
	if err != nil {
		return err
	}
	if err := s.Limits.Refreshes.Take(string(account.DID), 1); err != nil {
		return err
	}
	var session state.Session
	updated, err := s.Mutate(mutation.ForSessions(account.DID), func(change *commit.Change) (err error) {
		session, err = s.Auth.RefreshSession(change.Account, claims)
		return err
	})
	if err != nil {
		return err
	}
	return s.writeNewSession(w, updated, session, claims.Scope.GetAccessScope())
}

// deleteSession also takes a refresh token that has expired or has been replaced, and can be repeated.
func (s *Service) deleteSession(_ http.ResponseWriter, r *http.Request) error {
	token, err := auth.GetBearerToken(r)
	if err != nil {
		return err
	}
	claims, err := s.Auth.DecodeToken(token, auth.RefreshScopes...)
	if err != nil {
		return err
	}
	return s.EndSession(claims.Subject, claims.SessionID)
}

// EndSession revokes the tokens of a session, unless it has ended already.
func (s *Service) EndSession(did ids.DID, sessionID int64) error {
	if account := s.Store.GetRepo(did); account == nil || account.FindSession(sessionID) < 0 {
		return s.Store.Group.WaitUntilArchived(context.Background()) // An earlier attempt may have failed to archive its end.
	}
	return s.Committer.RunWithTicket(did, commit.Ticket{}, func() error {
		_, err := s.Mutate(mutation.ForSessions(did), func(change *commit.Change) error {
			change.Account.EndSessions(func(id int64) bool { return id == sessionID })
			return nil
		})
		return err
	})
}
