package reposync

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// A verifier takes up to this many inputs and bytes at a time: enough to fill the lanes of
	// signing.VerifyBatch, and little enough to finish within a few milliseconds.
	maxVerifyBatchSize  = 32
	maxVerifyBatchBytes = 256 << 10
	// storedRecordCost is the processor time that a view needs to store an operation or a commit, which
	// the scheduler charges to the turn that verified it if it is bulk. See journal/purge-margin.md.
	storedRecordCost = 40 * time.Microsecond
)

// verifyQueue holds the live inputs. It serves the sources in turn, so that none can starve another.
type verifyQueue struct {
	sources      syncutil.Queue[*source] // Those with waiting inputs.
	count        int
	overdueCount int // Those of count that have passed their barrier.
}

func (g *ingestion) queueVerification(in *input) {
	waiting := &g.verifyQueue
	in.state = inputQueued
	if in.source.unverified.Len() == 0 {
		waiting.sources.Push(in.source)
	}
	in.source.unverified.Push(in)
	if waiting.count++; in.hasPassedBarrier {
		waiting.overdueCount++
	}
	if waiting.isDue() {
		g.verifierWake.Notify()
	}
}

// isDue reports whether inputs should be verified now. They wait until they fill a batch or
// one has passed its barrier: none can be delivered before that anyway, and a signature in a full
// batch costs a fraction of a single one.
func (q *verifyQueue) isDue() bool { return q.overdueCount > 0 || q.count >= maxVerifyBatchSize }

// verifyTask is an input with a copy of its repository's head, which is used without core.mu.
type verifyTask struct {
	input    *input
	isLoaded bool
	head     repostate.Head
	key      signing.PublicKey // To check the signature with, if hasKey is set.
	hasKey   bool
}

// verifier decodes and verifies inputs. It changes only their verification.
type verifier struct {
	engine     *core
	tasks      []verifyTask
	byteCount  int // Of the tasks' frames.
	signatures verify.SignatureBatch
}

func (g *ingestion) runVerifier(ctx context.Context) error {
	for v := (&verifier{engine: g.core}); ; {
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
	ticket, err := v.engine.acquireProcessor(ctx, scheduler.Live, "streams")
	defer ticket.Release()
	for err == nil && v.exchangeTasks() {
		if err = ticket.Yield(ctx); err == nil {
			err = v.verifyTasks(&ticket)
		}
	}
	return err
}

// exchangeTasks delivers the finished tasks and takes the next ones, and reports whether there are any.
func (v *verifier) exchangeTasks() bool {
	e, waiting := v.engine, &v.engine.ingestion.verifyQueue
	e.mu.Lock()
	defer e.mu.Unlock()
	if v.deliverTasks(time.Now()); !waiting.isDue() {
		return false
	}
	for waiting.count > 0 && !v.isFull() {
		src := waiting.sources.Pop()
		in := src.unverified.Pop()
		if src.unverified.Len() > 0 {
			waiting.sources.Push(src)
		}
		if waiting.count--; in.hasPassedBarrier {
			waiting.overdueCount--
		}
		v.addTask(in, len(in.frame))
		e.ingestion.resumeIfDrained(src)
	}
	if waiting.isDue() {
		e.ingestion.verifierWake.Notify()
	}
	return true
}

func (v *verifier) isFull() bool {
	return len(v.tasks) >= maxVerifyBatchSize || v.byteCount >= maxVerifyBatchBytes
}

// addTask and deliverTasks are called with core.mu held.
func (v *verifier) addTask(in *input, frameBytes int) {
	in.state, v.byteCount = inputVerifying, v.byteCount+frameBytes
	v.tasks = append(v.tasks, verifyTask{input: in, isLoaded: in.entry.isLoaded, head: in.entry.Head})
}

func (v *verifier) deliverTasks(now time.Time) {
	for i := range v.tasks {
		in := v.tasks[i].input
		in.state = inputVerified
		in.entry.setStoredHead(v.tasks[i].head)
		v.engine.ingestion.deliverInputs(in.entry, now)
	}
	clear(v.tasks)
	v.tasks, v.byteCount = v.tasks[:0], 0
}

// verifyTasks checks signatures with the keys that the mirror has now, while the barriers are still
// in progress. ingestion.deliver sends an input back if its key turns out to be another.
func (v *verifier) verifyTasks(ticket *scheduler.Ticket) error {
	e := v.engine
	wallTime := e.wallClock()
	for i := range v.tasks {
		task := &v.tasks[i]
		in, result := task.input, &task.input.verification
		if !task.isLoaded {
			var err error
			if task.head, err = e.loadHead(in.summary.DID); err != nil {
				return err
			}
		}
		if in.isDuplicate(&task.head) {
			continue
		}
		id, found := e.mirror.Lookup(in.summary.DID)
		if found && in.source.host != nil && id.Host != in.source.url {
			continue
		}
		if !result.IsDecoded {
			*result = verify.CheckFrame(in.frame, e.role, wallTime)
		}
		task.key, task.hasKey = id.SigningKey, found
	}
	for i := range v.tasks {
		task := &v.tasks[i]
		if result := &task.input.verification; result.Commit != nil && task.hasKey && result.Key != task.key {
			if v.signatures.Add(result, task.key); e.role.StoresRecords() && task.input.isBulk {
				ticket.Charge(time.Duration(1+len(result.Commit.Ops)) * storedRecordCost)
			}
		}
	}
	e.metrics.signatureBatchSizes.Observe(float64(v.signatures.Len()))
	v.signatures.Verify()
	for i := range v.tasks {
		if in := v.tasks[i].input; in.verification.SignatureError != nil {
			in.verification.DetectOldEpoch(in.summary.DID, e.mirror.FormerKeys(in.summary.DID))
		}
	}
	return nil
}
