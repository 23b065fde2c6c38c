package directory_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestLeaderWhoseClockIsAheadClosesNoRecoveryWindow(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 3)
	account := group.CreateAccount("alice.test", hostURL)
	original := *account
	group.Migrate(account, "https://thief.example")
	// A running member ignores a step of its clock, and any member may win the election. So all start ahead.
	offsets := make([]atomic.Int64, len(group.members))
	for index, member := range group.members {
		requireNoError(t, member.Stop())
		offsets[index].Store(int64(100 * time.Hour))
		member.Config.Now = func() time.Time { return time.Now().Add(time.Duration(offsets[index].Load())) }
	}
	group.startMembers()
	group.waitUntilReady()
	leaderIndex := 0
	daemontest.WaitUntil(t, "a member leads", func() error {
		for index, member := range group.members {
			if member.Service.IsLeader() {
				leaderIndex = index
				return nil
			}
		}
		return errors.New("no member leads")
	})
	for index := range offsets {
		if index != leaderIndex {
			offsets[index].Store(0)
		}
	}
	// A new stream makes both followers announce their clocks again. The other two remain a majority.
	restarted := group.members[(leaderIndex+1)%len(group.members)]
	restarted.Restart()
	restarted.WaitUntilReady()
	daemontest.WaitUntil(t, "the followers have announced their corrected clocks", func() error {
		if majority, _ := group.members[leaderIndex].Service.ReadMajorityClock(); time.Until(majority) > time.Hour {
			return fmt.Errorf("the leader reads the majority's clock as %s", majority)
		}
		return nil
	})
	group.Recover(account, original)
}
