// Package feedgen calls the feed generators that app.bsky.feed.generator records name. Anyone can
// publish one, so each gets a bounded share of requests, time and bytes. A Client is safe for concurrent use.
package feedgen

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
)

// SkeletonMethod is what a generator serves, and what a viewer's token for it authorizes.
const SkeletonMethod = "app.bsky.feed.getFeedSkeleton"

const (
	// Timeout bounds one call, the resolution of the generator's DID included.
	Timeout = 10 * time.Second
	// MaxRequests bounds the calls in progress. One generator can hold half of those that the others leave.
	MaxRequests = 1024
	// MaxResponseBytes holds 100 items with the longest feedContext.
	MaxResponseBytes = 256 << 10

	serviceCacheTimeout = time.Minute
	maxCachedServices   = 10_000
	maxServiceURLBytes  = 300
)

// Skeleton is a page of a feed before hydration. Its strings are not validated.
type Skeleton struct {
	Feed          []Item
	Cursor, ReqID string
}

// Item is an app.bsky.feed.defs#skeletonFeedPost.
type Item struct {
	Post, FeedContext string
	Reason            struct {
		Type   string `json:"$type"`
		Repost string
	}
}

// Request holds the parameters of SkeletonMethod.
type Request struct {
	Feed, Cursor string
	Limit        int
	// Header has the viewer's Authorization and Accept-Language, if any.
	Header http.Header
}

// Status says whether a generator's DID document names a service, and whether that answers.
type Status struct{ IsValid, IsOnline bool }

type resolvedURL struct {
	url        string
	resolvedAt time.Time
}

// Client holds the resolved URLs of generators, and their shares of the requests.
type Client struct {
	network  *netclient.Client
	resolver *identity.Resolver
	urls     *otter.Cache[ids.DID, resolvedURL]
	requests *scheduler.Budget
}

// NewClient returns a client whose connections pass the guard of network. With a nil resolver, every call fails.
func NewClient(network *netclient.Client, resolver *identity.Resolver) *Client {
	urls := otter.Must(&otter.Options[ids.DID, resolvedURL]{MaximumSize: maxCachedServices})
	return &Client{network: network, resolver: resolver, requests: scheduler.NewBudget(MaxRequests), urls: urls}
}

var errTooManyRequests = xrpc.Unavailable("too many reads are waiting for this feed generator")

func newUpstreamError(name, format string, args ...any) *xrpc.Error {
	return xrpc.NewError(http.StatusBadGateway, name, format, args...)
}

// callGenerator runs call within the limits of the generator did. Errors omit their causes, which can name private addresses.
func (c *Client) callGenerator(ctx context.Context, did ids.DID, call func(context.Context, xrpc.Client) error) error {
	if !c.requests.TryAcquire(string(did), 1) {
		return errTooManyRequests
	}
	defer c.requests.Release(string(did), 1)
	ctx, cancel := activetime.WithTimeout(ctx, Timeout)
	defer cancel()
	serviceURL, err := c.resolveURL(ctx, did)
	if err == nil {
		// A redirect could name any path of a service that the operator has exempted from the guard.
		err = call(ctx, xrpc.Client{HTTP: netclient.WithoutRedirects(c.network.DirectHTTP()), BaseURL: serviceURL})
	}
	if err != nil && ctx.Err() != nil {
		return xrpc.NewError(http.StatusGatewayTimeout, "UpstreamTimeout", "the feed generator %s did not answer within %s", did, Timeout)
	}
	return err
}

func (c *Client) resolveURL(ctx context.Context, did ids.DID) (string, error) {
	if cached, isCached := c.urls.GetIfPresent(did); isCached && time.Since(cached.resolvedAt) < serviceCacheTimeout {
		return cached.url, nil
	}
	if c.resolver != nil {
		if service, err := c.resolver.ResolveService(ctx, did, "bsky_fg"); err == nil && len(service.URL) <= maxServiceURLBytes {
			c.urls.Set(did, resolvedURL{service.URL, time.Now()})
			return service.URL, nil
		}
	}
	return "", newUpstreamError("UpstreamFailure", "could not resolve identity: this view cannot get a DID document of %s with the service #bsky_fg", did)
}

// FetchSkeleton returns at most request.Limit items, and a cursor only if paging advances. Its errors are responses for the viewer.
func (c *Client) FetchSkeleton(ctx context.Context, did ids.DID, request Request) (*Skeleton, error) {
	params := url.Values{"feed": {request.Feed}, "limit": {strconv.Itoa(request.Limit)}}
	if request.Cursor != "" {
		params.Set("cursor", request.Cursor)
	}
	var skeleton Skeleton
	err := c.callGenerator(ctx, did, func(ctx context.Context, generator xrpc.Client) error {
		generator.Header = request.Header
		response, err := generator.Send(ctx, xrpc.Request{NSID: SkeletonMethod, Params: params})
		if refusal, isRefusal := errors.AsType[*xrpc.Error](err); isRefusal && refusal.Status/100 == 4 {
			failure := xrpc.NewError(refusal.Status, refusal.Name, "the feed generator %s says: %.300s", did, refusal.Message)
			failure.RetryAfter = refusal.RetryAfter
			return failure
		} else if errors.Is(err, netclient.ErrForbiddenAddress) {
			return newUpstreamError("UpstreamFailure", "feed unavailable: the generator %s has no public address with TLS", did)
		} else if err != nil {
			return newUpstreamError("UpstreamFailure", "feed unavailable: the generator %s is unreachable or has failed", did)
		}
		defer xrpc.DiscardBody(response)
		if json.NewDecoder(http.MaxBytesReader(nil, response.Body, MaxResponseBytes)).Decode(&skeleton) != nil || skeleton.Feed == nil {
			return newUpstreamError("InvalidFeedResponse", "feed provided an invalid response: expected a skeleton of at most %d bytes from %s", MaxResponseBytes, did)
		}
		return nil
	})
	if skeleton.Cursor == request.Cursor {
		skeleton.Cursor = ""
	}
	skeleton.Feed = skeleton.Feed[:min(len(skeleton.Feed), request.Limit)]
	return &skeleton, err
}

// FetchStatus counts any XRPC answer but a server error as online, because describeFeedGenerator is optional.
func (c *Client) FetchStatus(ctx context.Context, did ids.DID) (*Status, error) {
	status := new(Status)
	err := c.callGenerator(ctx, did, func(ctx context.Context, generator xrpc.Client) error {
		status.IsValid = true
		err := generator.Query(ctx, "app.bsky.feed.describeFeedGenerator", nil, nil)
		if refusal, isRefusal := errors.AsType[*xrpc.Error](err); isRefusal && (refusal.Status/100 == 4 || refusal.Status == http.StatusNotImplemented) {
			return nil
		}
		return err
	})
	if status.IsOnline = err == nil; errors.Is(err, errTooManyRequests) {
		return nil, err
	}
	return status, nil
}
