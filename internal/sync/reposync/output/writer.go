// Package output takes the machines' changes and the resume state to the sink, in order for each repository, in batches that
// form from load. A cursor is stored no sooner than the effects of the inputs before it.
package output

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// The weight of an output is roughly the number of records that the sink must write for it.
const (
	maxBatchWeight     = 4096
	maxBatchBytes      = 8 << 20
	MaxBatchesInFlight = 4
	maxBulkBatchWeight = MaxBulkWeightInSink / MaxBatchesInFlight
	// These bound how much bulk work a live commit can find ahead of it in the sink: about 25 ms.
	BulkWeightPerProcessor = 512
	MaxBulkWeightInSink    = 8192
	BytesPerWeight         = 2 << 10
	// relayBulkWeight leaves most of the smallest memory budget to live commits while half of it is queued.
	relayBulkWeight = 32 << 20 / BytesPerWeight
	// unreadBulkFactor raises the limit for a sink without readers. See journal/decisions/parallel-apply.md.
	unreadBulkFactor = 8
	// maxQueuedRepairWeight is where repair requests pause. Streams are bounded by their own budgets.
	maxQueuedRepairWeight = 32 << 10
	statusChangeWeight    = 64
	deactivationWeight    = 4
	MaxUrgentWeight       = 128
	// cursorInterval is how often cursors are added to batches, and idleCursorInterval how often
	// they are written by themselves.
	cursorInterval     = 100 * time.Millisecond
	idleCursorInterval = time.Second
)

// Observer is told about batches, with the engine's mutex held.
type Observer interface {
	// CompleteBatch may add resume state entries that must be stored with batch, and reports whether the cursors must be too.
	CompleteBatch(batch *repostate.Batch) (needsCursors bool)
	// ObserveCapacity is called when the sink has taken or stored output.
	ObserveCapacity()
}

// Writer holds the items that are not in a batch yet, and submits the batches. Live items go before bulk items, except
// those of their own repository. The engine's mutex guards it, and is held in every method but Run.
type Writer struct {
	env        *env.Env
	repos      *repotable.Table
	observer   Observer
	writerWake syncutil.Signal

	live, bulk                             syncutil.Queue[*queuedItem]
	nextOrder                              uint64
	queuedStreamWeight, queuedRepairWeight int // Of the bulk items.
	bulkWeightInSink, bulkLimit            int
	BatchesInFlight                        int
	dirtyCursors                           []*resumestate.Window
	hasUrgentCursor                        bool // One of dirtyCursors has OnStored.
	CursorsWrittenAt                       time.Time
}

// New returns a writer that submits nothing before Run.
func New(environment *env.Env, repos *repotable.Table, observer Observer) *Writer {
	out := &Writer{env: environment, repos: repos, observer: observer, writerWake: syncutil.NewSignal()}
	out.bulkLimit = out.getBulkLimit()
	return out
}

// CountLiveItems returns the number of live items that are not in a batch yet.
func (out *Writer) CountLiveItems() int { return out.live.Len() }

// GetBulkCapacity returns the bulk weight that may be in the sink, and the weight that streams have queued for it.
func (out *Writer) GetBulkCapacity() (limit, queuedWeight int) {
	return out.bulkLimit, out.queuedStreamWeight
}

// HasRepairCapacity reports whether repairs may queue more output.
func (out *Writer) HasRepairCapacity() bool { return out.queuedRepairWeight < maxQueuedRepairWeight }

// pendingBatch is a batch from when it is built until it is acknowledged.
type pendingBatch struct {
	batch      repostate.Batch
	items      []*queuedItem
	bulkWeight int
	onStored   []func() // Of its urgent cursors.
	wait       func(context.Context) error
}

// Run submits batches while earlier ones are in flight. A batch takes whatever has
// accumulated, so its size follows the load.
func (out *Writer) Run(ctx context.Context, group *errgroup.Group) error {
	submitted := make(chan *pendingBatch, MaxBatchesInFlight)
	group.Go(func() error { return out.acknowledgeBatches(ctx, submitted) })
	ticker := time.NewTicker(idleCursorInterval)
	defer ticker.Stop()
	for {
		pending := out.buildBatch()
		if pending == nil {
			select {
			case <-out.writerWake:
			case <-ticker.C:
			case <-ctx.Done():
				return ctx.Err()
			}
			continue
		}
		for len(pending.batch.Changes) > 0 && out.env.CheckGrowth() != nil { // The memory budget then stops the streams.
			if err := syncutil.Sleep(ctx, env.TickInterval, nil); err != nil {
				return err
			}
		}
		if len(pending.batch.Changes) > 0 || len(pending.batch.ResumeState) > 0 {
			var err error
			if pending.wait, err = out.env.Sink.Submit(ctx, &pending.batch); err != nil {
				return fmt.Errorf("submit a batch of %d changes: %w", len(pending.batch.Changes), err)
			}
		}
		submitted <- pending
	}
}

// buildBatch returns the next batch, or nil if there is none or the sink has enough.
func (out *Writer) buildBatch() *pendingBatch {
	out.env.Lock()
	defer out.env.Unlock()
	out.bulkLimit = out.getBulkLimit()
	sinceCursors := time.Since(out.CursorsWrittenAt)
	needsCursors := out.hasUrgentCursor || len(out.dirtyCursors) > 0 && sinceCursors >= idleCursorInterval
	hasItems := out.live.Len() > 0 || out.canTakeBulk(0)
	if out.BatchesInFlight == MaxBatchesInFlight || !hasItems && !needsCursors {
		return nil
	}
	pending := &pendingBatch{}
	out.takeItems(pending)
	pending.batch.Changes = make([]repostate.Change, 0, len(pending.items))
	for _, item := range pending.items {
		if item.change.DID != "" {
			pending.batch.Changes = append(pending.batch.Changes, item.change)
		}
		if item.resumeState.Key != "" {
			pending.batch.ResumeState = append(pending.batch.ResumeState, item.resumeState)
		}
		item.entry.QueuedOutputs--
		out.Finish(item.token)
	}
	if out.observer.CompleteBatch(&pending.batch) || out.hasUrgentCursor || sinceCursors >= cursorInterval {
		out.addCursors(pending)
	}
	out.BatchesInFlight++
	out.bulkWeightInSink += pending.bulkWeight
	if pending.bulkWeight > 0 {
		out.env.NotifyProgress()
	}
	out.observer.ObserveCapacity()
	return pending
}

