package reposync

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
)

const (
	// sharedRequestCount is the number of requests in progress that all hosts divide among themselves.
	sharedRequestCount = 256
	maxRequestCount    = 1024
	// A host's repairs beyond Config.MaxHostRepairs, or any repairs beyond maxEntries, exist only as
	// markers in the checkpoint.
	maxEntries     = 256 << 10
	markerPageSize = 1024
	// inputWaitDelay postpones a check while an input that may make it unnecessary is being verified.
	inputWaitDelay    = 100 * time.Millisecond
	maxHostRetryDelay = 5 * time.Second
	// After maxBatchedAttempts failures a repository gets its own download, so that it cannot fail
	// whole batches.
	maxBatchedAttempts = 2
	// Readiness waits for a repair until it has failed once, or this often if the repository is not stored yet.
	minBackfillAttempts = 5
)

// lane is a kind of request to a host. Each has its own queue and limits, so that slow downloads do
// not delay checks.
type lane uint8

const (
	laneHeads           lane = iota
	laneWebHeads             // The check of a did:web also waits for its document.
	laneUnresolvedHeads      // The same, if that document was unavailable the last time.
	laneCommits
	laneHistory   // The commits of a repository that is new to a relay.
	laneSnapshots // Small repositories, many to a request.
	laneDownload  // One repository to a request.
	laneCount
)

func (l lane) fetchesHeads() bool { return l <= laneUnresolvedHeads }

func (l lane) awaitsDocuments() bool { return l == laneWebHeads || l == laneUnresolvedHeads }

// laneLimits gives, for a host with the extensions, the repositories in one request and the
// requests in progress.
var laneLimits = [laneCount]struct{ batchSize, requestCount int }{
	laneHeads:           {512, 4},
	laneWebHeads:        {1, 16},
	laneUnresolvedHeads: {1, 16},
	laneCommits:         {128, 8},
	laneHistory:         {128, 2},
	laneSnapshots:       {64, 12},
	laneDownload:        {1, 4},
}

// standardRequestCount is the number of requests in progress in each lane of a standard host, unless that awaitsDocuments.
const standardRequestCount = 4

// repairer makes the requests to hosts that the machines ask for.
type repairer struct {
	*core
	prioritized chan ids.DID
	// The remaining fields are guarded by core.mu.
	requestCount, requestingHostCount int       // Requests in progress, and the hosts that have one.
	repairedAt                        time.Time // When a host's answer last changed a repository.
}

// scheduleEntry is an entry's position among a host's repairs.
type scheduleEntry struct {
	host      *host        // Set while the entry has an active repair.
	queue     *repairQueue // Set while its next step waits.
	index     int
	dueAt     time.Time
	startedAt time.Time // When the repair was first scheduled.
	// behindSince is a time before which the host had nothing that the entry lacks, as far as this node knows.
	behindSince time.Time
	isUntried   bool
}

// repairQueue is a heap of entries by due time.
type repairQueue struct {
	entries      []*repoEntry
	requestCount int
}

func (q *repairQueue) Len() int { return len(q.entries) }

func (q *repairQueue) Less(i, j int) bool {
	return q.entries[i].schedule.dueAt.Before(q.entries[j].schedule.dueAt)
}

func (q *repairQueue) Swap(i, j int) {
	q.entries[i], q.entries[j] = q.entries[j], q.entries[i]
	q.entries[i].schedule.index, q.entries[j].schedule.index = i, j
}

func (q *repairQueue) Push(value any) {
	entry := value.(*repoEntry)
	entry.schedule.queue, entry.schedule.index = q, len(q.entries)
	q.entries = append(q.entries, entry)
}

func (q *repairQueue) Pop() any {
	last := len(q.entries) - 1
	entry := q.entries[last]
	q.entries[last], q.entries = nil, q.entries[:last]
	entry.schedule.queue = nil
	return entry
}

