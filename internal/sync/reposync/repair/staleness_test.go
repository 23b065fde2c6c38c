package repair

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

func TestStalenessIncludesRepairsThatWaitForAWorkingHost(t *testing.T) {
	now, link := time.Now(), cid.SumCBOR(nil)
	for state, isStale := range map[repostate.SyncState]bool{repostate.Synchronized: true, repostate.AwaitingHost: false} {
		p, h := New(&env.Env{Monitor: env.NewMonitor()}, Dependencies{}, 1), &peer.Host{}
		p.StartHost(t.Context(), h)
		entry := &repotable.Entry{Machine: repostate.NewMachine("did:web:alice.test", repostate.RoleView), BehindSince: now.Add(-time.Minute)}
		entry.Head.State = state
		entry.RequestCheck(now, true)
		entry.ObserveHostHead(entry.StartStep(now), repostate.HostHead{Commit: &repostate.SignedCommit{Rev: 1, CID: link, Data: link}}, now)
		task := &repairTask{entry: entry, host: p.hosts[h], startedAt: now.Add(-time.Minute), dueAt: now.Add(time.Hour)}
		p.register(task)
		task.host.queues[priorityRepair][kindDownload].Push(task)
		if age := p.MeasureDelay(h, now); age >= time.Minute != isStale {
			t.Errorf("staleness = %v in state %v, expected the repair's age: %t", age, state, isStale)
		}
	}
}
