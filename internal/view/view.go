// Package view assembles the processes of a view from its two tiers: a query node over an indexer
// in the same process, or a query node over remote indexers. A View runs its parts in one
// errgroup.
package view

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/view/changestream"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/media"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/viewstate"
	"mumble.social/mumble/internal/view/web"
)

// DefaultCacheBytes is the default of Config.CacheBytes.
const DefaultCacheBytes = 1 << 30

// Config configures a view node. It has either DirectoryURL or IndexerURLs.
type Config struct {
	// DirectoryURL and Relays make the node run its own indexer, for all slots.
	DirectoryURL     string
	DirectoryOptions identity.Options
	Relays           []string
	NamedViews       []string // That of indexer.Config.
	// RetentionBytes and RetentionAge are those of the node's own indexer.
	RetentionBytes int64
	RetentionAge   time.Duration

	// IndexerURLs names at least one member of each partition, and Secret is their secret.
	// Without IndexerURLs, Secret lets the node's own indexer be split or moved.
	IndexerURLs []string
	Secret      string

	// Web configures the browser client. Its DirectoryURL defaults to the node's.
	Web web.Config

	// MediaURL is that of query.Config.
	MediaURL string
	Media    media.Config

	// Labels names the labelers that the node follows.
	Labels labels.Config
	// ServiceDirectoryURL resolves the did:plc of labelers and feed generators. The default is DirectoryURL, or else that of Web.
	ServiceDirectoryURL string

	// Collections, if set, makes the view partial. Its indexers and query nodes need the same.
	Collections viewstate.Collections
	// Apps is optional. Reads of an app fail until every partition has a member with its indexes.
	Apps *apphost.Set
	// CacheBytes is the memory for all caches.
	CacheBytes  int64
	Compression query.Compression
}

// View is a node that answers reads. It implements daemon.Service.
type View struct {
	routing     *viewstate.Routing
	handles     *handleReconciler
	labels      *labels.Set
	reads       *query.Server
	media       *media.Server
	collections viewstate.Collections
	// services are in dependency order, so the first that is not ready names the cause.
	services []daemon.Service
}

// Open opens the node's parts and registers their routes.
func Open(node *daemon.Node, config Config) (*View, error) {
	if (config.DirectoryURL == "") == (len(config.IndexerURLs) == 0) {
		return nil, errors.New("a view needs either a directory URL or indexer URLs, and not both")
	}
	node.GuardDiskSpace()
	config.Web.DirectoryURL = cmp.Or(config.Web.DirectoryURL, config.DirectoryURL)
	config.Web.MediaURL = cmp.Or(config.MediaURL, node.PublicURL)
	config.Web.Labelers, config.Web.DefaultLabelers = config.Labels.Labelers, config.Labels.DefaultLabelers
	if err := web.Register(node.Router, node.DID, config.Web); err != nil {
		return nil, err
	}
	view := &View{collections: config.Collections}
	queryConfig := query.Config{
		Apps: config.Apps.ContainPanics(node.Logger, node.Metrics), Collections: config.Collections, MediaURL: config.MediaURL, Compression: config.Compression,
		CacheBytes: cmp.Or(config.CacheBytes, DefaultCacheBytes),
	}
	var err error
	if len(config.IndexerURLs) > 0 {
		err = view.connectIndexers(node, config, config.Apps.Indexes())
	} else {
		indexerCacheBytes := queryConfig.CacheBytes / 5 * 3
		queryConfig.CacheBytes -= indexerCacheBytes
		err = view.openIndexer(node, indexer.Config{
			DirectoryURL: config.DirectoryURL, DirectoryOptions: config.DirectoryOptions, Relays: config.Relays, NamedViews: config.NamedViews,
			Indexes: config.Apps.Indexes(), Collections: config.Collections, Slots: ids.AllSlots,
			CacheBytes: indexerCacheBytes, RetentionBytes: config.RetentionBytes, RetentionAge: config.RetentionAge,
			Replication: replication.Config{Secret: config.Secret},
		})
	}
	if err != nil {
		return nil, err
	}
	queryConfig.Resolver = identity.NewResolver(node.Network, cmp.Or(config.ServiceDirectoryURL, config.DirectoryURL, config.Web.DirectoryURL))
	if queryConfig.Labels, err = labels.Open(node, queryConfig.Resolver, config.Labels); err != nil {
		return nil, errors.Join(err, view.Close())
	}
	view.services, view.labels = append(view.services, queryConfig.Labels), queryConfig.Labels
	queryConfig.FetchHostStatus = func(ctx context.Context, hostURL string, did ids.DID) (bool, error) {
		status, err := hostapi.NewClient(node.Network.HTTP(), hostURL).GetRepoStatus(ctx, did)
		return status.Active, err
	}
	view.handles = newHandleReconciler(view.routing)
	queryConfig.Routing, queryConfig.OnHandleVerified = view.routing, view.handles.addHandle
	server, err := query.Open(node, queryConfig)
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	view.services, view.reads = append(view.services, server), server
	mediaServer, err := media.Open(node, config.Media, server.AuthorizeMedia, view.isHostBanned)
	if err != nil {
		return nil, errors.Join(err, view.Close())
	}
	view.services, view.media = append(view.services, mediaServer), mediaServer
	changestream.Register(node, view.routing, config.Collections, func(ctx context.Context, partition viewstate.Partition, position viewstate.FeedPosition) error {
		if position == (viewstate.FeedPosition{}) {
			return view.labels.WaitUntilForwarded(ctx, partition.Slots())
		}
		return server.WaitForFeed(ctx, partition, position)
	})
	inspection.RegisterEndpoints(node, view)
	view.registerAdminEndpoints(node)
	if !config.Collections.IsPartial() {
		registerExportEndpoints(node, view.routing, view.labels, server.CatchUp)
	}
	return view, nil
}

