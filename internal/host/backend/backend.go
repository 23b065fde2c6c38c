// Package backend holds the components that the host's endpoint packages share.
// All of them are safe for concurrent use.
package backend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/email"
	"mumble.social/mumble/internal/host/password"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	// MaxInputBytes is the size limit of a JSON request that carries no records.
	MaxInputBytes = 64 << 10
	// DirectoryTimeout bounds one exchange with the directory, or with the server of a did:web.
	DirectoryTimeout = 15 * time.Second
	// MaxConcurrentSubmissions keeps a burst of signups within the connections that the client keeps open.
	MaxConcurrentSubmissions = 128
)

// Backend is one member of a host, without its endpoints.
type Backend struct {
	*daemon.Node
	Store     *state.Store
	Committer *commit.Committer
	Auth      *auth.Authenticator
	Passwords *password.Hasher
	Limits    Limits
	Resolver  *identity.Resolver
	Directory plc.Client
	Mailer    email.Mailer // Nil if the host sends no email.
	// Proxy forwards a request to the service that it names.
	Proxy xrpc.HandlerFunc
	// ProxyIfHostedElsewhere wraps a handler, so that Proxy gets the requests whose repo parameter names another host's account.
	ProxyIfHostedElsewhere func(xrpc.HandlerFunc) xrpc.HandlerFunc
	// Submissions has MaxConcurrentSubmissions units.
	Submissions *semaphore.Weighted
	// MaxBlobBytes bounds one blob, and AccountStorageBytes all blobs of one account.
	MaxBlobBytes, AccountStorageBytes int64
	// HandleDomain is the suffix of the handles that this host assigns. It starts with a dot.
	HandleDomain string
	// Locks serializes operations that involve the directory, by DID, handle or invite code.
	// It avoids wasted work; the conditions of commands keep the state right without it.
	Locks Locks

	webResolutions  singleflight.Group
	lease           updateLease
	preferenceReads preferenceReads
	// directoryKeyCheckedAt is the start of the last successful CheckDirectoryKey.
	directoryKeyCheckedAt atomic.Pointer[time.Time]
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

// UpdateAccount is Committer.Update for an account that must exist and not be deleted.
func (b *Backend) UpdateAccount(did ids.DID, modify func(*commit.Change) error) (*state.Repo, error) {
	return b.Committer.Update(did, requireAccount(modify))
}

// UpdateSessions is UpdateAccount for a change of only the sessions, which does not wait for the archive: a restore ends them.
// It keeps those of an account without a password, so the end of such a session is acknowledged once it is archived.
func (b *Backend) UpdateSessions(did ids.DID, modify func(*commit.Change) error) (*state.Repo, error) {
	return b.UpdateAccount(did, func(change *commit.Change) error {
		err := modify(change)
		change.Durability = state.Recoverable
		if account := change.Account; account != nil && len(account.PasswordHash) == 0 && len(account.Sessions) < len(change.Current.Sessions) {
			change.Durability = state.AppliedFirst
		}
		return err
	})
}

func requireAccount(modify func(*commit.Change) error) func(*commit.Change) error {
	return func(change *commit.Change) error {
		if change.Current.Version == 0 || change.Current.IsDeleted() {
			return state.NewRepoNotFound(string(change.Current.DID))
		}
		return modify(change)
	}
}

// UpdateDetails is UpdateAccount for a change that also reads and writes the account's Details.
func (b *Backend) UpdateDetails(did ids.DID, modify func(*commit.Change, *state.Details) error) (*state.Repo, error) {
	return b.UpdateAccount(did, b.includeDetails(modify))
}

func (b *Backend) includeDetails(modify func(*commit.Change, *state.Details) error) func(*commit.Change) error {
	return func(change *commit.Change) error {
		details, err := b.Store.ReadDetails(change.DID)
		if err != nil {
			return err
		}
		previousCount := len(details.AppPasswords) + len(details.Takedowns)
		if err := modify(change, &details); err != nil {
			return err
		}
		if len(details.AppPasswords)+len(details.Takedowns) > previousCount {
			err = b.RequireFormat(state.Format3, "an app password, or the takedown of a record or blob,")
		}
		return cmp.Or(err, change.SetDetails(details))
	}
}

// RequireFormat refuses a feature whose state a member of an earlier format would ignore or erase.
func (b *Backend) RequireFormat(version int, feature string) error {
	if b.Store.HasFormat(version) {
		return nil
	}
	return xrpc.Unavailable("%s is available once every member of this host has been upgraded; the request had no effect", feature)
}

// CheckItemNotTakendown returns an error named errorName if the operator has taken down a record path or a blob CID.
func (b *Backend) CheckItemNotTakendown(did ids.DID, item, errorName string) error {
	details, err := b.Store.ReadDetails(did)
	if details.IsTakendown(item) {
		return xrpc.NewError(http.StatusBadRequest, errorName, "the host's operator has taken down %s of %s", item, did)
	}
	return err
}

// ViewReadableRepo calls view with a snapshot and the state in it of the repository that a DID or a
// handle names, if the request may read it.
func (b *Backend) ViewReadableRepo(r *http.Request, identifier string, view func(pebble.Reader, *state.Repo) error) error {
	found, err := b.Store.FindRepo(identifier)
	if err != nil {
		return err
	}
	return b.Store.View(func(snapshot pebble.Reader) error {
		repo, err := state.ReadRepo(snapshot, found.DID)
		if err != nil {
			return err
		}
		if err := b.CheckReadable(r, repo); err != nil {
			return err
		}
		return view(snapshot, repo)
	})
}

// CheckReadable returns nil if the repository is active, or the request is its owner's or its new host's.
func (b *Backend) CheckReadable(r *http.Request, repo *state.Repo) error {
	err := repo.CheckReadable()
	if err == nil || b.IsSuccessor(r, repo) {
		return nil
	}
	if r.Header.Get("Authorization") == "" {
		return err
	}
	owner, authError := b.Auth.Authenticate(r)
	if authError == nil && owner.DID == repo.DID {
		return nil
	}
	// A client recovers from these errors, by a refresh, a new DPoP nonce or a retry.
	if failure := xrpc.ToError(authError); authError != nil && !repo.IsDeleted() &&
		(failure.Name == "ExpiredToken" || failure.Challenge != "" || failure.Status >= http.StatusInternalServerError) {
		return authError
	}
	return err
}

// limitResolution applies DirectoryTimeout to a did:web. The audit log of a did:plc has a timeout for each entry instead.
func limitResolution(ctx context.Context, did ids.DID) (context.Context, context.CancelFunc) {
	if did.IsPLC() {
		return context.WithCancel(ctx)
	}
	return activetime.WithTimeout(ctx, DirectoryTimeout)
}

// ResolveIdentity returns the validated identity of did.
func (b *Backend) ResolveIdentity(ctx context.Context, did ids.DID) (identity.Identity, error) {
	return b.ResolveIdentityWithVisitor(ctx, did, func(plc.Data) {})
}

// ResolveIdentityWithVisitor is ResolveIdentity with identity.Resolver.ResolveWithVisitor.
func (b *Backend) ResolveIdentityWithVisitor(ctx context.Context, did ids.DID, visit func(plc.Data)) (identity.Identity, error) {
	ctx, cancel := limitResolution(ctx, did)
	defer cancel()
	resolved, err := b.Resolver.ResolveWithVisitor(ctx, did, visit)
	return resolved, ConvertDirectoryError(did, err)
}

// FetchDocument returns the DID document of did.
func (b *Backend) FetchDocument(ctx context.Context, did ids.DID) (json.RawMessage, error) {
	ctx, cancel := limitResolution(ctx, did)
	defer cancel()
	release, err := b.ReserveConnection()
	if err != nil {
		return nil, err
	}
	defer release()
	document, err := b.Resolver.FetchDocument(ctx, did)
	return document, ConvertDirectoryError(did, err)
}

// FetchHistory returns the validated audit log of a did:plc.
func (b *Backend) FetchHistory(ctx context.Context, did ids.DID) (plc.History, error) {
	if !did.IsPLC() {
		return plc.History{}, xrpc.InvalidRequest("%s is not a did:plc; edit its DID document instead", did)
	}
	history, err := b.Directory.FetchHistory(ctx, did)
	return history, ConvertDirectoryError(did, err)
}

// FetchLastOperation returns the validated operation in force of a did:plc.
func (b *Backend) FetchLastOperation(ctx context.Context, did ids.DID) (*plc.Operation, error) {
	history, err := b.FetchHistory(ctx, did)
	if err != nil {
		return nil, err
	}
	if history.Head().IsTombstone() {
		return nil, xrpc.InvalidRequest("%s has been tombstoned", did)
	}
	return history.Head().Operation, nil
}

// EraseAccount makes change keep only the DID and a takedown. The next garbage collection deletes the blobs.
func EraseAccount(change *commit.Change) {
	current := change.Current
	change.Account = &state.Account{DID: current.DID, Takendown: current.Takendown, RevisionFloor: current.Rev}
	_ = change.Account.Apply(handover.Erased{}) // It is valid in every phase.
	change.Head = &state.Head{}
	change.DeletePrefix(current.Storage.Prefix())
	change.DeletePrefix(state.DetailsKey(current.DID))
	change.Delete(state.PreferencesKey(current.DID))
	change.Delete(state.SeenAtKey(current.DID))
	forgetOperations(change.Command)
}

// DeleteAccount is EraseAccount, but also keeps the takedowns of records and blobs, which apply if the DID is created here again.
func (b *Backend) DeleteAccount(change *commit.Change) error {
	details, err := b.Store.ReadDetails(change.DID)
	if EraseAccount(change); err != nil || len(details.Takedowns) == 0 {
		return err
	}
	return change.SetDetails(state.Details{Takedowns: details.Takedowns})
}

// SubmitOperation publishes an operation. An error named InvalidRequest means that it had no effect.
func (b *Backend) SubmitOperation(ctx context.Context, did ids.DID, operation *plc.Operation) error {
	ctx, cancel := activetime.WithTimeout(ctx, DirectoryTimeout)
	defer cancel()
	if err := b.Submissions.Acquire(ctx, 1); err != nil {
		return ConvertDirectoryError(did, err)
	}
	defer b.Submissions.Release(1)
	return ConvertDirectoryError(did, b.Directory.Submit(ctx, did, operation))
}

// ConvertDirectoryError returns the response to a client whose request failed at the directory, or nil.
func ConvertDirectoryError(did ids.DID, err error) error {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, identity.ErrNotFound):
		return xrpc.NewError(http.StatusBadRequest, "UnresolvableDid", "%s does not exist", did)
	case isResponse && response.Status == http.StatusBadRequest:
		return xrpc.InvalidRequest("the directory rejected the request for %s: %s", did, response.Message)
	}
	return xrpc.Unavailable("the identity of %s is unavailable: %v", did, err)
}