// scheduleRepair puts the entry's next step in its host's queue. If there is no room or no host,
// the repair is suspended: isSuspended says that it needs a marker, and suspendedAt must resume it.
func (p *repairer) scheduleRepair(entry *repoEntry, now time.Time) (suspendedAt *host, isSuspended bool) {
	schedule := &entry.schedule
	previousHost := schedule.host
	if previousHost == nil && !entry.IsRepairActive() {
		entry.isPrioritized, schedule.behindSince = false, time.Time{}
		return nil, false
	}
	previousDueAt, startedAt, behindSince := schedule.dueAt, cmp.Or(schedule.startedAt, now), schedule.behindSince
	unschedule(entry)
	if !entry.IsRepairActive() {
		return nil, false
	}
	h := p.hosts.findHost(entry.GetHostURL())
	step, dueAt := entry.GetNextStep()
	isFull := h != nil && previousHost == nil && !entry.isPrioritized && (h.repairCount >= p.config.MaxHostRepairs || len(p.entries) >= maxEntries)
	if step != repostate.StepNone && (h == nil || isFull) {
		return h, entry.SuspendRepair()
	}
	if h == nil {
		return nil, false
	}
	isUntried := entry.GetAttempts() == 0 || !entry.Head.Exists() && entry.GetAttempts() < minBackfillAttempts
	schedule.host, schedule.startedAt, schedule.isUntried = h, startedAt, entry.IsRepairRequired() && isUntried
	schedule.behindSince = cmp.Or(behindSince, syncutil.SelectLatest(p.startedAt, h.audit.completedAt))
	h.repairCount++
	if schedule.isUntried {
		h.untriedCount++
	} else if entry.IsRepairRequired() {
		h.addFailedRepair(entry)
	}
	if step == repostate.StepNone {
		return nil, false
	}
	if dueAt.IsZero() { // Due since the previous step ended: first come, first served.
		if dueAt = previousDueAt; dueAt.IsZero() || dueAt.After(now) {
			dueAt = now
		}
	}
	schedule.dueAt = dueAt
	heap.Push(&h.queues[entry.getPriority()][h.selectLane(entry, step)], entry)
	if schedule.index == 0 {
		h.repairWake.Notify()
	}
	return nil, false
}

func unschedule(entry *repoEntry) {
	schedule := &entry.schedule
	if schedule.queue != nil {
		heap.Remove(schedule.queue, schedule.index)
	}
	if schedule.host != nil {
		schedule.host.repairCount--
		delete(schedule.host.failedRepairs, entry)
		if schedule.isUntried {
			schedule.host.untriedCount--
		}
	}
	*schedule = scheduleEntry{}
}

func (h *host) selectLane(entry *repoEntry, step repostate.Step) lane {
	switch {
	case step == repostate.StepHead && entry.DID.IsPLC():
		return laneHeads
	case step == repostate.StepHead && entry.lacksDocument:
		return laneUnresolvedHeads
	case step == repostate.StepHead:
		return laneWebHeads
	case step == repostate.StepCommits && !entry.Head.Commit.Defined():
		return laneHistory
	case step == repostate.StepCommits:
		return laneCommits
	case step == repostate.StepPurge || h.isStandard || entry.isLarge || entry.GetAttempts() >= maxBatchedAttempts:
		return laneDownload
	default:
		return laneSnapshots
	}
}

// runRepairs starts the host's requests as they become due.
func (p *repairer) runRepairs(ctx context.Context, h *host) error {
	for {
		var wakeAt time.Time
		p.withLock(func() { wakeAt = p.dispatchRepairs(h, time.Now()) })
		if err := syncutil.Sleep(ctx, time.Until(wakeAt), h.repairWake); err != nil {
			return err
		}
	}
}

// dispatchRepairs starts every request that is due and allowed, and returns when to look again.
func (p *repairer) dispatchRepairs(h *host, now time.Time) time.Time {
	wakeAt := now.Add(time.Hour)
	if h.policy.Banned {
		return wakeAt
	}
	if h.hasSuspended && !h.isResuming {
		h.hasSuspended, h.isResuming = false, true
		p.spawn(func(ctx context.Context) error { return p.resumeRepairs(ctx, h) })
	}
	for priority := range priorityCount {
		for kind := range laneCount {
			queue, limits := &h.queues[priority][kind], laneLimits[kind]
			if h.isStandard && !kind.awaitsDocuments() {
				limits.batchSize, limits.requestCount = 1, standardRequestCount
			}
			for queue.Len() > 0 && queue.requestCount < limits.requestCount {
				dueAt := queue.entries[0].schedule.dueAt
				if priority != priorityUrgent {
					dueAt = syncutil.SelectLatest(dueAt, h.retryAt, h.rateLimit.getResumeTime(priority))
				}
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
					p.countRequest(h, queue, +1)
					request := &repairRequest{engine: p.core, host: h, queue: queue, lane: kind, priority: priority, isStandard: h.isStandard, jobs: jobs, baseURL: h.url}
					if request.route = h.findRoute(jobs[0].entry); request.route != nil {
						request.baseURL = request.route.memberURLs[request.route.failureCount%len(request.route.memberURLs)]
					}
					h.requests[request], request.endExchange = struct{}{}, p.beginExchange(h)
					p.spawn(request.run)
				}
			}
		}
	}
	return wakeAt
}