// getBulkLimit returns the bulk weight that may be in the sink, and that streams may queue for it.
func (out *Writer) getBulkLimit() int {
	if !out.env.Role.StoresRecords() {
		return relayBulkWeight
	}
	if !out.env.HasReaders() {
		return MaxBulkWeightInSink * unreadBulkFactor
	}
	return min(out.env.ProcessorCount*BulkWeightPerProcessor, MaxBulkWeightInSink)
}

// takeItems moves the next items to pending.
func (out *Writer) takeItems(pending *pendingBatch) {
	weight, byteCount := 0, 0
	for out.live.Len() > 0 && weight < maxBatchWeight && byteCount < maxBatchBytes {
		item := out.live.Pop()
		weight, byteCount = weight+item.weight, byteCount+item.token.ByteCount
		pending.items = append(pending.items, item)
	}
	for out.canTakeBulk(pending.bulkWeight) && byteCount < 2*maxBatchBytes {
		item := out.bulk.Pop()
		item.entry.BulkOutputs--
		*out.getQueuedWeight(item) -= item.weight
		pending.bulkWeight, byteCount = pending.bulkWeight+item.weight, byteCount+item.token.ByteCount
		pending.items = append(pending.items, item)
	}
}

// canTakeBulk reports whether the next bulk item may join a batch that has batchWeight of bulk.
// It never passes a live item, which might belong to the same repository.
func (out *Writer) canTakeBulk(batchWeight int) bool {
	limit := out.bulkLimit
	return out.bulk.Len() > 0 && batchWeight < limit/MaxBatchesInFlight && out.bulkWeightInSink+batchWeight < limit &&
		(out.live.Len() == 0 || out.bulk.Front().order < out.live.Front().order)
}

func (out *Writer) addCursors(pending *pendingBatch) {
	for _, window := range out.dirtyCursors {
		window.IsDirty = false
		pending.batch.ResumeState = append(pending.batch.ResumeState, repostate.ResumeStateEntry{Key: window.Key, Value: []byte(window.Value)})
		if value := window.Value; window.OnStored != nil {
			pending.onStored = append(pending.onStored, func() { window.OnStored(value) })
		}
	}
	out.dirtyCursors, out.hasUrgentCursor, out.CursorsWrittenAt = out.dirtyCursors[:0], false, time.Now()
}

func (out *Writer) acknowledgeBatches(ctx context.Context, submitted <-chan *pendingBatch) error {
	for {
		select {
		case pending := <-submitted:
			if pending.wait != nil {
				if err := pending.wait(ctx); err != nil {
					return fmt.Errorf("store a batch of %d changes: %w", len(pending.batch.Changes), err)
				}
				out.env.Metrics.BatchChanges.Observe(float64(len(pending.batch.Changes)))
			}
			out.acknowledge(pending)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (out *Writer) acknowledge(pending *pendingBatch) {
	out.env.Lock()
	defer out.env.Unlock()
	out.BatchesInFlight--
	out.bulkWeightInSink -= pending.bulkWeight
	hasWaiters := len(pending.onStored) > 0
	for _, onStored := range pending.onStored {
		onStored()
	}
	for _, item := range pending.items {
		if item.entry.UnackedOutputs--; item.host != nil {
			item.host.UnstoredBytes -= measureFrames(item.change.Frames)
		}
		if item.change.Identity != nil {
			item.entry.UnackedIdentities--
		}
		if item.onStored != nil {
			item.onStored()
			hasWaiters = true
		}
		out.repos.ReleaseIfIdle(item.entry)
	}
	if hasWaiters {
		out.env.NotifyProgress()
	}
	out.observer.ObserveCapacity()
	if out.live.Len() > 0 || out.bulk.Len() > 0 || out.hasUrgentCursor {
		out.writerWake.Notify()
	}
}

// PreparedSnapshot is a result of RecordSink.PrepareSnapshot.
type PreparedSnapshot struct {
	Result      any
	RecordCount int
}

// StoredRecordCost is the processor time that a view needs to store an operation or a commit, which
// the scheduler charges to the time slice that verified it if it is bulk. See journal/decisions/purge-margin.md.
const StoredRecordCost = 40 * time.Microsecond

// PreparedRecordCost is what remains of StoredRecordCost after repostate.OpsPreparer.
const PreparedRecordCost = 25 * time.Microsecond

// PreparedDeleteCost replaces PreparedRecordCost for a delete, which stores no value and no terms. See journal/decisions/view-delete-cost.md.
const PreparedDeleteCost = 10 * time.Microsecond

// EstimateStorageCost returns the processor time that a view needs for a commit after it has verified it, and perhaps prepared its ops.
func EstimateStorageCost(ops []repo.Op, isPrepared bool) time.Duration {
	if !isPrepared {
		return time.Duration(1+len(ops)) * StoredRecordCost
	}
	cost := PreparedRecordCost
	for index := range ops {
		if ops[index].Action == repo.ActionDelete {
			cost += PreparedDeleteCost
		} else {
			cost += PreparedRecordCost
		}
	}
	return cost
}
