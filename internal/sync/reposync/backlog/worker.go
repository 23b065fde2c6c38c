package backlog

import (
	"context"
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// spooledInput is an input whose frame is in the spool. A worker releases that as soon as it has delivered the input.
type spooledInput struct {
	input      *repotable.Input
	location   spooledFrame
	sizeBytes  int
	isInMemory bool
}

// worker verifies and delivers one batch of runs at a time.
type worker struct {
	*Backlog
	class         scheduler.Class
	turnClass     scheduler.Class // That of its next or current turn.
	batch         repotable.InputBatch
	inputs        []*repotable.Input // Those in batch.
	spooledInputs []spooledInput
	unconfirmed   map[ids.DID]error // The result of confirmIdentities.
	weight        int               // Its part of verifyingWeight.
	takenAt       time.Time         // When it took its runs.
}

func (d *Backlog) runWorker(ctx context.Context, class scheduler.Class) error {
	w, wake := &worker{Backlog: d, class: class, turnClass: class, batch: d.pipeline.NewBatch(), unconfirmed: make(map[ids.DID]error)}, d.bulk.wake
	if class == scheduler.Live {
		wake = d.live.wake
	}
	for {
		var err error
		d.env.WithLock(func() {
			w.deliverBatch()
			w.endTurn()
			err = d.env.WaitForSignal(ctx, wake, func() bool { return d.selectWork(class) != nil })
			w.beginTurn()
		})
		if err == nil {
			err = w.verifyBatch(ctx)
		}
		if err == nil {
			err = w.confirmIdentities(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// verifyBatch selects its runs only once it has a processor, so that they are the most deserving then.
func (w *worker) verifyBatch(ctx context.Context) error {
	permit, err := w.env.AcquireProcessor(ctx, w.turnClass, "deferred")
	if err != nil {
		return err
	}
	defer permit.Release()
	w.env.WithLock(func() {
		if w.class.IsBackground() {
			w.isThrottled = w.env.HasReaders() && permit.IsThrottled()
		}
		w.takenAt = time.Now()
		w.takeRuns()
	})
	if err := w.readSpooledFrames(); err != nil {
		return err
	}
	return w.batch.Verify(&permit)
}

func (w *worker) readSpooledFrames() error {
	for _, spooled := range w.spooledInputs {
		if spooled.isInMemory {
			continue
		}
		frame, err := spooled.readFrame()
		if err != nil {
			return err
		}
		w.env.WithLock(func() { spooled.input.Frame = frame })
	}
	return nil
}

func (w *worker) takeRuns() {
	for work := w.selectWork(w.class); work != nil && !w.batch.IsFull(); work = w.selectWork(w.class) {
		item := work.waiting.Pop()
		if !w.startTimeSlice(item.Value) {
			continue
		}
		entry, startBytes := item.Value, w.batch.GetByteCount()
		pending := getDeferred(entry).next
		firstRev := pending.frames.Front().rev
		isBulk := w.class.IsBackground() || entry.UnackedOutputs >= MaxLiveInputs
		for hasCapacity := true; hasCapacity && pending.frames.Len() > 0 && !w.batch.IsFull(); {
			frame := &pending.frames.All()[0]
			if !frame.isReady() || frame.isBulk() && work == &w.live {
				break
			}
			hasCapacity = w.chargeFrame(frame)
			w.addInput(entry, pending.source.Source, w.removeFrame(pending), isBulk)
		}
		entry.Inputs.Back().OnDelivered = func(now time.Time) { w.finishRun(entry, pending, firstRev, now) }
		work.waiting.Charge(item.Key, w.computeCost(entry, w.batch.GetByteCount()-startBytes)-item.Cost)
	}
	if w.weight > 0 {
		w.prefersBulk = !w.prefersBulk
	}
	w.WakeWorkers()
}

// chargeFrame accounts for a frame that the worker takes, and reports whether its run may go on.
func (w *worker) chargeFrame(frame *deferredFrame) bool {
	if w.class == scheduler.Live {
		w.spendLiveCredit()
		return w.hasLiveCredit()
	}
	weight := frame.estimateWeight()
	w.weight, w.verifyingWeight, w.backgroundWeight = w.weight+weight, w.verifyingWeight+weight, w.backgroundWeight+weight
	return w.hasBackgroundCapacity()
}

func (w *worker) addInput(entry *repotable.Entry, src *peer.Source, frame deferredFrame, isBulk bool) {
	span := frame.token.Span
	in := &repotable.Input{
		PeekedEvent: repotable.PeekedEvent{Summary: firehose.Summary{Type: firehose.TypeCommit, DID: entry.DID, Rev: frame.rev, Commit: frame.commit}, Frame: frame.data, IsProvisional: frame.isProvisional},
		Source:      src, ReceivedAt: span.OpenedAt, Entry: entry, Token: frame.token,
		IsBulk: isBulk, HasPosition: true, WasDeferred: true,
	}
	if frame.checked != nil {
		in.Verification = *frame.checked
	}
	if frame.spooled.file != nil {
		w.spooledInputs = append(w.spooledInputs, spooledInput{in, frame.spooled, frame.sizeBytes, frame.data != nil || frame.checked != nil})
	}
	entry.Inputs.Push(in)
	w.inputs = append(w.inputs, in)
	w.batch.Add(in, frame.sizeBytes)
}

// deliverBatch empties the batch, which may be empty. The engine's mutex is held.
func (w *worker) deliverBatch() {
	now := time.Now()
	for _, in := range w.inputs {
		in.HasPassedBarrier, in.BarrierError = true, w.unconfirmed[in.Summary.DID]
	}
	w.batch.Deliver(now)
	clear(w.inputs)
	w.inputs = w.inputs[:0]
	for _, spooled := range w.spooledInputs {
		w.spool.release(spooled.location)
	}
	w.spooledInputs = nil
	if weight, takenAt := w.weight, w.takenAt; weight > 0 {
		w.verifyingWeight, w.weight = w.verifyingWeight-weight, 0
		w.output.QueueAfterAll(repostate.ResumeStateEntry{}, func() { w.finishBackgroundBatch(weight, takenAt) })
		w.WakeWorkers()
	}
}

// confirmIdentities confirms the DIDs that the barriers of their frames do not cover by themselves.
func (w *worker) confirmIdentities(ctx context.Context) error {
	didsBySpan := make(map[*resumestate.Span][]ids.DID)
	clear(w.unconfirmed)
	for _, in := range w.inputs {
		if span := in.Token.Span; !span.Barrier.HasPassed() || !in.Summary.DID.IsPLC() {
			didsBySpan[span] = append(didsBySpan[span], in.Summary.DID)
		}
	}
	for span, dids := range didsBySpan {
		causes, err := env.WaitForBarrier(ctx, span.Barrier, dids...)
		if err != nil {
			return err
		}
		maps.Copy(w.unconfirmed, causes)
	}
	return nil
}
