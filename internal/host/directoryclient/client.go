// Package directoryclient is a host's access to its accounts' identities: it resolves them, submits and retains operations,
// and holds the lease under which a write needs no request of its own. A Client is safe for concurrent use.
package directoryclient

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	// Timeout bounds one exchange with the directory, or with the server of a did:web.
	Timeout = 15 * time.Second
	// maxConcurrentSubmissions keeps a burst of signups within the connections that the client keeps open.
	maxConcurrentSubmissions = 128
)

// Client returns errors that can be sent to the host's own clients. Resolver and Directory do not.
type Client struct {
	Resolver  *identity.Resolver
	Directory plc.Client

	node           *daemon.Node
	store          *state.Store
	now            func() time.Time
	submissions    *semaphore.Weighted
	webResolutions singleflight.Group
	lease          updateLease
	relays         []plc.Client // Of their copies of the log.
	relayed        relayedLog
	relayWarnings  rate.Sometimes
	// directoryKeyCheckedAt is the start of the last successful CheckDirectoryKey.
	directoryKeyCheckedAt atomic.Pointer[time.Time]
}

// New returns a Client of the directory at directoryURL, whose log the relays at relayURLs copy.
func New(node *daemon.Node, store *state.Store, now func() time.Time, directoryURL string, relayURLs []string) *Client {
	var relays []plc.Client
	for _, relayURL := range relayURLs {
		relays = append(relays, plc.Client{HTTP: node.Network.HTTP(), BaseURL: relayURL + plc.CopyPathPrefix})
	}
	return &Client{
		relays: relays, relayWarnings: rate.Sometimes{Interval: time.Minute},
		Resolver: identity.NewResolver(node.Network, directoryURL), Directory: plc.Client{HTTP: node.Network.HTTP(), BaseURL: directoryURL},
		node: node, store: store, now: now, submissions: semaphore.NewWeighted(maxConcurrentSubmissions),
	}
}

// limitResolution applies Timeout to a did:web. The audit log of a did:plc has a timeout for each entry instead.
func limitResolution(ctx context.Context, did ids.DID) (context.Context, context.CancelFunc) {
	if did.IsPLC() {
		return context.WithCancel(ctx)
	}
	return activetime.WithTimeout(ctx, Timeout)
}

// ResolveIdentity returns the validated identity of did.
func (c *Client) ResolveIdentity(ctx context.Context, did ids.DID) (identity.Identity, error) {
	return c.ResolveIdentityWithVisitor(ctx, did, func(plc.Data) {})
}

// ResolveIdentityWithVisitor is ResolveIdentity with identity.Resolver.ResolveWithVisitor.
func (c *Client) ResolveIdentityWithVisitor(ctx context.Context, did ids.DID, visit func(plc.Data)) (identity.Identity, error) {
	ctx, cancel := limitResolution(ctx, did)
	defer cancel()
	resolved, err := c.Resolver.ResolveWithVisitor(ctx, did, visit)
	return resolved, convertError(did, err)
}

// FetchDocument returns the DID document of did.
func (c *Client) FetchDocument(ctx context.Context, did ids.DID) (json.RawMessage, error) {
	ctx, cancel := limitResolution(ctx, did)
	defer cancel()
	release, err := c.node.ReserveConnection()
	if err != nil {
		return nil, err
	}
	defer release()
	document, err := c.Resolver.FetchDocument(ctx, did)
	return document, convertError(did, err)
}

// FetchHistory returns the validated audit log of a did:plc.
func (c *Client) FetchHistory(ctx context.Context, did ids.DID) (plc.History, error) {
	if !did.IsPLC() {
		return plc.History{}, xrpc.InvalidRequest("%s is not a did:plc; edit its DID document instead", did)
	}
	history, err := c.Directory.FetchHistory(ctx, did)
	return history, convertError(did, err)
}

// FetchLastOperation returns the validated operation in force of a did:plc.
func (c *Client) FetchLastOperation(ctx context.Context, did ids.DID) (*plc.Operation, error) {
	history, err := c.FetchHistory(ctx, did)
	if err != nil {
		return nil, err
	}
	if history.Head().IsTombstone() {
		return nil, xrpc.InvalidRequest("%s has been tombstoned", did)
	}
	return history.Head().Operation, nil
}

// SubmitOperation publishes an operation. An error named InvalidRequest means that it had no effect.
func (c *Client) SubmitOperation(ctx context.Context, did ids.DID, operation *plc.Operation) error {
	ctx, cancel := activetime.WithTimeout(ctx, Timeout)
	defer cancel()
	if err := c.submissions.Acquire(ctx, 1); err != nil {
		return convertError(did, err)
	}
	defer c.submissions.Release(1)
	return convertError(did, c.Directory.Submit(ctx, did, operation))
}

// convertError returns the response to a client whose request failed at the directory, or nil.
func convertError(did ids.DID, err error) error {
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
