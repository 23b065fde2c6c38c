package repair

import (
	"container/heap"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// stalledBacklog has a frame of every repository, and counts the questions about them.
type stalledBacklog struct {
	Backlog
	queryCount int
}

func (b *stalledBacklog) HasFrameBefore(*repotable.Entry, ids.TID, time.Time) bool {
	b.queryCount++
	return true
}

// These checks hold the engine's mutex, which the backlog needs to drain.
func TestRepairBehindABacklogIsCheckedLessOftenAsItWaits(t *testing.T) {
	start, backlog := time.Now(), &stalledBacklog{}
	p, h := New(&env.Env{Monitor: env.NewMonitor()}, Dependencies{Backlog: backlog}, 1), &peer.Host{}
	p.StartHost(t.Context(), h)
	entry := &repotable.Entry{Machine: repostate.NewMachine("did:web:alice.test", repostate.RoleView)}
	entry.ObserveListing(repostate.StatusActive, 1, cid.SumCBOR(nil), start)
	task, queue := &repairTask{entry: entry, host: p.hosts[h], dueAt: start}, &repairQueue{}
	for heap.Push(queue, task); task.dueAt.Sub(start) < time.Minute; {
		now := task.dueAt
		if jobs := p.takeJobs(queue, 1, now); len(jobs) > 0 {
			t.Fatal("the repair did not wait for the backlog")
		}
		if delay, limit := task.dueAt.Sub(now), max(inputWaitDelay, now.Sub(start)/4); delay > limit {
			t.Fatalf("after %v, the next check is %v later, expected at most %v", now.Sub(start), delay, limit)
		}
	}
	if backlog.queryCount > 40 {
		t.Errorf("the repair was checked %d times in a minute, expected at most 40", backlog.queryCount)
	}
}
