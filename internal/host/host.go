// Package host assembles an AT Protocol host (a PDS) from its subpackages, and runs its background tasks.
//
// All state is in one replicated state machine (package state). The leader signs commits (package
// commit) and proposes them as conditional commands; any member serves reads and the event stream.
// Run owns every goroutine other than those of HTTP handlers.
package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/diagnosis"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/identities"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/password"
	"mumble.social/mumble/internal/host/proxy"
	"mumble.social/mumble/internal/host/records"
	"mumble.social/mumble/internal/host/recovery"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/syncapi"
	"mumble.social/mumble/internal/host/transfer"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/hostmembers"
)

// Host is one member of a host. It implements daemon.Service, daemon.Replicated and daemon.Drainer.
type Host struct {
	backend    *backend.Backend
	config     Config
	identities *identities.Service
	relays     *relays.Service
	recovery   *recovery.Service
}

// Open opens the host's state and registers its routes.
func Open(node *daemon.Node, config Config) (*Host, error) {
	config.Replication.Migrations = migrations
	return open(node, config)
}

var migrations = []replication.Migration{contents.IndexLegacyBlobs, nil, nil} // To state.Format3, Format4 and Format5.

// NewRestoreOption lets one call of replication.RestoreArchive apply a host's log.
func NewRestoreOption() replication.RestoreOption {
	return replication.WithStateMachine(replication.Config{Migrations: migrations, TuneStore: state.TuneStore}, state.NewMachine())
}

func open(node *daemon.Node, config Config) (*Host, error) {
	if config.DirectoryURL == "" {
		return nil, errors.New("a host requires a directory URL")
	}
	if config.ViewURL == "" && len(config.ViewNodeURLs) > 0 {
		return nil, errors.New("--view-node requires --view, the public URL of that view")
	}
	handleDomain, err := selectHandleDomain(config.HandleDomain, node.PublicURL)
	if err != nil {
		return nil, err
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	config.Replication.CacheBytes = config.CacheBytes / 2
	config.Replication.TuneStore, config.Replication.TrimsEventsForSpace = state.TuneStore, true
	node.GuardDiskSpace()
	var store *state.Store
	var recoveryService *recovery.Service
	config.Replication.ArchivesLog, config.Replication.WaitsForArchive = true, !config.ArchivesCommitsAsync
	config.Replication.CanArchive = func() bool { return recoveryService.IsMigrated() }
	config.Replication.CheckIsNew = func(ctx context.Context) error { return recoveryService.CheckIsNew(ctx) }
	config.Replication.GetBackupOrigin = func() (string, error) {
		if !store.HasSecrets() {
			return "", errors.New("the host's data directory is empty")
		}
		return "host " + store.GetSecrets().PublicRotationKey.DIDKey(), nil
	}
	if store, err = state.Open(node, config.Replication); err != nil {
		return nil, err
	}
	node.Network.Trust(config.RelayURLs...)
	node.Network.Trust(config.ViewNodeURLs...)
	if config.ViewURL != "" {
		node.Network.Trust(config.ViewURL)
	}
	committer := commit.New(node, store, config.CacheBytes/2)
	committer.WaitsForArchive = !config.ArchivesCommitsAsync
	b := &backend.Backend{
		Node: node, Store: store, Committer: committer, HandleDomain: handleDomain, RelayURLs: config.RelayURLs,
		Auth:           auth.New(store, committer.Clock.Now),
		ReferenceHints: backend.NewReferenceHints(),
		Passwords:      password.NewHasher(config.UsesWeakPasswordHash),
		Client:         directoryclient.New(node, store, committer.Clock.Now, config.DirectoryURL, config.RelayURLs),
	}
	b.Mutator = mutation.New(node.PublicURL, store, committer, b.Auth, b.Client)
	b.Admin = administration.Register(node, store, committer.Clock)
	b.MaxBlobBytes = cmp.Or(config.MaxBlobBytes, blobs.DefaultMaxBlobBytes)
	b.AccountStorageBytes = cmp.Or(config.AccountStorageBytes, blobs.DefaultAccountStorageBytes)
	if !config.DisableRateLimits {
		b.Limits = admission.NewLimits(cmp.Or(config.SignupsPerHour, admission.DefaultSignupsPerHour), config.RateLimits)
	}
	if err := registerAccountServices(b, config); err != nil {
		return nil, errors.Join(err, store.Group.Close())
	}
	proxy.Register(b, config.ViewURL, config.ViewNodeURLs)
	node.Router.AddGuard(func(r *http.Request) error { return checkDiskSpace(b, r) })
	store.Group.ForwardReadsWhileFull()
	records.Register(b)
	blobs.Register(b)
	recoveryService = recovery.Register(b, config.RelayURLs, config.ViewURL)
	relayService := relays.Register(b, config.RelayURLs, recoveryService.CheckCursor)
	syncapi.Register(b, config.DisableRateLimits, recoveryService)
	getRotationKey := func() signing.PrivateKey { return store.GetSecrets().RotationKey }
	node.Router.Query(hostmembers.NSID, store.ServeRead(hostmembers.NewHostHandler(node.PublicURL, store.Group.ListMemberURLs, getRotationKey)))
	transfer.Register(b)
	diagnosis.Register(b, config.DirectoryURL, config.ViewURL)
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "host_accounts", Help: "Accounts, deleted ones included."},
		func() float64 { return float64(store.CountRepos()) })
	return &Host{backend: b, config: config, identities: identities.Register(b, config.ViewURL), relays: relayService, recovery: recoveryService}, nil
}

