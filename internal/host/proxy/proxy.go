// Package proxy forwards the methods that a host does not implement to a view or another service,
// with a service token of the requesting account. It is safe for concurrent use.
package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// Limits of proxied requests.
const (
	MaxRequestBytes       = 1 << 20
	MaxResponseBytes      = 64 << 20
	MaxConcurrentRequests = 8192
	Timeout               = 30 * time.Second

	// maxDecodedResponseBytes bounds a response that mutes are applied to. One of the default view may have
	// maxConcurrentDecodings times that size, and counts as that many decodings: its last item can exceed a page by megabytes.
	maxDecodedResponseBytes = 5 << 20
	// maxConcurrentDecodings is low, because decoded JSON can take 30 times its size.
	maxConcurrentDecodings = 4
	// Of the responses above largeResponseBytes, maxLargeResponses of the default view are buffered at once, and
	// four times as many of other services, which take the same memory. A slow service thus cannot delay the view.
	largeResponseBytes = 512 << 10
	maxLargeResponses  = 8

	// A token for a query is reused for half of its lifetime, which saves a signature here and a verification at the view.
	tokenLifetime   = 10 * time.Minute
	maxCachedTokens = 100_000
)

// Headers that are forwarded, besides those that start with Mumble- or X-Atproto-.
var (
	// requestHeaders names each of Mumble's own, because the members of a group add others to a request.
	requestHeaders = []string{
		"Accept", "Accept-Encoding", "Accept-Language", "Atproto-Accept-Labelers", "Content-Type", "Content-Encoding", "Content-Language", "X-Bsky-Topics",
		minRevHeader, minRevTimeoutHeader, "Mumble-Min-Position", "Mumble-Request-Id",
	}
	responseHeaders = []string{"Atproto-Repo-Rev", "Atproto-Content-Labelers", "Content-Type", "Content-Encoding", "Content-Language", "Content-Length", "Retry-After", "Vary"}
	groupHeaders    = []string{netclient.MembersHeader, netclient.LeaderHeader, netclient.ServiceHeader, forward.NotLeaderHeader, forward.TicketHeader}
)

// viewNamespaces are the methods that go to the default view without an Atproto-Proxy or Mumble-Proxy header.
var viewNamespaces = []string{"app.bsky.", "social.mumble.view."}

// A Mumble view stores nothing private, so the host serves these methods in its place.
var (
	localProcedures = map[string]func(exchange, context.Context) error{
		"app.bsky.graph.muteActor":               exchange.muteActor,
		"app.bsky.graph.unmuteActor":             exchange.unmuteActor,
		"app.bsky.graph.muteActorList":           exchange.muteList,
		"app.bsky.graph.unmuteActorList":         exchange.unmuteList,
		"app.bsky.graph.muteThread":              exchange.muteThread,
		"app.bsky.graph.unmuteThread":            exchange.unmuteThread,
		"app.bsky.bookmark.createBookmark":       exchange.createBookmark,
		"app.bsky.bookmark.deleteBookmark":       exchange.deleteBookmark,
		"app.bsky.draft.createDraft":             exchange.createDraft,
		"app.bsky.draft.updateDraft":             exchange.updateDraft,
		"app.bsky.draft.deleteDraft":             exchange.deleteDraft,
		"app.bsky.notification.putPreferencesV2": exchange.putNotificationPreferences,
	}
	localQueries = map[string]func(exchange, context.Context) error{
		"app.bsky.graph.getMutes":              exchange.getMutes,
		"app.bsky.graph.getListMutes":          exchange.getListMutes,
		"app.bsky.bookmark.getBookmarks":       exchange.getBookmarks,
		"app.bsky.draft.getDrafts":             exchange.getDrafts,
		"app.bsky.notification.getPreferences": exchange.getNotificationPreferences,
	}
)

// emptyViewerState is never modified.
var emptyViewerState preferences.ViewerState

// tokenKey includes the account's version, so that no token outlives a change of its key.
type tokenKey struct {
	issuer           ids.DID
	version          int64
	audience, method string
}

type proxy struct {
	*backend.Backend
	view         target    // Zero if there is no default view.
	viewNodes    viewNodes // Empty if the view is reached at its URL.
	userAgent    []string
	tokens       *otter.Cache[tokenKey, string]
	decodings    *semaphore.Weighted
	services     *otter.Cache[string, target]      // By the value of Atproto-Proxy.
	serviceKinds *otter.Cache[string, serviceKind] // By URL.

	largeViewResponses, largeServiceResponses *semaphore.Weighted
}

