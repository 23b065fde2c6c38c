package directory_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// startArchivedGroup adds the archive to a directory that has run without one, as an upgrade does.
func startArchivedGroup(t *testing.T, memberCount int) (*testGroup, *objectstoretest.Faulty) {
	group := startGroup(t, memberCount)
	location, store := archivetest.NewFaultyLocation()
	for _, member := range group.members {
		requireNoError(t, member.Stop())
		member.Config.Archive = location
	}
	group.startMembers()
	group.waitUntilReady()
	daemontest.WaitUntil(t, "the directory has registered", func() error {
		if group.Service.Incarnation() == 0 {
			return fmt.Errorf("the incarnation is 0")
		}
		return nil
	})
	return group, store
}

// No relay has the rotation, and the only node that has it is absent during the restore.
func TestArchiveRestoresEveryAcknowledgedOperation(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			group, store := startArchivedGroup(t, memberCount)
			account := group.CreateAccount("alice.test", hostURL)
			before := *account
			requireNoError(t, group.startCopy().Stop())
			view := identitytest.StartReplica(t, identity.Config{DirectoryURL: group.URL})
			group.RotateKey(account)
			requireEpoch(t, account, view)
			requireNoError(t, view.Stop())
			checkpoint := group.fetchCheckpoint()

			store.SetFault(objectstoretest.Fault{IsRefused: true}) // A lost machine uploads nothing more.
			group.eraseDisks()
			store.SetFault(objectstoretest.Fault{})
			if memberCount > 1 { // A single directory restores itself.
				log := logarchive.New(group.Config.Archive.OpenService("directory", group.URL, ""), logarchive.Options{}, time.Now)
				_, err := replication.RestoreArchive(t.Context(), vfs.Default, group.Config.DataDir, "directory", log, time.Time{})
				requireNoError(t, err)
			}
			group.startMembers()
			group.waitUntilReady()
			if restored := group.fetchCheckpoint(); restored.Key != checkpoint.Key || restored.Tree != checkpoint.Tree {
				t.Fatalf("checkpoint = %+v, expected %+v", restored, checkpoint)
			}
			if status := submitUpdate(t, group.Directory, before, "conflict.test", before.RotationKey); status != http.StatusBadRequest {
				t.Errorf("an operation that ignores the rotation got status %d, expected 400", status)
			}
			group.Migrate(account, "https://other.example")
			view.Start()
			requireEpoch(t, account, view)
		})
	}
}

func TestDirectoryWithoutItsArchiveServesReadsAndRefusesOperations(t *testing.T) {
	t.Parallel()
	group, store := startArchivedGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	if status := submitUpdate(t, group.Directory, *account, "bob.test", account.RotationKey); status != http.StatusServiceUnavailable {
		t.Errorf("status = %d, expected 503", status)
	}
	group.Restart()
	if entries := fetchValues[plc.Entry](t, group.Directory, "/export"); len(entries) != 1 {
		t.Errorf("the export has %d entries, expected only the archived one", len(entries))
	}
	store.SetFault(objectstoretest.Fault{})
	daemontest.WaitUntil(t, "the operation is accepted", func() error {
		if status := submitUpdate(t, group.Directory, *account, "bob.test", account.RotationKey); status != http.StatusOK {
			return fmt.Errorf("status = %d", status)
		}
		return nil
	})
}

func TestEmptyDirectoryRegistersOnlyOnceItsRelayConfirmsThatItIsNew(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			group := startGroup(t, memberCount)
			group.CreateAccount("alice.test", hostURL)
			relay := group.startCopy()
			requireNoError(t, relay.Stop())
			group.eraseDisks()
			location, _ := archivetest.NewFaultyLocation()
			for _, member := range group.members {
				member.Config.Archive = location
			}
			group.config.RelayURLs = []string{relay.URL}
			group.startMembers()
			group.waitUntilReady()
			relay.Start()
			daemontest.WaitUntil(t, "the directory reports the relay's log", func() error {
				if err := group.Service.Ready(); !strings.Contains(fmt.Sprint(err), "has a signed log") {
					return fmt.Errorf("Ready() = %v", err)
				}
				return nil
			})
			log := logarchive.New(location.OpenService("directory", group.URL, ""), logarchive.Options{}, time.Now)
			if _, err := log.ReadManifest(t.Context()); !errors.Is(err, archive.ErrNotFound) {
				t.Fatalf("ReadManifest: error = %v, expected archive.ErrNotFound", err)
			}
			requireNoError(t, relay.Stop())
			relay.Config.DataDir = t.TempDir() // As in a new network.
			relay.Start()
			requireEpoch(t, group.CreateAccount("bob.test", hostURL), relay)
			_, err := log.ReadManifest(t.Context())
			requireNoError(t, err)
		})
	}
}

func TestDirectoryKeepsWaitingForWhatARestoreToATimeHasGivenUp(t *testing.T) {
	t.Parallel()
	group, _ := startArchivedGroup(t, 1)
	relay := group.startCopy()
	group.CreateAccount("alice.test", hostURL)
	at := time.Now()
	time.Sleep(time.Millisecond) // The log has microseconds.
	requireEpoch(t, group.CreateAccount("bob.test", hostURL), relay)
	requireNoError(t, relay.Stop())
	group.config.RelayURLs = []string{relay.URL}
	log := logarchive.New(group.Config.Archive.OpenService("directory", group.URL, ""), logarchive.Options{}, time.Now)
	for _, at := range []time.Time{at, {}} {
		group.eraseDisks()
		_, err := replication.RestoreArchive(t.Context(), vfs.Default, group.Config.DataDir, "directory", log, at)
		requireNoError(t, err)
		group.startMembers()
		group.requireRecovering(relay.URL)
	}
}
