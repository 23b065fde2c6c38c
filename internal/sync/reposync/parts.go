package reposync

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/audit"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/ingest"
	"mumble.social/mumble/internal/sync/reposync/namedviews"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/purgetree"
	"mumble.social/mumble/internal/sync/reposync/readiness"
	"mumble.social/mumble/internal/sync/reposync/repair"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// createParts builds the parts from the bottom up. Each loads its state from the resume state.
func (e *Engine) createParts(node *daemon.Node) (err error) {
	if e.peers, err = peer.NewTable(e.env, e.config.MaxHosts, e.startHost); err != nil {
		return err
	}
	e.repos = repotable.NewTable(e.env, callbacks{e}, e.config.CacheBytes)
	e.output = output.New(e.env, e.repos, callbacks{e})
	if e.limiter, err = accountlimit.New(e.env, e.peers, e.output); err != nil {
		return err
	}
	if e.directory, err = identitysync.NewFollower(e.env, e.peers, e.repos, e.output); err != nil {
		return err
	}
	e.trees = purgetree.New(e.env, e.output, int(e.config.CacheBytes))
	e.backlog = backlog.New(e.env, e.peers, e.repos, e.output, e.trees, node, e.config.RetainsSpool)
	if e.ingest, err = ingest.New(e.env, e.peers, e.repos, e.output, e.limiter, e.backlog); err != nil {
		return err
	}
	detector := audit.NewLossDetector(e.env, e.peers, e.repos, e.backlog)
	e.repairs = repair.New(e.env, repair.Dependencies{
		Peers: e.peers, Repos: e.repos, Output: e.output, Limiter: e.limiter, Backlog: e.backlog, Detector: detector, Directory: e.directory,
	}, e.config.MaxHostRepairs)
	e.audit = audit.New(e.env, audit.Dependencies{
		Peers: e.peers, Repos: e.repos, Output: e.output, Limiter: e.limiter, Directory: e.directory, Detector: detector, Repairs: e.repairs,
	}, e.config.AuditGateway)
	e.readiness, err = readiness.NewTracker(e.env, readiness.Dependencies{
		Peers: e.peers, Repos: e.repos, Output: e.output, Repairs: e.repairs, Unresolved: e.directory.Unresolved.ListUnconfirmed, KnownHosts: e.config.KnownHosts,
	}, e.config.IsSinkCurrent)
	if err == nil && e.config.IsSinkAtRecord {
		e.readiness.ExpectReplay(e.config.FetchedHosts)
	}
	return err
}

// startParts spawns the tasks that belong to no host or source. They wait for monitor.RunTasks.
func (e *Engine) startParts() {
	e.ingest.Start()
	e.backlog.Start(e.ingest)
	e.trees.Start()
	e.repairs.Start()
	e.audit.Start()
	e.env.Spawn(e.readiness.Run)
	if len(e.env.NamedViews) > 0 {
		importer := &namedviews.Importer{Env: e.env, Peers: e.peers, Repos: e.repos, Output: e.output, Repairs: e.repairs, Confirmations: e.readiness}
		for _, viewURL := range e.env.NamedViews {
			importer.Views = append(importer.Views, e.repairs.StartNamedView(viewURL))
		}
		e.env.Spawn(importer.Run)
	}
	e.env.Spawn(e.peers.RunOmissionChecks)
	e.spawnPeriodic(env.TickInterval, func(now time.Time) {
		e.repos.ExpireUsage(now)
		e.peers.SampleLoad(e.backlog.HasReadyFrames(), now)
		e.ingest.SelectBlockSources(now)
	})
	e.spawnPeriodic(e.env.Timing.SampleInterval, func(now time.Time) {
		e.backlog.DropObstructiveFrames(now)
		e.trees.ExpireIdle(now)
		e.peers.SamplePositions(now)
	})
}

// spawnPeriodic calls update, with the mutex held, after each interval. A pause of the process counts as one interval.
func (e *Engine) spawnPeriodic(interval time.Duration, update func(now time.Time)) {
	e.env.Spawn(func(ctx context.Context) error {
		for syncutil.Sleep(ctx, interval, nil) == nil {
			e.env.WithLock(func() { update(time.Now()) })
		}
		return ctx.Err()
	})
}

func (e *Engine) startHost(lifetime context.Context, h *peer.Host) {
	e.readiness.AddHost(h)
	e.repairs.StartHost(lifetime, h)
	if h.URL != "" {
		e.env.SpawnUntil(lifetime, func(ctx context.Context) error { return e.audit.RunHost(ctx, h) })
	}
}

func (e *Engine) addSource(sourceURL string, h *peer.Host) *peer.Source {
	src := e.peers.AddSource(sourceURL, h)
	e.backlog.AddSource(src)
	e.ingest.Subscribe(src)
	return src
}

// callbacks are the calls from lower parts to higher ones. They are not methods of Engine, whose API they would join.
type callbacks struct{ engine *Engine }

// ApplyEffects implements repotable.Effects.
func (c callbacks) ApplyEffects(entry *repotable.Entry, now time.Time) {
	c.engine.applyEffects(entry, now)
}

// ObserveCapacity implements output.Observer.
func (c callbacks) ObserveCapacity() { c.engine.backlog.WakeWorkers() }

// CompleteBatch implements output.Observer.
func (c callbacks) CompleteBatch(batch *repostate.Batch) (needsCursors bool) {
	if e := c.engine; e.env.Role.SubscribesToHosts() {
		needsCursors = e.limiter.AddQuotas(batch)
		e.ingest.AddReceivedSeqs(batch)
	}
	return needsCursors
}
