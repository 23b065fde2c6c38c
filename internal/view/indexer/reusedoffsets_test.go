package indexer

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestFeedPositionThatADeposedLeaderHasReusedIsReset(t *testing.T) {
	view := newTestView(t)
	group := view.startGroup(ids.AllSlots, 3, false)
	view.CreateAccounts(1)
	view.WriteCommits(1)
	survivor, others := group.WaitForLeader()
	view.waitUntilMatching(survivor.Service)
	requireNoError(t, others[0].Stop(), others[1].Stop())
	view.WriteCommits(1) // The survivor appends it, unless it has stepped down already.
	daemontest.WaitUntil(t, "the survivor has stepped down", func() error {
		if survivor.Service.group.IsLeader() {
			return errors.New("it leads")
		}
		return nil
	})
	// Until now the group could commit a change, such as the result of a handle check, or begin a term with another feed ID.
	metadata, err := survivor.Service.loadMetadata(survivor.Service.group.Store())
	requireNoError(t, err)
	keptPosition := viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: survivor.Service.group.Events().LastSeq()}
	requireNoError(t, survivor.Stop())
	for _, member := range others {
		member.Config.DataDir = t.TempDir()
	}
	group.Start()
	view.waitUntilMatching(survivor.Service)
	// Had the others continued the feed before they lost their disks, their first change would have had this position.
	lostPosition := viewstate.FeedPosition{FeedID: keptPosition.FeedID, Offset: keptPosition.Offset + 1}
	for position, expected := range map[viewstate.FeedPosition]error{keptPosition: errConditionHolds, lostPosition: viewstate.ErrFeedReset} {
		if err := survivor.Service.Follow(t.Context(), position, func(viewstate.ChangeBatch) error { return errConditionHolds }); !errors.Is(err, expected) {
			t.Errorf("Follow after %v: error = %v, expected %v", position, err, expected)
		}
	}
}
