package reposync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/audit"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/ingest"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/purgetree"
	"mumble.social/mumble/internal/sync/reposync/readiness"
	"mumble.social/mumble/internal/sync/reposync/repair"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/selection"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	defaultCacheBytes     = 32 << 20
	defaultMaxHosts       = 10_000
	defaultMaxHostRepairs = 32 << 10
)

// DefaultAuditInterval is the default of Config.AuditInterval.
const DefaultAuditInterval = 2 * time.Second

// Config configures an Engine.
type Config struct {
	Role    repostate.Role    // Required. RoleView needs a RecordSink.
	Replica *identity.Replica // Required. The caller runs it.
	Metrics *Metrics          // Required.
	Slots   ids.SlotRange     // The accounts to follow; ids.AllSlots for all.
	// Selection, if set, limits a view to some of those accounts. It must have every account of the sink.
	Selection *selection.Selection
	// Relays are the normalized URLs that a view subscribes to. It discovers the
	// hosts to audit in the directory. A relay follows the hosts given to SetHost.
	Relays []string
	// NamedViews are the normalized URLs of views whose exports replace the answers of a host that is down. They are trusted to be current.
	NamedViews []string
	// CacheBytes is the size of the cache of heads, and also the most that the trees of a purge take. Default: 32 MiB, about 180,000 heads.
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
	// KnownHosts are those of which an earlier disk of the sink had accounts. They count as having answered.
	KnownHosts map[repostate.HostID]bool
	// IsSinkAtRecord says that the sink can lack only its last commits, so a relay's replay also confirms its accounts.
	IsSinkAtRecord bool
	// FetchedHosts are exempt from IsSinkAtRecord, because the sink may have had changes of theirs that no relay has.
	FetchedHosts []repostate.HostID
	// BeginFetch, if set, precedes the changes that follow from a host's answer, and may block.
	BeginFetch func(ctx context.Context, hostIDs []repostate.HostID) repostate.EndFetchFunc
	// IsSinkUnread, if set, reports that nobody reads the sink yet, so that throughput matters more than
	// the delay of live commits. It must not block.
	IsSinkUnread func() bool
	// Forward, if set, is offered the commits that a relay expects to apply, before their barrier. It must not block.
	Forward func([]stream.ProvisionalCommit)
	// IsForwarding, if set, reports that a view waits for those commits. They are then verified sooner, in smaller batches.
	IsForwarding func() bool
	// CheckGrowth fails while a disk of the sink is full. No change is submitted then. Default: that of the node's disk.
	CheckGrowth func() error
	// RetainsSpool leaves the spool's files for the node's next engine. If none will follow, the caller calls RemoveSpool.
	RetainsSpool bool
	// MaxHosts bounds the hosts that a view follows, apart from established ones. Default: 10,000.
	MaxHosts int
	// MaxHostRepairs is how many repairs of one host are kept in memory. Default: 32,768.
	MaxHostRepairs int
}

// Engine verifies and orders the repositories of one slot range, and writes them to a Sink.
// Its methods are safe for concurrent use. Run may be called once.
type Engine struct {
	config  Config
	monitor *env.Monitor // The one mutex of all parts.
	env     *env.Env

	peers     *peer.Table
	repos     *repotable.Table
	output    *output.Writer
	limiter   *accountlimit.Limiter
	directory *identitysync.Follower
	trees     *purgetree.Table
	backlog   *backlog.Backlog
	ingest    *ingest.Pipeline
	repairs   *repair.Repairer
	audit     *audit.Audit
	readiness *readiness.Tracker
}

