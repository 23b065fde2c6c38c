// Package repair makes the requests to hosts that the machines ask for: a head, missing commits, or an export. Each host has
// a queue for each priority and kind of request. Answers are verified, and pass an identity barrier, like any other input.
package repair

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

const maxPrioritizedQueue = 4096

// Backlog are the commits that have arrived and wait in this node. See backlog.Backlog for its methods.
type Backlog interface {
	HasFrames(entry *repotable.Entry) bool
	HasCommit(entry *repotable.Entry, rev ids.TID, commit cid.CID, now time.Time) bool
	MayCloseGap(entry *repotable.Entry, rev ids.TID, now time.Time) bool
	HasFrameBefore(entry *repotable.Entry, rev ids.TID, receivedAt time.Time) bool
}

// LossDetector reports whether a stream is still expected to deliver a commit that h has named.
type LossDetector interface {
	IsInTransit(h *peer.Host, did ids.DID, commit *repostate.SignedCommit, now time.Time) bool
}

// WebResolver fetches the documents of did:web accounts, and returns those that have failed.
type WebResolver interface {
	ResolveWebDIDs(ctx context.Context, dids []ids.DID) (failures map[ids.DID]error, err error)
}

// Dependencies are the other parts that repairs use.
type Dependencies struct {
	Peers     *peer.Table
	Repos     *repotable.Table
	Output    *output.Writer
	Limiter   *accountlimit.Limiter
	Backlog   Backlog
	Detector  LossDetector
	Directory WebResolver
}

// Repairer has the repair queues of all hosts. The engine's mutex guards it, and is held in every method but
// Prioritize and those that take a context.
type Repairer struct {
	Dependencies
	env            *env.Env
	maxHostRepairs int // How many repairs of one host are kept in memory.
	exportBuffers  *exportBuffers
	prioritized    chan ids.DID
	orphanQueue    orphanQueue

	hosts                             map[*peer.Host]*hostQueues
	tasks                             map[*repotable.Entry]*repairTask // Those with an active repair on a host that is followed.
	RequestCount, requestingHostCount int                              // Requests in progress, and the hosts that have one.
	repairedAt                        time.Time                        // When a host's answer last changed a repository.
}

// hostQueues is the repairs of one host.
type hostQueues struct {
	*peer.Host
	queues       [priorityCount][kindCount]repairQueue
	routes       []*memberRoute
	requestCount int
	requests     map[*repairRequest]struct{} // Those in progress.
	// answeredRevs holds the highest revision in the answers of a request. They are pending while it is in requests.
	answeredRevs map[*repairRequest]ids.TID
	// failedRepairs holds the entries whose required repair has failed and is being retried.
	failedRepairs map[*repotable.Entry]struct{}
	oldestFailure *repotable.Entry // Caches findOldestFailure.
	heldFetch     *heldFetch

	isNamedView                 bool
	isBackfillPaced             bool // It is a standard host that has refused a request without naming its rate limit.
	nextBackfillAt, nextRetryAt time.Time
}

// New returns a repairer without hosts.
func New(environment *env.Env, dependencies Dependencies, maxHostRepairs int) *Repairer {
	return &Repairer{
		Dependencies: dependencies, env: environment, maxHostRepairs: maxHostRepairs, prioritized: make(chan ids.DID, maxPrioritizedQueue),
		exportBuffers: &exportBuffers{memory: environment.Memory, holders: make(map[*exportBuffer]struct{})},
		hosts:         make(map[*peer.Host]*hostQueues), tasks: make(map[*repotable.Entry]*repairTask),
	}
}

// Start spawns the tasks that serve all hosts.
func (p *Repairer) Start() {
	p.env.Spawn(p.runPrioritizer)
	p.env.Spawn(p.runRouteDiscovery)
}

// StartHost spawns the task that makes the requests to a new host, until lifetime ends.
func (p *Repairer) StartHost(lifetime context.Context, added *peer.Host) {
	h := &hostQueues{Host: added, requests: make(map[*repairRequest]struct{}), answeredRevs: make(map[*repairRequest]ids.TID), failedRepairs: make(map[*repotable.Entry]struct{})}
	p.hosts[added] = h
	p.env.SpawnUntil(lifetime, func(ctx context.Context) error {
		err := p.runRepairs(ctx, h)
		if lifetime.Err() != nil {
			p.env.WithLock(func() { delete(p.hosts, added) })
		}
		return err
	})
}

// StartNamedView is StartHost for a view, which gets the repairs of the entries whose NamedView is the result.
func (p *Repairer) StartNamedView(viewURL string) *peer.Host {
	view := &peer.Host{URL: viewURL, ID: repostate.NewHostID(viewURL)}
	view.Repairs.Wake = syncutil.NewSignal()
	p.StartHost(context.Background(), view)
	p.hosts[view].isNamedView = true
	return view
}

// Prioritize says that a reader waits for did. It does not block, and drops the request if too many wait.
func (p *Repairer) Prioritize(did ids.DID) {
	select {
	case p.prioritized <- did:
	default: // The reader will ask again.
	}
}

// HasCapacity reports whether the audit may add repairs for h.
func (p *Repairer) HasCapacity(h *peer.Host) bool {
	return p.hosts[h] == nil || p.hasRepairCapacity(p.hosts[h])
}

// ListFailed returns the entries of h whose required repair has failed and is being retried. The caller must not change it.
func (p *Repairer) ListFailed(h *peer.Host) map[*repotable.Entry]struct{} {
	return p.hosts[h].failedRepairs
}

// GetRepairedAt returns when any host's answer last changed a repository.
func (p *Repairer) GetRepairedAt() time.Time { return p.repairedAt }

// TaskStatus is the position of a repair.
type TaskStatus struct {
	HostURL string
	Kind    requestKind // Of its next or current request.
	DueAt   time.Time   // Zero while that is in progress.
}

// GetTaskStatus returns the zero value if the entry has no scheduled repair.
func (p *Repairer) GetTaskStatus(entry *repotable.Entry) TaskStatus {
	if task := p.tasks[entry]; task != nil {
		return TaskStatus{HostURL: task.host.URL, Kind: task.requestKind, DueAt: task.dueAt}
	}
	return TaskStatus{}
}

// CountRequests returns the number of requests to h that count toward the limits of a kind.
func (p *Repairer) CountRequests(h *peer.Host, kind requestKind) (requestCount int) {
	for class := range priorityCount {
		requestCount += p.hosts[h].queues[class][kind].requestCount
	}
	return requestCount
}
