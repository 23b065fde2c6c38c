package cache

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// barrierWorkers is the number of shared barriers in flight for one partition. During a failover,
	// thousands of reads want one, and a call for each would keep the new leader from catching up.
	barrierWorkers = 3
	barrierTimeout = 5 * time.Second
)

// barrierRound is one call of Partition.Barrier, for every read that joined before it started.
type barrierRound struct {
	awaited []ids.DID
	done    chan struct{}
	err     error // Set before done is closed.
}

// barrierQueue holds a partition's round that has not started.
type barrierQueue struct {
	// queued has a value whenever next is set and no worker is about to take it.
	queued chan struct{}
	mu     sync.Mutex
	next   *barrierRound
}

// joinRound returns a round that starts after the call, or nil if dids need a call of their own. A
// did:web does, because its server could delay the others.
func (q *barrierQueue) joinRound(dids []ids.DID) *barrierRound {
	if slices.ContainsFunc(dids, func(did ids.DID) bool { return !did.IsPLC() }) {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.next == nil {
		q.next = &barrierRound{done: make(chan struct{})}
		q.queued <- struct{}{}
	}
	if len(q.next.awaited)+len(dids) > viewstate.MaxAwaited {
		return nil
	}
	for _, did := range dids {
		if !slices.Contains(q.next.awaited, did) {
			q.next.awaited = append(q.next.awaited, ids.DID(strings.Clone(string(did))))
		}
	}
	return q.next
}

func (q *barrierQueue) takeRound() (round *barrierRound) {
	q.mu.Lock()
	defer q.mu.Unlock()
	round, q.next = q.next, nil
	return round
}

func (f *feed) runBarrierWorker(ctx context.Context) error {
	for {
		select {
		case <-f.barriers.queued:
		case <-ctx.Done():
			return nil
		}
		round := f.barriers.takeRound()
		callCtx, cancel := activetime.WithTimeout(ctx, barrierTimeout)
		round.err = f.callBarrier(callCtx, round.awaited)
		cancel()
		if ctx.Err() == nil { // Otherwise the waiters learn from instance.ended whether to retry.
			close(round.done)
		}
	}
}

func (f *feed) callBarrier(ctx context.Context, dids []ids.DID) error {
	f.instance.cache.metrics.barriers.Inc()
	_, err := f.callPartition(ctx, func(*feedState) (viewstate.FeedPosition, error) {
		return f.partition.Barrier(ctx, dids)
	})
	return err
}

func (f *feed) passBarrier(ctx context.Context, dids []ids.DID) error {
	round := f.barriers.joinRound(dids)
	if round == nil {
		return f.callBarrier(ctx, dids)
	}
	select {
	case <-round.done:
	case <-f.instance.ended.Done():
		return context.Cause(f.instance.ended)
	case <-ctx.Done():
		return f.wrapError(context.Cause(ctx))
	}
	if xrpc.HasErrorName(round.err, "IdentityUnconfirmed") { // It may be another read's identity.
		return f.callBarrier(ctx, dids)
	}
	return round.err
}

func (x *instance) groupByFeed(dids []ids.DID) (map[*feed][]ids.DID, error) {
	groups := make(map[*feed][]ids.DID)
	for _, did := range dids {
		owner, err := x.findFeed(did)
		if err != nil {
			return nil, err
		}
		groups[owner] = append(groups[owner], did)
	}
	return groups, nil
}

// Barrier returns once the cache reflects every change to the identities of dids that the directory
// acknowledged before the call. Those repositories that need repair are repaired before others.
func (c *Cache) Barrier(ctx context.Context, dids ...ids.DID) error {
	return c.retryIfSuperseded(func(current *instance) error {
		groups, err := current.groupByFeed(dids)
		if err != nil {
			return err
		}
		calls, ctx := errgroup.WithContext(ctx)
		for owner, dids := range groups {
			calls.Go(func() error { return owner.passBarrier(ctx, dids) })
		}
		return calls.Wait()
	})
}

// StartBarrier is Barrier without waiting, for a caller that only wants the repositories repaired
// first. It returns false if some of dids need Barrier for that.
func (c *Cache) StartBarrier(dids ...ids.DID) bool {
	groups, err := c.current.Load().groupByFeed(dids)
	for owner, dids := range groups {
		if owner.barriers.joinRound(dids) == nil {
			return false
		}
	}
	return err == nil
}
