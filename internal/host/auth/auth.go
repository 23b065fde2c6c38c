// Package auth issues and checks session tokens. A token is an HS256 JWT under a replicated secret,
// and is valid only while its session is listed in the account, so revocation is immediate.
// An Authenticator is safe for concurrent use.
package auth

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/state"
)

// Limits of sessions.
const (
	AccessTokenLifetime  = 24 * time.Hour
	RefreshTokenLifetime = 90 * 24 * time.Hour
	OAuthTokenLifetime   = 15 * time.Minute
	// RefreshGracePeriod is how long a refresh token stays valid after it is used, so that a
	// client can retry a refresh whose response was lost.
	RefreshGracePeriod = 10 * time.Minute
	// MaxSessions is the number of sessions per account. Beyond it, a new one ends an old one.
	MaxSessions = 100

	maxTokenBytes = 4096
)

// Scope is the kind of a token.
type Scope string

// The scopes of tokens. Standard clients expect those under com.atproto.
const (
	ScopeAccess                Scope = "com.atproto.access"
	ScopeAppPassword           Scope = "com.atproto.appPass"
	ScopePrivilegedAppPassword Scope = "com.atproto.appPassPrivileged"
	ScopeOAuth                 Scope = "social.mumble.oauth"

	ScopeRefresh      Scope = "com.atproto.refresh"
	ScopeOAuthRefresh       = ScopeOAuth + refreshSuffix

	// A restricted session has its own scope of refresh tokens, so that a refresh cannot lift the restriction.
	refreshSuffix = "Refresh"
)

var bearerScopes = []Scope{ScopeAccess, ScopeAppPassword, ScopePrivilegedAppPassword}

// RefreshScopes are those of the refresh tokens that com.atproto.server.createSession returns.
var RefreshScopes = []Scope{ScopeRefresh, ScopeAppPassword + refreshSuffix, ScopePrivilegedAppPassword + refreshSuffix}

// GetAccessScope returns the scope of the access tokens that a refresh token of this scope gets.
func (s Scope) GetAccessScope() Scope {
	if s == ScopeRefresh {
		return ScopeAccess
	}
	return Scope(strings.TrimSuffix(string(s), refreshSuffix))
}

// A session's ID is not a secret. Above its random bits, it holds the ID of its app password.
const sessionRandomBits = 53

// GetAppPasswordID returns the ID of the app password that opened a session, or 0.
func GetAppPasswordID(sessionID int64) int { return int(sessionID >> sessionRandomBits) }

// Tokens is the pair of tokens in a session response.
type Tokens struct {
	Access  string `json:"accessJwt,omitempty"`
	Refresh string `json:"refreshJwt,omitempty"`
}

// Authenticator issues and checks the tokens of one host.
type Authenticator struct {
	// DefaultAudience is the service of a request without an Atproto-Proxy header. It is set before the host serves.
	DefaultAudience string
	Proofs          *dpop.Verifier // Likewise.

	grants *otter.Cache[string, *Grant]
	store  *state.Store
	now    func() time.Time
	tokens *tokenCodec
}

// New returns an Authenticator of the accounts in store.
func New(store *state.Store, now func() time.Time) *Authenticator {
	return &Authenticator{
		store: store, now: now, tokens: newTokenCodec(func() []byte { return store.GetSecrets().TokenKey }),
		grants: otter.Must(&otter.Options[string, *Grant]{MaximumWeight: maxCachedGrants, Weigher: weighGrant}),
	}
}

// AddSession adds a new session to account, which must not be shared, and returns it.
func (a *Authenticator) AddSession(account *state.Account) state.Session {
	return a.AddAppSession(account, 0)
}

// AddAppSession is AddSession for a session that ends with an app password.
func (a *Authenticator) AddAppSession(account *state.Account, appPasswordID int) state.Session {
	session := state.Session{ID: int64(appPasswordID)<<sessionRandomBits | rand.Int64N(1<<sessionRandomBits), RefreshedAt: a.now().Unix()}
	if account.Sessions = append(account.Sessions, session); len(account.Sessions) > MaxSessions {
		evictSession(account)
	}
	return session
}

// evictSession ends the least recently refreshed session of the password that has the most, so that a bot that
// signs in on every run does not sign out the owner.
func evictSession(account *state.Account) {
	sessionCounts := make(map[int]int)
	for _, session := range account.Sessions {
		sessionCounts[GetAppPasswordID(session.ID)]++
	}
	evicted := slices.MaxFunc(account.Sessions, func(a, b state.Session) int {
		return sessionCounts[GetAppPasswordID(a.ID)] - sessionCounts[GetAppPasswordID(b.ID)]
	})
	account.EndSessions(func(id int64) bool { return id == evicted.ID })
}

// RefreshSession replaces the refresh token of claims in account, which must not be shared.
func (a *Authenticator) RefreshSession(account *state.Account, claims *Claims) (state.Session, error) {
	index, err := a.findSession(account, claims)
	if err != nil {
		return state.Session{}, err
	}
	session := account.Sessions[index]
	if claims.RefreshCount >= session.RefreshCount {
		session.RefreshCount = claims.RefreshCount + 1
		session.RefreshedAt = a.now().Unix()
	}
	account.Sessions = append(slices.Delete(account.Sessions, index, index+1), session)
	return session, nil
}