// Ready implements daemon.Service.
func (h *Host) Ready() error { return h.recovery.Ready() }

// IsLeader implements daemon.Replicated.
func (h *Host) IsLeader() bool { return h.backend.Store.Group.IsLeader() }

// Drain implements daemon.Drainer.
func (h *Host) Drain(ctx context.Context) {
	if group := h.backend.Store.Group; group.IsLeader() && group.CountMembers() > 1 {
		defer h.identities.PauseOperations(ctx)()
	}
	h.backend.Store.Group.Drain(ctx)
}

// Close implements daemon.Service.
func (h *Host) Close() error {
	h.backend.Client.Close()
	return h.backend.Store.Group.Close()
}

// Run implements daemon.Service.
func (h *Host) Run(ctx context.Context) error {
	store := h.backend.Store
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return store.Group.Run(ctx) })
	tasks.Go(func() error { return h.recovery.StopWhenSuperseded(ctx) })
	tasks.Go(func() error {
		_ = h.checkClock(ctx) // The periodic check reports a failure.
		tasks.Go(func() error { return h.repeat(ctx, "checking the clock", time.Minute, h.checkClock) })
		return store.Group.Lead(ctx, h.lead)
	})
	return tasks.Wait()
}

// lead starts a term, admits writes, and runs the leader's tasks until ctx is canceled.
func (h *Host) lead(ctx context.Context) error {
	store := h.backend.Store
	if err := h.checkPublicURL(ctx); errors.Is(err, errPublicURLChanged) {
		return err
	}
	watcher := h.identities.NewWatcher()
	err := h.startTerm(ctx, watcher)
	for err != nil && xrpc.ToError(err).Status != http.StatusInternalServerError && ctx.Err() == nil {
		time.Sleep(startRetryInterval) // A proposal can fail just before the loss of leadership cancels ctx.
		err = h.startTerm(ctx, watcher)
	}
	if err != nil {
		return err
	}
	store.AllowWrites(true)
	defer store.AllowWrites(false)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return h.recovery.WatchIncarnation(ctx) })
	tasks.Go(func() error {
		hostmembers.Announcer{
			Directory: xrpc.Client{HTTP: h.backend.Directory.HTTP, BaseURL: h.backend.Directory.BaseURL}, HostURL: h.backend.PublicURL, Now: h.backend.Node.Now,
			ListMembers: store.Group.ListMemberURLs, GetRotationKey: func() signing.PrivateKey { return store.GetSecrets().RotationKey },
		}.Run(ctx)
		return nil
	})
	for _, task := range []struct {
		name     string
		interval time.Duration
		run      func(context.Context) error
	}{
		{"following the directory", time.Second, watcher.Poll},
		{"following the relays' copies of the directory", time.Second, h.identities.FenceRelayedDepartures},
		{"completing key rotations", time.Second, h.identities.CompleteRotations},
		{"checking did:web documents", time.Minute, h.identities.CheckWebIdentities},
		{"requesting a crawl", time.Second, h.relays.NewCrawlRequester()},
		{"completing a recovery", time.Second, h.recovery.CompleteRecovery},
		{"storing the members' archive mode", time.Second, h.recovery.StoreArchiveMode},
		{"loading the filter of request IDs", time.Hour, store.LoadRequestFilter},
		{"storing the public URL", time.Minute, h.storePublicURL},
		{"trimming commit links", 10 * time.Minute, store.TrimCommitLinks},
		{"collecting blobs", time.Hour, h.collectBlobs},
		{"finding orphaned blobs in the archive", 24 * time.Hour, h.markOrphanedBlobs},
		{"moving blobs to the archive", time.Second, blobs.NewMigrator(h.backend)},
		{"erasing expired account data", time.Hour, h.eraseExpiredData},
	} {
		tasks.Go(func() error { return h.repeat(ctx, task.name, task.interval, task.run) })
	}
	return tasks.Wait()
}

