package directory_test

import (
	"errors"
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
	ahead := group.members[0]
	requireNoError(t, ahead.Stop())
	ahead.Config.Now = func() time.Time { return time.Now().Add(100 * time.Hour) }
	ahead.Start()
	ahead.WaitUntilReady()
	daemontest.WaitUntil(t, "that member leads", func() error {
		for _, member := range group.members[1:] {
			if member.Service.IsLeader() {
				member.Restart()
			}
		}
		if !ahead.Service.IsLeader() {
			return errors.New("another member leads")
		}
		return nil
	})
	group.Recover(account, original)
}
