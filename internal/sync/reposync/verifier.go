package reposync

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// A verifier takes up to this many inputs and bytes at a time: enough to fill the lanes of
	// signing.VerifyBatch, and little enough to finish within a few milliseconds.
	maxVerifyBatchSize  = 32
	maxVerifyBatchBytes = 256 << 10
	// storedRecordCost is the processor time that a view needs to store an operation or a commit, which
	// the scheduler charges to the turn that verified it if it is bulk. See journal/purge-margin.md.
	storedRecordCost = 40 * time.Microsecond
	// maxFormerKeys bounds the signature checks that tell an old epoch's commit from a forgery.
	maxFormerKeys = 3
)

// verifyQueue holds the live inputs. It serves the sources in turn, so that none can starve another.
type verifyQueue struct {
	sources      queue[*source] // Those with waiting inputs.
	count        int
	overdueCount int // Those of count that have passed their barrier.
}

func (g *ingestion) queueVerification(in *input) {
	waiting := &g.verifyQueue
	in.state = inputQueued
	if in.source.unverified.len() == 0 {
		waiting.sources.push(in.source)
	}
	in.source.unverified.push(in)
	if waiting.count++; in.hasPassedBarrier {
		waiting.overdueCount++
	}
	if waiting.isDue() {
		g.verifierWake.notify()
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
	head     Head
	key      signing.PublicKey // To check the signature with, if hasKey is set.
	hasKey   bool
}

// verifier decodes and verifies inputs. It changes only their verification.
type verifier struct {
	engine     *core
	tasks      []verifyTask
	byteCount  int // Of the tasks' frames.
	signatures signatureBatch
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
		src := waiting.sources.pop()
		in := src.unverified.pop()
		if src.unverified.len() > 0 {
			waiting.sources.push(src)
		}
		if waiting.count--; in.hasPassedBarrier {
			waiting.overdueCount--
		}
		v.addTask(in, len(in.frame))
		e.ingestion.resumeIfDrained(src)
	}
	if waiting.isDue() {
		e.ingestion.verifierWake.notify()
	}
	return true
}

func (v *verifier) isFull() bool {
	return len(v.tasks) >= maxVerifyBatchSize || v.byteCount >= maxVerifyBatchBytes
}

// addTask and deliverTasks are called with core.mu held.
func (v *verifier) addTask(in *input, frameBytes int) {
	in.state, v.byteCount = inputVerifying, v.byteCount+frameBytes
	v.tasks = append(v.tasks, verifyTask{input: in, isLoaded: in.entry.isLoaded, head: in.entry.head})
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
		if !result.isDecoded {
			*result = e.checkFrame(in.frame, wallTime)
		}
		task.key, task.hasKey = id.SigningKey, found
	}
	for i := range v.tasks {
		task := &v.tasks[i]
		if result := &task.input.verification; result.commit != nil && task.hasKey && result.key != task.key {
			if v.signatures.add(result, task.key); e.policy.storesRecords && task.input.isBulk {
				ticket.Charge(time.Duration(1+len(result.commit.ops)) * storedRecordCost)
			}
		}
	}
	e.metrics.signatureBatchSizes.Observe(float64(len(v.signatures.items)))
	v.signatures.verify()
	for i := range v.tasks {
		if in := v.tasks[i].input; in.verification.signatureError != nil {
			e.ingestion.detectOldEpoch(in.summary.DID, &in.verification)
		}
	}
	return nil
}

// detectOldEpoch changes the reason of a signature error if the commit is an earlier epoch's, which
// an honest source may still deliver.
func (g *ingestion) detectOldEpoch(did ids.DID, result *verification) {
	isOld := !did.IsPLC() // A did:web has no history.
	formerKeys := g.mirror.FormerKeys(did)
	for _, key := range formerKeys[:min(len(formerKeys), maxFormerKeys)] {
		isOld = isOld || key.Verify(result.digest, result.signature) == nil
	}
	if isOld {
		result.signatureError = &rejection{reasonOldEpoch, fmt.Sprintf("commit %s at rev=%s is signed by a former key", result.commit.cid, result.commit.rev)}
	}
}
