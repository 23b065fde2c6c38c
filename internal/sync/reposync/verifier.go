package reposync

import (
	"context"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

const (
	// A verifier takes up to this many inputs and bytes at a time: enough to fill the lanes of
	// signing.VerifyBatch, and little enough to finish within a few milliseconds.
	maxVerifyBatchSize  = 32
	maxVerifyBatchBytes = 256 << 10
	// bulkTurnInterval gives bulk inputs one turn in this many while live inputs never run out.
	bulkTurnInterval = 8
	// maxFormerKeys bounds the signature checks that tell an old epoch's commit from a forgery.
	maxFormerKeys = 3
)

const (
	liveLane = iota
	bulkLane
)

// verifyQueues serves the sources in turn, so that none can starve another.
type verifyQueues struct {
	sources      [2]queue[*source] // By lane, those with waiting inputs.
	liveCount    int               // Inputs in the live lane.
	overdueCount int               // Those of them that have passed their barrier.
	turnCount    int
	bulkCount    int // Verifiers that work on bulk inputs.
}

func (e *Engine) queueVerification(in *input) {
	queues, lane := &e.verifyQueues, liveLane
	if in.isBulk {
		lane = bulkLane
	}
	in.state = inputQueued
	if in.source.lanes[lane].len() == 0 {
		queues.sources[lane].push(in.source)
	}
	in.source.lanes[lane].push(in)
	if lane == liveLane {
		queues.liveCount++
		if in.hasPassedBarrier {
			queues.overdueCount++
		}
	}
	if lane == bulkLane || queues.isLiveDue() {
		e.verifierWake.notify()
	}
}

// isLiveDue reports whether live inputs should be verified now. They wait until they fill a batch or
// one has passed its barrier: none can be delivered before that anyway, and a signature in a full
// batch costs a fraction of a single one.
func (q *verifyQueues) isLiveDue() bool {
	return q.overdueCount > 0 || q.liveCount >= maxVerifyBatchSize
}

// verifyTask is an input with a copy of its repository's head, which is used without Engine.mu.
type verifyTask struct {
	input    *input
	isLoaded bool
	head     Head
	key      signing.PublicKey // To check the signature with, if hasKey is set.
	hasKey   bool
}

// verifier decodes and verifies inputs. It changes only their verification.
type verifier struct {
	engine     *Engine
	tasks      []verifyTask
	lane       int
	frames     frameBatch
	signatures signatureBatch
}

func (e *Engine) runVerifier(ctx context.Context) error {
	v := &verifier{engine: e, frames: frameBatch{engine: e}}
	for ctx.Err() == nil {
		if !v.exchangeTasks() {
			select {
			case <-e.verifierWake:
			case <-ctx.Done():
			}
		} else if err := v.verifyTasks(); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// exchangeTasks delivers the finished tasks and takes the next ones, and reports whether there are any.
func (v *verifier) exchangeTasks() bool {
	e, queues := v.engine, &v.engine.verifyQueues
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	for i := range v.tasks {
		in := v.tasks[i].input
		in.state = inputVerified
		in.entry.setStoredHead(v.tasks[i].head)
		e.deliverInputs(in.entry, now)
	}
	if len(v.tasks) > 0 && v.lane == bulkLane {
		queues.bulkCount--
	}
	clear(v.tasks)
	v.tasks = v.tasks[:0]

	canTakeBulk := func() bool {
		return queues.sources[bulkLane].len() > 0 && queues.bulkCount < e.getBulkVerifierLimit()
	}
	queues.turnCount++
	v.lane = liveLane
	switch {
	case canTakeBulk() && (!queues.isLiveDue() || queues.turnCount%bulkTurnInterval == 0):
		v.lane = bulkLane
		queues.bulkCount++
		v.takeTasks(&queues.sources[bulkLane])
	case queues.isLiveDue():
		v.takeTasks(&queues.sources[liveLane])
		queues.liveCount -= len(v.tasks)
		for i := range v.tasks {
			in := v.tasks[i].input
			if in.hasPassedBarrier {
				queues.overdueCount--
			}
			e.resumeIfDrained(in.source, now)
		}
	}
	if queues.isLiveDue() || canTakeBulk() {
		e.verifierWake.notify()
	}
	return len(v.tasks) > 0
}

// getBulkVerifierLimit leaves processors to live inputs. While a view's bulk output waits for its sink,
// verifying more of it gains little, so it leaves most of them to the sink and to reads.
func (e *Engine) getBulkVerifierLimit() int {
	if out := &e.output; e.hasReaders() && out.bulk.len() > 0 && out.bulkWeightInSink >= out.window.getLimit()/2 {
		return max(1, e.verifierCount/4)
	}
	return max(1, e.verifierCount*3/4)
}

func (v *verifier) takeTasks(sources *queue[*source]) {
	for byteCount := 0; sources.len() > 0 && len(v.tasks) < maxVerifyBatchSize && byteCount < maxVerifyBatchBytes; {
		src := sources.pop()
		in := src.lanes[v.lane].pop()
		if src.lanes[v.lane].len() > 0 {
			sources.push(src)
		}
		in.state, byteCount = inputVerifying, byteCount+len(in.frame)
		v.tasks = append(v.tasks, verifyTask{input: in, isLoaded: in.entry.isLoaded, head: in.entry.head})
	}
}

// verifyTasks checks signatures with the keys that the mirror has now, while the barriers are still
// in progress. Engine.deliver sends an input back if its key turns out to be another.
func (v *verifier) verifyTasks() error {
	e := v.engine
	v.frames.wallTime = e.wallClock()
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
			v.frames.add(in.frame, result)
		}
		task.key, task.hasKey = id.SigningKey, found
	}
	v.frames.check()
	for i := range v.tasks {
		task := &v.tasks[i]
		if result := &task.input.verification; result.commit != nil && task.hasKey && result.key != task.key {
			v.signatures.add(result, task.key)
		}
	}
	e.metrics.signatureBatchSizes.Observe(float64(len(v.signatures.items)))
	v.signatures.verify()
	for i := range v.tasks {
		if in := v.tasks[i].input; in.verification.signatureError != nil {
			e.detectOldEpoch(in.summary.DID, &in.verification)
		}
	}
	return nil
}

// detectOldEpoch changes the reason of a signature error if the commit is an earlier epoch's, which
// an honest source may still deliver.
func (e *Engine) detectOldEpoch(did ids.DID, result *verification) {
	isOld := !did.IsPLC() // A did:web has no history.
	formerKeys := e.mirror.FormerKeys(did)
	for _, key := range formerKeys[:min(len(formerKeys), maxFormerKeys)] {
		isOld = isOld || key.Verify(result.digest, result.signature) == nil
	}
	if isOld {
		result.signatureError = &rejection{reasonOldEpoch, fmt.Sprintf("commit %s at rev=%s is signed by a former key", result.commit.cid, result.commit.rev)}
	}
}
