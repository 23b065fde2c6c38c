package reposync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
	"mumble.social/mumble/internal/sync/reposync/spool"
)

const (
	defaultCacheBytes     = 32 << 20
	defaultAuditGrace     = 3 * time.Second
	defaultMaxStreamLag   = 10 * time.Second
	defaultMaxHostRepairs = 32 << 10
	defaultSpoolBytes     = 16 << 30
	maxPrioritizedQueue   = 4096
)

// DefaultAuditInterval is the default of Config.AuditInterval.
const DefaultAuditInterval = 2 * time.Second

// ErrStopped is returned by calls that were waiting when Run returned.
var ErrStopped = errors.New("repository sync has stopped")

// Config configures an Engine.
type Config struct {
	Mirror  *identity.Mirror // Required. The caller runs it.
	Metrics *Metrics         // Required.
	Slots   ids.SlotRange    // The accounts to follow; ids.AllSlots for all.
	// Relays are the normalized URLs that a RecordSink's engine subscribes to. It discovers the
	// hosts to audit in the directory. A plain Sink's engine follows the hosts given to SetHost.
	Relays []string
	// CacheBytes is the size of the cache of heads. Default: 32 MiB, about 180,000 heads.
	CacheBytes int64
	// MemoryBytes is the budget of all frames, reorder buffers and export buffers. Default: 128 MiB for a
	// plain Sink, and 640 MiB for a RecordSink.
	MemoryBytes int64
	// SpoolBytes bounds the temporary files in which a RecordSink's deferred commits wait. Default: 16 GiB.
	SpoolBytes int64
	// AuditInterval is how often each host is asked for its changed heads. Default: 2 s.
	AuditInterval time.Duration
	// AuditGrace is how far a stream may reorder one host's commits. A stream that has delivered
	// commits that much later than a listed head has skipped it. Default: 3 s.
	AuditGrace time.Duration
	// MaxStreamLag is how long a stream that has not skipped a commit may take to deliver it, unless
	// this node is the cause of the delay. A later stream counts as down. Default: 10 s.
	MaxStreamLag time.Duration
	// AuditGateway, if its BaseURL is set, is the auditgateway.Gateway of another partition.
	AuditGateway xrpc.Client
	// IsSinkCurrent says that the sink is known not to come from an old disk. Otherwise its accounts are
	// Unconfirmed until their host, or a relay in place of an unreachable host, has confirmed them.
	IsSinkCurrent bool
	// IsSinkUnread, if set, reports that nobody reads the sink yet, so that throughput matters more than
	// the delay of live commits. It must not block.
	IsSinkUnread func() bool
	// MaxHosts bounds the hosts that a RecordSink's engine follows, apart from established ones. Default: 10,000.
	MaxHosts int
	// MaxHostRepairs is how many repairs of one host are kept in memory. Default: 32,768.
	MaxHostRepairs int
	// OnSeal, if set, receives each firehose.Account.Seal of a host's stream before the stream's cursor passes it.
	// isAdmitted means that this is the account's current host, and within its quota. It must not block.
	OnSeal func(hostURL string, did ids.DID, seal []byte, isAdmitted bool)
}

// Engine verifies and orders the repositories of one slot range, and writes them to a Sink.
// Its methods are safe for concurrent use. Run may be called once.
type Engine struct {
	config       Config
	policy       rolePolicy
	sink         Sink
	recordSink   RecordSink // Nil for a plain Sink.
	mirror       identitySource
	metrics      *Metrics
	network      *netclient.Client
	auditGateway *auditgateway.Client // May be nil.
	logger       *slog.Logger
	wallClock    func() time.Time // Only for comparisons with revisions. Timeouts use the monotonic clock.

	startedAt       time.Time
	scheduler       *scheduler.Scheduler
	memory          *scheduler.Budget
	listingRequests *scheduler.Budget
	processorCount  int
	verifierWake    signal
	writerWake      signal
	directoryWake   signal
	prioritized     chan ids.DID
	stopped         chan struct{}

	mu sync.Mutex
	// group and ctx are set while Run runs. Until then tasks wait in deferredTasks.
	group         *errgroup.Group
	ctx           context.Context
	deferredTasks []func(context.Context) error
	// progress, if anybody waits, is closed when a batch is built or acknowledged, or memory is freed.
	progress chan struct{}

	entries map[ids.DID]*repoEntry // The repositories with work in progress.
	cache   *headCache             // The stored heads of others.
	// firstCopies maps the claimed CID of each commit in the pipeline to its first copy.
	firstCopies                       map[cid.CID]*input
	verifyQueue                       verifyQueue
	deferral                          *deferral
	requestCount, requestingHostCount int       // Repair requests in progress, and the hosts that have one.
	heldBytes                         int       // In all reorder buffers.
	webBarriers                       int       // did:web barriers in progress.
	repairedAt                        time.Time // When a host's answer last changed a repository.
	output                            outputQueues

	sources      map[string]*source
	hosts        map[string]*host
	hostsByID    map[HostID]*host
	hostPolicies map[string]HostPolicy  // A view's, by URL.
	accountUsage map[ids.DID]quotaUsage // Of the accounts without an entry, while it is above zero.
	quotas       map[HostID]*accountQuota
	directory    directoryState
	rejections   rejectionLog
	readiness    *readiness
	listedHosts  map[string]bool // By URL; see confirmationState.isListed.
}