const startRetryInterval = 20 * time.Millisecond

// startTerm first catches up from the relays and the directory if the group's state may be old.
func (h *Host) startTerm(ctx context.Context, watcher *identities.Watcher) error {
	if err := h.recovery.StartTerm(ctx, watcher.PollInRecovery); err != nil || h.backend.Store.Group.CountMembers() > 1 {
		return err
	}
	// Accounts may have moved while the only member was down. The periodic task reports and retries a failure.
	pollContext, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_ = watcher.Poll(pollContext)
	return nil
}

func (h *Host) collectBlobs(ctx context.Context) error {
	return blobs.CollectGarbage(ctx, h.backend, h.backend.Committer.Clock.Now())
}

func (h *Host) markOrphanedBlobs(ctx context.Context) error {
	return blobs.MarkOrphans(ctx, h.backend, h.backend.Committer.Clock.Now())
}

// repeat calls run at once and then every interval, until ctx is canceled. It logs at most one failure a minute.
func (h *Host) repeat(ctx context.Context, name string, interval time.Duration, run func(context.Context) error) error {
	logging := rate.Sometimes{Interval: time.Minute}
	for {
		tick := h.backend.AfterTick(interval)
		if err := run(ctx); err != nil && ctx.Err() == nil {
			logging.Do(func() { h.backend.Logger.Warn("a periodic task failed and will run again", "task", name, "error", err) })
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return nil
		}
	}
}

// checkClock takes the directory's Date header as the clock's reference, which covers a wall clock
// that was already wrong when the process started.
func (h *Host) checkClock(ctx context.Context) error {
	const timeout = time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, h.config.DirectoryURL+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := h.backend.Network.HTTP().Do(request)
	if err != nil {
		return err
	}
	xrpc.DiscardBody(response)
	directoryTime, err := http.ParseTime(response.Header.Get("Date"))
	if err != nil {
		return fmt.Errorf("the directory's Date header: %w", err)
	}
	h.backend.Committer.Clock.SetReference(directoryTime)
	if lead := h.backend.Now().Sub(directoryTime); lead > commit.MaxClockLead {
		return fmt.Errorf("the wall clock is %v ahead of the directory's, and is ignored", lead.Round(time.Second))
	}
	return nil
}
