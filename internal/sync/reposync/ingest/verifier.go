package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// A verifier takes up to this many inputs at a time: enough to fill the SIMD lanes of signing.VerifyBatch.
	maxVerifyBatchSize = 32
	// A verifier takes up to this many batches from a long queue, because each handoff of a contended mutex leaves it
	// unused until the next holder runs. A view's must yield to reads sooner, so they take one for each
	// processorsPerBatch processors, and no more bytes.
	maxBatchFactor     = 4
	processorsPerBatch = 4
)

// verifyQueue holds the live inputs. It serves the sources in turn, so that none can starve another.
type verifyQueue struct {
	sources syncutil.Queue[*subscription] // Those with waiting inputs.
	count   int
	// isFlushing is set from when a barrier has started or passed until the queue is empty. It needs no lock.
	isFlushing atomic.Bool
	hasInputs  atomic.Bool // It says that count is positive.

	// A relay forwards commits without a barrier, so flushTimer ends their wait batchInterval after the last batch.
	flushTimer    *time.Timer  // Nil until it is needed.
	batchInterval atomic.Int64 // A time.Duration.
	emptiedAt     time.Time
}

func (g *Pipeline) queueVerification(in *repotable.Input) {
	waiting, src := &g.verifyQueue, g.findSubscription(in.Source)
	in.State = repotable.InputQueued
	if src.unverified.Len() == 0 {
		waiting.sources.Push(src)
	}
	src.unverified.Push(in)
	if waiting.count++; waiting.count == 1 {
		waiting.hasInputs.Store(true)
		g.scheduleFlush()
	}
	if in.HasPassedBarrier {
		waiting.isFlushing.Store(true)
	}
	if waiting.isDue() {
		g.verifierWake.Notify()
	}
}

// isDue reports whether inputs should be verified now. They wait until they fill a batch or their barrier's read starts:
// none can be delivered before that anyway, and a signature in a full batch costs a fraction of a single one.
func (q *verifyQueue) isDue() bool {
	return q.count > 0 && q.isFlushing.Load() || q.count >= maxVerifyBatchSize
}

// scheduleFlush is called for the first input of a batch.
func (g *Pipeline) scheduleFlush() {
	if g.env.IsForwarding == nil || !g.env.IsForwarding() {
		return
	}
	waiting := &g.verifyQueue
	switch delay := time.Duration(waiting.batchInterval.Load()) - time.Since(waiting.emptiedAt); {
	case delay <= 0:
		waiting.isFlushing.Store(true)
	case waiting.flushTimer == nil:
		waiting.flushTimer = time.AfterFunc(delay, g.flushVerifyQueue)
	default:
		waiting.flushTimer.Reset(delay)
	}
}

// observeReadStart is called without the engine's mutex, like flushVerifyQueue.
func (g *Pipeline) observeReadStart(batchInterval time.Duration) {
	g.verifyQueue.batchInterval.Store(int64(batchInterval))
	g.flushVerifyQueue()
}

func (g *Pipeline) flushVerifyQueue() {
	if g.verifyQueue.hasInputs.Load() {
		g.verifyQueue.isFlushing.Store(true)
		g.verifierWake.Notify()
	}
}

// verifyTask is an input with a copy of its repository's head, which is used without the engine's mutex.
type verifyTask struct {
	input    *repotable.Input
	isLoaded bool
	head     repostate.Head
	key      signing.PublicKey // To check the signature with, if hasKey is set.
	hasKey   bool
}

// verifier decodes and verifies inputs. It changes only their verification.
type verifier struct {
	pipeline    *Pipeline
	tasks       []verifyTask
	batchFactor int // Of the limits of the current batch.
	byteCount   int // Of the tasks' frames.
	signatures  verify.SignatureBatch
	unprepared  []repostate.AccountCommit
}

func (g *Pipeline) newVerifier() *verifier { return &verifier{pipeline: g, batchFactor: 1} }

func (g *Pipeline) getMaxBatchFactor() int {
	if g.env.Role.StoresRecords() {
		return min(max(1, g.env.ProcessorCount/processorsPerBatch), maxBatchFactor)
	}
	return maxBatchFactor
}

func (g *Pipeline) runVerifier(ctx context.Context) error {
	for v := g.newVerifier(); ; {
		select {
		case <-g.verifierWake:
		case <-ctx.Done():
		}
		if err := v.verifyLiveInputs(ctx); err != nil {
			return err
		}
	}
}

// verifyLiveInputs verifies and delivers batches until none is due.
func (v *verifier) verifyLiveInputs(ctx context.Context) error {
	permit, err := v.pipeline.env.AcquireProcessor(ctx, scheduler.Live, "streams")
	defer permit.Release()
	for err == nil && v.exchangeTasks() {
		if err = permit.Yield(ctx); err == nil {
			err = v.Verify(&permit)
		}
	}
	return err
}

