package indexer

import (
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestDiskFromJustBeforeAMoveIsOld(t *testing.T) {
	view, _ := newArchivedView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	member := source.Members[0]
	view.CreateAccounts(2)
	view.WriteCommits(3)
	view.waitUntilMatching(member.Service)
	requireNoError(t, member.Stop())
	oldDisk := copyDisk(t, member)
	member.Start()
	member.WaitUntilReady()
	requireNoError(t, member.Service.newConnector().HandOver(t.Context(), source.URL, []string{target.URL}, func(string) {}))
	target.Members[0].WaitUntilReady()
	recorded, err := member.Service.readRecordedPosition(t.Context())
	requireNoError(t, err)
	retired, err := member.Service.loadMetadata(member.Service.group.Store())
	requireNoError(t, err)
	if retired.Phase != repostore.PhaseRetired || recorded.isContainedIn(retired, retired.FinalOffset) || recorded.HostDigests != "" {
		t.Errorf("record = %+v, which confirms a disk at the final offset %d", recorded, retired.FinalOffset)
	}

	requireNoError(t, member.Stop(), view.Host.Stop())
	member.Config.DataDir = oldDisk
	member.SimulateReboot()
	member.Start()
	member.WaitUntilReady()
	if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed {
		t.Errorf("the state from before the move was served; error = %v", err)
	}
}
