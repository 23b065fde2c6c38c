package directory_test

import (
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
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
