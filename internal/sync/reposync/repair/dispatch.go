package repair

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// runRepairs starts the host's requests as they become due.
func (p *Repairer) runRepairs(ctx context.Context, h *hostQueues) error {
	for {
		var wakeAt time.Time
		p.env.WithLock(func() { wakeAt = p.dispatchRepairs(h, time.Now()) })
		if err := syncutil.Sleep(ctx, time.Until(wakeAt), h.Repairs.Wake); err != nil {
			return err
		}
	}
}

// dispatchRepairs starts every request that is due and allowed, and returns when to look again.
func (p *Repairer) dispatchRepairs(h *hostQueues, now time.Time) time.Time {
	wakeAt := now.Add(time.Hour)
	if h.Policy.Banned {
		return wakeAt
	}
	if h.Repairs.HasSuspended && !h.Repairs.IsResuming {
		h.Repairs.HasSuspended, h.Repairs.IsResuming = false, true
		p.env.Spawn(func(ctx context.Context) error { return p.resumeRepairs(ctx, h) })
	}
	for priority := range priorityCount {
		for kind := range kindCount {
			queue, limits := &h.queues[priority][kind], kindLimits[kind]
			if h.IsStandard && !kind.awaitsDocuments() {
				limits.batchSize, limits.requestCount = 1, standardRequestCount
			}
			for queue.Len() > 0 && queue.requestCount < limits.requestCount {
				dueAt := syncutil.SelectLatest(queue.tasks[0].dueAt, p.getResumeTime(h, priority, kind))
				if !dueAt.After(now) && !p.mayStartRequest(h, queue) {
					dueAt = now.Add(inputWaitDelay)
				}
				if dueAt.After(now) {
					if dueAt.Before(wakeAt) {
						wakeAt = dueAt
					}
					break
				}
				if jobs := p.takeJobs(queue, limits.batchSize, now); len(jobs) > 0 {
					if p.countRequest(h, queue, +1); priority == priorityBackfill && h.isBackfillPaced {
						h.nextBackfillAt = now.Add(pacedBackfillSpacing)
					}
					request := &repairRequest{owner: p, host: h, queue: queue, requestKind: kind, priority: priority, isStandard: h.IsStandard, jobs: jobs, baseURL: h.URL}
					if request.route = h.findRoute(jobs[0].entry); request.route != nil {
						request.baseURL = request.route.memberURLs[request.route.failureCount%len(request.route.memberURLs)]
					}
					if h.isNamedView && kind == kindDownload {
						request.headerTimeout = jobs[0].entry.NamedView.HeaderTimeout
					}
					h.requests[request], request.endExchange = struct{}{}, p.Peers.BeginExchange(h.Host)
					p.env.Spawn(request.run)
				}
			}
		}
	}
	if h.requestCount == 0 {
		p.endHeldFetch(h)
	}
	return wakeAt
}

// mayStartRequest reports whether h is within its share of the requests. A host that is not failing also
// gets one in each queue from a reserve, and one at all times, so that slow hosts cannot keep it waiting.
func (p *Repairer) mayStartRequest(h *hostQueues, queue *repairQueue) bool {
	if h.requestCount == 0 && h.Audit.LastError == nil { // Only a request can reset FailureCount.
		return true
	}
	if queue.requestCount == 0 && h.Repairs.FailureCount == 0 {
		return p.RequestCount < MaxRequestCount || h.requestCount == 0
	}
	return p.RequestCount < sharedRequestCount && h.requestCount*p.requestingHostCount < sharedRequestCount
}

// countRequest records the start (delta +1) or the end (-1) of a request.
func (p *Repairer) countRequest(h *hostQueues, queue *repairQueue, delta int) {
	if h.requestCount == 0 || h.requestCount+delta == 0 {
		p.requestingHostCount += delta
	}
	p.RequestCount, h.requestCount, queue.requestCount = p.RequestCount+delta, h.requestCount+delta, queue.requestCount+delta
}

