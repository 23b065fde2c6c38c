// Package auth issues and checks session tokens. A token is an HS256 JWT under a replicated secret,
// and is valid only while its session is listed in the account, so revocation is immediate.
// An Authenticator is safe for concurrent use.
package auth

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// Limits of sessions.
const (
	AccessTokenLifetime  = 24 * time.Hour
	RefreshTokenLifetime = 90 * 24 * time.Hour
	// RefreshGracePeriod is how long a refresh token stays valid after it is used, so that a
	// client can retry a refresh whose response was lost.
	RefreshGracePeriod = 10 * time.Minute
	// MaxSessions is the number of sessions per account. A new one ends the least recently refreshed.
	MaxSessions = 100

	maxTokenBytes = 4096
)

// Scope distinguishes the two tokens of a session.
type Scope string

// The scopes that standard clients expect.
const (
	ScopeAccess  Scope = "com.atproto.access"
	ScopeRefresh Scope = "com.atproto.refresh"
)

// Tokens is the pair of tokens in a session response.
type Tokens struct {
	Access  string `json:"accessJwt,omitempty"`
	Refresh string `json:"refreshJwt,omitempty"`
}

// Authenticator issues and checks the tokens of one host.
type Authenticator struct {
	store  *state.Store
	now    func() time.Time
	tokens *tokenCodec
}

// New returns an Authenticator of the accounts in store.
func New(store *state.Store, now func() time.Time) *Authenticator {
	return &Authenticator{store: store, now: now, tokens: newTokenCodec(func() []byte { return store.GetSecrets().TokenKey })}
}

// AddSession adds a new session to account, which must not be shared, and returns it.
func (a *Authenticator) AddSession(account *state.Account) state.Session {
	// The ID is not a secret. It has 53 bits, so that it is exact as a JSON number.
	session := state.Session{ID: rand.Int64N(1 << 53), RefreshedAt: a.now().Unix()}
	account.Sessions = append(account.Sessions[max(len(account.Sessions)+1-MaxSessions, 0):], session)
	return session
}

// RefreshSession replaces the refresh token of claims in account, which must not be shared.
func (a *Authenticator) RefreshSession(account *state.Account, claims *Claims) (state.Session, error) {
	index, err := a.findSession(account, claims)
	if err != nil {
		return state.Session{}, err
	}
	session := account.Sessions[index]
	if claims.Generation == session.Generation {
		session.Generation++
		session.RefreshedAt = a.now().Unix()
	}
	account.Sessions = append(slices.Delete(account.Sessions, index, index+1), session)
	return session, nil
}

// IssueTokens returns the tokens of a stored session.
func (a *Authenticator) IssueTokens(did ids.DID, session state.Session) (Tokens, error) {
	access, accessError := a.signToken(did, Claims{Scope: ScopeAccess, SessionID: session.ID}, AccessTokenLifetime)
	refresh, refreshError := a.signToken(did, Claims{Scope: ScopeRefresh, SessionID: session.ID, Generation: session.Generation}, RefreshTokenLifetime)
	return Tokens{Access: access, Refresh: refresh}, errors.Join(accessError, refreshError)
}

func (a *Authenticator) signToken(did ids.DID, claims Claims, lifetime time.Duration) (string, error) {
	claims.Subject, claims.ExpiresAt = did, a.now().Add(lifetime).Unix()
	return a.tokens.encode(claims)
}

// GetBearerToken returns the token in the Authorization header.
func GetBearerToken(r *http.Request) (string, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimLeft(token, " "); !strings.EqualFold(scheme, "Bearer") || token == "" {
		return "", xrpc.NewError(http.StatusUnauthorized, "AuthMissing", "this method requires the header `Authorization: Bearer TOKEN`")
	}
	return token, nil
}

// Authenticate returns the account of the request's access token, if that allows the request's method.
func (a *Authenticator) Authenticate(r *http.Request) (*state.Repo, error) {
	account, _, err := a.AuthenticateWithClaims(r)
	return account, err
}

// AuthenticateWithClaims is Authenticate that also returns the token's claims.
func (a *Authenticator) AuthenticateWithClaims(r *http.Request) (*state.Repo, *Claims, error) {
	account, claims, err := a.AuthenticateScope(r, ScopeAccess)
	if err != nil {
		return nil, nil, err
	}
	return account, claims, authorizeMethod(r, account)
}

// AuthenticateScope returns the account and the claims of the request's token.
func (a *Authenticator) AuthenticateScope(r *http.Request, scope Scope) (*state.Repo, *Claims, error) {
	token, err := GetBearerToken(r)
	if err != nil {
		return nil, nil, err
	}
	account, claims, err := a.checkToken(token, scope)
	if err == nil {
		return account, claims, nil
	}
	// A deposed leader may not know the session yet, and a rejection makes the client discard its token.
	if err := a.store.WaitUntilCurrent(r.Context()); err != nil {
		return nil, nil, err
	}
	return a.checkToken(token, scope)
}

// DecodeRefreshToken checks only that this host has issued the request's token, as a refresh token.
func (a *Authenticator) DecodeRefreshToken(r *http.Request) (*Claims, error) {
	token, err := GetBearerToken(r)
	if err != nil {
		return nil, err
	}
	return a.decodeToken(token, ScopeRefresh)
}

func (a *Authenticator) decodeToken(token string, scope Scope) (*Claims, error) {
	claims, err := a.tokens.decode(token)
	if err == nil && claims.Scope != scope {
		return nil, newTokenError("InvalidToken", "the token has scope %s, expected %s", claims.Scope, scope)
	}
	return claims, err
}

// checkToken checks a token against this member's state.
func (a *Authenticator) checkToken(token string, scope Scope) (*state.Repo, *Claims, error) {
	claims, err := a.decodeToken(token, scope)
	if err != nil {
		return nil, nil, err
	}
	if a.now().Unix() >= claims.ExpiresAt {
		return nil, nil, newTokenError("ExpiredToken", "the token has expired")
	}
	account := a.store.GetRepo(claims.Subject)
	if account == nil {
		return nil, nil, newTokenError("InvalidToken", "account %s is not on this host", claims.Subject)
	}
	if account.Deleted {
		return nil, nil, account.CheckNotTakendown()
	}
	if _, err := a.findSession(account.Account, claims); err != nil {
		return nil, nil, err
	}
	return account, claims, nil
}

func (a *Authenticator) findSession(account *state.Account, claims *Claims) (int, error) {
	index := account.FindSession(claims.SessionID)
	if index < 0 {
		return 0, newTokenError("ExpiredToken", "the session has been revoked; sign in again")
	}
	session := account.Sessions[index]
	if claims.Scope == ScopeAccess || claims.Generation == session.Generation {
		return index, nil
	}
	if claims.Generation == session.Generation-1 && a.now().Sub(time.Unix(session.RefreshedAt, 0)) <= RefreshGracePeriod {
		return index, nil
	}
	return 0, newTokenError("ExpiredToken", "the refresh token has been replaced by a newer one")
}

// newTokenError has status 400, on which standard clients refresh their session.
func newTokenError(name, format string, args ...any) error {
	return xrpc.NewError(http.StatusBadRequest, name, format, args...)
}
