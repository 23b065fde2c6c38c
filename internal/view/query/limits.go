package query

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/readgate"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/view/query/cache"
)

// See journal/decisions/read-overload.md for how these values were chosen.
const (
	// The reads that wait for the indexers must fit in the cache together, or they evict each
	// other's cells and none completes. A timeline needs about a tenth of cacheBytesPerFillingRead.
	cacheBytesPerFillingRead = 2 << 20
	minFillingReads          = 8
	maxFillingReads          = 1024
	// The reads that miss at most cache.MaxPromptMisses have turns of their own, for less of the cache each,
	// up to baseSmallFills. A large cache has more, because the turns bound the rate of such reads at a given latency
	// of the indexers. See journal/decisions/fills-of-many-partitions.md.
	smallFillsPerFillingRead      = 8
	baseSmallFills, maxSmallFills = 512, 4096
	// stragglerShare is the part of those turns that a slow partition can hold. The scheduler leaves another eighth unused.
	stragglerShare = 5.0 / 8
	// maxWaitingReads bounds the reads that wait for a revision or an identity barrier.
	maxWaitingReads = 8192
	// sendTimeout is how long a slow client can hold a response.
	sendTimeout = 30 * time.Second
	// Above shrinkThresholdBytes of unsent responses, a small one is copied out of its buffer. Otherwise
	// the buffers of the maxWaitingReads that one commit can release could fill the budget.
	shrinkThresholdBytes = daemon.MinBufferBytes / 4
	// Unsent responses are charged to their clients only above unchargedBytes, so that prompt clients take no lock.
	unchargedBytes = 4 << 20
	// sendCost and sendCostPerByte are about what the kernel needs for a response.
	sendCost, sendCostPerByte = 10 * time.Microsecond, time.Nanosecond
)

// limits bounds the resources that reads use.
type limits struct {
	gate *readgate.Gate
	// smallFills and fills have a turn for each read that may wait for the indexers.
	smallFills, fills *scheduler.Scheduler
	waiting           *semaphore.Weighted
	// responses holds the bytes that are being sent, by client.
	responses *scheduler.Budget
	// unsentBytes includes those that responses does not hold.
	unsentBytes *atomic.Int64
}

func countFittingReads(cacheBytes int64) int {
	return int(max(cacheBytes/cacheBytesPerFillingRead, minFillingReads))
}

func countSmallFillTurns(cacheBytes int64) int {
	fittingReads := countFittingReads(cacheBytes)
	return min(fittingReads*smallFillsPerFillingRead, max(2*fittingReads, baseSmallFills), maxSmallFills)
}

func newLimits(node *daemon.Node, cacheBytes int64) limits {
	return limits{
		gate:        readgate.New(node.Scheduler, runtime.GOMAXPROCS(0)),
		unsentBytes: new(atomic.Int64),
		smallFills:  scheduler.New(countSmallFillTurns(cacheBytes)),
		fills:       scheduler.New(min(countFittingReads(cacheBytes), maxFillingReads)),
		waiting:     semaphore.NewWeighted(maxWaitingReads),
		responses:   node.Memory.NewShare(),
	}
}

var (
	errOverloaded         = xrpc.Unavailable("this node is overloaded")
	errClientDisconnected = xrpc.Unavailable("the client closed its connection")
	errTooManyFills       = xrpc.Unavailable("too many reads are waiting for the indexers")
	errTooManyWaits       = xrpc.Unavailable("%d reads are already waiting for a revision or an identity", maxWaitingReads)
	errTooManySlowClients = xrpc.Unavailable("this client's unreceived responses fill its share of the buffers")
)

// refusalCauses are the values of the label of query_refusals_total.
var refusalCauses = map[*xrpc.Error]string{
	errOverloaded: "processors", errTooManyFills: "fills", errTooManyWaits: "waits", errTooManySlowClients: "sending", errClientDisconnected: "disconnected",
}

// permits is what one exchange holds of the limits. A turn is an interval in which the read computes, and its duration
// is charged to tenant. It ends before any wait, and before the response is sent.
type permits struct {
	limits                                      *limits
	key                                         scheduler.Key
	tenant                                      readgate.Tenant
	arrival, turnStart                          time.Duration
	smallFilling, filling                       scheduler.Ticket
	hasTurn, hasSmallFill, isFilling, isWaiting bool
	// isQueued means that the gate counts the read as waiting for a fill.
	isQueued                  bool
	unsentBytes, chargedBytes int64
}

// admitRead returns refusal if queue has no turn for the read. A turn is not spent on a client that left during the wait.
func (p *permits) admitRead(ctx context.Context, queue *scheduler.Scheduler, key scheduler.Key, refusal error) (scheduler.Ticket, error) {
	ticket, err := queue.Admit(ctx, key)
	if err != nil {
		return ticket, refusal
	}
	if ticket.WasDelayed() && daemon.HasClientDisconnected(ctx) {
		ticket.Release()
		return ticket, errClientDisconnected
	}
	return ticket, nil
}

