package reposync

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/stream"
)

// The weight of an output is roughly the number of records that the sink must write for it.
const (
	maxBatchWeight     = 4096
	maxBatchBytes      = 8 << 20
	maxBatchesInFlight = 4
	maxBulkBatchWeight = maxBulkWeightInSink / maxBatchesInFlight
	// These bound how much bulk work a live commit can find ahead of it in the sink: about 25 ms.
	bulkWeightPerProcessor = 512
	maxBulkWeightInSink    = 8192
	bytesPerWeight         = 2 << 10
	// relayBulkWeight leaves most of the smallest memory budget to live commits while half of it is queued.
	relayBulkWeight = 32 << 20 / bytesPerWeight
	// unreadBulkFactor raises the limit for a sink without readers. See journal/parallel-apply.md.
	unreadBulkFactor = 8
	// maxQueuedRepairWeight is where repair requests pause. Streams are bounded by their own budgets.
	maxQueuedRepairWeight = 32 << 10
	statusChangeWeight    = 64
	maxUrgentWeight       = 128
	// cursorInterval is how often cursors are added to batches, and idleCursorInterval how often
	// they are written by themselves.
	cursorInterval     = 100 * time.Millisecond
	idleCursorInterval = time.Second
)

// outputItem is one element of a repository's ordered output. Every part is optional.
type outputItem struct {
	entry      *repoEntry
	order      uint64
	weight     int
	host       *host // Of a relay's change, which counts towards its unstoredBytes.
	isStreamed bool  // It is a commit from a stream.
	change     repostate.Change
	checkpoint repostate.CheckpointEntry
	receipt    receipt // Finished when the item is put in a batch.
	onStored   func()  // Called, with core.mu held, when that batch is acknowledged.
}

// getQueuedWeight returns the sum that a bulk item belongs to until it is in a batch.
func (out *writer) getQueuedWeight(item *outputItem) *int {
	if item.isStreamed {
		return &out.queuedStreamWeight
	}
	return &out.queuedRepairWeight
}

// writer holds the items that are not in a batch yet, and submits the batches. Live items overtake bulk items, except
// those of their own repository.
type writer struct {
	*core
	writerWake syncutil.Signal
	// The remaining fields are guarded by core.mu.
	live, bulk                             syncutil.Queue[*outputItem]
	nextOrder                              uint64
	queuedStreamWeight, queuedRepairWeight int // Of the bulk items.
	bulkWeightInSink, bulkLimit            int
	batchesInFlight                        int
	dirtyCursors                           []*cursorWindow
	dirtyQuotas                            []*accountQuota
	dirtySources                           []*source // Those whose seq is in no batch yet.
	cursorsWrittenAt                       time.Time
}

// pendingBatch is a batch from when it is built until it is acknowledged.
type pendingBatch struct {
	batch        repostate.Batch
	items        []*outputItem
	bulkWeight   int
	directorySeq int64 // Negative if the batch has no directory cursor.
	wait         func(context.Context) error
}

func (out *writer) queueOutput(item *outputItem, isBulk bool) {
	entry := item.entry
	item.order = out.nextOrder
	out.nextOrder++
	entry.queuedOutputs++
	entry.unackedOutputs++
	if isBulk || entry.bulkOutputs > 0 {
		entry.bulkOutputs++
		*out.getQueuedWeight(item) += item.weight
		out.bulk.Push(item)
	} else {
		out.live.Push(item)
	}
	out.writerWake.Notify()
}

func (out *writer) queueCheckpoint(entry *repoEntry, checkpoint repostate.CheckpointEntry) {
	out.queueOutput(&outputItem{entry: entry, checkpoint: checkpoint}, false)
}

