package repair

import (
	"cmp"
	"container/heap"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

const (
	// sharedRequestCount is the number of requests in progress that all hosts divide among themselves.
	sharedRequestCount  = 256
	MaxSnapshotRequests = 12 // Of one host and priority.
	MaxRequestCount     = 1024
	// A host's repairs beyond Config.MaxHostRepairs, or any repairs beyond maxEntries, exist only as
	// markers in the resume state.
	maxEntries = 256 << 10
	// inputWaitDelay postpones a check while an input that may make it unnecessary is being verified.
	inputWaitDelay, maxInputWaitDelay = 100 * time.Millisecond, 5 * time.Second
	// After maxBatchedAttempts failures a repository gets its own download, so that it cannot fail
	// whole batches.
	maxBatchedAttempts = 2
	// Readiness waits for a repair until it has failed once, or this often if the repository is not stored yet.
	minBackfillAttempts = 5
	// A repair returns to the account's host after a failure of a named view, or after this many answers or refusals.
	maxNamedViewAnswers = 12
)

// requestKind is a kind of request to a host. Each has its own queue and limits, so that slow downloads do
// not delay checks.
type requestKind uint8

const (
	KindHeads           requestKind = iota
	KindWebHeads                    // The check of a did:web also waits for its document.
	KindUnresolvedHeads             // The same, if that document was unavailable the last time.
	kindCommits
	kindHistory   // The commits of a repository that is new to a relay.
	kindSnapshots // Small repositories, many to a request.
	kindDownload  // One repository to a request.
	kindCount
)

func (k requestKind) fetchesHeads() bool { return k <= KindUnresolvedHeads }

func (k requestKind) awaitsDocuments() bool { return k == KindWebHeads || k == KindUnresolvedHeads }

// kindLimits gives, for a host with the extensions, the repositories in one request and the
// requests in progress.
var kindLimits = [kindCount]struct{ batchSize, requestCount int }{
	KindHeads:           {512, 4},
	KindWebHeads:        {1, 16},
	KindUnresolvedHeads: {1, 16},
	kindCommits:         {128, 8},
	kindHistory:         {128, 2},
	kindSnapshots:       {64, MaxSnapshotRequests},
	kindDownload:        {1, 4},
}

// standardRequestCount is the number of requests in progress in each queue of a standard host, unless that awaitsDocuments.
const standardRequestCount = 4

// repairTask is an entry's position among a host's repairs.
type repairTask struct {
	entry       *repotable.Entry
	host        *hostQueues
	queue       *repairQueue // Set while its next step waits.
	index       int
	requestKind requestKind // That of its last queue.
	dueAt       time.Time
	startedAt   time.Time // When the repair was first scheduled.
	pacedUntil  time.Time // See paceRetry.
	postponedAt time.Time // When its next step first had to wait, or zero.
	isUntried   bool
}

// postpone delays the task by a quarter of the time that it has waited. At a fixed interval, the checks of a large backlog's
// repairs hold the engine's mutex so long that it never drains; see journal/measurements/where-the-time-goes.md.
func (t *repairTask) postpone(now time.Time) {
	t.postponedAt = cmp.Or(t.postponedAt, now)
	t.dueAt = now.Add(min(max(now.Sub(t.postponedAt)/4, inputWaitDelay), maxInputWaitDelay))
}

// repairQueue is a heap of entries by due time.
type repairQueue struct {
	tasks        []*repairTask
	requestCount int
}

func (q *repairQueue) Len() int { return len(q.tasks) }

func (q *repairQueue) Less(i, j int) bool { return q.tasks[i].dueAt.Before(q.tasks[j].dueAt) }

func (q *repairQueue) Swap(i, j int) {
	q.tasks[i], q.tasks[j] = q.tasks[j], q.tasks[i]
	q.tasks[i].index, q.tasks[j].index = i, j
}

func (q *repairQueue) Push(value any) {
	task := value.(*repairTask)
	task.queue, task.index = q, len(q.tasks)
	q.tasks = append(q.tasks, task)
}

func (q *repairQueue) Pop() any {
	last := len(q.tasks) - 1
	task := q.tasks[last]
	q.tasks[last], q.tasks, task.queue = nil, q.tasks[:last], nil
	return task
}

// ScheduleRepair puts the entry's next step in its host's queue. If there is no room or no host,
// the repair is suspended: isSuspended says that it needs a marker, and suspendedAt must resume it.
func (p *Repairer) ScheduleRepair(entry *repotable.Entry, now time.Time) (suspendedAt *peer.Host, isSuspended bool) {
	previous, behindSince := p.tasks[entry], entry.BehindSince
	if entry.BehindSince = (time.Time{}); previous != nil {
		p.unschedule(previous)
	}
	if view := &entry.NamedView; view.Host != nil && (!entry.IsRepairActive() || view.HasFailed || view.Epoch != entry.Identity.Epoch || view.AnswerCount >= maxNamedViewAnswers) {
		if view.Host = nil; view.NeedsHostCheck {
			entry.RequestCheck(now, true)
		}
	}
	if !entry.IsRepairActive() {
		entry.NamedView, entry.ListedRev, entry.HasProvisionalGap = repotable.NamedView{}, 0, false
		entry.IsPrioritized = entry.IsPrioritized && previous != nil
		return nil, false
	}
	h := entry.NamedView.Host
	if h == nil {
		h = p.Peers.FindHost(entry.GetHostURL())
	}
	step, dueAt := entry.GetNextStep()
	isFull := h != nil && previous == nil && !entry.IsPrioritized && entry.NamedView.Host == nil && (h.Repairs.Count >= p.maxHostRepairs || len(p.Repos.Entries) >= maxEntries)
	if step != repostate.StepNone && (h == nil || isFull) {
		return h, entry.SuspendRepair()
	}
	if h == nil {
		return nil, false
	}
	entry.BehindSince = cmp.Or(behindSince, syncutil.SelectLatest(p.env.StartedAt, h.Audit.CompletedAt))
	task := previous
	if task == nil {
		task = &repairTask{entry: entry, startedAt: now}
	}
	previousDueAt := task.dueAt
	task.host, task.dueAt = p.hosts[h], time.Time{}
	p.register(task)
	if step == repostate.StepNone {
		return nil, false
	}
	if dueAt.IsZero() { // Due since the previous step ended: first come, first served.
		if dueAt = previousDueAt; dueAt.IsZero() || dueAt.After(now) {
			dueAt = now
		}
	}
	if priority := getPriority(entry); priority != priorityUrgent && priority != priorityStatus && entry.GetAttempts() > 0 && !task.host.isNamedView {
		dueAt = syncutil.SelectLatest(dueAt, task.pacedUntil)
	}
	task.dueAt, task.requestKind = dueAt, task.host.selectKind(entry, step)
	heap.Push(&task.host.queues[getPriority(entry)][task.requestKind], task)
	if task.index == 0 {
		h.Repairs.Wake.Notify()
	}
	return nil, false
}

// register counts a task among the repairs of its host.
func (p *Repairer) register(task *repairTask) {
	entry, h := task.entry, task.host
	isUntried := entry.GetAttempts() == 0 || !entry.Head.Exists() && entry.GetAttempts() < minBackfillAttempts && task.pacedUntil.IsZero()
	p.tasks[entry], task.isUntried = task, entry.IsRepairRequired() && isUntried
	h.Repairs.Count++
	if task.isUntried {
		h.Repairs.UntriedCount++
	} else if entry.IsRepairRequired() {
		h.addFailedRepair(entry)
	}
}

// unschedule reverses register, and takes the task out of its queue.
func (p *Repairer) unschedule(task *repairTask) {
	if task.queue != nil {
		heap.Remove(task.queue, task.index)
	}
	delete(p.tasks, task.entry)
	delete(task.host.failedRepairs, task.entry)
	if task.host.Repairs.Count--; task.isUntried {
		task.host.Repairs.UntriedCount--
	}
}

func (h *hostQueues) selectKind(entry *repotable.Entry, step repostate.Step) requestKind {
	switch {
	case step == repostate.StepHead && entry.DID.IsPLC():
		return KindHeads
	case step == repostate.StepHead && entry.IsDocumentMissing:
		return KindUnresolvedHeads
	case step == repostate.StepHead:
		return KindWebHeads
	case step == repostate.StepCommits && !entry.Head.Commit.Defined():
		return kindHistory
	case step == repostate.StepCommits:
		return kindCommits
	case step == repostate.StepPurge || h.IsStandard || h.isNamedView || entry.IsLarge || entry.GetAttempts() >= maxBatchedAttempts:
		return kindDownload
	default:
		return kindSnapshots
	}
}
