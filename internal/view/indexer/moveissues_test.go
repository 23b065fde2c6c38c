package indexer

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestKnownIssueKeptRevisionIsRefusedAfterAnotherToolsMove(t *testing.T) {
	const keptRev = 40
	change := repostate.Change{DID: "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", Head: repostate.Head{Rev: 90}}
	var violation error
	if lost := viewstate.NewRevSet(findLossesOfMoves(&change, []identity.Move{{Time: 50}})...); lost.Contains(keptRev) {
		violation = fmt.Errorf("lost = %d, which has the kept revision %d", lost.ListRanges(), keptRev)
	}
	knownissue.ExpectFailure(t, violation)
}