// beginFirstTurn is the only step that is refused for a lack of processors.
func (p *permits) beginFirstTurn(ctx context.Context, isUrgent bool) error {
	gate := p.limits.gate
	p.arrival = gate.GetTime()
	p.turnStart = p.arrival
	verdict := gate.Enter(p.arrival, p.tenant, isUrgent)
	switch verdict {
	case readgate.RefuseLater:
		time.Sleep(readgate.HoldTime)
		return errOverloaded
	case readgate.Refuse:
		return errOverloaded
	case readgate.Pace:
		gate.WaitForPace()
		p.turnStart = gate.GetTime()
	case readgate.Defer:
		if !gate.Wait(ctx, p.tenant, p.key) {
			return errOverloaded
		}
		p.turnStart = gate.GetTime()
	}
	if gate.MayBeStale(p.turnStart-p.arrival) && daemon.HasClientDisconnected(ctx) {
		return errClientDisconnected
	}
	p.hasTurn = true
	return nil
}

// beginLaterTurn does nothing during a turn.
func (p *permits) beginLaterTurn() {
	if p.setQueued(false); !p.hasTurn {
		p.hasTurn, p.turnStart = true, p.limits.gate.GetTime()
	}
}

func (p *permits) endTurn() {
	if p.hasTurn {
		now := p.limits.gate.GetTime()
		p.limits.gate.Charge(now, p.tenant, now-p.turnStart)
		p.hasTurn = false
	}
}

// endTurnWithCost also charges the work that follows without a turn.
func (p *permits) endTurnWithCost(laterCost time.Duration) {
	p.beginLaterTurn()
	p.turnStart -= laterCost
	p.endTurn()
}

// getFillKey has a background class, because only such a turn keeps counting while its holder is blocked.
func (p *permits) getFillKey() scheduler.Key {
	return scheduler.Key{Class: scheduler.Bulk, Tenant: p.key.Tenant, Account: p.key.Account}
}

// beginCacheFill is beginFilling for a read that has missed missCount cells in all.
func (p *permits) beginCacheFill(ctx context.Context, missCount int64) (err error) {
	if p.isFilling || missCount > cache.MaxPromptMisses {
		return p.beginFilling(ctx)
	}
	if p.endTurn(); !p.hasSmallFill {
		p.smallFilling, err = p.admitRead(ctx, p.limits.smallFills, p.getFillKey(), errTooManyFills)
		p.hasSmallFill = err == nil
	}
	p.setQueued(err == nil)
	return err
}

func (p *permits) setQueued(isQueued bool) {
	if isQueued && !p.isQueued {
		p.limits.gate.AddFillingReads(1)
	} else if !isQueued && p.isQueued {
		p.limits.gate.AddFillingReads(-1)
	}
	p.isQueued = isQueued
}

// beginFilling does not refuse a read that has outgrown its small turn, which would waste its fills. That read keeps
// the small turn while it waits, so that new reads are refused instead.
func (p *permits) beginFilling(ctx context.Context) (err error) {
	p.endTurn()
	switch {
	case p.isFilling:
	case p.hasSmallFill:
		if p.filling, err = p.limits.fills.Acquire(ctx, p.getFillKey()); err != nil {
			err = errTooManyFills
		}
		p.endSmallFill()
	default:
		p.filling, err = p.admitRead(ctx, p.limits.fills, p.getFillKey(), errTooManyFills)
	}
	p.isFilling = err == nil
	return err
}

// ReleaseTurn implements cache.TurnHolder. hasSmallFill stays set, so that no later round of the read is refused.
func (p *permits) ReleaseTurn() { p.smallFilling.Release() }

func (p *permits) endSmallFill() {
	p.setQueued(false)
	p.smallFilling.Release()
	p.hasSmallFill = false
}

func (p *permits) endFilling() {
	p.endSmallFill()
	p.filling.Release()
	p.isFilling = false
}

func (p *permits) beginWaiting() error {
	p.endTurn()
	if p.isWaiting = p.isWaiting || p.limits.waiting.TryAcquire(1); !p.isWaiting {
		return errTooManyWaits
	}
	return nil
}

func (p *permits) beginSending(body []byte) error {
	p.endTurnWithCost(sendCost + time.Duration(len(body))*sendCostPerByte)
	if p.unsentBytes = int64(cap(body)); p.limits.unsentBytes.Add(p.unsentBytes) <= unchargedBytes {
		return nil
	}
	if !p.limits.responses.TryAcquire(p.key.Tenant, p.unsentBytes) {
		return errTooManySlowClients
	}
	p.chargedBytes = p.unsentBytes
	return nil
}

func (p *permits) releaseAll() {
	if p.limits.unsentBytes.Add(-p.unsentBytes); p.chargedBytes > 0 {
		p.limits.responses.Release(p.key.Tenant, p.chargedBytes)
	}
	p.endTurn()
	p.endFilling()
	if p.isWaiting {
		p.limits.waiting.Release(1)
	}
	*p = permits{}
}
