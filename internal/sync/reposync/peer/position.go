package peer

import (
	"maps"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/stream"
)

// RecordPosition records that src has reached rev in the commits of a host, whether or not it is deferred.
func (t *Table) RecordPosition(src *Source, hostID repostate.HostID, rev ids.TID, now, wallTime time.Time) {
	src.FindWatermark(hostID).Advance(t.env.Timing, rev, now, wallTime)
}

// FindWatermark returns the source's position in the commits of a host, which it creates if necessary.
func (src *Source) FindWatermark(hostID repostate.HostID) *delivery.Watermark {
	position := src.Watermarks[hostID]
	if position == nil {
		position = &delivery.Watermark{}
		src.Watermarks[hostID] = position
	}
	return position
}

// readerLoad measures the time in which a source's reader leaves new commits unread, because it is working
// or blocked. Time spent on anything else that the source sends does not count.
type readerLoad struct {
	batchStart atomic.Pointer[time.Time] // Nil while the reader waits for the source.
	busyTime   atomic.Int64              // Since the last sample, like the counts, which the engine's mutex guards.

	appliedCount, rejectedCount int
}

func (l *readerLoad) BeginBatch(now time.Time) { l.batchStart.Store(&now) }

func (l *readerLoad) EndBatch(newCommitCount, frameCount int, now time.Time) {
	l.busyTime.Add(int64(now.Sub(*l.batchStart.Swap(nil))) * int64(newCommitCount) / int64(frameCount))
}

func (l *readerLoad) isMostlyValid() bool { return l.rejectedCount <= l.appliedCount }

// sample reports whether the reader was busy with valid data for most of the last TickInterval.
func (l *readerLoad) sample(now time.Time) bool {
	busyTime, isValid := time.Duration(l.busyTime.Swap(0)), l.isMostlyValid()
	if start := l.batchStart.Load(); start != nil {
		busyTime += now.Sub(*start)
	}
	l.appliedCount, l.rejectedCount = 0, 0
	return isValid && busyTime > env.TickInterval/2
}

// IsSuspended reports whether nothing has been applicable for delivery.FreshnessTarget, because the directory is
// unreachable or this process is not running. The relays then have a backlog too.
func (t *Table) IsSuspended(now time.Time) bool {
	return now.Sub(t.ConfirmedAt) > delivery.FreshnessTarget
}

// RecordLocalDelay restarts the time of every stream.
func (t *Table) RecordLocalDelay(now time.Time) {
	for _, src := range t.Sources {
		src.DelayedAt = now
	}
}

// DescribeStream returns what has been observed of src, with regard to an account on a host.
func (src *Source) DescribeStream(hostID repostate.HostID, did ids.DID, now time.Time) delivery.Stream {
	health := &src.Health
	described := delivery.Stream{
		IsHost: src.Host != nil, HasAttempted: health.HasAttempted, IsConnected: health.IsConnected, IsDelivering: src.IsDelivering(now), IsRefusing: health.IsRefusing,
		DisconnectedAt: health.DisconnectedAt, ReceivedAt: health.ReceivedAt, DelayedAt: src.DelayedAt, CursorLostAt: health.EventsLostAt,
		LiveStartAt: health.LiveStartAt, HostPosition: *src.FindWatermark(hostID), Position: src.Progress,
	}
	if src.isReliable(now) {
		described.AccountBacklogAt, described.HostBacklogAt = src.laggingAccounts[did], described.HostPosition.OvertakenAt
	}
	return described
}

// maxLaggingAccounts are remembered for each relay.
const maxLaggingAccounts = 64 << 10

// RecordLaggingAccount records a new commit from a relay if it is of a kind that relays defer, or arrives well after
// later commits of its host.
func (t *Table) RecordLaggingAccount(src *Source, position *delivery.Watermark, summary *firehose.Summary, frameBytes int, now time.Time) {
	did := summary.DID
	isReordered := position.IsReordered(t.env.Timing, summary.Rev)
	if !isReordered && !stream.IsBulk(summary.OpCount, frameBytes) {
		return
	}
	_, found := src.laggingAccounts[did]
	if found || len(src.laggingAccounts) < maxLaggingAccounts {
		src.laggingAccounts[did] = now
	}
	if isReordered && !found {
		position.OvertakenAt = now
	}
}

func (t *Table) expireLaggingAccounts(src *Source, now time.Time) {
	maps.DeleteFunc(src.laggingAccounts, func(_ ids.DID, deliveredAt time.Time) bool {
		return !src.isReliable(now) || now.Sub(syncutil.SelectLatest(deliveredAt, src.DelayedAt)) >= t.env.Timing.AccountBacklogTimeout
	})
}

// SamplePositions is called once in each Timing.SampleInterval.
func (t *Table) SamplePositions(now time.Time) {
	for _, src := range t.Sources {
		t.expireLaggingAccounts(src, now)
		src.Progress.TakeSample()
		for _, position := range src.Watermarks {
			position.TakeSample()
		}
	}
}

// SampleLoad finds the sources that this node delays, and advances the deadlines. It is called once in each TickInterval.
// hasWaitingCommits says that received commits wait for this node's processors or disk.
func (t *Table) SampleLoad(hasWaitingCommits bool, now time.Time) {
	load, unslowedLoad := delivery.LoadNormal, delivery.LoadNormal
	for _, src := range t.Sources {
		isValid := src.Load.isMostlyValid() && !src.Health.HasSentInvalidData(now)
		isDelayed := src.Load.sample(now) && now.Sub(src.PrefetchFailedAt) >= UnhealthyPeriod
		if isDelayed {
			src.DelayedAt = now
		}
		isLate := src.Cursor.Spans.Len() > 0 && now.Sub(src.Cursor.Spans.Front().OpenedAt) > delivery.FreshnessTarget
		// A relay paces its hosts, so their commits wait in their own logs.
		if isValid && hasWaitingCommits && isLate || isDelayed && src.Host != nil {
			load = delivery.LoadOverloaded
		}
		if src.Host == nil {
			src.advanceIdleDeadline(t.env.Timing, t.IsSuspended(now), now)
		}
	}
	if t.IsSuspended(now) {
		load, unslowedLoad, t.SuspendedAt = delivery.LoadSuspended, delivery.LoadSuspended, now
	}
	t.Deadline.Advance(t.env.Timing, load, now)
	t.UnslowedDeadline.Advance(t.env.Timing, unslowedLoad, now)
}

// advanceIdleDeadline counts the last tick unless the reader was busy in it. DelayedAt restarts the other timeouts, so a relay
// could otherwise extend them with one short burst in each.
func (src *Source) advanceIdleDeadline(timing *delivery.Timing, isSuspended bool, now time.Time) {
	load := delivery.LoadNormal
	if isSuspended || now.Sub(src.DelayedAt) <= env.TickInterval {
		load = delivery.LoadSuspended
	}
	src.IdleDeadline.Advance(timing, load, now)
}
