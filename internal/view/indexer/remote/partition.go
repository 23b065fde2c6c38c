package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// A call that has waited hedgeLatencyFactor times the recent mean, and at least minHedgeDelay,
	// also asks the next member. That bounds the delay that a paused or destroyed member causes
	// before its probe fails. A fixed delay would send every call to every member of a partition
	// that is slow because it is overloaded. See journal/measurements/scale-out.md.
	minHedgeDelay      = 30 * time.Millisecond
	hedgeLatencyFactor = 4
	hedgesPerSecond    = 50
	hedgeBurst         = 256
	// firstLeaderCallTimeout is a little more than an election takes.
	firstLeaderCallTimeout = 750 * time.Millisecond
)

// Partition implements viewstate.Partition over the members of one group.
type Partition struct {
	slots    ids.SlotRange
	members  atomic.Pointer[[]groupMember]
	schema   *repostore.Schema
	coverage atomic.Pointer[feedCoverage]
	hedges   *rate.Limiter
	// latency is that of the attempts that answered.
	latency movingMean
	feedLag feedLag
}

func (p *Partition) computeHedgeDelay() time.Duration {
	return max(minHedgeDelay, hedgeLatencyFactor*p.latency.get())
}

func (c Connector) newEmptyPartition(slots ids.SlotRange) *Partition {
	partition := &Partition{slots: slots, schema: c.schema, hedges: rate.NewLimiter(hedgesPerSecond, hedgeBurst)}
	partition.members.Store(new([]groupMember))
	partition.coverage.Store(new(feedCoverage))
	return partition
}

// NewPartition returns a client of a group whose members are known, without probing them.
func (c Connector) NewPartition(slots ids.SlotRange, memberURLs []string) *Partition {
	partition := c.newEmptyPartition(slots)
	var members []groupMember
	for _, memberURL := range memberURLs {
		members = append(members, groupMember{c.Connect(memberURL).expectSlots(slots), new(health)})
	}
	partition.members.Store(&members)
	return partition
}

// Slots implements viewstate.Partition.
func (p *Partition) Slots() ids.SlotRange { return p.slots }

// isFinal reports whether every member would give the same answer as err.
func isFinal(err error) bool {
	return err == nil || xrpc.HasErrorName(err, "InvalidRequest", "RepoNotFound", "IdentityUnconfirmed") || errors.Is(err, viewstate.ErrFeedReset) || errors.Is(err, viewstate.ErrInvalidQuery) || errors.Is(err, viewstate.ErrResponseTooLarge)
}

func (p *Partition) newUnavailableError(cause error) error {
	if errors.Is(cause, viewstate.ErrUnavailable) {
		return cause
	}
	return fmt.Errorf("%w: no indexer of slots %s answered: %w", viewstate.ErrUnavailable, p.slots, cmp.Or(cause, errors.New("none is known")))
}

type attempt[T any] struct {
	index  int
	result T
	err    error
}

// memberCalls is the state of one callMembers.
type memberCalls[T any] struct {
	*Partition
	ctx           context.Context
	members       []groupMember
	prefersLeader bool
	call          func(context.Context, Member) (T, error)
	attempts      chan attempt[T]
	startedCount  int
	goroutines    sync.WaitGroup
}

// callMembers returns the first final answer of any member. It asks the next one when one fails
// or is slow, so call must be safe to repeat. The first attempt runs on the caller's goroutine, and usually is the only one.
func callMembers[T any](ctx context.Context, p *Partition, prefersLeader bool, call func(context.Context, Member) (T, error)) (result T, err error) {
	members := p.rankMembers(prefersLeader)
	if len(members) == 0 {
		return result, p.newUnavailableError(nil)
	}
	ctx, cancel := context.WithCancel(ctx)
	c := &memberCalls[T]{Partition: p, ctx: ctx, members: members, prefersLeader: prefersLeader, call: call, attempts: make(chan attempt[T], len(members)), startedCount: 1}
	hedged := make(chan struct{})
	hedgeTimer := time.AfterFunc(p.computeHedgeDelay(), func() {
		c.startHedge()
		result, err = c.awaitAnswer()
		cancel()
		close(hedged)
	})
	if c.runAttempt(0); hedgeTimer.Stop() {
		result, err = c.awaitAnswer()
	} else {
		<-hedged
	}
	cancel()
	c.goroutines.Wait()
	return result, err
}

func (c *memberCalls[T]) runAttempt(index int) {
	start := time.Now()
	result, err := c.call(c.ctx, c.members[index].Member)
	if !c.prefersLeader { // The leader's calls wait for the directory.
		c.observeAttempt(c.members[index], time.Since(start), err)
	}
	c.attempts <- attempt[T]{index, result, err}
}

func (c *memberCalls[T]) startNext() {
	if index := c.startedCount; index < len(c.members) {
		c.startedCount++
		c.goroutines.Go(func() { c.runAttempt(index) })
	}
}