// IssueTokens returns the tokens of a stored session. scope is that of the access token.
func (a *Authenticator) IssueTokens(did ids.DID, session state.Session, scope Scope) (Tokens, error) {
	lifetime, refreshScope := AccessTokenLifetime, scope+refreshSuffix
	switch scope {
	case ScopeAccess:
		refreshScope = ScopeRefresh
	case ScopeOAuth:
		lifetime = OAuthTokenLifetime
	}
	access, accessError := a.signToken(did, Claims{Scope: scope, SessionID: session.ID}, lifetime)
	restoreID, readError := a.readRestoreID()
	refresh, refreshError := a.signToken(did, Claims{Scope: refreshScope, SessionID: session.ID, RefreshCount: session.RefreshCount, RestoreID: restoreID}, RefreshTokenLifetime)
	return Tokens{Access: access, Refresh: refresh}, errors.Join(accessError, readError, refreshError)
}

func (a *Authenticator) signToken(did ids.DID, claims Claims, lifetime time.Duration) (string, error) {
	claims.Subject, claims.ExpiresAt = did, a.now().Add(lifetime).Unix()
	return a.tokens.encode(claims)
}

// findToken returns the token in the Authorization header if that has the scheme, and otherwise "".
func findToken(r *http.Request, scheme string) string {
	actualScheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(actualScheme, scheme) {
		return ""
	}
	return strings.TrimLeft(token, " ")
}

// GetBearerToken returns the token in the Authorization header.
func GetBearerToken(r *http.Request) (string, error) {
	token := findToken(r, "Bearer")
	if token == "" {
		return "", errMissingToken
	}
	return token, nil
}

var errMissingToken = xrpc.NewError(http.StatusUnauthorized, "AuthMissing", "this method requires the header `Authorization: Bearer TOKEN`")

// Authenticate returns the account of the request's access token, if that allows the request's method.
func (a *Authenticator) Authenticate(r *http.Request) (*state.Repo, error) {
	account, _, err := a.AuthenticateWithClaims(r)
	return account, err
}

// AuthenticateWithClaims is Authenticate that also returns the token's claims.
func (a *Authenticator) AuthenticateWithClaims(r *http.Request) (account *state.Repo, claims *Claims, err error) {
	if token := findToken(r, "Bearer"); token != "" {
		account, claims, err = a.CheckToken(r.Context(), token, bearerScopes...)
	} else if token := findToken(r, proofScheme); token != "" {
		account, claims, err = a.authenticateWithProof(r, token)
	} else {
		err = errMissingToken
	}
	if err != nil {
		return nil, nil, err
	}
	return account, claims, a.authorizeMethod(r, account, claims)
}

// FindClaims returns the claims of the request's access token, or nil if this host has not issued it. It authorizes nothing.
func (a *Authenticator) FindClaims(r *http.Request) *Claims {
	claims, _ := a.tokens.decode(cmp.Or(findToken(r, "Bearer"), findToken(r, proofScheme)))
	if claims == nil || claims.Scope != claims.Scope.GetAccessScope() {
		return nil
	}
	return claims
}

// CheckSession repeats, for a later state of the account, the checks of Authenticate that depend on that state.
func (a *Authenticator) CheckSession(r *http.Request, account *state.Repo, claims *Claims) error {
	_, err := a.findSession(account.Account, claims)
	if err != nil && claims.Scope == ScopeOAuth {
		return newChallenge("invalid_token", xrpc.ToError(err).Message)
	}
	return cmp.Or(err, checkTakedown(r, account))
}

// CheckToken returns the account and the claims of a token that has one of scopes.
func (a *Authenticator) CheckToken(ctx context.Context, token string, scopes ...Scope) (*state.Repo, *Claims, error) {
	account, claims, err := a.checkLocally(token, scopes)
	if err == nil {
		return account, claims, nil
	}
	// A deposed leader may not know the session yet, and a rejection makes the client discard its token.
	if err := a.store.WaitUntilCurrent(ctx); err != nil {
		return nil, nil, err
	}
	return a.checkLocally(token, scopes)
}

// DecodeToken checks only that this host has issued token, with one of scopes.
func (a *Authenticator) DecodeToken(token string, scopes ...Scope) (*Claims, error) {
	claims, err := a.tokens.decode(token)
	if err == nil && !slices.Contains(scopes, claims.Scope) {
		return nil, newTokenError("InvalidToken", "the token has scope %s, expected %s", claims.Scope, scopes[0])
	}
	return claims, err
}

// checkLocally checks a token against this member's state.
func (a *Authenticator) checkLocally(token string, scopes []Scope) (*state.Repo, *Claims, error) {
	claims, err := a.DecodeToken(token, scopes...)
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
	if account.IsDeleted() {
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
	if claims.Scope == claims.Scope.GetAccessScope() {
		return index, nil
	}
	if err := a.checkIssuedSinceRestore(account, claims); err != nil {
		return 0, err
	}
	if claims.RefreshCount >= session.RefreshCount { // It is higher only after a restore.
		return index, nil
	}
	if claims.RefreshCount == session.RefreshCount-1 && a.now().Sub(time.Unix(session.RefreshedAt, 0)) <= RefreshGracePeriod {
		return index, nil
	}
	return 0, newTokenError("ExpiredToken", "the refresh token has been replaced by a newer one")
}

// newTokenError has status 400, on which standard clients refresh their session.
func newTokenError(name, format string, args ...any) error {
	return xrpc.NewError(http.StatusBadRequest, name, format, args...)
}

// ErrWrongPassword refuses a sign-in, or a request whose password has been replaced while it was in progress.
var ErrWrongPassword error = xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "Invalid identifier or password")
