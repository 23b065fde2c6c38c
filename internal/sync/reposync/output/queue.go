package output

import (
	"time"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/stream"
)

// queuedItem is one element of a repository's ordered output. Every part is optional.
type queuedItem struct {
	entry       *repotable.Entry
	order       uint64
	weight      int
	host        *peer.Host // Of a relay's change, which counts towards its UnstoredBytes.
	isStreamed  bool       // It is a commit from a stream.
	change      repostate.Change
	resumeState repostate.ResumeStateEntry
	token       resumestate.Token // Finished when the item is put in a batch.
	onStored    func()            // Called, with the engine's mutex held, when that batch is acknowledged.
}

// getQueuedWeight returns the sum that a bulk item belongs to until it is in a batch.
func (out *Writer) getQueuedWeight(item *queuedItem) *int {
	if item.isStreamed {
		return &out.queuedStreamWeight
	}
	return &out.queuedRepairWeight
}

func (out *Writer) queueOutput(item *queuedItem, isBulk bool) {
	entry := item.entry
	item.order = out.nextOrder
	out.nextOrder++
	entry.QueuedOutputs++
	entry.UnackedOutputs++
	if isBulk || entry.BulkOutputs > 0 {
		entry.BulkOutputs++
		*out.getQueuedWeight(item) += item.weight
		out.bulk.Push(item)
	} else {
		out.live.Push(item)
	}
	out.writerWake.Notify()
}

// QueueResumeState stores row after the entry's output so far.
func (out *Writer) QueueResumeState(entry *repotable.Entry, row repostate.ResumeStateEntry) {
	out.queueOutput(&queuedItem{entry: entry, resumeState: row}, false)
}

// QueueTransition queues a transition as live or as bulk, by its cost and origin, in one batch with row, which may be
// empty. h is the account's host, or nil.
func (out *Writer) QueueTransition(entry *repotable.Entry, step *repostate.Transition, h *peer.Host, row repostate.ResumeStateEntry) {
	item := &queuedItem{entry: entry, resumeState: row, change: step.Change, weight: 1 + len(step.Ops)}
	isBulk := false
	switch step.Cause {
	case repostate.CauseCommit:
		item.isStreamed = step.Commit.Source != nil
		isBulk = !item.isStreamed || step.Commit.IsBulk || len(step.Ops) > stream.MaxLiveOps
		if out.env.Role.StoresRecords() || isBulk {
			item.weight = max(item.weight, step.Commit.SizeBytes/BytesPerWeight)
		}
	case repostate.CauseSnapshot, repostate.CausePurge:
		snapshot := step.Snapshot.(*PreparedSnapshot)
		item.change.Snapshot = snapshot.Result
		item.weight, isBulk = 1+min(snapshot.RecordCount, maxBulkBatchWeight), true
	case repostate.CauseMetadata:
		// A change of status touches all of an account's index entries. A view removes those of many accounts later.
		if isBulk = step.Previous.Status != step.Head.Status; isBulk && out.env.Role.StoresRecords() {
			if item.weight = statusChangeWeight; !step.Head.Active() {
				item.weight = deactivationWeight
			}
		}
	}
	if item.change.Block = step.Block; step.Commit != nil {
		item.change.Block = step.Commit.Block
	}
	if !out.env.Role.StoresRecords() {
		item.change.Frames = buildFrames(step, out.env.WallClock)
		item.change.IsHistory = !item.isStreamed && (h == nil || !h.Confirmation.IsListed)
		if item.host = h; h != nil {
			h.UnstoredBytes += measureFrames(item.change.Frames)
		}
	}
	if step.Identity != nil {
		entry.UnackedIdentities++
	}
	// Urgency promotes only light changes. Otherwise any reader could move a purge to the live queue.
	isUrgent := step.Previous.State == repostate.AwaitingHost || entry.IsPrioritized
	out.queueOutput(item, isBulk && !(isUrgent && item.weight <= MaxUrgentWeight))
}

// FinishAfterOutput finishes r together with the entry's queued output.
func (out *Writer) FinishAfterOutput(entry *repotable.Entry, r resumestate.Token) {
	if entry.QueuedOutputs == 0 {
		out.Finish(r)
		return
	}
	items := &out.live
	if entry.BulkOutputs > 0 {
		items = &out.bulk
	}
	if last := items.Back(); last.entry == entry && last.token == (resumestate.Token{}) {
		last.token = r
		return
	}
	out.queueOutput(&queuedItem{entry: entry, token: r}, false)
}

// AfterStored calls onStored, with the engine's mutex held, once the sink has acknowledged the entry's output so far.
func (out *Writer) AfterStored(entry *repotable.Entry, onStored func()) {
	if entry.UnackedOutputs == 0 {
		onStored()
	} else {
		out.queueOutput(&queuedItem{entry: entry, onStored: onStored}, false)
	}
}

// QueueAfterAll stores row after the output so far of all repositories, and then calls onStored, if it is set.
func (out *Writer) QueueAfterAll(row repostate.ResumeStateEntry, onStored func()) {
	out.queueOutput(&queuedItem{entry: &repotable.Entry{}, resumeState: row, onStored: onStored}, true) // A bulk item passes no other.
}

// FinishAfterAll finishes r together with row, which may be empty, after the output so far of all repositories.
func (out *Writer) FinishAfterAll(row repostate.ResumeStateEntry, r resumestate.Token) {
	out.queueOutput(&queuedItem{entry: &repotable.Entry{}, resumeState: row, token: r}, true)
}

// Finish releases the memory of an input, and lets its cursor pass it.
func (out *Writer) Finish(r resumestate.Token) {
	if r.Tenant != nil {
		r.Reduce(out.env.Memory, 0)
	}
	if r.Span == nil {
		return
	}
	window := r.Span.Window
	if r.Span.FinishInput() && !window.IsDirty {
		window.IsDirty, out.dirtyCursors = true, append(out.dirtyCursors, window)
	}
	if window.OnStored != nil && window.IsDirty {
		out.hasUrgentCursor = true
		out.writerWake.Notify()
	}
}

// StoreCursorsNow makes the next batch, which is built without delay, include every cursor that has advanced.
func (out *Writer) StoreCursorsNow() {
	out.CursorsWrittenAt = time.Time{}
	out.writerWake.Notify()
}
