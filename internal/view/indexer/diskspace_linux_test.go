package indexer

import (
	"context"
	"errors"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestPartOfALargeRepositoryIsNotStagedOnAFullDisk(t *testing.T) {
	view := newTestView(t)
	view.CreateAccounts(1)
	member := view.newStandalone()
	disk := diskspacetest.NewDisk(member.Config.DataDir, 1<<30)
	startOnDisk(t, member, disk)
	view.waitUntilMatching(member.Service)
	disk.Fill(100 << 20)
	member.Node.Disk.MeasureAvailableBytes()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	part := &preparedSnapshot{writes: []repostore.Write{{}}}
	err := newSink(member.Service.session.Load()).stageWrites(ctx, view.Accounts[0].DID, part)
	if stagedCount := sumCounter(t, member.Node, "indexer_staged_records_total"); !errors.Is(err, context.DeadlineExceeded) || stagedCount > 0 {
		t.Errorf("error = %v, and %v records were staged; expected a wait for space", err, stagedCount)
	}
}