func (v *View) openIndexer(node *daemon.Node, config indexer.Config) error {
	config.IsInView = true
	partition, err := indexer.Open(node, config)
	if err != nil {
		return err
	}
	if config.Replication.Secret == "" {
		v.services = append(v.services, partition)
		v.routing, _ = viewstate.NewRouting(partition) // One partition cannot overlap another.
		return nil
	}
	discovery, err := newDiscovery(node, config.Replication.Secret, nil, config.Indexes, config.Collections)
	if err != nil {
		return errors.Join(err, partition.Close())
	}
	splittable := &splittableIndexer{Indexer: partition, discovery: discovery}
	node.Metrics.MustRegister(splittable)
	v.services, v.routing = append(v.services, splittable), discovery.Routing()
	return v.routing.Publish(partition)
}

func (v *View) connectIndexers(node *daemon.Node, config Config, indexes []viewstate.Index) error {
	if config.Secret == "" {
		return errors.New("a view with indexer URLs needs the indexers' secret")
	}
	discovery, err := newDiscovery(node, config.Secret, config.IndexerURLs, indexes, config.Collections)
	if err != nil {
		return err
	}
	node.Metrics.MustRegister(discovery)
	v.services, v.routing = append(v.services, discovery), discovery.Routing()
	return nil
}

func newDiscovery(node *daemon.Node, secret string, seedURLs []string, indexes []viewstate.Index, collections viewstate.Collections) (*remote.Discovery, error) {
	schema, err := repostore.NewSchema(indexes, nil)
	if err != nil {
		return nil, err
	}
	return remote.NewDiscovery(remote.NewConnector(node.Network, secret, schema).ExpectCollections(collections).IdentifyView(node.PublicURL), seedURLs, node.Logger), nil
}

// Routing returns the view's partitions.
func (v *View) Routing() *viewstate.Routing { return v.routing }

// Run implements daemon.Service.
func (v *View) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, service := range v.services {
		tasks.Go(func() error { return service.Run(ctx) })
	}
	tasks.Go(func() error {
		v.labels.ForwardTakedowns(ctx, v.routing)
		return nil
	})
	v.handles.run(ctx)
	return tasks.Wait()
}

// Ready implements daemon.Service.
func (v *View) Ready() error {
	for _, service := range v.services {
		if err := service.Ready(); err != nil {
			return err
		}
	}
	return nil
}

// Drain implements daemon.Drainer. Readers drain before what they read.
func (v *View) Drain(ctx context.Context) {
	for _, service := range slices.Backward(v.services) {
		if drainer, canDrain := service.(daemon.Drainer); canDrain {
			drainer.Drain(ctx)
		}
	}
}

// Close implements daemon.Service.
func (v *View) Close() (err error) {
	for _, service := range v.services {
		err = errors.Join(err, service.Close())
	}
	return err
}
