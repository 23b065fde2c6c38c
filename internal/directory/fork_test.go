package directory_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func (g *testGroup) waitForCheckpoint(expected plc.Checkpoint) {
	g.t.Helper()
	g.waitUntilReady()
	daemontest.WaitUntil(g.t, "the directory has every entry again", func() error {
		if actual := g.fetchCheckpoint(); actual != expected {
			return fmt.Errorf("the log has %d entries, expected %d", actual.N, expected.N)
		}
		return nil
	})
}

func TestReplicaReturnsEveryEntryThatItsRelayLacks(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL, KeepsLog: true})
	group.waitUntilListed(relay, relay.URL)
	view := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL, RelayURLs: []string{relay.URL}})
	backup := group.saveBackup()
	requireNoError(t, relay.Stop())
	identitytest.CreatePopulation(t, group.URL, hostURL, 2500)
	requireEpoch(t, account, view)
	expected := group.fetchCheckpoint()

	group.restoreBackup(backup)
	relay.Start()
	group.waitForCheckpoint(expected)
	requireEpoch(t, account, relay, view)
}

// startFork leaves two stopped replicas with the operations of lose, which a restored directory lacks.
func startFork(t *testing.T, lose func(*testGroup, *identitytest.Account)) (_ *testGroup, before, after *identitytest.Account, replicas []*replicaInstance) {
	group := startGroup(t, 1)
	after = group.CreateAccount("alice.test", hostURL)
	before = new(*after)
	backup := group.saveBackup()
	replicas = []*replicaInstance{group.startCopy(), identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL})}
	lose(group, after)
	requireEpoch(t, after, replicas...)
	for _, replica := range replicas {
		requireNoError(t, replica.Stop())
	}
	group.restoreBackup(backup)
	group.waitUntilReady()
	return group, before, after, replicas
}

func TestReplicasSubmitLostOperationsAndContinueAfterAFork(t *testing.T) {
	for _, newEntryCount := range []int{1, 10} {
		t.Run(fmt.Sprintf("%d new entries", newEntryCount), func(t *testing.T) {
			t.Parallel()
			var lost *identitytest.Account
			group, _, rotated, replicas := startFork(t, func(group *testGroup, account *identitytest.Account) {
				lost = group.CreateAccount("bob.test", hostURL)
				group.RotateKey(lost)
				group.RotateKey(account)
			})
			formerSeq := replicas[0].Service.Seq()
			accounts := []*identitytest.Account{rotated, lost}
			for index := range newEntryCount {
				accounts = append(accounts, group.CreateAccount(fmt.Sprintf("carol%d.test", index), hostURL))
			}
			for _, replica := range replicas {
				replica.Start()
			}
			for _, account := range accounts {
				requireEpoch(t, account, replicas...)
				if head, err := group.PLC.FetchHead(t.Context(), account.DID); err != nil || head.CID != account.Head {
					t.Fatalf("the directory's head of %s = %v, error %v, expected %s", account.DID, head, err, account.Head)
				}
			}
			for _, replica := range replicas {
				if changed, _, err := replica.Service.ChangesSince(formerSeq, 100); err != nil || len(changed) != newEntryCount {
					t.Fatalf("%d identities changed after the former position, error %v, expected %d", len(changed), err, newEntryCount)
				}
			}

			// The relay's copy is now the directory's log.
			group.RotateKey(lost)
			requireEpoch(t, lost, replicas...)
			expected := group.fetchCheckpoint()
			requireNoError(t, replicas[1].Stop())
			group.config.RebuildKey, group.config.RelayURLs = group.readKeyFile(), []string{replicas[0].URL}
			group.eraseDisks()
			group.startMembers()
			group.waitForCheckpoint(expected)
		})
	}
}

func TestReplicaStaysStoppedWhileTheDirectoryRefusesAMergedOperation(t *testing.T) {
	t.Parallel()
	var lost *identitytest.Account
	group, before, rotated, replicas := startFork(t, func(group *testGroup, account *identitytest.Account) {
		group.RotateKey(account)
		lost = group.CreateAccount("bob.test", hostURL)
	})
	group.Migrate(before, "https://other.example")
	view := replicas[1]
	view.Start()
	daemontest.WaitUntil(t, "the other lost operation is submitted", func() error {
		_, err := group.PLC.FetchHead(t.Context(), lost.DID)
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := view.Service.StartBarrier().Wait(ctx); err == nil || !errors.Is(view.Service.CheckDirectory(), identity.ErrDiverged) {
		t.Fatalf("barrier error = %v and CheckDirectory = %v, expected ErrDiverged", err, view.Service.CheckDirectory())
	}
	if current, _ := view.Service.Lookup(rotated.DID); current.Epoch != rotated.Head {
		t.Fatalf("epoch = %s, expected the merged %s", current.Epoch, rotated.Head)
	}
}

func TestPartitionContinuesAfterAForkWhoseEntriesOnlyItsRelayHad(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	backup, relay := group.saveBackup(), group.startCopy()
	identitytest.CreatePopulation(t, group.URL, hostURL, 2500) // The partition's catch-up is filtered after the first page.
	group.RotateKey(account)
	slots := ids.SlotRange{First: account.DID.Slot(), Last: account.DID.Slot()}
	partition := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL, Slots: slots})
	requireEpoch(t, account, relay, partition)
	requireNoError(t, errors.Join(relay.Stop(), partition.Stop()))
	group.restoreBackup(backup)
	group.waitUntilReady()
	group.CreateAccount("bob.test", hostURL)
	relay.Start()
	requireEpoch(t, account, relay)
	group.RotateKey(account)
	partition.Start()
	requireEpoch(t, account, partition)
}