// exchangeTasks delivers the finished tasks and takes the next ones, and reports whether there are any.
func (v *verifier) exchangeTasks() bool {
	g, waiting := v.pipeline, &v.pipeline.verifyQueue
	g.env.Lock()
	defer g.env.Unlock()
	now := time.Now()
	if v.Deliver(now); !waiting.isDue() {
		return false
	}
	v.batchFactor = min(1+waiting.count/(g.env.ProcessorCount*maxVerifyBatchSize), g.getMaxBatchFactor())
	for waiting.count > 0 && !v.IsFull() {
		src := waiting.sources.Pop()
		in := src.unverified.Pop()
		if src.unverified.Len() > 0 {
			waiting.sources.Push(src)
		}
		if waiting.count--; waiting.count == 0 {
			waiting.hasInputs.Store(false)
			waiting.isFlushing.Store(false)
			waiting.emptiedAt = now
		}
		v.Add(in, len(in.Frame))
		g.resumeIfDrained(src)
	}
	if waiting.isDue() {
		g.verifierWake.Notify()
	}
	return true
}

func (v *verifier) GetByteCount() int { return v.byteCount }

func (v *verifier) IsFull() bool {
	maxBytes := repotable.MaxVerifyBatchBytes
	if !v.pipeline.env.Role.StoresRecords() {
		maxBytes *= v.batchFactor
	}
	return len(v.tasks) >= v.batchFactor*maxVerifyBatchSize || v.byteCount >= maxBytes
}

// Add and Deliver are called with the engine's mutex held.
func (v *verifier) Add(in *repotable.Input, frameBytes int) {
	in.State, v.byteCount = repotable.InputVerifying, v.byteCount+frameBytes
	v.tasks = append(v.tasks, verifyTask{input: in, isLoaded: in.Entry.IsLoaded, head: in.Entry.Head})
}

func (v *verifier) Deliver(now time.Time) {
	for i := range v.tasks {
		in := v.tasks[i].input
		in.State = repotable.InputVerified
		in.Entry.SetStoredHead(v.tasks[i].head)
		v.pipeline.DeliverInputs(in.Entry, now)
	}
	v.pipeline.flushForwarded()
	clear(v.tasks)
	v.tasks, v.byteCount = v.tasks[:0], 0
}

// Verify checks signatures with the keys that the directory replica has now, while the barriers are still
// in progress. Pipeline.deliver sends an input back if its key turns out to be another.
func (v *verifier) Verify(permit *scheduler.Ticket) error {
	g := v.pipeline
	wallTime := g.env.WallClock()
	preparer, isPreparer := g.env.Sink.(repostate.OpsPreparer)
	for i := range v.tasks {
		task := &v.tasks[i]
		in, result := task.input, &task.input.Verification
		if !task.isLoaded {
			var err error
			if task.head, err = g.env.LoadHead(in.Summary.DID); err != nil {
				return err
			}
		}
		if in.IsDuplicate(&task.head) {
			continue
		}
		id, found := g.env.Identities.Lookup(in.Summary.DID)
		if found && in.Source.Host != nil && id.Host != in.Source.URL {
			continue
		}
		if !result.IsDecoded {
			*result = verify.CheckFrame(in.Frame, g.env.Role, wallTime)
		}
		task.key, task.hasKey, in.VerifiedEpoch = id.SigningKey, found, id.Epoch
	}
	for i := range v.tasks {
		task := &v.tasks[i]
		if result := &task.input.Verification; result.Commit != nil && task.hasKey && result.Key != task.key {
			if v.signatures.Add(result, task.key); g.env.Role.StoresRecords() && task.input.IsBulk {
				permit.Charge(output.EstimateStorageCost(result.Commit.Ops, isPreparer))
			}
		}
	}
	g.env.Metrics.SignatureBatchSizes.Observe(float64(v.signatures.Len()))
	v.signatures.Verify()
	for i := range v.tasks {
		if in := v.tasks[i].input; in.Verification.SignatureError != nil {
			in.Verification.DetectOldEpoch(in.Summary.DID, g.env.Identities.FormerKeys(in.Summary.DID))
		}
	}
	if isPreparer {
		return v.prepareOps(preparer)
	}
	return nil
}

// prepareOps does in parallel, and in the turn of the commits' own class, what would otherwise delay the sink's one applier.
// The results are outside the memory budget, so it skips did:web, whose bulk commits are not deferred and can wait long.
func (v *verifier) prepareOps(preparer repostate.OpsPreparer) error {
	v.unprepared = v.unprepared[:0]
	for i := range v.tasks {
		if in := v.tasks[i].input; in.Summary.DID.IsPLC() && in.Verification.HasProvenOps() && in.Verification.Commit.PreparedOps == nil {
			v.unprepared = append(v.unprepared, repostate.AccountCommit{DID: in.Summary.DID, ProvenCommit: in.Verification.Commit})
		}
	}
	defer clear(v.unprepared)
	return preparer.PrepareOps(v.unprepared)
}
