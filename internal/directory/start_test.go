package directory_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/sync/identity"
)

func TestSingleDirectoryOnItsFormerMachineCatchesUp(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	member, relay := group.members[0], group.startCopy()
	requireNoError(t, member.Stop())
	formerMachine := member.Config
	member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
	requireNoError(t, os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
	member.Start()
	member.WaitUntilReady()
	account := group.CreateAccount("alice.test", hostURL)
	requireEpoch(t, account, relay)
	requireNoError(t, member.Stop())
	member.Config = formerMachine
	member.Start()
	if _, err := group.PLC.FetchHead(t.Context(), account.DID); errors.Is(err, identity.ErrNotFound) {
		t.Fatalf("the directory denies an acknowledged identity: %v", err)
	}
	member.WaitUntilReady()
	_, err := group.PLC.FetchHead(t.Context(), account.DID)
	requireNoError(t, err)
}

func TestDirectoryWithoutItsKeyAnswersNothingWhileItsRelayIsDown(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	relay := group.startCopy()
	requireNoError(t, relay.Stop())
	group.eraseDisks()
	group.config.RelayURLs = []string{relay.URL}
	group.startMembers()
	group.waitUntilReady()
	if _, err := group.PLC.FetchHead(t.Context(), account.DID); !strings.Contains(fmt.Sprint(err), relay.URL) {
		t.Fatalf("error = %v, expected a refusal that names the relay", err)
	}
	relay.Config.DataDir = t.TempDir() // As in a new network.
	relay.Start()
	requireEpoch(t, group.CreateAccount("bob.test", hostURL), relay)
}

func TestSingleDirectoryWhoseClockIsAheadOfItsRelayClosesNoRecoveryWindow(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	original := *account
	group.Migrate(account, "https://thief.example")
	group.config.RelayURLs = []string{group.startCopy().URL}
	operation, err := plc.NewUpdate(original.Head, original.Data, original.RecoveryKey)
	requireNoError(t, err)
	submitWithOffset := func(offset time.Duration) error {
		requireNoError(t, group.Stop())
		group.members[0].Config.Now = func() time.Time { return time.Now().Add(offset) }
		group.startMembers()
		group.waitUntilReady()
		return group.PLC.Submit(t.Context(), account.DID, operation)
	}
	if err := submitWithOffset(100 * time.Hour); !strings.Contains(fmt.Sprint(err), "clock") {
		t.Errorf("error = %v, expected one that names the clock", err)
	}
	requireNoError(t, submitWithOffset(0))
}
