package directory_test

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestSingleDirectoryWhoseClockIsAheadClosesRecoveryWindows(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	original := *account
	group.Migrate(account, "https://thief.example")
	requireNoError(t, group.Stop())
	group.members[0].Config.Now = func() time.Time { return time.Now().Add(100 * time.Hour) }
	group.startMembers()
	group.waitUntilReady()
	operation, err := plc.NewUpdate(original.Head, original.Data, original.RecoveryKey)
	requireNoError(t, err)
	if err := group.PLC.Submit(t.Context(), account.DID, operation); !xrpc.HasErrorName(err, "InvalidRequest") {
		t.Errorf("got %v, expected the recovery to be refused", err)
	}
}
