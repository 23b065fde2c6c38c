package ingest

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/checkpoint"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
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
	span     *checkpoint.Span   // Nil for a did:web.
	deferred []*repotable.Entry // Those with deferred frames in span.
}

// passBarriers waits for the barriers of one source in order, while its inputs are being verified.
func (g *Pipeline) passBarriers(ctx context.Context, src *subscription) error {
	var dids []ids.DID
	for {
		select {
		case pending := <-src.barriers:
			dids = dids[:0]
			for _, in := range pending.inputs {
				dids = append(dids, in.Summary.DID)
			}
			if err := g.passBarrier(ctx, *pending, dids); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (g *Pipeline) passBarrier(ctx context.Context, pending pendingBarrier, dids []ids.DID) error {
	unconfirmed, err := env.WaitForBarrier(ctx, pending.barrier, dids...)
	if err != nil {
		return err
	}
	g.env.Lock()
	defer g.env.Unlock()
	now := time.Now()
	for _, in := range pending.inputs {
		in.HasPassedBarrier, in.BarrierError = true, unconfirmed[in.Summary.DID]
		if in.State == repotable.InputQueued {
			g.verifyQueue.overdueCount++
		}
		if in.Entry != nil {
			g.DeliverInputs(in.Entry, now)
		}
	}
	if len(pending.deferred) > 0 {
		g.backlog.Schedule(pending.span, pending.deferred)
	}
	if g.verifyQueue.overdueCount > 0 {
		g.verifierWake.Notify()
	}
	return nil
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
