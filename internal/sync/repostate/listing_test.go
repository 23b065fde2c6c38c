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
