package repostate

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/identity"
)

func TestSweepThatOverlapsTheFirstRequestForAnAccountCausesNoCheck(t *testing.T) {
	source, now := repotest.NewNamed("alice"), time.Unix(1_800_000_000, 0)
	head := &SignedCommit{CID: cid.SumCBOR([]byte("commit")), Rev: 5, Data: cid.SumCBOR([]byte("root"))}
	machine := NewMachine(source.DID, RoleRelay)
	machine.ObserveIdentity(identity.Identity{DID: source.DID, Epoch: cid.SumCBOR(nil), SigningKey: source.Key.Public(), Host: "https://host.test"}, now)
	machine.ObserveStandardListing(StatusActive, head.Rev, head.CID, now)
	token := machine.StartStep(now)
	machine.ObserveStandardListing(StatusActive, head.Rev, head.CID, now)
	machine.ObserveHostHead(token, HostHead{Commit: head, Rev: head.Rev}, now)
	machine.ObserveFetchedCommits(machine.StartStep(now), nil, now)
	if step, _ := machine.GetNextStep(); machine.Head.Commit != head.CID || step != StepNone {
		t.Errorf("the head has rev=%s and the next step is %q, expected rev=%s and none", machine.Head.Rev, step, head.Rev)
	}
}

func TestSweepsRestartASlowCheckOnlyOnce(t *testing.T) {
	now, link := time.Unix(1_800_000_000, 0), cid.SumCBOR(nil)
	machine := Machine{Head: Head{Rev: 5, Commit: link, Data: link, Epoch: link, Status: StatusTakendown}}
	machine.RequestCheck(now, true)
	requestCount := 0
	for range 10 {
		if step, _ := machine.GetNextStep(); step == StepHead {
			machine.StartStep(now)
			requestCount++
		}
		machine.ObserveStandardListing(StatusTakendown, 5, link, now)
	}
	if requestCount != 2 {
		t.Errorf("10 sweeps caused %d requests, expected 2", requestCount)
	}
}
