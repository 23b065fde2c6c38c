package reposync

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
)

// A commit that was verified with the previous key is the first input to observe a new epoch, while a fetch of commits is queued.
// If that entry stayed in its queue, the former host would get a request for commits whose ticket has no target.
func TestEpochChangeDuringVerificationReschedulesTheRepair(t *testing.T) {
	const did, formerURL, currentURL = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"), "https://former.test", "https://current.test"
	node := new(virtualNetwork).newNode()
	e, err := NewEngine(node, Config{Mirror: new(identity.Mirror), Metrics: NewMetrics(node), Slots: ids.AllSlots, Relays: []string{"https://relay.test"}}, memoryRecordSink{newMemorySink(true)})
	if err != nil {
		t.Fatal(err)
	}
	link, now := cid.SumCBOR(nil), time.Now()
	former := identity.Identity{DID: did, Seq: 1, Epoch: link, Host: formerURL, SigningKey: signing.GenerateK256().Public()}
	directory := &virtualDirectory{identities: map[ids.DID]identity.Identity{did: former}}
	e.mirror = directory

	entry := e.acquireEntry(did)
	entry.setStoredHead(Head{Rev: 1, Commit: link, Data: link, Epoch: link, Host: NewHostID(formerURL), IdentityVersion: 1})
	e.refreshIdentity(entry, now)
	entry.requestCheck(now, true)
	target := signedCommit{cid: cid.SumCBOR([]byte{1}), rev: 3, data: cid.SumCBOR([]byte{2})}
	entry.observeHostHead(entry.startStep(now), hostHead{commit: &target}, now)
	e.flush(entry, now)
	if step, _ := entry.getNextStep(); step != stepCommits {
		t.Fatalf("next step = %s, expected %s", step, stepCommits)
	}

	directory.add(identity.Identity{DID: did, Seq: 2, Epoch: cid.SumCBOR([]byte{3}), Host: currentURL, SigningKey: signing.GenerateK256().Public()})
	entry.inputs.push(&input{
		peekedEvent: peekedEvent{summary: firehose.Summary{Type: firehose.TypeCommit, DID: did, Rev: target.rev, Commit: target.cid}},
		source:      e.ingestion.sources["https://relay.test"], entry: entry, receivedAt: now, state: inputVerified, hasPassedBarrier: true,
		verification: verification{isDecoded: true, key: former.SigningKey, commit: &provenCommit{signedCommit: target}},
	})
	e.ingestion.deliverInputs(entry, now)

	requestCount := 0
	for _, h := range e.hosts.byURL {
		e.repairs.dispatchRepairs(h, now.Add(time.Second))
		for request := range h.requests {
			requestCount++
			if step := request.jobs[0].ticket.step; h.url != currentURL || request.lane != laneHeads || step != stepHead {
				t.Errorf("host=%s gets step=%s in lane=%d, expected host=%s, step=%s and lane=%d", h.url, step, request.lane, currentURL, stepHead, laneHeads)
			}
		}
	}
	if requestCount != 1 {
		t.Errorf("%d requests, expected 1", requestCount)
	}
}
