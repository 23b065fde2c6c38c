package identity

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	atidentity "github.com/bluesky-social/indigo/atproto/identity"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/textfile"
)

const maxDocumentBytes = 64 << 10

// Resolver looks up identities and handles over the network, without a cache.
// Timeouts come from the context of each call.
type Resolver struct {
	network   *netclient.Client
	directory plc.Client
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
		text, _, err := r.fetchWebDocument(ctx, did)
		return text, err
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
	_, document, err := r.fetchWebDocument(ctx, did)
	if err != nil {
		return Identity{}, err
	}
	parsed := atidentity.ParseIdentity(document)
	var key signing.PublicKey
	if publicKey, err := parsed.PublicKey(); err == nil {
		key, _ = signing.ParseDIDKey(publicKey.DIDKey()) // An unsupported key verifies nothing.
	}
	resolved := normalizeState(key, parsed.PDSEndpoint(), plc.Data{AlsoKnownAs: parsed.AlsoKnownAs}.Handle())
	resolved.DID, resolved.KeyReused, resolved.Rotated = did, true, true
	resolved.Epoch = cid.SumCBOR(append(key.Bytes(), resolved.Host...))
	return resolved, nil
}

func (r *Resolver) fetchWebDocument(ctx context.Context, did ids.DID) ([]byte, *atidentity.DIDDocument, error) {
	hostname, isWeb := strings.CutPrefix(string(did), "did:web:")
	if !isWeb || strings.Contains(hostname, ":") {
		return nil, nil, fmt.Errorf("%w: %.200q is neither a did:plc nor a did:web without a path", ErrNotFound, did)
	}
	origin, err := netclient.NormalizeURL(strings.NewReplacer("%3A", ":", "%3a", ":").Replace(hostname))
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrNotFound, err)
	}
	documentURL := origin + "/.well-known/did.json"
	text, header, err := r.fetchURL(ctx, documentURL, maxDocumentBytes, ErrNotFound)
	if err != nil {
		return nil, nil, err
	}
	// Most shared caches ignore no-cache in a request, but have the query in their key. A server may refuse any query.
	if slices.ContainsFunc(cacheHeaderNames, func(name string) bool { return header.Get(name) != "" }) {
		if uncached, _, err := r.fetchURL(ctx, documentURL+"?nonce="+rand.Text(), maxDocumentBytes, ErrNotFound); err == nil {
			if uncached, document, err := decodeWebDocument(did, uncached); err == nil {
				return uncached, document, nil
			}
		}
	}
	return decodeWebDocument(did, text)
}

// cacheHeaderNames are the response headers with which shared caches identify themselves.
var cacheHeaderNames = []string{"Age", "Cache-Status", "Cf-Cache-Status", "X-Cache", "X-Cache-Status"}

func decodeWebDocument(did ids.DID, text []byte) ([]byte, *atidentity.DIDDocument, error) {
	text = textfile.Decode(text) // Its owner edits the file.
	var fields struct {
		ID                                       syntax.DID
		AlsoKnownAs, VerificationMethod, Service json.RawMessage
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return nil, nil, fmt.Errorf("decode the document of %s: %w", did, err)
	}
	document := atidentity.DIDDocument{
		DID: fields.ID, AlsoKnownAs: decodeValidItems[string](fields.AlsoKnownAs),
		VerificationMethod: decodeValidItems[atidentity.DocVerificationMethod](fields.VerificationMethod),
		Service:            decodeValidItems[atidentity.DocService](fields.Service),
	}
	if document.DID.String() != string(did) {
		return nil, nil, fmt.Errorf("the document of %s has id %.200q", did, document.DID)
	}
	return text, &document, nil
}

// decodeValidItems skips the items of a JSON array that have another form. A DID document may have such entries for other protocols.
func decodeValidItems[Item any](array json.RawMessage) (items []Item) {
	var encodedItems []json.RawMessage
	_ = json.Unmarshal(array, &encodedItems) // Anything else has no items.
	for _, encoded := range encodedItems {
		var item Item
		if json.Unmarshal(encoded, &item) == nil {
			items = append(items, item)
		}
	}
	return items
}

// fetchURL returns a response body and its header, or an error that wraps notFound for status 404 or 410.
func (r *Resolver) fetchURL(ctx context.Context, url string, maxBytes int64, notFound error) ([]byte, http.Header, error) {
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
		return nil, nil, fmt.Errorf("%w: %s returned status %d", notFound, url, response.StatusCode)
	default:
		return nil, nil, fmt.Errorf("%s returned status %d", url, response.StatusCode)
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBytes))
	if err != nil {
		return nil, nil, fmt.Errorf("read %s, which is limited to %d bytes: %w", url, maxBytes, err)
	}
	return body, response.Header, nil
}
