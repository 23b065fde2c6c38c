package replication

import (
	"errors"
	"net/http"
	"time"

	"go.etcd.io/raft/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// A member whose disk blocks can apply nothing, while its heartbeats continue. It is stalled once a majority has committed
// what it has long failed to sync, which shows that the others work. It then hands over, and sends its clients elsewhere.

// stalledError is an ErrNoLeader.
type stalledError struct{}

var errDiskStalled = xrpc.Unavailable("this member's disk is stalled or full, so try another; the request had no effect")

func (stalledError) Error() string   { return errDiskStalled.Error() }
func (stalledError) Unwrap() []error { return []error{errDiskStalled, ErrNoLeader} }

// getStallDuration requires mutex, as does handleStall.
func (g *Group) getStallDuration() time.Duration {
	startedAt := g.pipeline.appendStartedAt.Load()
	if startedAt == nil || g.status.GetCommit() <= g.log.GetDurableID().Index {
		return 0
	}
	// A pause of the whole process is not the disk's, and a new leader would start with cold caches.
	return min(time.Since(*startedAt), time.Since(g.clock.resumedAt))
}

// handleStall runs at each tick. A request waits a fifth as long for a stalled disk as for a leader.
func (g *Group) handleStall() {
	duration, timeout := g.getStallDuration(), g.config.LeaderTimeout/5
	isLeader := g.status.RaftState == raft.StateLeader
	if isLeader && g.status.LeadTransferee == raft.None && duration > min(timeout, minPauseDuration+g.config.ElectionTimeout) && g.transferLeadership() {
		g.logger.Warn("handing over leadership, because the disk is stalled", "duration", duration)
	}
	isRefusing := (duration > timeout || g.hasDroppedOut()) && !isLeader && g.status.Lead != raft.None
	if isRefusing {
		g.failProposals(ErrOutcomeUnknown)
	}
	g.reads.SetStalled(isRefusing)
}

// IsStalled reports whether this member's disk keeps it from applying what its group commits.
func (g *Group) IsStalled() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.reads.IsStalled()
}

// ForwardReadsWhileFull makes the leader answer the GET requests that this member fails because it has no room for the
// group's entries. It must precede Run.
func (g *Group) ForwardReadsWhileFull() {
	forwardRead := g.ForwardToLeader(func(http.ResponseWriter, *http.Request) error { return stalledError{} })
	g.node.Router.SetRecovery(func(w http.ResponseWriter, r *http.Request, err error) error {
		if !errors.Is(err, errDiskStalled) || r.Method != http.MethodGet || r.Header.Get("Upgrade") != "" || forward.IsForwarded(r) {
			return err
		}
		g.mutex.Lock()
		hasDroppedOut := g.hasDroppedOut()
		g.mutex.Unlock()
		if !hasDroppedOut {
			return err
		}
		return forwardRead(w, r)
	})
}