// NewEngine returns an engine that writes to sink. It starts no goroutine.
func NewEngine(node *daemon.Node, config Config, sink repostate.Sink) (*Engine, error) {
	_, isRecordSink := sink.(repostate.RecordSink)
	switch {
	case config.Replica == nil || config.Metrics == nil:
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
	config.Relays = slices.Compact(slices.Sorted(slices.Values(config.Relays)))
	config.CacheBytes = cmp.Or(config.CacheBytes, defaultCacheBytes)
	config.AuditInterval = cmp.Or(config.AuditInterval, DefaultAuditInterval)
	config.MaxHostRepairs = cmp.Or(config.MaxHostRepairs, defaultMaxHostRepairs)
	config.MaxHosts = cmp.Or(config.MaxHosts, defaultMaxHosts)
	if config.CheckGrowth == nil {
		config.CheckGrowth = node.Disk.CheckGrowth
	}
	e := &Engine{config: config, monitor: env.NewMonitor()}
	e.env = &env.Env{
		Monitor: e.monitor, Role: config.Role, Slots: config.Slots, Selection: config.Selection, Relays: config.Relays, NamedViews: config.NamedViews, AuditInterval: config.AuditInterval,
		Timing: &e.config.Timing, IsSinkUnread: config.IsSinkUnread, CheckGrowth: config.CheckGrowth, BeginFetch: config.BeginFetch, Forward: config.Forward, IsForwarding: config.IsForwarding,
		Sink: sink, Identities: env.NewIdentitySource(config.Replica), Metrics: config.Metrics.counters, Network: node.Network, Logger: node.Logger,
		Scheduler: node.Scheduler, Memory: node.Memory.NewShare(), ProcessorCount: runtime.GOMAXPROCS(0), DataDirectory: node.DataDir,
		WallClock: node.Now, StartedAt: time.Now(),
	}
	if err := e.createParts(node); err != nil {
		return nil, err
	}
	for _, relayURL := range config.Relays {
		e.addSource(relayURL, nil)
	}
	return e, nil
}

// Run blocks until ctx is canceled or the sink fails. All of its goroutines have exited on return.
func (e *Engine) Run(ctx context.Context) error {
	e.config.Metrics.attach(e)
	defer e.config.Metrics.detach(e)
	defer e.env.Memory.ReleaseAll()
	defer e.backlog.Close()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return e.output.Run(groupCtx, group) })
	group.Go(func() error {
		e.env.WithLock(e.startParts)
		if err := e.directory.Start(groupCtx); err != nil {
			return err
		}
		if err := e.backlog.RestoreFrames(groupCtx); err != nil {
			return err
		}
		e.monitor.RunTasks(groupCtx, group)
		return nil
	})
	err := group.Wait()
	e.monitor.Stop()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("repository sync: %w", err)
}

// Prioritize says that readers wait for these repositories. Their repairs go first, and the host
// is asked if no commit arrives shortly. It does not block.
func (e *Engine) Prioritize(dids ...ids.DID) {
	for _, did := range dids {
		if e.env.Selection.Contains(did) {
			e.repairs.Prioritize(did)
		}
	}
}

// RequestRepair compares a repository with its host now, and repairs it if they differ. It returns
// once the repair is scheduled. With a Selection, the account is tracked from then on.
func (e *Engine) RequestRepair(ctx context.Context, did ids.DID) error {
	if !e.config.Slots.Contains(did.Slot()) {
		return fmt.Errorf("did=%s has slot %d, outside the slots %s of this node", did, did.Slot(), e.config.Slots)
	}
	if err := e.Barrier(ctx, did); err != nil {
		return err
	}
	if _, found := e.env.Identities.Lookup(did); !found {
		return fmt.Errorf("%w: did=%s", ErrUnknownDID, did)
	}
	e.env.Selection.AddAccount(did)
	return e.repos.Update([]ids.DID{did}, func(_ int, entry *repotable.Entry, now time.Time) {
		entry.RetryNow(now)
		entry.IsPrioritized = true
	})
}

