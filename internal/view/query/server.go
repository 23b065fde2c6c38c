// Package query is the tier of a view that answers reads. It holds no durable state: it serves from
// a cache that the partitions' change feeds keep coherent.
//
// This package runs a request from start to finish: authentication, minimum revisions, assembly and
// response headers. The subpackages hold the cache, the rendering of records (render), the assembly
// of views (hydrate), the XRPC methods (endpoint) and those of apps (apphost).
// Only http.go handles HTTP. A Server is
// safe for concurrent use.
package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/feedgen"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/sharedgzip"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// DefaultCacheBytes is the default of Config.CacheBytes.
	DefaultCacheBytes = 256 << 20
	// MinCacheBytes is the smallest Config.CacheBytes.
	MinCacheBytes = 64 << 10
)

// Config configures a Server.
type Config struct {
	// Routing names the partitions. It is required, and may change while the server runs.
	Routing *viewstate.Routing
	// Apps are served besides the standard endpoints. The partitions' schema must be Apps.Indexes.
	Apps *apphost.Set
	// Collections must be those of the partitions.
	Collections viewstate.Collections
	// MediaURL is the normalized origin of the URLs of images and videos. The default is the node's public URL.
	MediaURL string
	// Labels is optional. The caller runs it.
	Labels *labels.Set
	// Resolver finds feed generators. Without it, none is called.
	Resolver *identity.Resolver
	// FetchHostStatus lets a minimum revision wait for a reactivation. Without it, the stored status holds.
	FetchHostStatus HostStatusFunc
	// CacheBytes bounds the cached data. The default is DefaultCacheBytes.
	CacheBytes  int64
	Compression Compression
	// OnHandleVerified, if set, is called when an account gains a handle that another partition's account
	// may still have. It must not block.
	OnHandleVerified func(handle string)
}

// Server is a query node. It implements daemon.Service.
type Server struct {
	endpointPaths map[string]bool // Constant after Open.

	node *daemon.Node
	// handle is that of the view as the creator of its own feeds.
	handle string
	// serviceIDs are the fragments that a token's audience may add to the view's DID.
	serviceIDs   []string
	routing      *viewstate.Routing
	hostStatuses *hostStatuses
	cache        *cache.Cache
	tokens       tokenCache
	signatures   signing.Batcher
	metrics      *metrics
	limits       limits

	labels     *labels.Set
	generators *feedgen.Client

	// ownerRequests is nil in a full view.
	ownerRequests *otter.Cache[ids.DID, ownerRequest]

	indexNames []string
	isWarm     atomic.Bool

	compression Compression
	encoder     *sharedgzip.Encoder
}

// Open registers the view's read endpoints and its DID document on node.Router.
func Open(node *daemon.Node, config Config) (*Server, error) {
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	if config.Routing == nil {
		return nil, errors.New("query.Config.Routing is required")
	}
	if config.CacheBytes < MinCacheBytes {
		return nil, fmt.Errorf("the query cache has %d bytes, expected at least %d", config.CacheBytes, MinCacheBytes)
	}
	tokenCacheBytes, segmentCacheBytes := config.CacheBytes/tokenCacheDivisor, min(config.CacheBytes/segmentCacheDivisor, maxSegmentCacheBytes)
	s := &Server{
		node:          node,
		endpointPaths: make(map[string]bool),
		routing:       config.Routing,
		handle:        identity.DeriveHandleDomain(node.PublicURL),
		serviceIDs:    slices.Concat(standardServiceIDs, config.Apps.ListServiceIDs()),
		hostStatuses:  newHostStatuses(config.FetchHostStatus),
		compression:   config.Compression,
		labels:        cmp.Or(config.Labels, new(labels.Set)),
		generators:    feedgen.NewClient(node.Network, config.Resolver),
		cache: cache.New(cache.Config{
			Routing:              config.Routing,
			Indexes:              config.Apps.Indexes(),
			CapacityBytes:        config.CacheBytes - tokenCacheBytes - segmentCacheBytes,
			MediaURL:             cmp.Or(config.MediaURL, node.PublicURL),
			Logger:               node.Logger,
			Metrics:              node.Metrics,
			OnHandleVerified:     config.OnHandleVerified,
			MaxReadsForStraggler: int(stragglerShare * float64(countSmallFillTurns(config.CacheBytes))),
		}),
		tokens:  newTokenCache(tokenCacheBytes),
		metrics: newMetrics(node.Metrics),
		limits:  newLimits(node, config.CacheBytes),
		encoder: sharedgzip.NewEncoder(segmentCacheBytes),
	}
	if config.Collections.IsPartial() {
		s.ownerRequests = newOwnerRequests()
	}
	for _, index := range config.Apps.Indexes() {
		s.indexNames = append(s.indexNames, index.Name)
	}
	for _, method := range slices.Concat(endpoint.ListStandard(), endpoint.ListLabelEndpoints(s.labels), config.Apps.ListEndpoints(node.DID, s.handle, node.Now)) {
		if method.NSID == "com.atproto.identity.resolveHandle" {
			method.Handle = s.resolveOwnHandle(method.Handle)
		}
		s.registerEndpoint(restrictEndpoint(method, config.Collections))
	}
	s.registerEndpoint(restrictEndpoint(endpoint.NewGetRecord(node.DID), config.Collections))
	node.Router.AddGuard(s.awaitMinimumState)
	node.Router.Procedure("app.bsky.notification.updateSeen", rejectUpdateSeen)
	node.Router.HandleFunc("GET /.well-known/did.json", s.serveDIDDocument)
	node.Router.HandleFunc("GET /.well-known/atproto-did", s.serveOwnDID)
	return s, nil
}

// Run keeps the cache coherent until ctx is canceled.
func (s *Server) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	tasks.Go(func() { s.keepCacheWarm(ctx) })
	s.cache.Run(ctx)
	tasks.Wait()
	return nil
}

// Ready returns nil if the server follows the change feed of every slot, and has loaded its hot keys.
func (s *Server) Ready() error {
	if err := s.cache.Ready(); err != nil || s.isWarm.Load() {
		return err
	}
	return errors.New("the cache is being warmed")
}

// WaitForFeed returns nil once every later read reflects position of partition.
func (s *Server) WaitForFeed(ctx context.Context, partition viewstate.Partition, position viewstate.FeedPosition) error {
	return s.cache.WaitForFeed(ctx, partition, position)
}

// Close implements daemon.Service.
func (s *Server) Close() error { return nil }
