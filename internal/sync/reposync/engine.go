package reposync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

const (
	defaultCacheBytes     = 32 << 20
	defaultMaxHostRepairs = 32 << 10
	maxPrioritizedQueue   = 4096
)

// DefaultAuditInterval is the default of Config.AuditInterval.
const DefaultAuditInterval = 2 * time.Second

// ErrStopped is returned by calls that were waiting when Run returned.
var ErrStopped = errors.New("repository sync has stopped")

// Config configures an Engine.
type Config struct {
	Role    repostate.Role   // Required. RoleView needs a RecordSink.
	Mirror  *identity.Mirror // Required. The caller runs it.
	Metrics *Metrics         // Required.
	Slots   ids.SlotRange    // The accounts to follow; ids.AllSlots for all.
	// Relays are the normalized URLs that a view subscribes to. It discovers the
	// hosts to audit in the directory. A relay follows the hosts given to SetHost.
	Relays []string
	// CacheBytes is the size of the cache of heads. Default: 32 MiB, about 180,000 heads.
	CacheBytes int64
	// AuditInterval is how often each host is asked for its changed heads. Default: 2 s.
	AuditInterval time.Duration
	// Timing decides when a missing commit counts as lost. Default: delivery.NewTiming with its default arguments.
	Timing delivery.Timing
	// AuditGateway, if its BaseURL is set, is the auditgateway.Gateway of another partition.
	AuditGateway xrpc.Client
	// IsSinkCurrent says that the sink is known not to come from an old disk. Otherwise its accounts are
	// Unconfirmed until their host has confirmed them.
	IsSinkCurrent bool
	// IsSinkUnread, if set, reports that nobody reads the sink yet, so that throughput matters more than
	// the delay of live commits. It must not block.
	IsSinkUnread func() bool
	// RetainsSpool leaves the spool's files for the node's next engine. If none will follow, the caller calls RemoveSpool.
	RetainsSpool bool
	// MaxHosts bounds the hosts that a view follows, apart from established ones. Default: 10,000.
	MaxHosts int
	// MaxHostRepairs is how many repairs of one host are kept in memory. Default: 32,768.
	MaxHostRepairs int
}

// Engine verifies and orders the repositories of one slot range, and writes them to a Sink.
// Its methods are safe for concurrent use. Run may be called once.
type Engine struct{ *core }

// NewEngine returns an engine that writes to sink. It starts no goroutine.
func NewEngine(node *daemon.Node, config Config, sink repostate.Sink) (*Engine, error) {
	_, isRecordSink := sink.(repostate.RecordSink)
	switch {
	case config.Mirror == nil || config.Metrics == nil:
		return nil, errors.New("reposync.Config needs Mirror and Metrics")
	case config.Role != repostate.RoleRelay && config.Role != repostate.RoleView:
		return nil, fmt.Errorf("reposync.Config.Role=%d, expected RoleRelay or RoleView", config.Role)
	case config.Role == repostate.RoleView && !isRecordSink:
		return nil, fmt.Errorf("RoleView needs a RecordSink, got %T", sink)
	case config.Role == repostate.RoleRelay && len(config.Relays) > 0:
		return nil, errors.New("reposync.Config.Relays needs RoleView; a relay follows hosts")
	}
	config.Timing = cmp.Or(config.Timing, delivery.NewTiming(delivery.DefaultReorderBound, delivery.DefaultDeliveryTimeout))
	if err := config.Timing.Validate(); err != nil {
		return nil, fmt.Errorf("reposync.Config.Timing: %w", err)
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.AuditInterval = cmp.Or(config.AuditInterval, DefaultAuditInterval)
	config.MaxHostRepairs = cmp.Or(config.MaxHostRepairs, defaultMaxHostRepairs)
	config.MaxHosts = cmp.Or(config.MaxHosts, defaultMaxHosts)
	e := &Engine{newCore(node, config, sink)}
	if config.AuditGateway.BaseURL != "" {
		e.audit.auditGateway = auditgateway.NewClient(config.AuditGateway, config.Slots, config.AuditInterval)
		e.spawn(e.audit.auditGateway.Run)
	}
	if err := errors.Join(e.hosts.loadQuotas(), e.hosts.loadHostPolicies(), e.readiness.load(), e.unresolved.load(), e.ingestion.loadInitialSeqs()); err != nil {
		return nil, err
	}
	for _, relayURL := range config.Relays {
		e.ingestion.addSource(relayURL, nil)
	}
	return e, nil
}

// Run blocks until ctx is canceled or the sink fails. All of its goroutines have exited on return.
func (e *Engine) Run(ctx context.Context) error {
	e.metrics.attach(e)
	defer e.metrics.detach(e)
	defer e.memory.ReleaseAll()
	defer e.spool.closeFiles()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.output.runWriter(groupCtx, group) })
	group.Go(func() error {
		if err := e.directory.restoreWebIdentities(); err != nil {
			return err
		}
		directorySeq, err := e.directory.initializeDirectoryCursor(groupCtx)
		if err != nil {
			return err
		}
		if err := e.spool.restoreFrames(groupCtx); err != nil {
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

func (e *core) startTasks(ctx context.Context, group *errgroup.Group, directorySeq int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.group, e.ctx = group, ctx
	for range e.processorCount {
		e.spawn(e.ingestion.runVerifier)
		e.spawn(func(ctx context.Context) error { return e.deferral.runWorker(ctx, scheduler.Bulk) })
		e.spawn(func(ctx context.Context) error { return e.deferral.runWorker(ctx, scheduler.Live) })
	}
	e.spawn(func(ctx context.Context) error { return e.directory.followDirectory(ctx, directorySeq) })
	e.spawn(e.directory.runPeriodicBarriers)
	e.spawn(e.ingestion.runSampling)
	e.spawn(e.ingestion.runWatermarkSampling)
	e.spawn(e.audit.runWithholdingChecks)
	e.spawn(e.audit.runOmissionScans)
	e.spawn(e.audit.checkLegacyAccounts)
	e.spawn(e.repairs.runPrioritizer)
	e.spawn(e.repairs.runRouteDiscovery)
	e.spawn(e.readiness.run)
	e.spawn(e.directory.runWebChecks)
	e.spawn(e.unresolved.runRetries)
	for _, task := range e.deferredTasks {
		e.spawn(task)
	}
	e.deferredTasks = nil
}

// Prioritize says that readers wait for these repositories. Their repairs go first, and the host
// is asked if no commit arrives shortly. It does not block.
func (e *Engine) Prioritize(dids ...ids.DID) {
	for _, did := range dids {
		select {
		case e.repairs.prioritized <- did:
		default: // The readers will ask again.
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
		entry.RetryNow(now)
		entry.isPrioritized = true
	})
}

// ErrUnknownDID reports a DID that the directory does not have.
var ErrUnknownDID = errors.New("the directory does not have this DID")
