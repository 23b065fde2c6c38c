package reposync

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// A commit that was verified with the previous key is the first input to observe a new epoch, while a fetch of commits is queued.
// If that entry stayed in its queue, the former host would get a request for commits whose ticket has no target.
func TestEpochChangeDuringVerificationReschedulesTheRepair(t *testing.T) {
	const did, formerURL, currentURL = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"), "https://former.test", "https://current.test"
	node := new(virtualNetwork).newNode()
	e, err := NewEngine(node, Config{Role: repostate.RoleView, Mirror: new(identity.Mirror), Metrics: NewMetrics(node), Slots: ids.AllSlots, Relays: []string{"https://relay.test"}}, memoryRecordSink{newMemorySink(true)})
	if err != nil {
		t.Fatal(err)
	}
	link, now := cid.SumCBOR(nil), time.Now()
	former := identity.Identity{DID: did, Seq: 1, Epoch: link, Host: formerURL, SigningKey: signing.GenerateK256().Public()}
	directory := &virtualDirectory{identities: map[ids.DID]identity.Identity{did: former}}
	e.mirror = directory

	entry := e.acquireEntry(did)
	entry.setStoredHead(repostate.Head{Rev: 1, Commit: link, Data: link, Epoch: link, Host: repostate.NewHostID(formerURL), IdentityVersion: 1})
	e.refreshIdentity(entry, now)
	entry.RequestCheck(now, true)
	target := repostate.SignedCommit{CID: cid.SumCBOR([]byte{1}), Rev: 3, Data: cid.SumCBOR([]byte{2})}
	entry.ObserveHostHead(entry.StartStep(now), repostate.HostHead{Commit: &target}, now)
	e.flush(entry, now)
	if step, _ := entry.GetNextStep(); step != repostate.StepCommits {
		t.Fatalf("next step = %s, expected %s", step, repostate.StepCommits)
	}

	directory.add(identity.Identity{DID: did, Seq: 2, Epoch: cid.SumCBOR([]byte{3}), Host: currentURL, SigningKey: signing.GenerateK256().Public()})
	entry.inputs.Push(&input{
		peekedEvent: peekedEvent{summary: firehose.Summary{Type: firehose.TypeCommit, DID: did, Rev: target.Rev, Commit: target.CID}},
		source:      e.ingestion.sources["https://relay.test"], entry: entry, receivedAt: now, state: inputVerified, hasPassedBarrier: true,
		verification: verify.Result{IsDecoded: true, Key: former.SigningKey, Commit: &repostate.ProvenCommit{SignedCommit: target}},
	})
	e.ingestion.deliverInputs(entry, now)

	requestCount := 0
	for _, h := range e.hosts.byURL {
		e.repairs.dispatchRepairs(h, now.Add(time.Second))
		for request := range h.requests {
			requestCount++
			if step := request.jobs[0].ticket.Step; h.url != currentURL || request.lane != laneHeads || step != repostate.StepHead {
				t.Errorf("host=%s gets step=%s in lane=%d, expected host=%s, step=%s and lane=%d", h.url, step, request.lane, currentURL, repostate.StepHead, laneHeads)
			}
		}
	}
	if requestCount != 1 {
		t.Errorf("%d requests, expected 1", requestCount)
	}
}
