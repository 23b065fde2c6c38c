// Package relay verifies the streams of many hosts and republishes them as one
// durable sequence. It also holds the mirror, which copies that sequence to
// add egress capacity.
//
// Verification, ordering and repair are those of package reposync. A Relay and
// a Mirror are safe for concurrent use.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/sync/stream"
)

// Config configures a relay. URLs are normalized.
type Config struct {
	DirectoryURL     string
	DirectoryOptions identity.Options
	HostURLs         []string // Crawled from the start, with no account limit.
	Retention        Retention
	CacheBytes       int64
	// DefaultAccountLimit applies to a host that joins by requestCrawl. Zero is unlimited.
	DefaultAccountLimit int64
}

// Relay is a daemon.Service.
type Relay struct {
	node       *daemon.Node
	storage    *storage
	identities *identity.Mirror
	engine     *reposync.Engine
	hosts      *hostTable
	record     *recordKeeper
	stream     *stream.Server
	scanSlot   chan struct{} // Held by the one getCommits request that is scanning the log.

	heldListings     *rate.Limiter
	incarnationMutex sync.Mutex // Held from the comparison with a stored incarnation until its replacement.

	config          Config
	unknownAccounts reposync.UnknownAccounts
}

// Open opens the relay's storage and registers its endpoints.
func Open(node *daemon.Node, config Config) (_ *Relay, err error) {
	node.GuardDiskSpace()
	node.Network.Trust(config.DirectoryURL)
	node.Network.Trust(config.HostURLs...)
	r := &Relay{node: node, scanSlot: make(chan struct{}, 1), heldListings: rate.NewLimiter(heldListingsPerSecond, heldListingsPerSecond), config: config}
	if r.storage, err = openStorage(node, config); err != nil {
		return nil, err
	}
	// Most of the memory caches rows, which are ten times cheaper to read than the stores' blocks.
	r.identities, err = identity.OpenMirror(node, identity.Config{
		DirectoryURL: config.DirectoryURL, Options: config.DirectoryOptions, KeepsLog: true, Slots: ids.AllSlots, CacheBytes: config.CacheBytes / 2,
	})
	if err != nil {
		return nil, errors.Join(err, r.storage.close())
	}
	r.engine, err = reposync.NewEngine(node, reposync.Config{
		Role: repostate.RoleRelay, Mirror: r.identities, Metrics: reposync.NewMetrics(node), Slots: ids.AllSlots, CacheBytes: config.CacheBytes / 8 * 3,
		IsSinkCurrent: r.storage.isCurrent, Forward: func(commits []stream.ProvisionalCommit) { r.stream.Forward(commits) },
	}, r.storage)
	if err == nil {
		r.hosts, err = loadHostTable(node, r.storage.db, r.engine, config)
	}
	if err == nil {
		r.record, err = openRecordKeeper(node, r.storage, r.hosts)
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	r.stream = stream.NewServer(node, stream.Config{
		Log: r.storage.log, Ready: r.record.checkStarted, ExtractFrame: extractFrame, AnnouncesFrames: true, GetMaxIssuedSeq: r.storage.maxIssuedSeq.Load,
	})
	r.registerEndpoints()
	hostmembers.ServeOnRelay(node)
	return r, nil
}

// Run implements daemon.Service.
func (r *Relay) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.identities.Run(ctx) })
	tasks.Go(func() error {
		if err := r.storage.confirmFirstSeq(ctx, r.node, r.config.DirectoryURL); err != nil || ctx.Err() != nil {
			return err
		}
		if err := r.record.start(ctx); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		tasks.Go(func() error { return r.record.run(ctx) })
		return r.engine.Run(ctx)
	})
	tasks.Go(func() error {
		return hostmembers.DiscoverConfiguredHosts(ctx, r.node, r.identities, r.config.HostURLs, func(hostURL string) bool {
			source, _ := r.engine.GetSource(hostURL)
			return !source.Banned // A stored listing does not suffice, because provisional members are not stored.
		})
	})
	tasks.Go(func() error { return r.expireSeals(ctx) })
	tasks.Go(func() error { return expireEvents(ctx, r.node, r.storage.log) })
	tasks.Go(func() error { return r.storage.runFlushes(ctx) })
	tasks.Go(func() error {
		select {
		case <-ctx.Done():
			return nil
		case err := <-r.storage.failures:
			return fmt.Errorf("the relay's store failed: %w", err)
		}
	})
	return tasks.Wait()
}

// Ready implements daemon.Service.
func (r *Relay) Ready() error {
	return cmp.Or(r.record.checkStarted(), errors.Join(r.identities.CheckDirectory(), r.engine.Ready()))
}

// Close implements daemon.Service.
func (r *Relay) Close() error {
	var err error
	if r.engine != nil {
		err = r.storage.storeCheckpoint(r.engine.BuildFinalCheckpoint())
	}
	return errors.Join(err, r.identities.Close(), r.storage.close())
}

func (r *Relay) registerEndpoints() {
	router := r.node.Router
	router.Query(stream.NSID, r.stream.Serve)
	router.Procedure("com.atproto.sync.requestCrawl", r.requirePolicies(r.handleRequestCrawl))
	router.Query("com.atproto.sync.listHosts", r.requirePolicies(r.handleListHosts))
	router.Query("com.atproto.sync.getHostStatus", r.requirePolicies(r.handleGetHostStatus))
	router.Query("com.atproto.sync.listRepos", r.requireReady(r.handleListRepos))
	router.Query("com.atproto.sync.getRepoStatus", r.requireReady(r.handleGetRepoStatus))
	router.Query("com.atproto.sync.getLatestCommit", r.requireReady(r.handleGetLatestCommit))
	router.Query("com.atproto.sync.getRepo", r.redirectToHost)
	router.Procedure("social.mumble.sync.getCommits", r.handleGetCommits)
	router.Query(hostapi.MethodListHeldCommits, r.handleListHeldCommits)
	router.Query(hostapi.MethodListSeals, r.handleListSeals)
	inspection.RegisterEndpoints(r.node, r)
	router.Procedure(MethodUpdateHost, r.node.RequireAdmin(r.requirePolicies(r.handleUpdateHost)))
	router.Query(MethodListSubscribers, r.node.RequireAdmin(r.handleListSubscribers))
}
