// Package env is what the parts of an engine share: its settings, the node's services, read access to the sink, and the
// monitor with the engine's one mutex. It refers to none of those parts.
package env

import (
	"context"
	"log/slog"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/selection"
	"mumble.social/mumble/internal/sync/stream"
)

// TickInterval paces the barriers of an idle engine, host discovery and health checks.
const TickInterval = 250 * time.Millisecond

// Env is the surroundings of every part. It does not change once the engine runs. Its methods are safe for concurrent use.
type Env struct {
	*Monitor

	Role          repostate.Role
	Slots         ids.SlotRange        // The accounts to follow.
	Selection     *selection.Selection // Nil unless only some of those are tracked.
	Relays        []string             // The URLs that a view subscribes to.
	NamedViews    []string             // The URLs of the views whose exports a view imports.
	AuditInterval time.Duration
	Timing        *delivery.Timing
	IsSinkUnread  func() bool // May be nil.

	Sink           repostate.Sink
	Identities     identitySource
	Metrics        *Metrics
	Network        *netclient.Client
	Logger         *slog.Logger
	Scheduler      *scheduler.Scheduler
	Memory         *scheduler.Budget
	Forward        func([]stream.ProvisionalCommit)                                 // May be nil.
	IsForwarding   func() bool                                                      // May be nil.
	CheckGrowth    func() error                                                     // Fails while the sink's disk is full.
	BeginFetch     func(context.Context, []repostate.HostID) repostate.EndFetchFunc // May be nil.
	ProcessorCount int
	DataDirectory  string
	WallClock      func() time.Time // Only for comparisons with revisions. Timeouts use the monotonic clock.
	StartedAt      time.Time
}

// HasReaders reports whether the sink is a view that answers reads.
func (e *Env) HasReaders() bool {
	return e.Role.StoresRecords() && (e.IsSinkUnread == nil || !e.IsSinkUnread())
}

// AcquireProcessor waits for a time slice from the node's scheduler. Background classes leave processors idle for
// the sake of readers, so an engine without readers runs everything as tenants of the live class.
func (e *Env) AcquireProcessor(ctx context.Context, class scheduler.Class, tenant string) (scheduler.Ticket, error) {
	key := scheduler.Key{Class: class, Tenant: tenant}
	if class.IsBackground() && !e.HasReaders() {
		key = scheduler.Key{Class: scheduler.Live, Tenant: class.String(), Account: tenant}
	}
	return e.Scheduler.Acquire(ctx, key)
}

// MarkerPageSize is the number of repairs that are started together.
const MarkerPageSize = 1024