// queueTransition queues a transition in the lane that its cost and origin call for.
func (out *writer) queueTransition(entry *repoEntry, step *repostate.Transition) {
	item := &outputItem{entry: entry, change: step.Change, weight: 1 + len(step.Ops)}
	isBulk := false
	switch step.Cause {
	case repostate.CauseCommit:
		item.isStreamed = step.Commit.Source != nil
		isBulk = !item.isStreamed || step.Commit.IsBulk || len(step.Ops) > stream.MaxLiveOps
		if out.role.StoresRecords() || isBulk {
			item.weight = max(item.weight, step.Commit.SizeBytes/bytesPerWeight)
		}
	case repostate.CauseSnapshot, repostate.CausePurge:
		snapshot := step.Snapshot.(*preparedSnapshot)
		item.change.Snapshot = snapshot.result
		item.weight, isBulk = 1+min(snapshot.recordCount, maxBulkBatchWeight), true
	case repostate.CauseMetadata:
		// A change of status touches all of an account's index entries.
		if isBulk = step.Previous.Status != step.Head.Status; isBulk && out.role.StoresRecords() {
			item.weight = statusChangeWeight
		}
	}
	if item.change.Block = step.Block; step.Commit != nil {
		item.change.Block = step.Commit.Block
	}
	if !out.role.StoresRecords() {
		item.change.Frames = buildFrames(step, out.wallClock)
		if step.Commit != nil {
		}
		h := out.hosts.byID[step.Head.Host]
		if item.host = h; h != nil {
			h.unstoredBytes += measureFrames(item.change.Frames)
		}
	}
	if out.role.SubscribesToHosts() {
		out.hosts.noteArrival(entry, &item.change)
		out.hosts.countAccounts(&item.change, func(quota *accountQuota, delta int64) { quota.count += delta })
	}
	if step.Identity != nil {
		if entry.unackedIdentities++; !entry.DID.IsPLC() {
			item.checkpoint = encodeWebIdentity(step.Identity)
		}
		if unresolved := out.unresolved.accounts[entry.DID]; unresolved != nil {
			unresolved.isStored = true
		}
	}
	out.recordTransition(step)
	// Urgency promotes only light changes. Otherwise any reader could move a purge to the live lane.
	isUrgent := step.Previous.State == repostate.AwaitingHost || entry.isPrioritized
	out.queueOutput(item, isBulk && !(isUrgent && item.weight <= maxUrgentWeight))
}

// finishAfterOutput finishes r together with the entry's queued output.
func (out *writer) finishAfterOutput(entry *repoEntry, r receipt) {
	if entry.queuedOutputs == 0 {
		out.finish(r)
		return
	}
	lane := &out.live
	if entry.bulkOutputs > 0 {
		lane = &out.bulk
	}
	if last := lane.Back(); last.entry == entry && last.receipt == (receipt{}) {
		last.receipt = r
		return
	}
	out.queueOutput(&outputItem{entry: entry, receipt: r}, false)
}

// afterStored calls onStored, with core.mu held, once the sink has acknowledged the entry's output so far.
func (out *writer) afterStored(entry *repoEntry, onStored func()) {
	if entry.unackedOutputs == 0 {
		onStored()
	} else {
		out.queueOutput(&outputItem{entry: entry, onStored: onStored}, false)
	}
}

// queueAfterAll stores checkpoint after the output so far of all repositories, and then calls onStored, if it is set.
func (out *writer) queueAfterAll(checkpoint repostate.CheckpointEntry, onStored func()) {
	out.queueOutput(&outputItem{entry: &repoEntry{}, checkpoint: checkpoint, onStored: onStored}, true) // Bulk overtakes nothing.
}

// runWriter submits batches while earlier ones are in flight. A batch takes whatever has
// accumulated, so its size follows the load.
func (out *writer) runWriter(ctx context.Context, group *errgroup.Group) error {
	submitted := make(chan *pendingBatch, maxBatchesInFlight)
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
		if len(pending.batch.Changes) > 0 || len(pending.batch.Checkpoint) > 0 {
			var err error
			if pending.wait, err = out.sink.Submit(ctx, &pending.batch); err != nil {
				return fmt.Errorf("submit a batch of %d changes: %w", len(pending.batch.Changes), err)
			}
		}
		submitted <- pending
	}
}

// buildBatch returns the next batch, or nil if there is none or the sink has enough.
func (out *writer) buildBatch() *pendingBatch {
	out.mu.Lock()
	defer out.mu.Unlock()
	out.bulkLimit = out.getBulkLimit()
	sinceCursors := time.Since(out.cursorsWrittenAt)
	needsCursors := out.directory.cursor.isDirty || len(out.dirtyCursors) > 0 && sinceCursors >= idleCursorInterval
	hasItems := out.live.Len() > 0 || out.canTakeBulk(0)
	if out.batchesInFlight == maxBatchesInFlight || !hasItems && !needsCursors {
		return nil
	}
	pending := &pendingBatch{directorySeq: -1}
	out.takeItems(pending)
	pending.batch.Changes = make([]repostate.Change, 0, len(pending.items))
	for _, item := range pending.items {
		if item.change.DID != "" {
			pending.batch.Changes = append(pending.batch.Changes, item.change)
		}
		if item.checkpoint.Key != "" {
			pending.batch.Checkpoint = append(pending.batch.Checkpoint, item.checkpoint)
		}
		item.entry.queuedOutputs--
		out.finish(item.receipt)
	}
	hasQuotas := len(out.dirtyQuotas) > 0 // A cleared throttle is stored with the audit cursor that it reset.
	if out.role.SubscribesToHosts() {
		out.hosts.addQuotas(&pending.batch)
		out.addReceivedSeqs(&pending.batch)
	}
	if out.directory.cursor.isDirty || sinceCursors >= cursorInterval || hasQuotas {
		out.addCursors(pending)
	}
	out.batchesInFlight++
	out.bulkWeightInSink += pending.bulkWeight
	if pending.bulkWeight > 0 {
		out.notifyProgress()
	}
	out.deferral.wakeWorkers()
	return pending
}

