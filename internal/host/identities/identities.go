// Package identities keeps a host's accounts in agreement with their DID documents: handles, key
// rotation, and migration in both directions. Each operation on an account holds that account's
// lock in backend.Locks. Handlers run concurrently, and a Watcher runs on the leader.
package identities

import (
	"net/http"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/sync/identity"
)

const signOperationMethod = "com.atproto.identity.signPlcOperation"

// Service serves the identity methods and follows the directory.
type Service struct {
	ownership.Verifier
	viewURL string
	// operations has one unit acquired by each request that holds or waits for an account's lock.
	operations *semaphore.Weighted
	pollState  pollState
	relayReads singleflight.Group
}

// Register adds the package's routes. viewURL, if not empty, resolves the handles of other hosts.
func Register(b *backend.Backend, viewURL string) *Service {
	s, read := &Service{Verifier: ownership.Verifier{Backend: b}, viewURL: viewURL, operations: semaphore.NewWeighted(operationUnits)}, b.Store.ServeRead
	b.Store.WaitForDepartures = s.newCatchUpWaiter()
	b.Router.HandleFunc("GET /.well-known/atproto-did", read(s.serveHandleDID))
	b.Router.HandleFunc("GET /tls-check", read(s.checkCertificateName))
	b.Router.Query("com.atproto.identity.resolveHandle", read(s.resolveHandle))
	b.Router.Procedure(identity.ResolveHandlesNSID, read(clientlimit.WithTurns(b.Scheduler, s.resolveHandles)))
	b.Router.Procedure("com.atproto.identity.updateHandle", s.serveLocked(s.updateHandle))
	b.Admin.Procedure("com.atproto.admin.updateAccountHandle", administration.RoleAdmin, s.updateHandleAsAdministrator)
	b.Router.Procedure(hostapi.MethodRotateSigningKey, s.serveLocked(s.rotateSigningKey))
	b.Router.Procedure("com.atproto.identity.refreshIdentity", b.Store.ServeUpdate(s.refreshIdentity))

	b.Router.Query("com.atproto.identity.getRecommendedDidCredentials", s.serveLocked(s.getRecommendedDIDCredentials))
	b.Router.Procedure("com.atproto.identity.requestPlcOperationSignature", b.Store.ServeUpdate(b.Authenticate(s.OfferCode(signOperationMethod))))
	b.Router.Procedure(signOperationMethod, s.serveLocked(s.signPLCOperation))
	b.Router.Procedure("com.atproto.identity.submitPlcOperation", s.serveLocked(s.submitPLCOperation))
	b.Router.Procedure("com.atproto.server.activateAccount", s.serveLocked(s.activateAccount))
	b.Router.Procedure("com.atproto.server.deactivateAccount", b.Store.ServeUpdate(b.Authenticate(s.deactivateAccount)))
	b.Router.Procedure(handover.MethodFenceAccount, b.Store.ServeUpdate(s.fenceAccount))
	b.Router.Query("com.atproto.server.checkAccountStatus", read(b.Authenticate(s.checkAccountStatus)))
	return s
}

// serveLocked runs handler on the leader, with the account's lock held.
func (s *Service) serveLocked(handler backend.AccountHandler) xrpc.HandlerFunc {
	return s.Store.ServeUpdate(s.Authenticate(backend.ReadBodyFirst(s.withTicket(s.trackOperation(s.withRateLimit(s.withAccountLock(handler)))))))
}

func (s *Service) withRateLimit(handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		if err := mutation.CountRequest(r, s.Limits.IdentityChanges, account.DID, 1); err != nil {
			return err
		}
		return handler(w, r, account)
	}
}

// withTicket waits for a reservation of the account without its lock, which the reserving request may need.
func (s *Service) withTicket(handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		return s.Committer.RunWithTicket(account.DID, mutation.ReadTicket(r), func() error { return handler(w, r, account) })
	}
}

func (s *Service) withAccountLock(handler backend.AccountHandler) backend.AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		// No holder of the lock waits for this reservation: r made it with the lock held, and later holders check IsReserved.
		resumeExpiry := s.ExtendReservation(r, account.DID)
		release, err := s.Locks.Acquire(r.Context(), string(account.DID))
		resumeExpiry()
		if err != nil {
			return err
		}
		defer release()
		current, err := s.Admit(mutation.ByOwner(r, account))
		if err != nil {
			return err
		}
		if r.Method != http.MethodGet && s.Committer.IsReserved(account.DID, mutation.ReadTicket(r)) {
			return s.RefuseOvertaken(r)
		}
		return handler(w, r, current)
	}
}
