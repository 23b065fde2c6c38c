package reposync

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// maxUndeliveredWeight is how many records a request collects before it delivers them.
	maxUndeliveredWeight = 4096
	maxRetryAfter        = 5 * time.Minute
)

// repairJob is one repository's step in a request. It pins the entry.
type repairJob struct {
	entry  *repoEntry
	ticket repostate.StepToken
	key    signing.PublicKey // Of the ticket's epoch. A later epoch makes the ticket obsolete.

	// The outcome: a failure, or the function that gives the answer to the machine. If neither is
	// set when the request ends, the request's own error is the failure.
	failure error
	observe func(now time.Time)
	// reportsInactivity says that the answer is that the host does not serve the account.
	reportsInactivity bool
	// snapshot is set from when the sink prepared it until the machine takes it.
	snapshot *preparedSnapshot
	export   *io.LimitedReader // Set once its export is being read.
	hasLock  bool              // The job has locked the entry's records.
}

// repairRequest is one request to a host, for one kind of step of one or more repositories.
type repairRequest struct {
	engine     *core
	host       *host
	baseURL    string
	route      *memberRoute // Set if baseURL is one of its members, not the host's URL.
	queue      *repairQueue
	lane       lane
	priority   priority
	isStandard bool
	// jobs[:deliveredCount] have been given to their machines, and jobs[:answeredCount] have an outcome.
	jobs                          []*repairJob
	deliveredCount, answeredCount int
	undeliveredWeight             int
	readAheadBytes                int // See finishCommitsJob.

	client       hostapi.Client
	transport    *meteredTransport
	cancel       context.CancelFunc // Ends the exchange with the host, not the delivery of its answers.
	endExchange  func()
	runCtx       context.Context
	exportBuffer *bufio.Reader // Shared by the exports of the request.
}

// run executes the request and gives every job an outcome.
func (r *repairRequest) run(ctx context.Context) error {
	e := r.engine
	r.runCtx = ctx
	r.transport = &meteredTransport{byteCount: e.metrics.fetchedBytes.WithLabelValues(r.jobs[0].ticket.Step.String())}
	r.client = e.repairs.newHostClient(r.baseURL, r.transport)
	class := scheduler.Repair
	if r.priority == priorityUrgent || r.lane.fetchesHeads() {
		class = scheduler.Live
	}
	r.transport.acquireProcessor = func() scheduler.Ticket {
		ticket, _ := e.acquireProcessor(ctx, class, r.host.url) // If ctx has ended, so does the request.
		return ticket
	}
	r.transport.ticket = r.transport.acquireProcessor()
	defer r.transport.ticket.Release()
	fetchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.cancel = cancel
	err := r.fetch(fetchCtx)
	if isSinkError(err) || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	if r.answeredCount == r.deliveredCount { // Only failures remain, and their delivery waits for the directory.
		e.withLock(r.endExchange)
	}
	for _, job := range r.jobs[r.answeredCount:] {
		if r.isRefused(err) {
			job.observe = func(now time.Time) { job.entry.RepeatStep(job.ticket, now) }
		} else {
			job.failure = err
		}
	}
	r.answeredCount = len(r.jobs)
	if err := r.deliverAnswers(); err != nil {
		return err
	}
	e.withLock(func() { r.noteResult(err) })
	return nil
}

func (r *repairRequest) fetch(ctx context.Context) error {
	switch r.lane {
	case laneHeads, laneWebHeads, laneUnresolvedHeads:
		return r.fetchHeads(ctx)
	case laneCommits, laneHistory:
		return r.fetchCommits(ctx)
	case laneSnapshots:
		return r.fetchSnapshots(ctx)
	default:
		return r.download(ctx)
	}
}

// noteResult frees the request's slot, and backs off from a host that fails or asks for it.
func (r *repairRequest) noteResult(err error) {
	h, now := r.host, time.Now()
	r.engine.repairs.countRequest(h, r.queue, -1)
	r.endExchange()
	delete(h.requests, r)
	h.rateLimit.update(r.transport.rateLimit)
	h.repairWake.Notify()
	r.engine.notifyProgress() // The audit may wait for repair capacity.
	if err != nil && r.route != nil {
		r.route.failureCount++
	}
	retryAfter := getRetryAfter(err)
	switch {
	case err == nil:
		h.failureCount = 0
	case r.isAccountFailure(err):
	case r.lane.fetchesHeads() || retryAfter > 0 || r.isRefused(err):
		if !h.retryAt.After(now) { // Concurrent failures count once.
			h.retryAt = now.Add(max(retryAfter, syncutil.ComputeRetryDelay(h.failureCount, maxHostRetryDelay)))
			h.failureCount++
		}
	}
}

// isAccountFailure reports whether err is the answer of a working host about one repository, which alone backs off.
func (r *repairRequest) isAccountFailure(err error) bool {
	if len(r.jobs) > 1 || r.route != nil || r.host.audit.lastError != nil {
		return false
	}
	if response, ok := errors.AsType[*xrpc.Error](err); ok {
		return response.Status <= http.StatusInternalServerError && response.Status != http.StatusTooManyRequests
	}
	return repo.GetReason(err) != ""
}

// isRefused reports whether err says that the host has no capacity now. That is no fault of the repositories, so their
// steps are repeated and only the host backs off. An urgent request ignores that backoff, so it counts as a failure.
func (r *repairRequest) isRefused(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	switch {
	case !isResponse || r.priority == priorityUrgent:
		return false
	case r.lane.fetchesHeads(): // With a backoff of its own, a check would miss each window of a rate limit that a backfill exhausts.
		return response.Status == http.StatusTooManyRequests && r.priority != priorityBackfill
	default:
		return response.Status == http.StatusServiceUnavailable || response.Status == http.StatusTooManyRequests
	}
}

