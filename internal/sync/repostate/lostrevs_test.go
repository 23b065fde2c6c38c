package repostate

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// The host lists lost revisions at revision 3, after it has reported revision 2 as its head.
func TestRepairThatPassesItsTargetAsksForLostRevisionsAgain(t *testing.T) {
	newCommit := func(rev ids.TID, data byte) SignedCommit {
		return SignedCommit{CID: cid.SumCBOR([]byte{byte(rev)}), Prev: cid.SumCBOR([]byte{byte(rev - 1)}), Rev: rev, Data: cid.SumCBOR([]byte{0, data})}
	}
	now, stored, reported, announcing := time.Now(), newCommit(1, 1), newCommit(2, 2), newCommit(3, 2)
	commits := []*ProvenCommit{{SignedCommit: reported, PrevData: stored.Data}, {SignedCommit: announcing, PrevData: reported.Data}}
	for name, test := range map[string]struct {
		finish   func(*Machine)
		expected Step
	}{
		"commits up to the target": {func(m *Machine) { m.ObserveFetchedCommits(m.StartStep(now), commits[:1], now) }, StepNone},
		"later commits":            {func(m *Machine) { m.ObserveFetchedCommits(m.StartStep(now), commits, now) }, StepHead},
		"buffered commit": {func(m *Machine) {
			m.ObserveCommit(commits[1], true, now)
			m.ObserveCommit(commits[0], true, now)
		}, StepHead},
		"later export": {func(m *Machine) {
			m.ObserveFetchedCommits(m.StartStep(now), nil, now)
			m.ObserveSnapshot(m.StartStep(now), &announcing, struct{}{}, now)
		}, StepHead},
	} {
		machine := Machine{storesRecords: true, Head: Head{Rev: stored.Rev, Commit: stored.CID, Data: stored.Data}}
		machine.RequestCheck(now, true)
		machine.ObserveHostHead(machine.StartStep(now), HostHead{Commit: &reported}, now)
		test.finish(&machine)
		if step, _ := machine.GetNextStep(); step != test.expected {
			t.Errorf("%s: the next step is %v, expected %v", name, step, test.expected)
		}
	}
}
