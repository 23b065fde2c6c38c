// Package accounts serves signup, sessions, service tokens, passwords, preferences, deletion and
// the operator's administration of accounts. Handlers run concurrently, and those that write run on the leader.
package accounts

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/pages"
	"mumble.social/mumble/internal/host/state"
)

// Limits of service tokens.
const (
	MaxServiceTokenLifetime = time.Hour

	defaultServiceTokenLifetime = time.Minute
	maxAudienceBytes            = 2048
)

// Service serves the methods of accounts.
type Service struct {
	ownership.Verifier
	// OpenSignup allows signup without an invite code.
	OpenSignup bool
}

// Register adds the package's routes.
func Register(b *backend.Backend, openSignup bool) *Service {
	s, read, update := &Service{ownership.Verifier{Backend: b}, openSignup}, b.Store.ServeRead, b.Store.ServeUpdate
	b.Router.Query("com.atproto.server.describeServer", s.describeServer)
	b.Router.Procedure("com.atproto.server.createAccount", update(s.createAccount))
	b.Router.Procedure("com.atproto.server.createSession", b.Store.ServeRepeatableUpdate(s.createSession)) // No client has the first session's tokens.
	b.Router.Procedure("com.atproto.server.refreshSession", update(s.refreshSession))
	b.Router.Procedure("com.atproto.server.deleteSession", update(s.deleteSession))
	b.Router.Query("com.atproto.server.getSession", read(s.getSession))
	b.Router.Query("com.atproto.server.getServiceAuth", read(s.getServiceAuth))
	b.Router.Procedure("social.mumble.server.changePassword", update(s.changePassword))
	b.Router.Procedure("com.atproto.server.deleteAccount", update(s.deleteAccount))
	b.Router.Procedure("com.atproto.server.requestPasswordReset", update(s.requestPasswordReset))
	b.Router.Procedure(resetPasswordMethod, update(s.resetPassword))
	b.Router.Query("com.atproto.server.listAppPasswords", read(b.Authenticate(s.listAppPasswords)))
	b.Router.Query("social.mumble.server.listAuthorizations", read(b.Authenticate(s.listAuthorizations)))
	for nsid, handler := range map[string]backend.AccountHandler{
		"com.atproto.server.createAppPassword":        s.createAppPassword,
		"com.atproto.server.revokeAppPassword":        s.revokeAppPassword,
		"com.atproto.server.requestEmailConfirmation": s.requestEmailConfirmation,
		confirmEmailMethod:                            s.confirmEmail,
		"com.atproto.server.requestEmailUpdate":       s.requestEmailUpdate,
		"com.atproto.server.updateEmail":              s.updateEmail,
		"com.atproto.server.requestAccountDelete":     s.OfferCode("com.atproto.server.deleteAccount"),
		"social.mumble.server.revokeAuthorization":    s.revokeAuthorization,
	} {
		b.Router.Procedure(nsid, update(b.Authenticate(handler)))
	}
	b.Router.HandleFunc("GET /account", s.servePage)
	b.Router.HandleFunc("POST /account", update(pages.ReplayDuplicates(backend.MaxInputBytes, s.servePage)))
	s.registerAdministration()
	return s
}

func (s *Service) describeServer(w http.ResponseWriter, _ *http.Request) error {
	return xrpc.WriteJSON(w, hostapi.ServerDescription{
		DID: s.DID, AvailableUserDomains: []string{s.HandleDomain}, InviteCodeRequired: !s.OpenSignup, BlobUploadLimit: s.MaxBlobBytes,
	})
}

func (s *Service) getServiceAuth(w http.ResponseWriter, r *http.Request) error {
	account, sessionClaims, err := s.Auth.AuthenticateWithClaims(r)
	if err != nil {
		return err
	}
	query, now := r.URL.Query(), s.Committer.Clock.Now()
	claims := servicetoken.Claims{Issuer: account.DID, Audience: query.Get("aud"), Method: query.Get("lxm"), IssuedAt: now.Unix()}
	audienceDID, _, _ := strings.Cut(claims.Audience, "#")
	if _, err := ids.ParseDID(audienceDID); err != nil || len(claims.Audience) > maxAudienceBytes {
		return xrpc.InvalidRequest("aud=%.200q is not a DID with an optional #service", claims.Audience)
	}
	if _, err := syntax.ParseNSID(claims.Method); err != nil && claims.Method != "" {
		return xrpc.InvalidRequest("lxm=%.200q is not an NSID", claims.Method)
	}
	if err := s.Auth.AuthorizeServiceToken(account, sessionClaims, claims.Audience, claims.Method, s.DID); err != nil {
		return err
	}
	maxLifetime := MaxServiceTokenLifetime
	if claims.Method == "" { // Some services accept such a token for every method.
		maxLifetime = defaultServiceTokenLifetime
	}
	claims.ExpiresAt, err = xrpc.ParseInteger("exp", query.Get("exp"),
		now.Add(defaultServiceTokenLifetime).Unix(), now.Unix(), now.Add(maxLifetime).Unix())
	if err != nil {
		return xrpc.NewError(http.StatusBadRequest, "BadExpiration", "%s", xrpc.ToError(err).Message)
	}
	token, err := servicetoken.Sign(claims, account.SigningKey())
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]string{"token": token})
}

func (s *Service) deleteAccount(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ DID, Password, Token string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindRepo(input.DID)
	if err != nil {
		return err
	}
	if err := checkDeletable(account); err != nil {
		return err
	}
	confirmation, err := s.CheckOwner(r, mutation.ByOwner(r, account), cmp.Or(input.Password, input.Token))
	if err != nil {
		return err
	}
	return s.eraseAccount(r, confirmation)
}

// checkDeletable lets a takedown preserve the account for the operator, until it has moved away.
func checkDeletable(account *state.Repo) error {
	if account.OtherHost() != "" {
		return nil
	}
	return account.CheckNotTakendown()
}

func (s *Service) eraseAccount(r *http.Request, confirmation ownership.Confirmation) error {
	_, err := s.Mutate(mutation.ByOwner(r, confirmation.Account), func(change *commit.Change) error {
		return cmp.Or(checkDeletable(change.Current), s.Redeem(change, confirmation), s.DeleteAccount(change))
	})
	return err
}