// mayStartRequest reports whether h is within its share of the requests. A host that is not failing also
// gets one in each queue from a reserve, and one at all times, so that slow hosts cannot keep it waiting.
func (p *repairer) mayStartRequest(h *host, queue *repairQueue) bool {
	if h.requestCount == 0 && h.audit.lastError == nil { // Only a request can reset failureCount.
		return true
	}
	if queue.requestCount == 0 && h.failureCount == 0 {
		return p.requestCount < maxRequestCount || h.requestCount == 0
	}
	return p.requestCount < sharedRequestCount && h.requestCount*p.requestingHostCount < sharedRequestCount
}

// countRequest records the start (delta +1) or the end (-1) of a request.
func (p *repairer) countRequest(h *host, queue *repairQueue, delta int) {
	if h.requestCount == 0 || h.requestCount+delta == 0 {
		p.requestingHostCount += delta
	}
	p.requestCount, h.requestCount, queue.requestCount = p.requestCount+delta, h.requestCount+delta, queue.requestCount+delta
}

// takeJobs starts the steps of up to limit due entries. A did:web is taken alone, because its
// barrier can fail, and so are large commits, because a request verifies on one processor.
func (p *repairer) takeJobs(queue *repairQueue, limit int, now time.Time) []*repairJob {
	var jobs []*repairJob
	for len(jobs) < limit && queue.Len() > 0 && !queue.entries[0].schedule.dueAt.After(now) {
		entry := queue.entries[0]
		step, _ := entry.GetNextStep()
		isRestricted := (step == repostate.StepCommits || step == repostate.StepSnapshot) && entry.schedule.host.getRestriction(&entry.usage, now) != ""
		if isRestricted || entry.isWaitingForInput() || p.isWaitingForStream(entry, now) {
			if entry.PreferCheck() {
				p.flush(entry, now)
				continue
			}
			entry.schedule.dueAt = now.Add(inputWaitDelay)
			heap.Fix(queue, 0)
			continue
		}
		if h := entry.schedule.host; len(jobs) > 0 && h.findRoute(entry) != h.findRoute(jobs[0].entry) {
			break
		}
		if !entry.DID.IsPLC() || entry.isLarge && step == repostate.StepCommits {
			if len(jobs) > 0 {
				break
			}
			limit = 1
		}
		entry.pinCount++
		jobs = append(jobs, &repairJob{entry: entry, ticket: entry.StartStep(now), key: entry.Identity.SigningKey})
		p.flush(entry, now)
	}
	return jobs
}

// isWaitingForInput reports whether a commit that may make the next step unnecessary arrived before
// that step was due, and is still in the pipeline.
func (entry *repoEntry) isWaitingForInput() bool {
	step, dueAt := entry.GetNextStep()
	isConditional := step == repostate.StepHead && !entry.IsCheckRequested() || step == repostate.StepCommits
	gapEnd := ids.TID(math.MaxInt64)
	if len(entry.ListBuffered()) > 0 {
		gapEnd = entry.ListBuffered()[0].Rev
	}
	hasInput := entry.inputs.Len() > 0 && entry.inputs.Front().summary.Rev < gapEnd && entry.inputs.Front().receivedAt.Before(dueAt)
	return isConditional && (hasInput || entry.deferred.hasFrameBefore(gapEnd, dueAt))
}

// getRefillThreshold returns the number of a host's repairs below which the audit and the markers add
// more. It leaves room for those that live commits reveal.
func (p *repairer) getRefillThreshold() int { return max(1, p.config.MaxHostRepairs/8) }

