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
	"mumble.social/mumble/internal/sync/reposync/repair"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// A commit that was verified with the previous key is the first input to observe a new epoch, while a fetch of commits is queued.
// If that entry stayed in its queue, the former host would get a request for commits whose ticket has no target.
func TestEpochChangeDuringVerificationReschedulesTheRepair(t *testing.T) {
	const did, formerURL, currentURL = ids.DID("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"), "https://former.test", "https://current.test"
	node := new(virtualNetwork).newNode()
	e, err := NewEngine(node, Config{Role: repostate.RoleView, Replica: new(identity.Replica), Metrics: NewMetrics(node), Slots: ids.AllSlots, Relays: []string{"https://relay.test"}}, memoryRecordSink{newMemorySink(true)})
	if err != nil {
		t.Fatal(err)
	}
	link, now := cid.SumCBOR(nil), time.Now()
	former := identity.Identity{DID: did, Seq: 1, Epoch: link, Host: formerURL, SigningKey: signing.GenerateK256().Public()}
	directory := &virtualDirectory{identities: map[ids.DID]identity.Identity{did: former}}
	e.env.Identities = directory

	entry := e.repos.Acquire(did)
	entry.SetStoredHead(repostate.Head{Rev: 1, Commit: link, Data: link, Epoch: link, Host: repostate.NewHostID(formerURL), IdentityVersion: 1})
	e.repos.RefreshIdentity(entry, now)
	entry.RequestCheck(now, true)
	target := repostate.SignedCommit{CID: cid.SumCBOR([]byte{1}), Rev: 3, Data: cid.SumCBOR([]byte{2})}
	entry.ObserveHostHead(entry.StartStep(now), repostate.HostHead{Commit: &target}, now)
	e.repos.Flush(entry, now)
	if step, _ := entry.GetNextStep(); step != repostate.StepCommits {
		t.Fatalf("next step = %s, expected %s", step, repostate.StepCommits)
	}

	directory.add(identity.Identity{DID: did, Seq: 2, Epoch: cid.SumCBOR([]byte{3}), Host: currentURL, SigningKey: signing.GenerateK256().Public()})
	entry.Inputs.Push(&repotable.Input{
		PeekedEvent: repotable.PeekedEvent{Summary: firehose.Summary{Type: firehose.TypeCommit, DID: did, Rev: target.Rev, Commit: target.CID}},
		Source:      e.peers.Sources["https://relay.test"], Entry: entry, ReceivedAt: now, State: repotable.InputVerified, HasPassedBarrier: true,
		Verification: verify.Result{IsDecoded: true, Key: former.SigningKey, Commit: &repostate.ProvenCommit{SignedCommit: target}},
	})
	e.ingest.DeliverInputs(entry, now)

	if status := e.repairs.GetTaskStatus(entry); status.HostURL != currentURL || status.Kind != repair.KindHeads {
		t.Errorf("the repair is queued as %+v, expected host=%s and kind=%d", status, currentURL, repair.KindHeads)
	}
}
