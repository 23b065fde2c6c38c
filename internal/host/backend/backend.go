// Package backend joins the components that the host's endpoint packages share, and decides who may read a repository.
// All of them are safe for concurrent use.
package backend

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/email"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/password"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
)

// MaxInputBytes is the size limit of a JSON request that carries no records.
const MaxInputBytes = 64 << 10

// Backend is one member of a host, without its endpoints.
type Backend struct {
	*daemon.Node
	*directoryclient.Client
	*mutation.Mutator
	Store     *state.Store
	Committer *commit.Committer
	Auth      *auth.Authenticator
	Admin     *administration.Service
	Passwords *password.Hasher
	Limits    admission.Limits
	Mailer    email.Mailer // Nil if the host sends no email.
	// Proxy forwards a request to the service that it names.
	Proxy xrpc.HandlerFunc
	// ProxyIfHostedElsewhere wraps a handler, so that Proxy gets the requests whose repo parameter names another host's account.
	ProxyIfHostedElsewhere func(xrpc.HandlerFunc) xrpc.HandlerFunc
	// MayLackCommits reports whether a relay that has not responded yet may have commits which the state lacks.
	MayLackCommits func() bool
	// MaxBlobBytes bounds one blob, and AccountStorageBytes all blobs of one account.
	MaxBlobBytes, AccountStorageBytes int64
	ReferenceHints                    *ReferenceHints
	// RelayURLs are the relays that the operator has chosen.
	RelayURLs []string
	// HandleDomain is the suffix of the handles that this host assigns. It starts with a dot.
	HandleDomain string
	// Locks serializes operations that involve the directory, by DID, handle or invite code.
	// It avoids wasted work; the conditions of commands keep the state right without it.
	Locks Locks
}

// AccountHandler serves a request of an authenticated account.
type AccountHandler func(w http.ResponseWriter, r *http.Request, account *state.Repo) error

// Authenticate wraps a handler so that it requires an access token.
func (b *Backend) Authenticate(handler AccountHandler) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		account, err := b.Auth.Authenticate(r)
		if err != nil {
			return err
		}
		return b.ReleaseProofForRetry(r, handler(w, r, account))
	}
}

// ReadBodyFirst reads a body of up to MaxInputBytes before it calls handler, which may then take a lock.
func ReadBodyFirst(handler AccountHandler) AccountHandler {
	return func(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
		if err := xrpc.BufferBody(r, MaxInputBytes); err != nil {
			return err
		}
		return handler(w, r, account)
	}
}