// RepeatStatuses makes a relay publish the current status of those dids that are on hostURL, and returns once that is stored.
// It does not wait for a did:web whose document is missing, which can be for good. That status follows if the document returns.
func (e *Engine) RepeatStatuses(ctx context.Context, hostURL string, dids []ids.DID) error {
	err := e.Barrier(ctx, dids...)
	if _, isPartial := errors.AsType[*identity.UnconfirmedError](err); isPartial {
		err = e.Barrier(ctx)
	}
	if err != nil {
		return err
	}
	var entries []*repotable.Entry
	err = e.repos.Update(dids, func(_ int, entry *repotable.Entry, now time.Time) {
		if entry.GetHostURL() == hostURL {
			entry.RepeatStatus(now)
			entry.IsPrioritized, entries = true, append(entries, entry) // No limit of the host's repairs suspends it.
		}
	})
	for isPending := true; isPending && err == nil; {
		err = syncutil.Sleep(ctx, env.TickInterval, nil)
		e.env.WithLock(func() {
			entries = slices.DeleteFunc(entries, func(entry *repotable.Entry) bool {
				return !entry.IsRepeatingStatus() || entry.GetHostURL() != hostURL || entry.IsDocumentMissing
			})
			isPending = len(entries) > 0
		})
	}
	if err != nil {
		return err
	}
	isStored := false
	e.env.WithLock(func() { e.output.QueueAfterAll(repostate.ResumeStateEntry{}, func() { isStored = true }) })
	return e.env.LockAndWaitUntil(ctx, func() bool { return isStored })
}

// ErrUnknownDID reports a DID that the directory does not have.
var ErrUnknownDID = errors.New("the directory does not have this DID")

// Barrier returns once every identity change that the directory acknowledged before the call is
// readable in the sink. That includes the documents of any did:web in dids.
func (e *Engine) Barrier(ctx context.Context, dids ...ids.DID) error {
	return e.directory.StoreIdentities(ctx, dids...)
}

// IdentityTime returns the start of the last completed Barrier, or the zero time. The engine runs
// one every 250 ms.
func (e *Engine) IdentityTime() time.Time {
	e.env.Lock()
	defer e.env.Unlock()
	return e.directory.GetIdentityTime()
}

// Ready returns nil once the sink has caught up since Run started: the directory and the streams'
// backlogs are applied, and each host is confirmed, has failed or has used up its time. The accounts
// of the latter are in the Unconfirmed set. After that it never fails again.
func (e *Engine) Ready() error {
	e.env.Lock()
	defer e.env.Unlock()
	return e.readiness.Check()
}

// GetUnconfirmed returns the set that the sink has stored under UnconfirmedKey.
func (e *Engine) GetUnconfirmed() repostate.Unconfirmed { return e.readiness.GetUnconfirmed() }

// ConfirmHosts says that the batches submitted so far restore everything that the sink ever had of these hosts.
func (e *Engine) ConfirmHosts(hostIDs []repostate.HostID) {
	for _, hostID := range hostIDs {
		e.env.WithLock(func() { e.readiness.ConfirmHost(hostID) })
	}
}

// ListUnconfirmedHosts returns the hosts of which some stored account may come from an old disk. The engine must have been ready.
func (e *Engine) ListUnconfirmedHosts() map[repostate.HostID]bool {
	e.env.Lock()
	defer e.env.Unlock()
	return e.readiness.ListUnconfirmedHosts()
}

// ListReachableHosts returns the hosts whose requests do not fail. The engine must have been ready.
func (e *Engine) ListReachableHosts() map[repostate.HostID]bool {
	e.env.Lock()
	defer e.env.Unlock()
	return e.readiness.ListReachableHosts(time.Now())
}

// Rejection is the refusal of an input, or the failure of a repair.
type Rejection = peer.Rejection

// UnknownAccounts decides whether an account that is neither stored nor in the directory may exist.
type UnknownAccounts = identitysync.UnknownAccounts

// ErrStopped is returned by calls that were waiting when Run returned.
var ErrStopped = env.ErrStopped

// RemoveSpool deletes the files that an engine with Config.RetainsSpool has left. No such engine may be running.
func RemoveSpool(node *daemon.Node) { backlog.RemoveSpool(node) }
