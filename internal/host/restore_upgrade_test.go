package host_test

import (
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/store"
)

// simulateRelayUpgrade restarts the relay without the keys that an earlier release lacks, given as one byte for each prefix.
func (f *restoreFixture) simulateRelayUpgrade(prefixes string) {
	f.Helper()
	f.restartRelayWithoutKeys(prefixes)
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "active" && status.PendingGaps == 0 })
}

func (f *restoreFixture) restartRelayWithoutKeys(prefixes string) {
	f.Helper()
	f.check(f.relayInstance.Stop())
	db, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(f.relayInstance.Config.DataDir, "store"), Logger: slog.Default(), CacheBytes: 1 << 20})
	f.check(err)
	for _, prefix := range []byte(prefixes) {
		f.check(db.DeleteRange([]byte{prefix}, []byte{prefix + 1}, pebble.Sync))
	}
	f.check(db.Close())
	f.relayInstance.Start()
}

func TestUpgradedRelayProvesAHeadThatItStoredEarlier(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.waitForRelayCursor()
	f.simulateRelayUpgrade("kdB")
	f.withholdCommits()
	f.restore()
	f.expectStatus(f.alice.DID, hostapi.StatusDesynchronized)
}

// A host of format 2 issues the first seal of a former copy at its upgrade, after the relay's backfill.
func TestRelayKeepsTheFirstSealOfAFormerCopy(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword})
	f.signInAlice()
	f.saveBackup()
	f.moveAccount(f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL)))
	f.waitForRelayCursor()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.AccountCount == 0 })
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) {
			r.URL.RawQuery = "cursor=" + string(f.alice.DID) // The list is empty.
		}
	}))
	f.simulateRelayUpgrade("kdBe")
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.waitForRelayCursor()
	f.restore()
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
}

// Only the lost host had the signed commit of the relay's head.
func TestHostLostBeforeAnUpgradedRelayReachesItDoesNotFork(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForExport(f.alice, f.post(f.alice))
	f.saveBackup()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.replaceDisks()
	f.restartRelayWithoutKeys("kdB")
	f.withholdCommits()
	f.cluster.Start()
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.expectStatus(f.alice.DID, hostapi.StatusDesynchronized)
}
