package repostate

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/identity"
)

func TestDeactivationInANewEpochIsNotTakenForAPendingActivation(t *testing.T) {
	const formerHost, newHost = "https://former.test", "https://new.test"
	for _, test := range []struct {
		name          string
		storesRecords bool
		hostURLs      []string // Of the new epochs.
		hints         []AccountStatus
		expected      AccountStatus
	}{
		{"key rotation", false, []string{formerHost}, nil, StatusDeactivated},
		{"two key rotations", true, []string{formerHost, formerHost}, nil, StatusDeactivated},
		{"relay after an activation", false, []string{newHost}, []AccountStatus{StatusActive, StatusDeactivated}, StatusDeactivated},
		{"view after an event that a relay may have forged", true, []string{newHost}, []AccountStatus{StatusActive, StatusDeactivated}, StatusActive},
		{"relay before an activation", false, []string{newHost}, []AccountStatus{StatusDeactivated}, StatusActive},
		{"view before an activation", true, []string{newHost}, nil, StatusActive},
		{"key rotation before an activation", true, []string{newHost, newHost}, nil, StatusActive},
		{"move after a key rotation", true, []string{formerHost, newHost}, nil, StatusActive},
	} {
		now := time.Now()
		head := Head{Rev: 1, Commit: cid.SumCBOR(nil), Data: cid.SumCBOR(nil), Epoch: cid.SumCBOR(nil), Host: NewHostID(formerHost)}
		machine := Machine{storesRecords: test.storesRecords, Head: head}
		for index, hostURL := range test.hostURLs {
			machine.ObserveIdentity(identity.Identity{Epoch: cid.SumCBOR([]byte{byte(index)}), Host: hostURL, SigningKey: signing.GenerateK256().Public()}, now)
		}
		for _, status := range test.hints {
			machine.ObserveStatusHint(status, now)
		}
		if machine.ObserveHostHead(machine.StartStep(now), HostHead{Status: StatusDeactivated}, now); machine.Head.Status != test.expected {
			t.Errorf("%s: status = %q after the host's first answer, expected %q", test.name, machine.Head.Status, test.expected)
		}
	}
}

func TestDeactivationAfterACompleteMoveNeedsNoEvent(t *testing.T) {
	for _, storesRecords := range []bool{false, true} {
		now, link := time.Now(), cid.SumCBOR(nil)
		restarted := Machine{storesRecords: storesRecords, Head: Head{Rev: 1, Commit: link, Data: link, Epoch: link, State: AwaitingHost}}
		restarted.RequestCheck(now, true)
		if restarted.ObserveHostHead(restarted.StartStep(now), HostHead{Status: StatusDeactivated, IsMigrationComplete: true}, now); restarted.Head.Status != StatusDeactivated {
			t.Errorf("storesRecords=%t: status = %q, expected the host's first answer", storesRecords, restarted.Head.Status)
		}
	}
}

func TestHintsDoNotShortenTheWaitForAnActivation(t *testing.T) {
	now := time.Now()
	machine := Machine{Head: Head{Rev: 1, Commit: cid.SumCBOR(nil), Epoch: cid.SumCBOR(nil)}}
	machine.ObserveIdentity(identity.Identity{Epoch: cid.SumCBOR([]byte{1}), Host: "https://new.test", SigningKey: signing.GenerateK256().Public()}, now)
	for _, step := range []struct {
		elapsed  time.Duration
		expected AccountStatus
	}{{0, StatusActive}, {30 * time.Second, StatusDeleted}} {
		for range 2 * maxActivationAttempts {
			machine.ObserveRevHint(2, now.Add(step.elapsed))
			machine.ObserveHostHead(machine.StartStep(now), HostHead{Status: StatusDeleted, IsNotFound: true}, now.Add(step.elapsed))
		}
		if machine.Head.Status != step.expected {
			t.Errorf("status = %q after %s, expected %q", machine.Head.Status, step.elapsed, step.expected)
		}
	}
}

func TestAnswerThatAnActivationOvertakesIsNoDeactivation(t *testing.T) {
	now := time.Now()
	machine := Machine{Head: Head{Rev: 1, Commit: cid.SumCBOR(nil), Epoch: cid.SumCBOR(nil)}}
	machine.ObserveIdentity(identity.Identity{Epoch: cid.SumCBOR([]byte{1}), Host: "https://new.test", SigningKey: signing.GenerateK256().Public()}, now)
	token := machine.StartStep(now)
	machine.ObserveStatusHint(StatusActive, now)
	if machine.ObserveHostHead(token, HostHead{Status: StatusDeactivated}, now); !machine.Head.Active() {
		t.Errorf("status = %q, expected the answer from before the activation to be ignored", machine.Head.Status)
	}
}

func TestSyncThatFollowsTheHeadIsReportedWithALaterHead(t *testing.T) {
	now, root := time.Now(), cid.SumCBOR(nil)
	newCommit := func(rev ids.TID, prev cid.CID) SignedCommit {
		return SignedCommit{CID: cid.SumCBOR([]byte{byte(rev)}), Rev: rev, Data: root, Prev: prev}
	}
	for isKeyReused, expected := range map[bool]ids.TID{false: 20, true: 0} {
		machine := Machine{storesRecords: true, Head: Head{Rev: 10, Commit: root, Data: root, Epoch: root}}
		machine.ObserveIdentity(identity.Identity{Epoch: cid.SumCBOR([]byte{1}), Host: "https://new.test", SigningKey: signing.GenerateK256().Public(), KeyReused: isKeyReused}, now)
		first := newCommit(20, root)
		machine.ObserveSync(&ProvenCommit{SignedCommit: first}, true, now)
		machine.ObserveHostHead(machine.StartStep(now), HostHead{Commit: new(newCommit(30, first.CID))}, now)
		if last := machine.Transitions[len(machine.Transitions)-1]; last.Head.Rev != 30 || last.ChildRev != expected {
			t.Errorf("isKeyReused=%t: rev=%d and ChildRev=%d, expected 30 and %d", isKeyReused, last.Head.Rev, last.ChildRev, expected)
		}
	}
}
