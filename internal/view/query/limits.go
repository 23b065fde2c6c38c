package query

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
)

// See journal/read-overload.md for how these values were chosen.
const (
	// The reads that wait for the indexers must fit in the cache together, or they evict each
	// other's cells and none completes. A timeline needs about a tenth of cacheBytesPerFillingRead.
	cacheBytesPerFillingRead = 2 << 20
	minFillingReads          = 8
	maxFillingReads          = 512
	// Most reads miss at most maxSmallFillCells. They have turns of their own, for less of the cache each.
	maxSmallFillCells        = 128
	smallFillsPerFillingRead = 8
	// maxWaitingReads bounds the reads that wait for a revision or an identity barrier.
	maxWaitingReads = 8192
	// sendTimeout is how long a slow client can hold a response.
	sendTimeout = 30 * time.Second
	// Above shrinkThresholdBytes of unsent responses, a small one is copied out of its buffer. Otherwise
	// the buffers of the maxWaitingReads that one commit can release could fill the budget.
	shrinkThresholdBytes = daemon.MinBufferBytes / 4
	// sendCostPerByte is about what the kernel needs, after the turn has ended.
	sendCostPerByte = time.Nanosecond
)

// limits bounds the resources that reads use.
type limits struct {
	processors *scheduler.Scheduler
	// smallFills and fills have a turn for each read that may wait for the indexers.
	smallFills, fills *scheduler.Scheduler
	waiting           *semaphore.Weighted
	// responses holds the bytes that are being sent, by client.
	responses *scheduler.Budget
}

func newLimits(node *daemon.Node, cacheBytes int64) limits {
	fillingReads := int(min(max(cacheBytes/cacheBytesPerFillingRead, minFillingReads), maxFillingReads))
	return limits{
		processors: node.Scheduler,
		smallFills: scheduler.New(min(fillingReads*smallFillsPerFillingRead, maxFillingReads)),
		fills:      scheduler.New(fillingReads),
		waiting:    semaphore.NewWeighted(maxWaitingReads),
		responses:  node.Memory.NewShare(),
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

// permits is what one exchange holds of the limits. A read computes only during a turn on a processor,
// whose duration is charged to key. It ends the turn before any wait, and before it sends.
type permits struct {
	limits                                      *limits
	key                                         scheduler.Key
	turn, smallFilling, filling                 scheduler.Ticket
	hasTurn, hasSmallFill, isFilling, isWaiting bool
	sendingBytes                                int64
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

func (p *permits) beginFirstTurn(ctx context.Context) (err error) {
	p.turn, err = p.admitRead(ctx, p.limits.processors, p.key, errOverloaded)
	p.hasTurn = err == nil
	return err
}

// beginLaterTurn does nothing during a turn. It is not refused for overload, and does not queue behind
// new requests: the read holds a turn for fills, and would wait once more in each of its rounds.
func (p *permits) beginLaterTurn(ctx context.Context) (err error) {
	if p.hasTurn {
		return nil
	}
	if p.turn, err = p.limits.processors.Acquire(ctx, scheduler.Key{Class: scheduler.Fill, Tenant: "resumed reads", Account: p.key.Tenant}); err != nil {
		return errOverloaded
	}
	p.hasTurn = true
	return nil
}

func (p *permits) endTurn() {
	p.turn.Release()
	p.hasTurn = false
}

// getFillKey has a background class, because only such a turn keeps counting while its holder is blocked.
func (p *permits) getFillKey() scheduler.Key {
	return scheduler.Key{Class: scheduler.Bulk, Tenant: p.key.Tenant, Account: p.key.Account}
}

// beginCacheFill is beginFilling for a read that has missed missCount cells in all.
func (p *permits) beginCacheFill(ctx context.Context, missCount int64) (err error) {
	if p.isFilling || missCount > maxSmallFillCells {
		return p.beginFilling(ctx)
	}
	if p.endTurn(); !p.hasSmallFill {
		p.smallFilling, err = p.admitRead(ctx, p.limits.smallFills, p.getFillKey(), errTooManyFills)
		p.hasSmallFill = err == nil
	}
	return err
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

func (p *permits) endSmallFill() {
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
	p.turn.Charge(time.Duration(len(body)) * sendCostPerByte)
	p.endTurn()
	byteCount := cap(body)
	if !p.limits.responses.TryAcquire(p.key.Tenant, int64(byteCount)) {
		return errTooManySlowClients
	}
	p.sendingBytes = int64(byteCount)
	return nil
}

func (p *permits) releaseAll() {
	if p.sendingBytes > 0 {
		p.limits.responses.Release(p.key.Tenant, p.sendingBytes)
	}
	p.endTurn()
	p.endFilling()
	if p.isWaiting {
		p.limits.waiting.Release(1)
	}
	*p = permits{}
}
