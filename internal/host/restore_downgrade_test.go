package host_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// startProxyWithoutSeals returns the URL of a relay as an earlier release sees it: with its cursor, and without readable seals.
// A host without that cursor would sign every head again once the relay subscribes.
func (f *fixture) startProxyWithoutSeals(relayURL string) string {
	target, err := url.Parse(relayURL)
	f.check(err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.Handle(xrpc.PathPrefix+hostapi.MethodListSeals, http.NotFoundHandler())
	proxy := httptest.NewServer(routes)
	f.Cleanup(proxy.Close)
	return proxy.URL
}

func (f *fixture) waitForRelayCopies(relayClient hostapi.Client) {
	f.Helper()
	daemontest.WaitUntil(f, "the relay has every seal and export", func() error {
		var status relay.HostStatus
		err := relayClient.XRPC.Query(f.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {f.host.URL}}, &status)
		if status.PendingGaps > 0 {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	})
}

func TestSecondUpgradeAppliesTheSealsThatARollbackIgnored(t *testing.T) {
	checkSecondUpgrade(t, false)
}

func TestSecondUpgradeKeepsARevivedAccountThatWritesDuringIt(t *testing.T) {
	checkSecondUpgrade(t, true)
}

func checkSecondUpgrade(t *testing.T, writesDuringUpgrade bool) {
	t.Parallel()
	const newPassword = "a later password"
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	relayURL := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL})
	}).URL
	isUpgraded := false
	var rollbackRelayURLs []string
	f.host = hosttest.Wrap(t, daemontest.Start(t, "host", func(node *daemon.Node) (*host.Host, error) {
		config := host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, CacheBytes: 16 << 20}
		if !isUpgraded {
			config.RelayURLs = rollbackRelayURLs
			return host.OpenInFormat2(node, config)
		}
		config.RelayURLs = []string{relayURL}
		return host.Open(node, config)
	}))
	f.alice, _ = f.signUpWithKey("alice")
	revived, _ := f.signUpWithKey("carol")
	deleted, _ := f.signUpWithKey("dave")
	backupDirectory := t.TempDir()
	f.restartWith(func() {
		f.check(os.CopyFS(backupDirectory, os.DirFS(f.host.Config.DataDir)))
		isUpgraded = true
	})
	relayClient := hostapi.NewClient(f.host.API.XRPC.HTTP, relayURL)
	bob := f.host.CreateAccount("bob")
	f.waitForRelay(relayClient, bob.DID, f.post(bob).Commit.CID)
	f.callAsAdministrator("deleteAccount", object{"did": revived.DID})
	f.callAsAdministrator("deleteAccount", object{"did": deleted.DID})
	f.check(f.call(f.alice.Client, changePassword, object{"password": testPassword, "newPassword": newPassword}))
	f.waitForRelay(relayClient, bob.DID, f.post(bob).Commit.CID)
	f.waitForRelayCopies(relayClient)
	f.restartWith(func() {
		f.host.SimulateReboot()
		f.host.Config.DataDir, isUpgraded = backupDirectory, false
		rollbackRelayURLs = []string{f.startProxyWithoutSeals(relayURL)}
	})
	last := f.post(revived)
	f.restartWith(func() { isUpgraded = true })
	daemontest.WaitUntil(t, "the password and the sign-up are recovered", func() error {
		if writesDuringUpgrade {
			last = f.post(revived)
		}
		if _, err := f.host.API.GetLatestCommit(t.Context(), bob.DID); err != nil {
			return err
		}
		return f.call(f.host.API.XRPC, "com.atproto.server.createSession", object{"identifier": f.alice.DID, "password": newPassword})
	})
	store := f.host.Service.GetBackend().Store
	daemontest.WaitUntil(t, "a new seal supersedes the deletion", func() error {
		sealedAt, err := store.ReadSealTime(revived.DID)
		if err == nil && sealedAt < last.Commit.Rev {
			return fmt.Errorf("sealedAt = %s, expected at least %s", sealedAt, last.Commit.Rev)
		}
		return err
	})
	f.expectHead(revived, last)
	f.expectStatus(deleted.DID, hostapi.StatusDeleted)
}

func TestCommitsAfterASupersededDeletionAreRecovered(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	relayURL := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL})
	}).URL
	isUpgraded := false
	var rollbackRelayURLs []string
	f.host = hosttest.Wrap(t, daemontest.Start(t, "host", func(node *daemon.Node) (*host.Host, error) {
		config := host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, CacheBytes: 16 << 20}
		if !isUpgraded {
			config.RelayURLs = rollbackRelayURLs
			return host.OpenInFormat2(node, config)
		}
		config.RelayURLs = []string{relayURL}
		return host.Open(node, config)
	}))
	f.alice, _ = f.signUpWithKey("alice")
	rollbackDirectory, backupDirectory := t.TempDir(), t.TempDir()
	f.restartWith(func() {
		f.check(os.CopyFS(rollbackDirectory, os.DirFS(f.host.Config.DataDir)))
		isUpgraded = true
	})
	relayClient := hostapi.NewClient(f.host.API.XRPC.HTTP, relayURL)
	bob := f.host.CreateAccount("bob")
	f.waitForRelay(relayClient, bob.DID, f.post(bob).Commit.CID)
	f.callAsAdministrator("deleteAccount", object{"did": f.alice.DID})
	f.waitForRelay(relayClient, bob.DID, f.post(bob).Commit.CID)
	f.waitForRelayCopies(relayClient)
	f.restartWith(func() {
		f.host.SimulateReboot()
		f.host.Config.DataDir, isUpgraded = rollbackDirectory, false
		rollbackRelayURLs = []string{f.startProxyWithoutSeals(relayURL)}
	})
	f.post(f.alice)
	f.restartWith(func() { f.check(os.CopyFS(backupDirectory, os.DirFS(f.host.Config.DataDir))) })
	last := f.post(f.alice)
	expectedCount := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).RecordCount
	f.waitForRelay(relayClient, f.alice.DID, last.Commit.CID)
	f.waitForRelayCopies(relayClient)
	f.restartWith(func() {
		f.host.SimulateReboot()
		f.host.Config.DataDir, isUpgraded = backupDirectory, true
	})
	daemontest.WaitUntil(t, "the sign-up is recovered", func() error {
		_, err := f.host.API.GetLatestCommit(t.Context(), bob.DID)
		return err
	})
	f.waitForMetadataDeletion("seal deferral")
	f.expectHead(f.alice, last)
	f.post(f.alice)
	if recordCount := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).RecordCount; recordCount != expectedCount+1 {
		t.Errorf("RecordCount = %d, expected %d", recordCount, expectedCount+1)
	}
}
