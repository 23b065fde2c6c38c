package ingest

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

const (
	// A did:web's barrier can hang. A view keeps MaxWebInputs for one that it has never resolved, and otherwise an
	// account has its share of the backlog. The sources share maxWebBarriers.
	MaxWebInputs   = 64
	maxWebBarriers = 1024
	// A relay stops reading a host at these, instead of dropping inputs, unless a barrier of that host has recently
	// taken longer than MaxPacedWebTime.
	maxPacedWebBarriers = 128
	MaxPacedWebBytes    = 4 << 20
)

// pendingBarrier is the barrier that started after inputs were received.
type pendingBarrier struct {
	barrier  env.Barrier
	inputs   []*repotable.Input
	source   *subscription // Nil for a did:web, like span.
	span     *resumestate.Span
	deferred []*repotable.Entry // Those with deferred frames in span.
}

// barrierQueue has one consumer. The memory budget of its inputs bounds it, and the engine's mutex guards it.
type barrierQueue struct {
	pending syncutil.Queue[pendingBarrier]
	wake    syncutil.Signal
}

func (q *barrierQueue) push(pending pendingBarrier) {
	if q.pending.Push(pending); q.pending.Len() == 1 {
		q.wake.Notify()
	}
}

// take removes the oldest element, once there is one. The engine's mutex is not held.
func (q *barrierQueue) take(ctx context.Context, monitor *env.Monitor) (pendingBarrier, error) {
	monitor.Lock()
	defer monitor.Unlock()
	if err := monitor.WaitForSignal(ctx, q.wake, func() bool { return q.pending.Len() > 0 }); err != nil {
		return pendingBarrier{}, err
	}
	return q.pending.Pop(), nil
}

// passBarriers delivers everything that one read of the directory covers in one step, so that it forms one batch of output.
func (g *Pipeline) passBarriers(ctx context.Context) error {
	for {
		oldest, err := g.barriers.take(ctx, g.env.Monitor)
		if err == nil {
			_, err = env.WaitForBarrier(ctx, oldest.barrier)
		}
		if err != nil {
			return err
		}
		g.env.WithLock(func() {
			if !oldest.barrier.HasPassed() {
				oldest.source.confirmations.push(oldest)
				return
			}
			now := time.Now()
			g.releaseInputs(oldest, nil, now)
			for waiting := &g.barriers.pending; waiting.Len() > 0 && waiting.Front().barrier.HasPassed(); {
				g.releaseInputs(waiting.Pop(), nil, now)
			}
		})
	}
}

// confirmAccounts serves a source while the directory's log alone passes no barrier. Its requests delay no other source.
func (g *Pipeline) confirmAccounts(ctx context.Context, src *subscription) error {
	for {
		pending, err := src.confirmations.take(ctx, g.env.Monitor)
		if err != nil {
			return err
		}
		dids := make([]ids.DID, len(pending.inputs))
		for index, in := range pending.inputs {
			dids[index] = in.Summary.DID
		}
		if err := g.passBarrier(ctx, pending, dids); err != nil {
			return err
		}
	}
}

func (g *Pipeline) passBarrier(ctx context.Context, pending pendingBarrier, dids []ids.DID) error {
	unconfirmed, err := env.WaitForBarrier(ctx, pending.barrier, dids...)
	if err == nil {
		g.env.WithLock(func() { g.releaseInputs(pending, unconfirmed, time.Now()) })
	}
	return err
}

// releaseInputs delivers the inputs of a barrier that has passed, except for the DIDs in unconfirmed.
func (g *Pipeline) releaseInputs(pending pendingBarrier, unconfirmed map[ids.DID]error, now time.Time) {
	for _, in := range pending.inputs {
		in.HasPassedBarrier, in.BarrierError = true, unconfirmed[in.Summary.DID]
		if in.State == repotable.InputQueued {
			g.verifyQueue.isFlushing.Store(true)
		}
		if in.Entry != nil {
			g.DeliverInputs(in.Entry, now)
		}
	}
	g.flushForwarded()
	if len(pending.deferred) > 0 {
		g.backlog.Schedule(pending.span, pending.deferred)
	}
	if g.verifyQueue.isDue() {
		g.verifierWake.Notify()
	}
}

// admitWebInput reports whether an input may wait for its did:web's document. If so, that will be fetched.
func (g *Pipeline) admitWebInput(in *repotable.Input) bool {
	entry, src := in.Entry, g.findSubscription(in.Source)
	isUnknown := src.Host == nil && entry.Inputs.Len() >= MaxWebInputs && !g.env.HasIdentity(entry.DID)
	if isUnknown || int64(entry.WebBytes) > g.env.Memory.Capacity()/backlog.AccountBacklogDivisor {
		return false
	}
	if !entry.HasWebBarrier {
		if !g.WebBarriers.TryAcquire(src.URL, 1) {
			return false
		}
		entry.HasWebBarrier, entry.PinCount, src.webBarrierCount = true, entry.PinCount+1, src.webBarrierCount+1
		g.env.Spawn(func(ctx context.Context) error { return g.passWebBarriers(ctx, entry, src) })
	}
	g.countWebBytes(in, in.Token.ByteCount)
	return true
}

// countWebBytes records that an input begins or, with a negative delta, ends to wait for a did:web.
func (g *Pipeline) countWebBytes(in *repotable.Input, delta int) {
	src := g.findSubscription(in.Source)
	in.Entry.WebBytes, src.webBytes = in.Entry.WebBytes+delta, src.webBytes+delta
	g.resumeIfDrained(src)
}

// passWebBarriers fetches the document of one did:web, once at a time, while it has inputs. src is charged for that.
func (g *Pipeline) passWebBarriers(ctx context.Context, entry *repotable.Entry, src *subscription) error {
	for {
		var waiting []*repotable.Input
		g.env.WithLock(func() {
			for _, in := range entry.Inputs.All() {
				if !in.HasPassedBarrier {
					waiting = append(waiting, in)
				}
			}
			if len(waiting) == 0 {
				entry.HasWebBarrier = false
				entry.PinCount--
				src.webBarrierCount--
				g.WebBarriers.Release(src.URL, 1)
				g.resumeIfDrained(src)
				g.repos.ReleaseIfIdle(entry)
			}
		})
		if len(waiting) == 0 {
			return nil
		}
		timer := time.AfterFunc(env.MaxPacedWebTime, func() {
			g.env.WithLock(func() {
				src.webDelayedAt = time.Now()
				g.resumeIfDrained(src)
			})
		})
		err := g.passBarrier(ctx, pendingBarrier{barrier: g.env.Identities.StartBarrier(), inputs: waiting}, []ids.DID{entry.DID})
		if timer.Stop(); err != nil {
			return err
		}
	}
}
