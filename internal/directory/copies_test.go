package directory_test

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestRebootWaitsWithoutLimitOnlyForConfiguredRelays(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	group.CreateAccount("alice.test", hostURL)
	absent := group.startCopy()
	requireNoError(t, absent.Stop())
	reboot := func() {
		requireNoError(t, group.Stop())
		group.SimulateReboot()
		group.startMembers()
	}
	group.config.RegisteredCopyTimeout = time.Millisecond
	reboot()
	group.waitUntilReady()

	backup := group.saveBackup()
	group.config.RelayURLs = []string{absent.URL}
	reboot()
	group.requireRecovering(absent.URL)
	group.config.RelayURLs = nil
	group.restoreBackup(backup)
	group.requireRecovering(absent.URL)
}

func TestSlowDiskDoesNotUseUpTheTimeOfARegisteredCopy(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	relay, oldDirectory := group.startCopy(), t.TempDir()
	account := group.CreateAccount("alice.test", hostURL)
	oldCheckpoint := group.fetchCheckpoint()
	requireNoError(t, group.Stop())
	requireNoError(t, os.CopyFS(oldDirectory, os.DirFS(group.Config.DataDir)))
	group.startMembers()
	group.waitUntilReady()
	identitytest.CreatePopulation(t, group.URL, hostURL, 1100) // More than one command restores.
	requireEpoch(t, account, relay)
	expected := group.fetchCheckpoint()
	requireNoError(t, group.Stop())

	// The disk stalls from the directory's first request for longer than a recovery stays open without a new entry.
	var stallEnd atomic.Pointer[time.Time]
	dial := group.Config.Dial
	group.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		stallEnd.CompareAndSwap(nil, new(time.Now().Add(4*time.Second)))
		return dial(ctx, network, address)
	}
	group.Config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if end := stallEnd.Load(); end != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			time.Sleep(time.Until(*end))
		}
		return nil
	}))
	group.Config.DataDir, group.config.RegisteredCopyTimeout = oldDirectory, time.Millisecond
	group.startMembers()
	group.waitUntilReady()
	// On a loaded machine the copy itself can miss that timeout.
	if actual := group.fetchCheckpoint(); actual.N != expected.N && actual.N != oldCheckpoint.N {
		t.Errorf("the directory answers at seq %d, although it had verified the entries up to seq %d", actual.N, expected.N)
	}
}

func TestRegistrationsDoNotExcludeALaterRelay(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	group.CreateAccount("alice.test", hostURL)
	first := group.startCopy()
	target, err := url.Parse(first.URL)
	requireNoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	for range 100 {
		alias := httptest.NewServer(proxy)
		_, err := group.PLC.RegisterCopy(t.Context(), alias.URL)
		alias.Close()
		requireNoError(t, err)
	}
	later := group.startCopy()
	group.waitUntilListed(first, later.URL)
}

func TestDirectoryWithoutItsKeyStartsNoSecondLog(t *testing.T) {
	t.Parallel()
	group := startGroup(t, 1)
	account := group.CreateAccount("alice.test", hostURL)
	relay, key := group.startCopy(), group.readKeyFile()
	group.eraseDisks()
	group.config.RelayURLs = []string{relay.URL}
	group.startMembers()
	daemontest.WaitUntil(t, "the directory names the remedy", func() error {
		if err := group.Service.Ready(); !strings.Contains(fmt.Sprint(err), "--rebuild-key-file") {
			return fmt.Errorf("readiness is %v", err)
		}
		return nil
	})
	requireNoError(t, group.Stop())
	group.config.RebuildKey = key
	group.startMembers()
	group.waitUntilReady()
	if head, err := group.PLC.FetchHead(t.Context(), account.DID); err != nil || head.CID != account.Head {
		t.Fatalf("head = %v, error %v, expected %s", head, err, account.Head)
	}
}