// Register routes unknown methods to the proxy. viewURL, the default target, may be empty. nodeURLs, if any,
// are its query nodes.
func Register(b *backend.Backend, viewURL string, nodeURLs []string) {
	p := &proxy{
		Backend: b, userAgent: []string{b.Network.UserAgent()}, viewNodes: newViewNodes(nodeURLs), decodings: semaphore.NewWeighted(maxConcurrentDecodings),
		largeViewResponses: semaphore.NewWeighted(maxLargeResponses), largeServiceResponses: semaphore.NewWeighted(maxConcurrentDecodings * maxLargeResponses),
		tokens: otter.Must(&otter.Options[tokenKey, string]{
			MaximumSize: maxCachedTokens, ExpiryCalculator: otter.ExpiryWriting[tokenKey, string](tokenLifetime / 2),
		}),
		services: otter.Must(&otter.Options[string, target]{
			MaximumSize: maxCachedServices, ExpiryCalculator: otter.ExpiryWriting[string, target](serviceCacheTimeout),
		}),
		serviceKinds: otter.Must(&otter.Options[string, serviceKind]{
			MaximumSize: maxCachedServices, ExpiryCalculator: otter.ExpiryWritingFunc(getProbeCacheTimeout),
		}),
	}
	if viewURL != "" {
		p.view = target{did: netclient.WebDID(viewURL), url: viewURL, isMumbleView: true}
		b.Auth.DefaultAudience = p.view.did + "#bsky_appview"
	}
	b.Router.Procedure(updateSeenMethod, b.Store.ServeUpdate(b.Authenticate(p.updateSeen)))
	b.Proxy = admission.LimitConcurrency("proxied requests", MaxConcurrentRequests)(func(w http.ResponseWriter, r *http.Request) error {
		return b.ReleaseProofForRetry(r, p.serve(w, r))
	})
	for method := range localProcedures {
		b.Router.Procedure(method, b.Store.ServeWrite(b.Proxy))
	}
	b.Router.Fallback(b.Proxy)
	b.ProxyIfHostedElsewhere = p.proxyIfHostedElsewhere
}

// serve lets a request without a session reach only the default view, so the host is no open proxy.
func (p *proxy) serve(w http.ResponseWriter, r *http.Request) error {
	method, reference := strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix), r.Header.Get("Atproto-Proxy")
	isForView := r.Header.Get("Mumble-Proxy") == "view" || isViewMethod(method) || method == getRecordMethod
	if _, err := syntax.ParseNSID(method); err != nil || reference == "" && (p.view.url == "" || !isForView) {
		return xrpc.NotImplemented(method)
	}
	if r.Method != http.MethodGet && r.Method != http.MethodPost {
		return xrpc.NewError(http.StatusMethodNotAllowed, "InvalidRequest", "XRPC methods take GET or POST, not %.20s", r.Method)
	}
	ctx, cancel := context.WithTimeout(r.Context(), Timeout)
	defer cancel()
	if p.namesDefaultView(r) && r.Header.Get("Authorization") == "" {
		return exchange{proxy: p, w: w, r: r, service: p.view}.forward(ctx, method)
	}
	// The session is checked after the body, which can take as long as the client likes.
	if err := xrpc.BufferBody(r, MaxRequestBytes); err != nil {
		return err
	}
	if err := p.Store.WaitUntilCurrent(ctx); err != nil {
		return err
	}
	account, err := p.Auth.Authenticate(r)
	if err != nil {
		return err
	}
	if method == listNotificationsMethod && r.URL.Query().Get("includeSeenSet") == "stored" && p.namesDefaultView(r) {
		return p.writeReadState(w, account.DID)
	}
	service, err := p.selectService(ctx, r, account, method)
	if err != nil {
		return err
	}
	if method == getRecordMethod { // A record is public, so the service gets no token.
		return exchange{proxy: p, w: w, r: r, service: service}.forward(ctx, method)
	}
	if !service.isMumbleView {
		if err := (exchange{proxy: p, w: w, r: r, account: account, service: service, mutes: &emptyViewerState.Mutes}).forward(ctx, method); !errors.Is(err, errIsMumbleView) {
			return err
		}
		service.isMumbleView = true
	}
	if err := p.addSeenAt(r, account.DID, method); err != nil {
		return err
	}
	stored, err := preferences.ReadViewerState(p.Store, account.DID)
	if err != nil {
		return err
	}
	viewer := cmp.Or(stored, &emptyViewerState)
	return exchange{p, w, r, account, service, &viewer.Mutes, viewer.BookmarkURIs}.serveMethod(ctx, method, stored != nil)
}

// proxyIfHostedElsewhere wraps the handler of getRecord, so that SDKs can read any record through their own host.
func (p *proxy) proxyIfHostedElsewhere(serveLocally xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if p.view.url == "" && r.Header.Get("Atproto-Proxy") == "" {
			return serveLocally(w, r)
		}
		account, err := p.Store.FindRepo(r.URL.Query().Get("repo"))
		isElsewhere := xrpc.HasErrorName(err, "RepoNotFound")
		// A caller without a session asks about this host's copy, and its owner can still read that.
		if account != nil && !account.Takendown && (account.IsDeleted() || account.HasDeparted()) {
			claims := p.Auth.FindClaims(r)
			isElsewhere = claims != nil && claims.Subject != account.DID
		}
		if isElsewhere {
			return p.Proxy(w, r)
		}
		return serveLocally(w, r)
	}
}

