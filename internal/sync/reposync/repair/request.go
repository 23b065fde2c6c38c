package repair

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
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

const (
	// maxUndeliveredWeight is how many records a request collects before it delivers them.
	maxUndeliveredWeight = 4096
)

// repairJob is one repository's step in a request. It pins the entry.
type repairJob struct {
	entry *repotable.Entry
	token repostate.StepToken
	key   signing.PublicKey // Of the token's epoch. A later epoch makes the token obsolete.

	// The outcome: a failure, or the function that gives the answer to the machine. If neither is
	// set when the request ends, the request's own error is the failure.
	failure error
	observe func(now time.Time)
	// reportsInactivity says that the answer is that the host does not serve the account.
	reportsInactivity bool
	// isReplayable says that the answer changes nothing, or only lets a new account begin with the commits of its streams.
	isReplayable bool
	// snapshot is set from when the sink prepared it until the machine takes it.
	snapshot      *output.PreparedSnapshot
	export        *io.LimitedReader // Set once its export is being read.
	isExportStale bool              // The export is older than the head that the host has named.
	isLarge       bool              // That of the entry.
	// allowance is that at the start of the request. It spares the verification of commits that the quotas will not admit.
	allowance hostpolicy.Allowance
	hasLock   bool // The job has locked the entry's records.
}

// repairRequest is one request to a host, for one kind of step of one or more repositories.
type repairRequest struct {
	owner       *Repairer
	host        *hostQueues
	baseURL     string
	route       *memberRoute // Set if baseURL is one of its members, not the host's URL.
	queue       *repairQueue
	requestKind requestKind
	priority    priority
	isStandard  bool
	// headerTimeout is that of hostclient.Transport.
	headerTimeout time.Duration
	// jobs[:deliveredCount] have been given to their machines, and jobs[:answeredCount] have an outcome.
	jobs                          []*repairJob
	deliveredCount, answeredCount int
	undeliveredWeight             int
	readAheadBytes                int  // See finishCommitsJob.
	isDelivered                   bool // The last of jobs has been delivered. It requires the engine's mutex.

	client       hostapi.Client
	transport    *hostclient.Transport
	cancel       context.CancelFunc // Ends the exchange with the host, not the delivery of its answers.
	endExchange  func()
	runCtx       context.Context
	exportBuffer *bufio.Reader // Shared by the exports of the request.
}

// run executes the request and gives every job an outcome.
func (r *repairRequest) run(ctx context.Context) error {
	p := r.owner
	r.runCtx = ctx
	r.transport = &hostclient.Transport{ByteCount: p.env.Metrics.FetchedBytes.WithLabelValues(r.jobs[0].token.Step.String()), HeaderTimeout: r.headerTimeout}
	r.client = hostapi.NewClient(hostclient.New(p.env.Network, r.transport), r.baseURL)
	class := scheduler.Repair
	if r.priority == priorityUrgent || r.requestKind.fetchesHeads() {
		class = scheduler.Live
	}
	r.transport.AcquireProcessor = func() scheduler.Ticket {
		permit, _ := p.env.AcquireProcessor(ctx, class, r.host.URL) // If ctx has ended, so does the request.
		return permit
	}
	r.transport.Permit = r.transport.AcquireProcessor()
	defer r.transport.Permit.Release()
	fetchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.cancel = cancel
	err := r.fetch(fetchCtx)
	if env.IsSinkError(err) || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	if r.answeredCount == r.deliveredCount { // Only failures remain, and their delivery waits for the directory.
		p.env.WithLock(r.endExchange)
	}
	for _, job := range r.jobs[r.answeredCount:] {
		if r.isRefused(err) {
			job.observe = func(now time.Time) { job.entry.RepeatStep(job.token, now) }
		} else {
			job.failure = err
		}
	}
	r.answeredCount = len(r.jobs)
	if err := r.deliverAnswers(); err != nil {
		return err
	}
	p.env.WithLock(func() { r.recordResult(err) })
	return nil
}