// NewEngine returns an engine that writes to sink. It starts no goroutine.
func NewEngine(node *daemon.Node, config Config, sink Sink) (*Engine, error) {
	recordSink, storesRecords := sink.(RecordSink)
	switch {
	case config.Mirror == nil || config.Metrics == nil:
		return nil, errors.New("reposync.Config needs Mirror and Metrics")
	case !storesRecords && len(config.Relays) > 0:
		return nil, errors.New("reposync.Config.Relays needs a RecordSink; a plain Sink follows hosts")
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.AuditInterval = cmp.Or(config.AuditInterval, DefaultAuditInterval)
	config.AuditGrace = cmp.Or(config.AuditGrace, defaultAuditGrace)
	config.MaxStreamLag = cmp.Or(config.MaxStreamLag, defaultMaxStreamLag)
	config.MaxHostRepairs = cmp.Or(config.MaxHostRepairs, defaultMaxHostRepairs)
	config.MaxHosts = cmp.Or(config.MaxHosts, defaultMaxHosts)
	processorCount, policy := runtime.GOMAXPROCS(0), relayPolicy
	if storesRecords {
		policy = viewPolicy
	}
	e := &Engine{
		config: config, sink: sink, recordSink: recordSink, mirror: mirrorSource{config.Mirror}, metrics: config.Metrics,
		network: node.Network, logger: node.Logger, wallClock: node.Now,

		policy: policy, startedAt: time.Now(), scheduler: node.Scheduler, memory: scheduler.NewBudget(cmp.Or(config.MemoryBytes, policy.memoryBytes)),
		processorCount: processorCount, verifierWake: newSignal(), writerWake: newSignal(), directoryWake: newSignal(),
		prioritized: make(chan ids.DID, maxPrioritizedQueue),
		stopped:     make(chan struct{}),

		entries: make(map[ids.DID]*repoEntry), cache: newHeadCache(config.CacheBytes),
		firstCopies: make(map[cid.CID]*input),
		sources:     make(map[string]*source), hosts: make(map[string]*host), quotas: make(map[HostID]*accountQuota),
		directory: directoryState{cursor: cursorWindow{key: directoryCursorKey}, storedSeq: -1, confirmedAt: time.Now()},
		hostsByID: make(map[HostID]*host), hostPolicies: make(map[string]HostPolicy), accountUsage: make(map[ids.DID]quotaUsage),
		listingRequests: scheduler.NewBudget(maxListingRequests),
	}
	e.output.bulkLimit = e.getBulkLimit()
	e.deferral = &deferral{
		Engine: e, spool: spool.New(node.FS, node.DataDir, cmp.Or(config.SpoolBytes, defaultSpoolBytes)), warnings: rate.Sometimes{Interval: time.Minute},
		live: deferralLane{wake: newSignal()}, bulk: deferralLane{wake: newSignal()},
	}
	if config.AuditGateway.BaseURL != "" {
		e.auditGateway = auditgateway.NewClient(config.AuditGateway, config.Slots, config.AuditInterval)
		e.spawn(e.auditGateway.Run)
	}
	e.readiness, e.listedHosts = &readiness{Engine: e}, make(map[string]bool)
	if err := errors.Join(e.loadQuotas(), e.loadHostPolicies(), e.readiness.load()); err != nil {
		return nil, err
	}
	for _, relayURL := range config.Relays {
		e.addSource(relayURL, nil)
	}
	return e, nil
}

// Run blocks until ctx is canceled or the sink fails. All of its goroutines have exited on return.
func (e *Engine) Run(ctx context.Context) error {
	e.metrics.attach(e)
	defer e.metrics.detach(e)
	defer e.deferral.spool.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.runWriter(groupCtx, group) })
	group.Go(func() error {
		directorySeq, err := e.initializeDirectoryCursor(groupCtx)
		if err != nil {
			return err
		}
		e.startTasks(groupCtx, group, directorySeq)
		<-groupCtx.Done()
		e.mu.Lock()
		defer e.mu.Unlock()
		e.group = nil
		return nil
	})
	err := group.Wait()
	close(e.stopped)
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("repository sync: %w", err)
}

