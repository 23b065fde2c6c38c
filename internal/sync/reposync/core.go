package reposync

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

// core is what the parts of an Engine share: their surroundings, the table of repositories and its lock.
type core struct {
	config         Config
	role           repostate.Role
	timing         *delivery.Timing
	sink           repostate.Sink
	recordSink     repostate.RecordSink // Nil for a plain Sink.
	mirror         identitySource
	metrics        *Metrics
	network        *netclient.Client
	logger         *slog.Logger
	wallClock      func() time.Time // Only for comparisons with revisions. Timeouts use the monotonic clock.
	startedAt      time.Time
	scheduler      *scheduler.Scheduler
	memory         *scheduler.Budget
	exportBuffers  *exportBuffers
	dataDirectory  string
	processorCount int
	stopped        chan struct{}

	ingestion  *ingestion
	deferral   *deferral
	spool      *spool
	repairs    *repairer
	audit      *headAudit
	directory  *directoryFollower
	hosts      *hostTable
	readiness  *readiness
	unresolved *unresolvedTable
	output     *writer

	mu sync.Mutex
	// group and ctx are set while Run runs. Until then tasks wait in deferredTasks.
	group         *errgroup.Group
	ctx           context.Context
	deferredTasks []func(context.Context) error
	// progress, if anybody waits, is closed when a batch is built or acknowledged, or a request ends.
	progress chan struct{}

	entries    map[ids.DID]*repoEntry // The repositories with work in progress.
	cache      *headCache             // The stored heads of others.
	heldBytes  int                    // In all reorder buffers.
	rejections rejectionLog
}

// newCore takes a complete config.
func newCore(node *daemon.Node, config Config, sink repostate.Sink) *core {
	e := &core{
		config: config, role: config.Role, timing: &config.Timing, sink: sink, mirror: mirrorSource{config.Mirror}, metrics: config.Metrics,
		network: node.Network, logger: node.Logger, wallClock: node.Now, startedAt: time.Now(),
		scheduler: node.Scheduler, memory: node.Memory.NewShare(), processorCount: runtime.GOMAXPROCS(0),
		stopped: make(chan struct{}), entries: make(map[ids.DID]*repoEntry), cache: newHeadCache(config.CacheBytes),
	}
	e.exportBuffers, e.dataDirectory = &exportBuffers{memory: e.memory, holders: make(map[*exportBuffer]struct{})}, node.DataDir
	e.recordSink, _ = sink.(repostate.RecordSink)
	e.ingestion = &ingestion{core: e, verifierWake: syncutil.NewSignal(), webBarriers: scheduler.NewBudget(maxWebBarriers), sources: make(map[string]*source), firstCopies: make(map[cid.CID]*input)}
	e.deferral = &deferral{core: e, live: deferralLane{wake: syncutil.NewSignal()}, bulk: deferralLane{wake: syncutil.NewSignal()}}
	e.spool = newSpool(e, node)
	e.repairs = &repairer{core: e, prioritized: make(chan ids.DID, maxPrioritizedQueue)}
	e.audit = &headAudit{core: e, listings: make(map[*host]accountSet), listingsWake: syncutil.NewSignal(), listingRequests: scheduler.NewBudget(maxListingRequests)}
	e.directory = &directoryFollower{core: e, wake: syncutil.NewSignal(), cursor: cursorWindow{key: directoryCursorKey}, storedSeq: -1, confirmedAt: e.startedAt}
	e.hosts = &hostTable{
		core: e, byURL: make(map[string]*host), byID: make(map[repostate.HostID]*host), listedHosts: make(map[string]bool),
		hostPolicies: make(map[string]hostpolicy.Policy), accountUsage: make(map[ids.DID]hostpolicy.Usage), quotas: make(map[repostate.HostID]*accountQuota),
		refusedArrivals: make(map[ids.DID]*accountQuota),
	}
	e.readiness = &readiness{core: e, accounts: make(map[ids.DID]struct{})}
	e.unresolved = &unresolvedTable{core: e, accounts: make(map[ids.DID]*unresolvedAccount), hostCounts: make(map[repostate.HostID]int)}
	e.output = &writer{core: e, writerWake: syncutil.NewSignal()}
	e.output.bulkLimit = e.output.getBulkLimit()
	return e
}

// spawn runs task in a goroutine that Run owns. An error stops the engine. core.mu is held.
func (e *core) spawn(task func(context.Context) error) {
	switch ctx := e.ctx; {
	case ctx == nil:
		e.deferredTasks = append(e.deferredTasks, task)
	case e.group != nil:
		e.group.Go(func() error { return task(ctx) })
	}
}

// spawnUntil is spawn for a task that also ends, without an error, when lifetime does.
func (e *core) spawnUntil(lifetime context.Context, task func(context.Context) error) {
	e.spawn(func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(lifetime, cancel)()
		if err := task(ctx); lifetime.Err() == nil || isSinkError(err) {
			return err
		}
		return nil
	})
}

// waitUntil blocks until isSatisfied, which is evaluated after each notifyProgress. core.mu is held on
// entry, in isSatisfied and on return.
func (e *core) waitUntil(ctx context.Context, isSatisfied func() bool) error {
	for !isSatisfied() {
		if e.progress == nil {
			e.progress = make(chan struct{})
		}
		progress := e.progress
		e.mu.Unlock()
		var err error
		select {
		case <-progress:
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-e.stopped:
			err = ErrStopped
		}
		e.mu.Lock()
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForSignal is waitUntil for a condition whose changes notify wake. A banned or unused host waits
// here, because waitUntil would wake each of them, and take core.mu, for every stored batch.
func (e *core) waitForSignal(ctx context.Context, wake syncutil.Signal, isSatisfied func() bool) error {
	for !isSatisfied() && ctx.Err() == nil {
		e.mu.Unlock()
		select {
		case <-wake:
		case <-ctx.Done():
		}
		e.mu.Lock()
	}
	return context.Cause(ctx)
}

// lockAndWaitUntil is waitUntil for a caller that does not hold core.mu.
func (e *core) lockAndWaitUntil(ctx context.Context, isSatisfied func() bool) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.waitUntil(ctx, isSatisfied)
}

func (e *core) notifyProgress() {
	if e.progress != nil {
		close(e.progress)
		e.progress = nil
	}
}

// hasReaders reports whether the sink is a view that answers reads.
func (e *core) hasReaders() bool {
	return e.role.StoresRecords() && (e.config.IsSinkUnread == nil || !e.config.IsSinkUnread())
}

// acquireProcessor waits for a turn of the node's scheduler. Background classes leave processors idle for
// the sake of readers, so an engine without readers runs everything as tenants of the live class.
func (e *core) acquireProcessor(ctx context.Context, class scheduler.Class, tenant string) (scheduler.Ticket, error) {
	key := scheduler.Key{Class: class, Tenant: tenant}
	if class.IsBackground() && !e.hasReaders() {
		key = scheduler.Key{Class: scheduler.Live, Tenant: class.String(), Account: tenant}
	}
	return e.scheduler.Acquire(ctx, key)
}

// withLock calls update with core.mu held.
func (e *core) withLock(update func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	update()
}