func (r *repairRequest) fetch(ctx context.Context) error {
	switch r.requestKind {
	case KindHeads, KindWebHeads, KindUnresolvedHeads:
		return r.fetchHeads(ctx)
	case kindCommits, kindHistory:
		return r.fetchCommits(ctx)
	case kindSnapshots:
		return r.fetchSnapshots(ctx)
	default:
		return r.download(ctx)
	}
}

// recordResult frees the request's slot, and backs off from a host that fails or asks for it.
func (r *repairRequest) recordResult(err error) {
	h, now := r.host, time.Now()
	r.owner.countRequest(h, r.queue, -1)
	r.endExchange()
	delete(h.requests, r)
	h.Repairs.Wake.Notify()
	r.owner.env.NotifyProgress() // The audit may wait for repair capacity.
	if err != nil && r.route != nil {
		r.route.failureCount++
	}
	retryAfter := hostclient.GetRetryAfter(err)
	if retryAfter > 0 && h.IsStandard {
		h.isBackfillPaced = !r.owner.env.Network.HasRateLimit(h.URL)
	}
	switch {
	case err == nil:
		h.Repairs.FailureCount = 0
	case r.isAccountFailure(err):
	case r.requestKind.fetchesHeads() || retryAfter > 0 || r.isRefused(err):
		if !h.Repairs.RetryAt.After(now) { // Concurrent failures count once.
			h.Repairs.RetryAt = now.Add(max(retryAfter, syncutil.ComputeRetryDelay(h.Repairs.FailureCount, hostclient.MaxHostRetryDelay)))
			h.Repairs.FailureCount++
		}
	}
}

// isAccountFailure reports whether err is the answer of a working host about one repository, which alone backs off.
func (r *repairRequest) isAccountFailure(err error) bool {
	if len(r.jobs) > 1 || r.route != nil || r.host.Audit.LastError != nil {
		return false
	}
	if response, ok := errors.AsType[*xrpc.Error](err); ok {
		return response.Status <= http.StatusInternalServerError && response.Status != http.StatusTooManyRequests
	}
	return repo.GetReason(err) != ""
}

// isExportRefusal reports whether err is an error response to a download from a host whose listing works. Each retry
// starts with a head request that succeeds, which resets the host's own backoff.
func (r *repairRequest) isExportRefusal(err error) bool {
	_, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && r.requestKind == kindDownload && r.host.Audit.LastError == nil && !r.isRefused(err)
}

// isRefused reports whether err says that the host has no capacity now. That is no fault of the repositories, so their
// steps are repeated and only the host backs off. An urgent request ignores that backoff, so it counts as a failure.
func (r *repairRequest) isRefused(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	switch {
	case !isResponse || r.priority == priorityUrgent:
		return false
	case r.requestKind.fetchesHeads(): // With a backoff of its own, a check would miss each window of a rate limit that a backfill exhausts.
		return response.Status == http.StatusTooManyRequests && r.priority != priorityBackfill
	default:
		return response.Status == http.StatusServiceUnavailable || response.Status == http.StatusTooManyRequests
	}
}

// getNextJob returns the first job without an outcome.
func (r *repairRequest) getNextJob() *repairJob { return r.jobs[r.answeredCount] }

