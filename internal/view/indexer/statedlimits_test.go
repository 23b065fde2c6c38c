package indexer

import (
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

// Each input is also that of a history in which the revision was kept. See docs/unpreventable.md.
func TestRevisionThatLeavesNoEvidenceOfItsLossIsComparedByNumber(t *testing.T) {
	const plcDID, webDID, requestedRev, headRev = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "did:web:alice.test", ids.TID(60), 90
	superseded := repostate.Head{Rev: 20, Data: cid.SumCBOR(nil), State: repostate.AwaitingHost}
	for name, test := range map[string]struct {
		change repostate.Change
		moves  []identity.Move
	}{
		"did:web that moved before the view first saw it": {change: repostate.Change{DID: webDID}},
		"did:web that moved twice while the view was down": {
			change: repostate.Change{DID: webDID, Previous: superseded, LastImport: &hostapi.Import{Rev: 70, NextRev: 80}},
		},
		"write of the former host after the move": {repostate.Change{DID: plcDID, Previous: superseded}, []identity.Move{{Time: 50, KeptRev: 40}}},
		"move that an earlier release has applied": {
			repostate.Change{DID: plcDID, Previous: repostate.Head{Rev: 80, Data: cid.SumCBOR(nil), State: repostate.AwaitingHost}}, []identity.Move{{Time: 70}},
		},
	} {
		test.change.Head.Rev = headRev
		if lost := viewstate.NewRevSet(findLossesOfMoves(&test.change, test.moves)...); lost.Contains(requestedRev) {
			t.Errorf("%s: lost = %d, expected it to lack rev=%d", name, lost.ListRanges(), requestedRev)
		}
	}
}

// The input is also that of a move with an older export. See docs/unpreventable.md.
func TestKeptRevisionIsRefusedAfterAnotherToolsMove(t *testing.T) {
	const keptRev = 40
	change := repostate.Change{DID: "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", Head: repostate.Head{Rev: 90}}
	if lost := viewstate.NewRevSet(findLossesOfMoves(&change, []identity.Move{{Time: 50}})...); !lost.Contains(keptRev) {
		t.Errorf("lost = %d, expected it to have rev=%d", lost.ListRanges(), keptRev)
	}
}
