package identity

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	atidentity "github.com/bluesky-social/indigo/atproto/identity"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
)

// Resolver looks up identities and handles over the network, without a cache.
// Timeouts come from the context of each call.
type Resolver struct {
	network   *netclient.Client
	directory plc.Client
	queryable didSet // The did:web identities whose servers have returned the document for a URL with a query.
}

// NewResolver returns a resolver that uses the directory at a normalized URL,
// which it exempts from the network's private-address guard.
func NewResolver(network *netclient.Client, directoryURL string) *Resolver {
	network.Trust(directoryURL)
	return &Resolver{network: network, directory: plc.Client{HTTP: network.HTTP(), BaseURL: directoryURL}}
}

// Resolve returns the current identity of a did:plc, after validating its
// whole history, or of a did:web. An unknown DID gives ErrNotFound.
func (r *Resolver) Resolve(ctx context.Context, did ids.DID) (Identity, error) {
	return r.ResolveWithVisitor(ctx, did, func(plc.Data) {})
}

// ResolveWithVisitor is Resolve, but also passes visit the data of each operation of a did:plc, nullified ones included.
func (r *Resolver) ResolveWithVisitor(ctx context.Context, did ids.DID, visit func(plc.Data)) (Identity, error) {
	if !did.IsPLC() {
		return r.resolveWeb(ctx, did)
	}
	resolved := history{Identity: Identity{DID: did}}
	_, err := r.directory.VisitOperations(ctx, did, func(accepted plc.AcceptedOperation) {
		resolved.advance(accepted.CID, extractState(accepted.Operation))
		visit(accepted.Data)
	})
	if err != nil {
		return Identity{}, err
	}
	return resolved.Identity, nil
}

// FetchDocument returns the DID document of did as JSON.
func (r *Resolver) FetchDocument(ctx context.Context, did ids.DID) (json.RawMessage, error) {
	if !did.IsPLC() {
		response := r.fetchWebDocument(ctx, did)
		return response.text, response.err
	}
	head, err := r.directory.FetchHead(ctx, did)
	if err != nil {
		return nil, err
	}
	if head.IsTombstone() {
		return nil, fmt.Errorf("%w: %s is tombstoned", ErrNotFound, did)
	}
	return json.Marshal(head.Data.FormatDocument(did))
}

func (r *Resolver) resolveWeb(ctx context.Context, did ids.DID) (Identity, error) {
	response := r.fetchWebDocument(ctx, did)
	if response.err != nil {
		return Identity{}, response.err
	}
	parsed := atidentity.ParseIdentity(response.document)
	var key signing.PublicKey
	if publicKey, err := parsed.PublicKey(); err == nil {
		key, _ = signing.ParseDIDKey(publicKey.DIDKey()) // An unsupported key verifies nothing.
	}
	resolved := normalizeState(key, parsed.PDSEndpoint(), plc.Data{AlsoKnownAs: parsed.AlsoKnownAs}.Handle())
	resolved.DID, resolved.KeyReused, resolved.Rotated = did, true, true
	resolved.Epoch = cid.SumCBOR(append(key.Bytes(), resolved.Host...))
	return resolved, nil
}

// fetchURL returns a response body, or an error that wraps notFound for status 404 or 410. It also returns any response, closed.
func (r *Resolver) fetchURL(ctx context.Context, url string, maxBytes int64, notFound error) ([]byte, *http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, nil, err
	}
	request.Close = strings.HasSuffix(url, "/atproto-did") // Each handle has its own origin, which is rarely asked again.
	if strings.HasSuffix(request.URL.Path, "/did.json") {  // A cached document can name a former host or key.
		request.Header.Set("Cache-Control", "no-cache")
	}
	response, err := r.network.HTTP().Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusNotFound, http.StatusGone:
		return nil, response, fmt.Errorf("%w: %s returned status %d", notFound, url, response.StatusCode)
	default:
		return nil, response, fmt.Errorf("%s returned status %d", url, response.StatusCode)
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBytes))
	if err != nil {
		return nil, response, fmt.Errorf("read %s, which is limited to %d bytes: %w", url, maxBytes, err)
	}
	return body, response, nil
}