// hasRepairCapacity reports whether the audit or the markers may add repairs for h.
func (p *repairer) hasRepairCapacity(h *host) bool {
	unfailedCount := h.repairCount - len(h.failedRepairs) // Accounts that keep failing must not keep the others out.
	return unfailedCount < p.getRefillThreshold() && h.repairCount < p.config.MaxHostRepairs && (unfailedCount == 0 || len(p.entries) < maxEntries/2)
}

// resumeRepairs loads the host's markers from the checkpoint, as fast as they are worked off.
func (p *repairer) resumeRepairs(ctx context.Context, h *host) error {
	prefix := formatMarkerKey(h.id, "")
	for start := prefix; ; {
		if err := p.lockAndWaitUntil(ctx, func() bool { return p.hasRepairCapacity(h) }); err != nil {
			return err
		}
		markers, err := p.sink.ScanCheckpoint(start, computePrefixEnd(prefix), markerPageSize)
		if err != nil {
			return fmt.Errorf("load the repair markers of host=%s: %w", h.url, err)
		}
		if len(markers) == 0 {
			break
		}
		start = markers[len(markers)-1].Key + "\x00"
		dids := make([]ids.DID, len(markers))
		for i, marker := range markers {
			dids[i] = ids.DID(strings.TrimPrefix(marker.Key, prefix))
		}
		if _, err := p.directory.resolveWebDIDs(ctx, slices.DeleteFunc(slices.Clone(dids), p.hasIdentity)); err != nil {
			return err
		}
		if err := p.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) { p.resumeRepair(entry, h, now) }); err != nil {
			return err
		}
		if err := syncutil.Sleep(ctx, syncutil.MinRetryDelay, nil); err != nil { // Paces the scans while memory stays full.
			return err
		}
	}
	p.withLock(func() { h.isResuming = false })
	h.repairWake.Notify()
	return nil
}

func (p *repairer) resumeRepair(entry *repoEntry, h *host, now time.Time) {
	if entry.isMarked && entry.markedHost != h.id {
		p.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: formatMarkerKey(h.id, entry.DID)})
	} else {
		entry.isMarked, entry.markedHost = true, h.id
	}
	if !entry.IsRepairRequired() {
		entry.RequestCheck(now, true)
	}
}

// newHostClient returns a client whose requests go through transport.
func (p *repairer) newHostClient(baseURL string, transport *meteredTransport) hostapi.Client {
	return hostapi.NewClient(p.newMeteredClient(transport), baseURL)
}

func (p *repairer) runPrioritizer(ctx context.Context) error {
	for {
		var dids []ids.DID
		select {
		case did := <-p.prioritized:
			dids = append(dids, did)
		case <-ctx.Done():
			return ctx.Err()
		}
		for range len(p.prioritized) {
			dids = append(dids, <-p.prioritized)
		}
		err := p.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) {
			if !entry.IsRepairActive() && entry.deferred == nil && !p.ingestion.isCatchingUp(now) {
				entry.ObserveRevHint(entry.Head.Rev+1, now)
			}
			entry.isPrioritized = true
		})
		if err != nil {
			return err
		}
	}
}

// isWaitingForStream reports whether the entry's next step would fetch commits that are deferred, or that
// are still in transit and that only a hint revealed, or that AwaitsTarget or NeedsEpochStart applies to.
func (p *repairer) isWaitingForStream(entry *repoEntry, now time.Time) bool {
	step, _ := entry.GetNextStep()
	if target := entry.GetTarget(); target != nil && len(entry.ListBuffered()) == 0 && entry.Head.State != repostate.AwaitingHost {
		if _, isDeferred := entry.deferred.findCommit(target.Rev, target.CID, now); isDeferred {
			return true
		}
	}
	isHinted := !entry.IsRepairRequired() && len(entry.ListBuffered()) == 0 && entry.Head.Commit.Defined() && entry.Head.State == repostate.Synchronized
	avoidsExport := entry.schedule.host.isStandard && entry.AwaitsTarget()
	if step != repostate.StepCommits || !isHinted && !avoidsExport && !entry.NeedsEpochStart() {
		return false
	}
	target := entry.GetTarget()
	missing := p.audit.newMissingCommit(entry.DID, target.Rev, target.CID, time.Time{}, now)
	return p.audit.classifyDelivery(entry.schedule.host, &missing, now).IsInTransit()
}