// serveMethod applies the account's private state to a method of a Mumble view.
func (x exchange) serveMethod(ctx context.Context, method string, hasViewerState bool) error {
	isQuery, serveLocally := x.r.Method == http.MethodGet, localProcedures[method]
	if isQuery && serveLocally == nil {
		serveLocally = localQueries[method]
	}
	switch isModified := isQuery && hasViewerState; {
	case serveLocally != nil:
		if err := x.Auth.AuthorizeLocalMethods(x.r, []string{method}); err != nil {
			return err
		}
		return serveLocally(x, ctx)
	case isModified && method == getUnreadCountMethod:
		return x.countUnread(ctx)
	case isModified && strings.HasPrefix(method, "app.bsky."):
		return x.forwardWithMutes(ctx, method)
	case isQuery && !isViewMethod(method) && !strings.HasPrefix(method, "com.atproto."):
		if isModified {
			return x.forwardAppQuery(ctx, method)
		}
		x.r = x.r.Clone(x.r.Context())
		x.r.URL.RawQuery = strings.TrimPrefix(x.r.URL.RawQuery+"&"+noMutesParameter, "&")
	}
	return x.forward(ctx, method)
}

func (p *proxy) issueToken(account *state.Repo, audience, method string, reusable bool) (string, error) {
	key := tokenKey{issuer: account.DID, version: account.Version, audience: audience, method: method}
	if token, found := p.tokens.GetIfPresent(key); found && reusable {
		return token, nil
	}
	now := p.Committer.Clock.Now()
	token, err := servicetoken.Sign(servicetoken.Claims{
		Issuer: account.DID, Audience: audience, Method: method, IssuedAt: now.Unix(), ExpiresAt: now.Add(tokenLifetime).Unix(),
	}, account.SigningKey())
	if err == nil && reusable {
		p.tokens.Set(key, token)
	}
	return token, err
}

var errInvalidTarget = xrpc.InvalidRequest("the request's URL cannot be forwarded")

// sendRequest sends the service a request like r, with extraHeader.
func (x exchange) sendRequest(ctx context.Context, r *http.Request, body []byte, extraHeader http.Header) (*http.Response, error) {
	// An account can name any service, which must not direct the host to another one, by a redirect or a list of members.
	client := x.Network.ProxyHTTP()
	if x.service != x.view {
		client = netclient.WithoutRedirects(x.Network.DirectHTTP())
	}
	target := r.URL.RequestURI()
	send := func(ctx context.Context, serviceURL string) (*http.Response, error) {
		request, err := http.NewRequestWithContext(ctx, r.Method, serviceURL+target, bytes.NewReader(body))
		if err != nil {
			return nil, errInvalidTarget
		}
		request.Header["User-Agent"] = x.userAgent // Otherwise the client copies the request to add it.
		copyRequestHeaders(request.Header, r.Header)
		maps.Copy(request.Header, extraHeader)
		return client.Do(request)
	}
	release, err := x.ReserveConnection()
	if err != nil {
		return nil, err
	}
	var response *http.Response
	if x.service == x.view && len(x.viewNodes) > 0 {
		response, err = x.viewNodes.sendToNode(ctx, x.getReader(), r.Method == http.MethodGet, send)
	} else {
		response, err = send(ctx, x.service.url)
	}
	if err != nil {
		if release(); err == errInvalidTarget {
			return nil, err
		}
		return nil, xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the service %s did not respond: %v", x.service.did, err)
	}
	response.Body = releasingBody{response.Body, sync.OnceFunc(release)}
	return response, nil
}

// getReader returns the account's DID, or else the client's address.
func (x exchange) getReader() string {
	if x.account != nil {
		return string(x.account.DID)
	}
	return ratelimit.GetClientKey(x.r)
}

func (x exchange) forward(ctx context.Context, method string) error {
	body, err := xrpc.ReadBody(x.r, MaxRequestBytes)
	if err != nil {
		return err
	}
	response, err := x.sendAsAccount(ctx, x.r, body, method)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := x.checkServiceKind(response); err != nil {
		return err
	}
	copyResponseHeaders(x.w.Header(), response.Header)
	x.w.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
	return admission.StreamResponse(x.w, x.Logger, response.Header.Get("Content-Type"), func(output io.Writer) error {
		x.w.WriteHeader(response.StatusCode)
		buffer := copyBufferPool.Get().(*[copyBufferBytes]byte)
		defer copyBufferPool.Put(buffer)
		_, err := io.CopyBuffer(output, http.MaxBytesReader(nil, response.Body, MaxResponseBytes), buffer[:])
		return err
	})
}

const copyBufferBytes = 32 << 10

var copyBufferPool = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

func copyRequestHeaders(destination, source http.Header) {
	for name, values := range source {
		if strings.HasPrefix(name, "X-Atproto-") || slices.Contains(requestHeaders, name) {
			destination[name] = values
		}
	}
}

// copyResponseHeaders leaves out the headers that name a service's members, which a client would take for the host's,
// and those by which the leader tells a follower to send a request again.
func copyResponseHeaders(destination, source http.Header) {
	for name, values := range source {
		isExtension := strings.HasPrefix(name, "Mumble-") && !slices.Contains(groupHeaders, name)
		if isExtension || strings.HasPrefix(name, "X-Atproto-") || slices.Contains(responseHeaders, name) {
			destination[name] = values
		}
	}
}
