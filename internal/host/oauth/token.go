package oauth

import (
	"net/http"
	"net/url"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// PublicSessionLifetime ends the session of a client that has no key of its own, however often it is refreshed.
const PublicSessionLifetime = 14 * 24 * time.Hour

type tokenResponse struct {
	AccessToken  string  `json:"access_token"`
	TokenType    string  `json:"token_type"`
	ExpiresIn    int     `json:"expires_in"`
	RefreshToken string  `json:"refresh_token,omitempty"`
	Scope        string  `json:"scope"`
	Subject      ids.DID `json:"sub"`
}

func (s *server) issueTokens(r *http.Request, form url.Values) (any, error) {
	switch form.Get("grant_type") {
	case grantCode:
		return s.redeemCode(r, form)
	case grantRefresh:
		return s.refreshTokens(r, form)
	}
	return nil, newError("unsupported_grant_type", "grant_type=%.100q is neither %s nor %s", form.Get("grant_type"), grantCode, grantRefresh)
}

// authenticateGrantee checks that the request comes from the client of grant, with the same keys. It sets
// grant.ProofKey if the authorization request named none.
func (s *server) authenticateGrantee(r *http.Request, form url.Values, grant *auth.Grant) (caller authenticatedClient, err error) {
	if form.Get("client_id") != grant.ClientID {
		return caller, newError("invalid_grant", "the grant does not belong to client_id=%.300q", form.Get("client_id"))
	}
	if grant.ProofKey, err = s.verifyProof(r, grant.ProofKey); err != nil {
		return caller, err
	}
	if caller, err = s.authenticateClient(r.Context(), form); err == nil && caller.key != grant.ClientKey {
		err = newError("invalid_grant", "the grant is bound to another key of the client")
	}
	return caller, err
}

func (s *server) refreshTokens(r *http.Request, form url.Values) (_ any, err error) {
	account, claims, err := s.Auth.CheckToken(r.Context(), form.Get("refresh_token"), auth.ScopeOAuthRefresh)
	if xrpc.HasErrorName(err, "ExpiredToken", "InvalidToken", "AccountTakedown") {
		return nil, newError("invalid_grant", "%s", xrpc.ToError(err).Message)
	}
	if err != nil {
		return nil, err
	}
	stored, err := s.Auth.ReadGrant(account.DID, claims.SessionID)
	if err != nil {
		return nil, err
	}
	if stored == nil || stored.ClientKey == "" && s.Committer.Clock.Now().Sub(stored.CreatedAt) > PublicSessionLifetime {
		return nil, newError("invalid_grant", "the session has expired; sign in again")
	}
	grant := *stored
	caller, err := s.authenticateGrantee(r, form, &grant)
	if err != nil {
		return nil, err
	}
	defer func() { err = s.consumeAfterRefusal(r.Context(), caller, err) }()
	if err := s.Limits.Refreshes.Take(string(account.DID), 1); err != nil {
		return nil, err
	}
	return s.updateSession(account.DID, caller, grant, func(change *commit.Change) (state.Session, error) {
		return s.Auth.RefreshSession(change.Account, claims)
	})
}

// updateSession applies modify, and returns the tokens of the session that it returns.
func (s *server) updateSession(did ids.DID, caller authenticatedClient, grant auth.Grant, modify func(*commit.Change) (state.Session, error)) (any, error) {
	var session state.Session
	_, err := s.Mutate(mutation.ForSessions(did), func(change *commit.Change) (err error) {
		if session, err = modify(change); err != nil {
			return err
		}
		return s.addAssertionUse(change.Command, caller) // A request that loses its leader must have no effect.
	})
	if err != nil {
		return nil, err
	}
	tokens, err := s.Auth.IssueTokens(did, session, auth.ScopeOAuth)
	if !slices.Contains(caller.GrantTypes, grantRefresh) {
		tokens.Refresh = ""
	}
	return tokenResponse{tokens.Access, "DPoP", int(auth.OAuthTokenLifetime.Seconds()), tokens.Refresh, grant.Scope, did}, err
}

// revokeToken succeeds for a token that is not valid, as RFC 7009 requires.
func (s *server) revokeToken(_ *http.Request, form url.Values) (any, error) {
	claims, err := s.Auth.DecodeToken(form.Get("token"), auth.ScopeOAuth, auth.ScopeOAuthRefresh)
	if err != nil {
		return struct{}{}, nil
	}
	return struct{}{}, s.EndSession(claims.Subject, claims.SessionID)
}