func (c *memberCalls[T]) startHedge() {
	if c.startedCount < len(c.members) && c.hedges.Allow() {
		c.startNext()
	}
}

func (c *memberCalls[T]) awaitAnswer() (result T, err error) {
	ticker := time.NewTicker(c.computeHedgeDelay())
	defer ticker.Stop()
	for failedCount := 0; failedCount < len(c.members); {
		select {
		case <-ticker.C:
			c.startHedge()
		case finished := <-c.attempts:
			if isFinal(finished.err) {
				for _, overtaken := range c.members[:finished.index] {
					overtaken.raiseCondition(conditionSlow)
				}
				c.members[finished.index].setCondition(conditionReady)
				return finished.result, finished.err
			}
			if c.ctx.Err() != nil {
				return result, c.ctx.Err()
			}
			c.members[finished.index].recordFailure(finished.err)
			if failedCount++; !errors.Is(err, viewstate.ErrUnavailable) || errors.Is(finished.err, viewstate.ErrOverloaded) { // A member's own reason says more, and one that is overloaded may answer soon.
				err = finished.err
			}
			c.startNext()
		}
	}
	return result, c.newUnavailableError(err)
}

// Fill implements viewstate.Partition.
func (p *Partition) Fill(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	coverage := p.coverage.Load()
	minPosition = coverage.raisePosition(minPosition)
	return p.schema.FillReadyQueries(queries, coverage.missing, func(queries []viewstate.Query) (viewstate.FillResponse, error) {
		return p.fillFromMembers(ctx, minPosition, queries)
	})
}

func (p *Partition) fillFromMembers(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	request := wire.AppendFillRequest(nil, minPosition, queries)
	if len(request) > MaxFillRequestBytes {
		return viewstate.FillResponse{}, fmt.Errorf("%w: the request has %d bytes, more than %d", viewstate.ErrResponseTooLarge, len(request), MaxFillRequestBytes)
	}
	return callMembers(ctx, p, false, func(ctx context.Context, member Member) (viewstate.FillResponse, error) {
		return member.fill(ctx, request, queries)
	})
}

// Barrier implements viewstate.Partition.
func (p *Partition) Barrier(ctx context.Context, awaited []ids.DID) (viewstate.FeedPosition, error) {
	return callProcedure[viewstate.FeedPosition](ctx, p, BarrierNSID, BarrierInput{Awaited: awaited})
}

// SeekFeed returns the last retained position before any change whose Time is at least unixMicroseconds.
func (p *Partition) SeekFeed(ctx context.Context, unixMicroseconds int64) (viewstate.SeekResult, error) {
	return callProcedure[viewstate.SeekResult](ctx, p, SeekFeedNSID, unixMicroseconds)
}

// FindTakedowns returns the current state of subjects.
func (p *Partition) FindTakedowns(ctx context.Context, subjects []repostore.Takedown) (repostore.FoundTakedowns, error) {
	return callProcedure[repostore.FoundTakedowns](ctx, p, FindTakedownsNSID, subjects)
}

// Status implements viewstate.Partition.
func (p *Partition) Status(ctx context.Context, did ids.DID) (viewstate.RepoStatus, error) {
	return callLeader[viewstate.RepoStatus](ctx, p, func(ctx context.Context, client xrpc.Client, output any) error {
		return client.Query(ctx, GetStatusNSID, url.Values{"did": {string(did)}}, output)
	})
}

// RequestRepair implements viewstate.Partition.
func (p *Partition) RequestRepair(ctx context.Context, did ids.DID) error {
	_, err := callProcedure[struct{}](ctx, p, RequestRepairNSID, RepairInput{DID: did})
	return err
}

// callProcedure is callLeader for a procedure.
func callProcedure[T any](ctx context.Context, p *Partition, nsid string, input any) (T, error) {
	return callLeader[T](ctx, p, func(ctx context.Context, client xrpc.Client, output any) error {
		return client.Procedure(ctx, nsid, input, output)
	})
}

// callLeader makes an idempotent JSON call that any member forwards to its leader. When the leader
// falls silent, every attempt in progress waits for it, so the call starts again after a timeout,
// which doubles in case the leader is only slow.
func callLeader[T any](ctx context.Context, p *Partition, call func(ctx context.Context, client xrpc.Client, output any) error) (T, error) {
	for timeout := firstLeaderCallTimeout; ; timeout *= 2 {
		roundCtx, cancel := context.WithTimeout(ctx, timeout)
		output, err := callMembers(roundCtx, p, true, func(ctx context.Context, member Member) (output T, err error) {
			err = call(ctx, member.client, &output)
			return output, decodeError(err)
		})
		hasTimedOut := roundCtx.Err() != nil && ctx.Err() == nil
		cancel()
		if isFinal(err) || !hasTimedOut {
			return output, err
		}
	}
}
