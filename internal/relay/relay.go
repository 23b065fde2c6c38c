// Package relay verifies the streams of many hosts and republishes them as one
// durable sequence. It also holds the mirror, which copies that sequence to
// add egress capacity.
//
// A relay is a replicated group, of one member by default. The leader's session
// crawls the hosts with an engine of package reposync and answers requests, and
// every member serves the stream. A Relay and a Mirror are safe for concurrent use.
package relay

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/inspection"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/sync/stream"
)

// Config configures one member of a relay. URLs are normalized.
type Config struct {
	DirectoryURL     string
	DirectoryOptions identity.Options
	HostURLs         []string // Crawled from the start, with no account limit.
	Retention        Retention
	CacheBytes       int64
	// DefaultAccountLimit applies to a host that joins by requestCrawl. Zero is unlimited.
	DefaultAccountLimit int64
	// Replication has the members and their secret.
	Replication replication.Config
}

// Relay is one member. It implements daemon.Service, daemon.Replicated and daemon.Drainer.
type Relay struct {
	node          *daemon.Node
	config        Config
	storage       storage
	group         *replication.Group
	identities    *identity.Replica
	engineMetrics *reposync.Metrics
	stream        *stream.Server
	session       atomic.Pointer[session] // Nil unless this member leads.

	logScans     *clientlimit.Pool // Of the getCommits requests that scan the log.
	sourceLister sourceLister
	heldListings *rate.Limiter
}

// Open opens the member's storage and registers its endpoints.
func Open(node *daemon.Node, config Config) (_ *Relay, err error) {
	node.GuardDiskSpace()
	node.Network.Trust(config.DirectoryURL)
	node.Network.Trust(config.HostURLs...)
	r := &Relay{
		node: node, config: config, engineMetrics: reposync.NewMetrics(node),
		logScans: clientlimit.NewPool(maxLogScans), heldListings: rate.NewLimiter(heldListingsPerSecond, heldListingsPerSecond),
	}
	if r.storage, err = openStorage(node, config); err != nil {
		return nil, err
	}
	r.group = r.storage.group
	// Most of the memory caches rows, which are ten times cheaper to read than the stores' blocks.
	r.identities, err = identity.OpenReplica(node, identity.Config{
		DirectoryURL: config.DirectoryURL, Options: config.DirectoryOptions, KeepsLog: true, BatchesReads: true,
		Slots: ids.AllSlots, CacheBytes: config.CacheBytes / 2,
	})
	if err != nil {
		return nil, errors.Join(err, r.group.Close())
	}
	if node.Archive != nil {
		promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_archive_lag_seconds", Help: "How long the leader has tried to bring the relay's archive up to date.",
		}, r.measureArchiveLag)
	}
	r.stream = stream.NewServer(node, stream.Config{
		Log: r.storage.log, Ready: r.checkStream, Barrier: r.group.ReadBarrier, ExtractFrame: replication.ExtractContent, AnnouncesFrames: true,
		GetMaxIssuedSeq: func() int64 { return r.group.GetNextSeq() - 1 }, ListReusedSeqs: r.storage.listReusedSeqs, PrioritizesReplays: true,
	})
	r.registerEndpoints()
	return r, nil
}

// Run implements daemon.Service.
func (r *Relay) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	groupCtx, stopGroup := context.WithCancel(context.WithoutCancel(ctx)) // A session writes while it stops.
	tasks.Go(func() error { return r.group.Run(groupCtx) })
	tasks.Go(func() error {
		defer stopGroup()
		return r.group.Lead(ctx, r.lead)
	})
	tasks.Go(func() error { return r.identities.Run(ctx) })
	tasks.Go(func() error { return expireEvents(ctx, r.node, r.storage.log) })
	if len(r.config.Replication.Members) > 0 {
		tasks.Go(func() error { return reposync.LearnMembers(ctx, r.node.Network, r.listCrawledHosts) })
	}
	return tasks.Wait()
}

// Ready implements daemon.Service.
func (r *Relay) Ready() error {
	if err := cmp.Or(r.checkStream(), r.identities.CheckDirectory()); err != nil {
		return err
	}
	if s := r.session.Load(); s != nil {
		return s.checkCaughtUp()
	}
	if !r.storage.hasCaughtUp() {
		return errLeaderIsStarting
	}
	return r.identities.Ready() // Without it, this member could not take over.
}

var errLeaderIsStarting = errors.New("the relay's leader is starting")

// checkStream fails while this member cannot tell a cursor that the relay has issued from one in the future.
func (r *Relay) checkStream() error {
	if err := r.group.Ready(); err != nil {
		return err
	}
	s := r.session.Load()
	switch {
	case s != nil && s.isStarted.Load(), r.group.CountMembers() > 1 && r.storage.isCurrent():
		return nil
	case s != nil:
		return cmp.Or(s.record.checkStarted(), errors.New("the relay has no sequence numbers yet; an empty one waits for the directory's time"))
	}
	return errLeaderIsStarting
}