func (e *Engine) startTasks(ctx context.Context, group *errgroup.Group, directorySeq int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.group, e.ctx = group, ctx
	for range e.processorCount {
		e.spawn(e.runVerifier)
		for _, class := range []scheduler.Class{scheduler.Live, scheduler.Bulk} {
			e.spawn(func(ctx context.Context) error { return e.deferral.runWorker(ctx, class) })
		}
	}
	e.spawn(func(ctx context.Context) error { return e.followDirectory(ctx, directorySeq) })
	e.spawn(e.runPeriodicBarriers)
	e.spawn(e.runSampling)
	e.spawn(e.runWithholdingChecks)
	e.spawn(e.runPrioritizer)
	e.spawn(e.readiness.run)
	e.spawn(e.readiness.runRelayConfirmation)
	for _, task := range e.deferredTasks {
		e.spawn(task)
	}
	e.deferredTasks = nil
}

// spawn runs task in a goroutine that Run owns. An error stops the engine. e.mu is held.
func (e *Engine) spawn(task func(context.Context) error) {
	switch ctx := e.ctx; {
	case ctx == nil:
		e.deferredTasks = append(e.deferredTasks, task)
	case e.group != nil:
		e.group.Go(func() error { return task(ctx) })
	}
}

// spawnUntil is spawn for a task that also ends, without an error, when lifetime does.
func (e *Engine) spawnUntil(lifetime context.Context, task func(context.Context) error) {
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

// waitUntil blocks until isSatisfied, which is evaluated after each notifyProgress. e.mu is held on
// entry, in isSatisfied and on return.
func (e *Engine) waitUntil(ctx context.Context, isSatisfied func() bool) error {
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

// waitForPolicy is waitUntil for a condition whose changes notify wake. A banned or unused host waits
// here, because waitUntil would wake each of them, and take e.mu, for every stored batch.
func (e *Engine) waitForPolicy(ctx context.Context, wake signal, isSatisfied func() bool) error {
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

// lockAndWaitUntil is waitUntil for a caller that does not hold e.mu.
func (e *Engine) lockAndWaitUntil(ctx context.Context, isSatisfied func() bool) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.waitUntil(ctx, isSatisfied)
}

func (e *Engine) notifyProgress() {
	if e.progress != nil {
		close(e.progress)
		e.progress = nil
	}
}

// hasReaders reports whether the sink is a view that answers reads.
func (e *Engine) hasReaders() bool {
	return e.policy.storesRecords && (e.config.IsSinkUnread == nil || !e.config.IsSinkUnread())
}

// acquireProcessor waits for a turn of the node's scheduler. Background classes leave processors idle for
// the sake of readers, so an engine without readers runs everything as tenants of the live class.
func (e *Engine) acquireProcessor(ctx context.Context, class scheduler.Class, tenant string) (scheduler.Ticket, error) {
	key := scheduler.Key{Class: class, Tenant: tenant}
	if class.IsBackground() && !e.hasReaders() {
		key = scheduler.Key{Class: scheduler.Live, Tenant: class.String(), Account: tenant}
	}
	return e.scheduler.Acquire(ctx, key)
}

// withLock calls update with e.mu held.
func (e *Engine) withLock(update func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	update()
}

// sleep waits for duration, or for wake, which may be nil. It fails only if ctx is canceled.
func sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Prioritize says that readers wait for these repositories. Their repairs go first, and the host
// is asked if no commit arrives shortly. It does not block.
func (e *Engine) Prioritize(dids ...ids.DID) {
	for _, did := range dids {
		select {
		case e.prioritized <- did:
		default: // The readers will ask again.
		}
	}
}

func (e *Engine) runPrioritizer(ctx context.Context) error {
	for {
		var dids []ids.DID
		select {
		case did := <-e.prioritized:
			dids = append(dids, did)
		case <-ctx.Done():
			return ctx.Err()
		}
		for range len(e.prioritized) {
			dids = append(dids, <-e.prioritized)
		}
		err := e.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) {
			if !entry.repair.isActive() && entry.deferred == nil && !e.isCatchingUp(now) {
				entry.observeRevHint(entry.head.Rev+1, now)
			}
			entry.isPrioritized = true
		})
		if err != nil {
			return err
		}
	}
}

// RequestRepair compares a repository with its host now, and repairs it if they differ. It returns
// once the repair is scheduled.
func (e *Engine) RequestRepair(ctx context.Context, did ids.DID) error {
	if !e.config.Slots.Contains(did.Slot()) {
		return fmt.Errorf("did=%s has slot %d, outside the slots %s of this node", did, did.Slot(), e.config.Slots)
	}
	if err := e.Barrier(ctx, did); err != nil {
		return err
	}
	if _, found := e.mirror.Lookup(did); !found {
		return fmt.Errorf("%w: did=%s", ErrUnknownDID, did)
	}
	return e.updateRepos([]ids.DID{did}, func(_ int, entry *repoEntry, now time.Time) {
		entry.repair.retryAt = time.Time{}
		entry.requestCheck(now, true)
		entry.isPrioritized = true
	})
}

// ErrUnknownDID reports a DID that the directory does not have.
var ErrUnknownDID = errors.New("the directory does not have this DID")