// getRetryAfter returns the pause that a rate-limited response asks for, or 0.
func getRetryAfter(err error) time.Duration {
	if response, ok := errors.AsType[*xrpc.Error](err); ok && response.Status == http.StatusTooManyRequests {
		return min(max(response.RetryAfter, time.Second), maxRetryAfter)
	}
	return 0
}

// getNextJob returns the first job without an outcome.
func (r *repairRequest) getNextJob() *repairJob { return r.jobs[r.answeredCount] }

// finishJob notes that the next job has its outcome, which holds weight records in memory.
func (r *repairRequest) finishJob(weight int) error {
	r.answeredCount++
	r.transport.ticket.Charge(time.Duration(min(weight, maxUndeliveredWeight)) * storedRecordCost)
	if r.undeliveredWeight += weight; r.undeliveredWeight < maxUndeliveredWeight {
		return nil
	}
	return r.deliverAnswers()
}

func (r *repairRequest) listDIDs() []ids.DID { return listDIDs(r.jobs) }

func listDIDs(jobs []*repairJob) []ids.DID {
	dids := make([]ids.DID, len(jobs))
	for i, job := range jobs {
		dids[i] = job.entry.DID
	}
	return dids
}

// deliverAnswers passes a barrier that starts after the answers were received, and gives them to
// their machines.
func (r *repairRequest) deliverAnswers() (err error) {
	e, jobs := r.engine, r.jobs[r.deliveredCount:r.answeredCount]
	isLight := r.undeliveredWeight <= maxUrgentWeight
	r.deliveredCount, r.undeliveredWeight = r.answeredCount, 0
	if len(jobs) == 0 {
		return nil
	}
	r.transport.withoutProcessor(func() {
		if r.lane == laneWebHeads {
			defer time.AfterFunc(maxPacedWebTime, func() { e.withLock(r.moveToUnresolvedLane) }).Stop()
		}
		var unconfirmed map[ids.DID]error
		if unconfirmed, err = waitForBarrier(r.runCtx, e.mirror.StartBarrier(), listDIDs(jobs)...); err != nil {
			return
		}
		for _, job := range jobs {
			e.mirror.Lookup(job.entry.DID) // Any disk read happens here, not under core.mu.
			onlyHides := job.reportsInactivity || job.ticket.Step == repostate.StepPurge
			// An inactive did:web may never resolve again. If it does, at another host, the new epoch restores it.
			if cause := unconfirmed[job.entry.DID]; cause != nil && !(onlyHides && !job.entry.DID.IsPLC()) {
				job.failure = &verify.Rejection{Reason: verify.ReasonUnconfirmedIdentity, Detail: cause.Error()}
			}
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		err = e.waitUntil(r.runCtx, func() bool {
			return r.priority == priorityUrgent && isLight || r.lane.fetchesHeads() || e.output.queuedRepairWeight < maxQueuedRepairWeight
		})
		if err == nil {
			now := time.Now()
			for _, job := range jobs {
				job.entry.lacksDocument = unconfirmed[job.entry.DID] != nil
				r.deliverAnswer(job, now)
			}
		}
	})
	for _, job := range jobs {
		if err == nil {
			err = r.discardSnapshot(job)
		}
	}
	return err
}

// moveToUnresolvedLane frees the slot of a request whose document is slow. It is called with core.mu held.
func (r *repairRequest) moveToUnresolvedLane() {
	h := r.host
	if _, isRunning := h.requests[r]; isRunning {
		r.queue.requestCount--
		r.queue = &h.queues[r.priority][laneUnresolvedHeads]
		r.queue.requestCount++
		h.repairWake.Notify()
	}
}

// deliverAnswer is called with core.mu held.
func (r *repairRequest) deliverAnswer(job *repairJob, now time.Time) {
	e, entry := r.engine, job.entry
	if job.hasLock {
		entry.cancelSnapshot = nil
	}
	if job.export != nil {
		e.hosts.chargeQuotas(r.host, entry, hostpolicy.MaxExportBytes-job.export.N, now)
	}
	e.refreshIdentity(entry, now)
	if r.route != nil && !r.route.coversEntry(entry) {
		job.failure = &verify.Rejection{Reason: verify.ReasonUnconfirmedIdentity, Detail: "the identity has changed since the key of its host's member list was checked"}
	}
	isCurrent := entry.IsCurrent(job.ticket)
	switch {
	case job.failure != nil && isCurrent:
		cause := verify.ToRejection(job.failure)
		e.reject(entry.DID, r.host.url, cause.Reason, fmt.Sprintf("fetching the %s: %s", job.ticket.Step, cause.Detail))
		fallthrough
	case job.observe == nil || job.failure != nil:
		if !job.hasLock {
			entry.FailStep(job.ticket, now)
		} else if job.snapshot == nil {
			entry.UnlockRecords(job.ticket, now)
		}
	case isCurrent && !e.hosts.admitAccount(r.host, entry):
		entry.SuspendRepair()
	default:
		job.observe(now)
	}
	if len(entry.Transitions) > 0 {
		r.host.audit.progressAt, e.repairs.repairedAt = now, now
	}
	if job.snapshot == nil {
		entry.pinCount--
	}
	e.flush(entry, now)
}