// takeJobs starts the steps of up to limit due entries. A did:web is taken alone, because its
// barrier can fail, and so are large commits, because a request verifies on one processor.
func (p *Repairer) takeJobs(queue *repairQueue, limit int, now time.Time) []*repairJob {
	var jobs []*repairJob
	for len(jobs) < limit && queue.Len() > 0 && !queue.tasks[0].dueAt.After(now) {
		task := queue.tasks[0]
		entry := task.entry
		if entry.IsPrioritized && p.isQuotaReserved(task.host.Host, now) {
			if entry.IsPrioritized = false; entry.IsOnlyRevHinted() {
				entry.SuspendRepair()
			}
			p.Repos.Flush(entry, now)
			continue
		}
		step, _ := entry.GetNextStep()
		isRestricted := (step == repostate.StepCommits || step == repostate.StepSnapshot) && task.host.GetRestriction(&entry.Usage, now) != ""
		if isRestricted || p.isWaitingForInput(entry) || p.isWaitingForGap(task, now) || p.isWaitingForStream(task, now) {
			if entry.PreferCheck() {
				p.Repos.Flush(entry, now)
				continue
			}
			task.postpone(now)
			heap.Fix(queue, 0)
			continue
		}
		if h := task.host; len(jobs) > 0 && h.findRoute(entry) != h.findRoute(jobs[0].entry) {
			break
		}
		if !entry.DID.IsPLC() || entry.IsLarge && step == repostate.StepCommits {
			if len(jobs) > 0 {
				break
			}
			limit = 1
		}
		entry.PinCount, task.postponedAt = entry.PinCount+1, time.Time{}
		jobs = append(jobs, &repairJob{entry: entry, token: entry.StartStep(now), key: entry.Identity.SigningKey, isLarge: entry.IsLarge})
		jobs[len(jobs)-1].allowance = task.host.GetAllowance(&entry.Usage, now)
		// No answer is requested that the host's quota cannot admit, even at the lowest cost.
		if step == repostate.StepCommits || step == repostate.StepSnapshot {
			limit = min(limit, task.host.Policy.CountAdmissibleInputs(&task.host.Usage, now))
		}
		p.Repos.Flush(entry, now)
	}
	return jobs
}

// isWaitingForInput reports whether a commit that may make the next step unnecessary arrived before
// that step was due, and is still in the pipeline.
func (p *Repairer) isWaitingForInput(entry *repotable.Entry) bool {
	step, dueAt := entry.GetNextStep()
	isConditional := step == repostate.StepHead && !entry.IsCheckRequested() || step == repostate.StepCommits
	gapEnd := ids.TID(math.MaxInt64)
	if len(entry.ListBuffered()) > 0 {
		gapEnd = entry.ListBuffered()[0].Rev
	}
	hasInput := entry.Inputs.Len() > 0 && entry.Inputs.Front().Summary.Rev < gapEnd && entry.Inputs.Front().ReceivedAt.Before(dueAt)
	return isConditional && (hasInput || p.Backlog.HasFrameBefore(entry, gapEnd, dueAt))
}

// isWaitingForGap reports whether the next step is for a gap that a deferred commit may close, whenever that has arrived,
// or that a provisional commit has opened recently.
func (p *Repairer) isWaitingForGap(task *repairTask, now time.Time) bool {
	entry, postponedAt := task.entry, cmp.Or(task.postponedAt, now)
	step, _ := entry.GetNextStep()
	isConditional := step == repostate.StepHead && !entry.IsCheckRequested() || step == repostate.StepCommits
	if !isConditional || len(entry.ListBuffered()) == 0 || entry.Head.State == repostate.AwaitingHost || p.Peers.UnslowedDeadline.HasExpired(postponedAt) {
		return false
	}
	isOvertaken := entry.HasProvisionalGap && !entry.IsRepairRequired() && entry.Head.Commit.Defined() && !entry.Identity.KeyReused
	isRecent := now.Sub(syncutil.SelectLatest(postponedAt, p.Peers.SuspendedAt)) < p.env.Timing.DeliveryTimeout
	return isOvertaken && isRecent || p.Backlog.MayCloseGap(entry, entry.ListBuffered()[0].Rev, now)
}

// isWaitingForStream reports whether the entry's next step would fetch commits that are deferred, or that
// are still in transit and that only a hint revealed, or that AwaitsTarget or NeedsEpochStart applies to.
func (p *Repairer) isWaitingForStream(task *repairTask, now time.Time) bool {
	entry := task.entry
	step, _ := entry.GetNextStep()
	if entry.IsKnownDamaged() && !task.postponedAt.IsZero() && p.Peers.UnslowedDeadline.HasExpired(task.postponedAt) {
		return false // A relay can announce the target again whenever its frame has been refused.
	}
	if target := entry.GetTarget(); target != nil && len(entry.ListBuffered()) == 0 && entry.Head.State != repostate.AwaitingHost {
		if p.Backlog.HasCommit(entry, target.Rev, target.CID, now) {
			return true
		}
	}
	isHinted, mayWait := !entry.IsKnownDamaged() && len(entry.ListBuffered()) == 0 && entry.Head.State == repostate.Synchronized, false
	switch step {
	case repostate.StepCommits:
		mayWait = isHinted && entry.Head.Commit.Defined() || entry.AwaitsTarget() || entry.NeedsEpochStart()
	case repostate.StepSnapshot: // The streams deliver the whole history of a new account, unless they are filtered.
		mayWait = isHinted && !entry.Head.Exists() && !entry.Identity.Rotated && p.env.Selection == nil
	}
	return mayWait && p.Detector.IsInTransit(task.host.Host, entry.DID, entry.GetTarget(), now)
}