func (r *Relay) measureArchiveLag() float64 {
	if s := r.session.Load(); s != nil {
		return s.record.measureLagSeconds()
	}
	return 0
}

// IsLeader implements daemon.Replicated.
func (r *Relay) IsLeader() bool { return r.group.IsLeader() }

// Drain implements daemon.Drainer.
func (r *Relay) Drain(ctx context.Context) { r.group.Drain(ctx) }

// Close implements daemon.Service.
func (r *Relay) Close() error { return errors.Join(r.identities.Close(), r.group.Close()) }

// serveOnLeader returns a handler that runs handler in the leader's session, whichever member received the request.
func (r *Relay) serveOnLeader(handler sessionHandler) xrpc.HandlerFunc {
	return r.group.ForwardToLeader(r.bindToSession(handler))
}

// serveLargeRequest is serveOnLeader for anonymous bodies of up to megabytes. A sole member in session never
// repeats a request, and so keeps no second copy of each one that a client leaves incomplete.
func (r *Relay) serveLargeRequest(handler sessionHandler) xrpc.HandlerFunc {
	serveLocally, serveOnLeader := r.bindToSession(handler), r.serveOnLeader(handler)
	return func(w http.ResponseWriter, request *http.Request) error {
		if r.session.Load() != nil && r.group.CountMembers() == 1 {
			return serveLocally(w, request)
		}
		return serveOnLeader(w, request)
	}
}

// withTurns is clientlimit.WithTurns for a sessionHandler.
func withTurns(handler sessionHandler) sessionHandler {
	return func(s *session, w http.ResponseWriter, request *http.Request) error {
		return clientlimit.WithTurns(s.node.Scheduler, func(w http.ResponseWriter, request *http.Request) error { return handler(s, w, request) })(w, request)
	}
}

// serveAdminOnLeader is serveOnLeader for a handler that requires the administration token.
func (r *Relay) serveAdminOnLeader(handler sessionHandler) xrpc.HandlerFunc {
	return r.group.ServeAdminOnLeader(r.bindToSession(handler))
}

func (r *Relay) registerEndpoints() {
	router := r.node.Router
	router.Query(stream.NSID, r.stream.Serve)
	router.Procedure("com.atproto.sync.requestCrawl", r.serveOnLeader(requirePolicies((*session).handleRequestCrawl)))
	router.Query("com.atproto.sync.listHosts", r.serveOnLeader(requirePolicies(withTurns((*session).handleListHosts))))
	router.Query("com.atproto.sync.getHostStatus", r.serveOnLeader(requirePolicies((*session).handleGetHostStatus)))
	router.Query("com.atproto.sync.listRepos", r.serveOnLeader(requireReady(withTurns((*session).handleListRepos))))
	collections := newCollectionLister(r.node.Network.HTTP())
	collections.network = r.node.Network
	router.Query(hostapi.MethodListReposByCollection, r.serveOnLeader(requireReady(collections.serveListing)))
	router.Query("com.atproto.sync.getRepoStatus", r.serveOnLeader(requireReady((*session).handleGetRepoStatus)))
	router.Query("com.atproto.sync.getLatestCommit", r.serveOnLeader(requireReady((*session).handleGetLatestCommit)))
	router.Query("com.atproto.sync.getRepo", r.serveOnLeader((*session).redirectToHost))
	router.Procedure("social.mumble.sync.getCommits", r.serveLargeRequest(withTurns((*session).handleGetCommits)))
	router.Query(hostapi.MethodListHeldCommits, r.serveOnLeader((*session).handleListHeldCommits))
	limitSealListings := clientlimit.LimitConcurrency("listings of seals", maxSealListings, clientlimit.ListAddress)
	router.Query(hostapi.MethodListSeals, limitSealListings(r.serveOnLeader((*session).handleListSeals)))
	router.Procedure(MethodUpdateHost, r.serveAdminOnLeader(requirePolicies((*session).handleUpdateHost)))
	router.Procedure(MethodUpdateDomain, r.serveAdminOnLeader(requirePolicies((*session).handleUpdateDomain)))
	router.Query(MethodListBannedDomains, r.serveAdminOnLeader(requirePolicies((*session).handleListBannedDomains)))
	router.Query(MethodListSubscribers, r.node.RequireAdmin(r.handleListSubscribers))
	router.Query(inspection.MethodTraceRepo, r.serveOnLeader(func(s *session, w http.ResponseWriter, request *http.Request) error {
		return inspection.ServeTrace(s, w, request)
	}))
	router.Procedure(inspection.MethodRequestRepair, r.serveAdminOnLeader(func(s *session, w http.ResponseWriter, request *http.Request) error {
		return inspection.ServeRepairRequest(s, w, request)
	}))
	hostmembers.ServeOnRelay(r.node)
}