// finishJob notes that the next job has its outcome, which holds weight records in memory.
func (r *repairRequest) finishJob(weight int) error {
	r.answeredCount++
	r.transport.Permit.Charge(time.Duration(min(weight, maxUndeliveredWeight)) * output.StoredRecordCost)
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
	p, jobs := r.owner, r.jobs[r.deliveredCount:r.answeredCount]
	isLight := r.undeliveredWeight <= output.MaxUrgentWeight
	r.deliveredCount, r.undeliveredWeight = r.answeredCount, 0
	if len(jobs) == 0 {
		return nil
	}
	r.transport.WithoutProcessor(func() {
		if r.requestKind == KindWebHeads {
			defer time.AfterFunc(env.MaxPacedWebTime, func() { p.env.WithLock(r.moveToUnresolvedQueue) }).Stop()
		}
		var unconfirmed map[ids.DID]error
		if unconfirmed, err = env.WaitForBarrier(r.runCtx, p.env.Identities.StartBarrier(), listDIDs(jobs)...); err != nil {
			return
		}
		for _, job := range jobs {
			p.env.Identities.Lookup(job.entry.DID) // Any disk read happens here, not under the engine's mutex.
			onlyHides := job.reportsInactivity || job.token.Step == repostate.StepPurge
			// An inactive did:web may never resolve again. If it does, at another host, the new epoch restores it.
			if cause := unconfirmed[job.entry.DID]; cause != nil && !(onlyHides && !job.entry.DID.IsPLC()) {
				job.failure = &verify.Rejection{Reason: verify.ReasonUnconfirmedIdentity, Detail: cause.Error()}
			}
		}
		endFetch := r.beginFetch(jobs)
		p.env.Lock()
		defer p.env.Unlock()
		defer r.finishDelivery(endFetch)
		err = p.env.WaitUntil(r.runCtx, func() bool {
			return r.priority == priorityUrgent && isLight || r.requestKind.fetchesHeads() || p.Output.HasRepairCapacity()
		})
		if err == nil {
			now := time.Now()
			for _, job := range jobs {
				job.entry.IsDocumentMissing = unconfirmed[job.entry.DID] != nil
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

// moveToUnresolvedQueue frees the slot of a request whose document is slow. It is called with the engine's mutex held.
func (r *repairRequest) moveToUnresolvedQueue() {
	h := r.host
	if _, isRunning := h.requests[r]; isRunning {
		r.queue.requestCount--
		r.queue = &h.queues[r.priority][KindUnresolvedHeads]
		r.queue.requestCount++
		h.Repairs.Wake.Notify()
	}
}

// deliverAnswer is called with the engine's mutex held.
func (r *repairRequest) deliverAnswer(job *repairJob, now time.Time) {
	p, entry := r.owner, job.entry
	if job.hasLock {
		entry.CancelSnapshot = nil
	}
	if job.export != nil {
		entry.ChargeQuotas(r.host.Host, hostpolicy.MaxExportBytes-job.export.N, now)
	}
	if view := &entry.NamedView; view.Host == r.host.Host {
		view.AnswerCount, view.HasFailed = view.AnswerCount+1, view.HasFailed || job.failure != nil
	}
	p.Repos.RefreshIdentity(entry, now)
	if r.route != nil && !r.route.coversEntry(entry) {
		job.failure = &verify.Rejection{Reason: verify.ReasonUnconfirmedIdentity, Detail: "the identity has changed since the key of its host's member list was checked"}
	}
	isCurrent := entry.IsCurrent(job.token)
	switch {
	case job.failure != nil && isCurrent:
		cause := verify.ToRejection(job.failure)
		p.Peers.Reject(entry.DID, r.host.URL, cause.Reason, fmt.Sprintf("fetching the %s: %s", job.token.Step, cause.Detail))
		fallthrough
	case job.observe == nil || job.failure != nil:
		if !job.hasLock {
			entry.FailStep(job.token, now)
		} else if job.snapshot == nil {
			entry.UnlockRecords(job.token, now)
		}
	case isCurrent && !p.Limiter.AdmitAccount(r.host.Host, entry):
		entry.SuspendRepair()
	default:
		job.observe(now)
	}
	if isCurrent && (job.failure != nil && r.isAccountFailure(job.failure) || r.isExportRefusal(job.failure) || job.isExportStale) {
		p.paceRetry(r.host, entry, now)
	}
	if len(entry.Transitions) > 0 {
		r.host.Audit.ProgressAt, p.repairedAt = now, now
	}
	if job.snapshot == nil {
		entry.PinCount--
	}
	p.Repos.Flush(entry, now)
}