// getBulkLimit returns the bulk weight that may be in the sink, and that streams may queue for it.
func (out *writer) getBulkLimit() int {
	if !out.role.StoresRecords() {
		return relayBulkWeight
	}
	if !out.hasReaders() {
		return maxBulkWeightInSink * unreadBulkFactor
	}
	return min(out.processorCount*bulkWeightPerProcessor, maxBulkWeightInSink)
}

// takeItems moves the next items to pending.
func (out *writer) takeItems(pending *pendingBatch) {
	weight, byteCount := 0, 0
	for out.live.Len() > 0 && weight < maxBatchWeight && byteCount < maxBatchBytes {
		item := out.live.Pop()
		weight, byteCount = weight+item.weight, byteCount+item.receipt.byteCount
		pending.items = append(pending.items, item)
	}
	for out.canTakeBulk(pending.bulkWeight) && byteCount < 2*maxBatchBytes {
		item := out.bulk.Pop()
		item.entry.bulkOutputs--
		*out.getQueuedWeight(item) -= item.weight
		pending.bulkWeight, byteCount = pending.bulkWeight+item.weight, byteCount+item.receipt.byteCount
		pending.items = append(pending.items, item)
	}
}

// canTakeBulk reports whether the next bulk item may join a batch that has batchWeight of bulk.
// It never overtakes a live item, which might belong to the same repository.
func (out *writer) canTakeBulk(batchWeight int) bool {
	limit := out.bulkLimit
	return out.bulk.Len() > 0 && batchWeight < limit/maxBatchesInFlight && out.bulkWeightInSink+batchWeight < limit &&
		(out.live.Len() == 0 || out.bulk.Front().order < out.live.Front().order)
}

func (out *writer) addCursors(pending *pendingBatch) {
	for _, window := range out.dirtyCursors {
		window.isDirty = false
		pending.batch.Checkpoint = append(pending.batch.Checkpoint, repostate.CheckpointEntry{Key: window.key, Value: []byte(window.value)})
		if window == &out.directory.cursor {
			pending.directorySeq, _ = strconv.ParseInt(window.value, 10, 64)
		}
	}
	out.dirtyCursors, out.cursorsWrittenAt = out.dirtyCursors[:0], time.Now()
}

func (out *writer) acknowledgeBatches(ctx context.Context, submitted <-chan *pendingBatch) error {
	for {
		select {
		case pending := <-submitted:
			if pending.wait != nil {
				if err := pending.wait(ctx); err != nil {
					return fmt.Errorf("store a batch of %d changes: %w", len(pending.batch.Changes), err)
				}
				out.metrics.batchChanges.Observe(float64(len(pending.batch.Changes)))
			}
			out.acknowledge(pending)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (out *writer) acknowledge(pending *pendingBatch) {
	out.mu.Lock()
	defer out.mu.Unlock()
	out.batchesInFlight--
	out.bulkWeightInSink -= pending.bulkWeight
	hasWaiters := pending.directorySeq >= 0
	out.directory.storedSeq = max(out.directory.storedSeq, pending.directorySeq)
	for _, item := range pending.items {
		if item.entry.unackedOutputs--; item.host != nil {
			item.host.unstoredBytes -= measureFrames(item.change.Frames)
		}
		if item.change.Identity != nil {
			item.entry.unackedIdentities--
		}
		if item.onStored != nil {
			item.onStored()
			hasWaiters = true
		}
		out.releaseIfIdle(item.entry)
	}
	if hasWaiters {
		out.notifyProgress()
	}
	out.deferral.wakeWorkers()
	if out.live.Len() > 0 || out.bulk.Len() > 0 || out.directory.cursor.isDirty {
		out.writerWake.Notify()
	}
}
