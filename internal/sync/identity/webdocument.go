package identity

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	atidentity "github.com/bluesky-social/indigo/atproto/identity"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/textfile"
)

// A cache's stored response, whatever its status, says nothing about the present did:web document. Most shared caches ignore
// no-cache in a request, but have the query in their key. So such a response counts only if the server refuses queries,
// and then nothing else can be had. See journal/decisions/web-documents-behind-caches.md.

const (
	maxDocumentBytes = 64 << 10
	documentPath     = "/.well-known/did.json"
)

// webResponse is the outcome of one request for a did:web document.
type webResponse struct {
	text       []byte
	document   *atidentity.DIDDocument
	err        error
	statusCode int // 0 unless the response is complete.
	header     http.Header
}

// CachedAbsenceError is an ErrNotFound that a cache has stored. Its repetitions are no further evidence of an absence.
type CachedAbsenceError struct {
	StoredAt time.Time // Derived from the header Age, which has whole seconds.
	Cause    error
}

func (e *CachedAbsenceError) Error() string { return e.Cause.Error() + ", from a web cache" }
func (e *CachedAbsenceError) Unwrap() error { return e.Cause }

func (r *Resolver) fetchWebDocument(ctx context.Context, did ids.DID) webResponse {
	hostname, isWeb := strings.CutPrefix(string(did), "did:web:")
	if !isWeb || strings.Contains(hostname, ":") {
		return webResponse{err: fmt.Errorf("%w: %.200q is neither a did:plc nor a did:web without a path", ErrNotFound, did)}
	}
	origin, err := netclient.NormalizeURL(strings.NewReplacer("%3A", ":", "%3a", ":").Replace(hostname))
	if err != nil {
		return webResponse{err: fmt.Errorf("%w: %w", ErrNotFound, err)}
	}
	documentURL := origin + documentPath
	plain := r.requestWebDocument(ctx, did, documentURL)
	hasCache, isMiss := inspectCacheHeaders(plain.header)
	if !hasCache {
		return plain
	}
	bypass := r.requestWebDocument(ctx, did, documentURL+"?nonce="+rand.Text())
	switch {
	case bypass.err == nil:
		r.queryable.add(did)
		return bypass
	case isMiss:
		if plain.err == nil && bypass.mayRefuseQuery() {
			r.queryable.remove(did)
		}
		return plain
	case errors.Is(plain.err, ErrNotFound) && errors.Is(bypass.err, ErrNotFound):
		return bypass
	case bypass.mayRefuseQuery() && !r.queryable.contains(did):
		return plain
	case bypass.statusCode != http.StatusTooManyRequests:
		// A server that fails every query, as nginx does with status 444, looks like one that is down. A cache may
		// normalize the path, so this response counts only if the cache says that it has just asked the origin.
		encoded := r.requestWebDocument(ctx, did, origin+encodePathRandomly(documentPath))
		if _, isMiss := inspectCacheHeaders(encoded.header); isMiss && encoded.err == nil {
			return encoded
		}
	}
	// The cause is not wrapped: a 404 that the plain URL contradicts must not count as a deactivation.
	return webResponse{err: fmt.Errorf("the response of %s comes from a web cache, and the request that bypasses it failed: %s", documentURL, bypass.err.Error())}
}

// encodePathRandomly returns an equivalent of path (RFC 3986, section 2.3) in which the last letter, and each other one with
// a probability of one half, is percent-encoded.
func encodePathRandomly(path string) string {
	choices := make([]byte, len(path))
	rand.Read(choices)
	var encoded strings.Builder
	for index, character := range []byte(path) {
		if character >= 'a' && character <= 'z' && (choices[index]&1 == 0 || index == len(path)-1) {
			fmt.Fprintf(&encoded, "%%%02X", character)
		} else {
			encoded.WriteByte(character)
		}
	}
	return encoded.String()
}

func (r *Resolver) requestWebDocument(ctx context.Context, did ids.DID, url string) (result webResponse) {
	text, response, err := r.fetchURL(ctx, url, maxDocumentBytes, ErrNotFound)
	if response == nil || err != nil && response.StatusCode == http.StatusOK {
		return webResponse{err: err}
	}
	result = webResponse{err: err, statusCode: response.StatusCode, header: response.Header}
	if err == nil {
		result.text, result.document, result.err = decodeWebDocument(did, text)
	} else if ageSeconds, _ := strconv.ParseInt(response.Header.Get("Age"), 10, 32); ageSeconds > 0 && errors.Is(err, ErrNotFound) {
		result.err = &CachedAbsenceError{StoredAt: time.Now().Add(-time.Duration(ageSeconds) * time.Second), Cause: err}
	}
	return result
}

// mayRefuseQuery reports whether a failed request can have failed for its query, instead of an outage or a rate limit.
func (w *webResponse) mayRefuseQuery() bool {
	switch w.statusCode {
	case 0, http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests:
		return false
	}
	return w.statusCode < http.StatusInternalServerError
}

// Values of headers such as Cache-Status, X-Cache and Cf-Cache-Status. Each tier of a cache can add one.
var (
	cacheHitPattern  = regexp.MustCompile(`(?i)hit|stale|updating`)
	cacheMissPattern = regexp.MustCompile(`(?i)miss|pass|dynamic|expired|revalidated|fwd=`)
)

// inspectCacheHeaders reports whether a shared cache identifies itself in header, and whether it says that it has just asked the origin.
func inspectCacheHeaders(header http.Header) (hasCache, isMiss bool) {
	var statuses string
	for name, values := range header {
		if strings.Contains(strings.ToLower(name), "cache") && !strings.HasSuffix(name, "Cache-Control") {
			statuses += strings.Join(values, ",") + ","
		}
	}
	age := header.Get("Age")
	isMiss = !cacheHitPattern.MatchString(statuses) && (age == "0" || age == "" && cacheMissPattern.MatchString(statuses))
	return age != "" || statuses != "", isMiss
}

// maxDIDSetSize bounds a didSet to about 20 MB.
const maxDIDSetSize = 1 << 19

var didSetSeed = maphash.MakeSeed()

// didSet is safe for concurrent use. When it is full, an addition evicts an arbitrary member.
type didSet struct {
	mutex  sync.Mutex
	hashes map[uint64]bool
}

func (s *didSet) add(did ids.DID) {
	hash := maphash.Comparable(didSetSeed, did)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hashes == nil {
		s.hashes = make(map[uint64]bool)
	}
	if len(s.hashes) >= maxDIDSetSize && !s.hashes[hash] {
		for evicted := range s.hashes {
			delete(s.hashes, evicted)
			break
		}
	}
	s.hashes[hash] = true
}

func (s *didSet) remove(did ids.DID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.hashes, maphash.Comparable(didSetSeed, did))
}

func (s *didSet) contains(did ids.DID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hashes[maphash.Comparable(didSetSeed, did)]
}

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
