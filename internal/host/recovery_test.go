package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/replication"
)

// startRelayGateway returns the URL of a proxy that fails until isReachable is set.
func (f *fixture) startRelayGateway(relayClient hostapi.Client, isReachable *atomic.Bool) string {
	relayURL, err := url.Parse(relayClient.XRPC.BaseURL)
	f.check(err)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !isReachable.Load() {
			xrpc.AbortResponse()
		}
		httputil.NewSingleHostReverseProxy(relayURL).ServeHTTP(w, r)
	}))
	f.Cleanup(gateway.Close)
	return gateway.URL
}

// attachRelayThroughGateway is attachRelay with startRelayGateway, which starts reachable.
func (f *fixture) attachRelayThroughGateway() (relayClient hostapi.Client, isReachable *atomic.Bool) {
	relayClient, isReachable = f.startRelay(), new(atomic.Bool)
	isReachable.Store(true)
	f.restartWith(func() { f.host.HostConfig.RelayURLs = []string{f.startRelayGateway(relayClient, isReachable)} })
	return relayClient, isReachable
}

// waitForRecoveryError fails if the host becomes ready first.
func (f *fixture) waitForRecoveryError(expected string) {
	f.Helper()
	daemontest.WaitUntil(f, "the host says what it waits for", func() error {
		err := f.host.Service.Ready()
		if err == nil {
			f.Fatalf("the host is ready, expected that it reports %q", expected)
		}
		if strings.Contains(err.Error(), expected) {
			return nil
		}
		return err
	})
}

// startMockRelay returns the URL of a standard relay without a stream, which answers the methods in responses.
func (f *fixture) startMockRelay(responses map[string]func(*http.Request) any) string {
	router := xrpc.NewRouter(f.host.Node.Logger)
	for nsid, respond := range responses {
		router.Query(nsid, func(w http.ResponseWriter, r *http.Request) error { return xrpc.WriteJSON(w, respond(r)) })
	}
	server := httptest.NewServer(router)
	f.Cleanup(server.Close)
	return server.URL
}

func (f *fixture) rebootWithRelays(relayURLs ...string) {
	f.Helper()
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	f.host.HostConfig.RelayURLs = relayURLs
	f.host.Start()
}

func TestHostOnAnOldDiskWaitsForEveryRelay(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	completeRelay := f.attachRelay()
	f.waitForRelay(completeRelay, f.alice.DID, f.post(f.alice).Commit.CID)
	oldDisk, lost := f.cloneDisk(vfs.CrashCloneCfg{}), f.post(f.alice)
	f.waitForRelay(completeRelay, f.alice.DID, lost.Commit.CID)
	var isReachable atomic.Bool
	gatewayURL := f.startRelayGateway(completeRelay, &isReachable)
	f.check(f.host.Stop())
	f.host.Config.FS, f.host.HostConfig.RelayURLs = oldDisk, []string{f.startRelay().XRPC.BaseURL, gatewayURL}
	f.host.Start()
	f.waitForRecoveryError(gatewayURL)
	isReachable.Store(true)
	f.host.WaitUntilReady()
	if head, _ := f.verifyExport(f.alice); head.CID != lost.Commit.CID {
		t.Errorf("the head has revision %s, expected %s", head.Commit.Rev, lost.Commit.Rev)
	}
}

func TestForkIsCountedAfterTheRelayHasAdoptedTheNewHistory(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	relayClient, isReachable := f.attachRelayThroughGateway()
	f.waitForRelay(relayClient, f.alice.DID, f.post(f.alice).Commit.CID)
	oldDisk := f.cloneDisk(vfs.CrashCloneCfg{})
	f.waitForRelay(relayClient, f.alice.DID, f.post(f.alice).Commit.CID)
	isReachable.Store(false)
	f.restartWith(func() { f.host.Config.FS, f.host.HostConfig.RelayURLs = oldDisk, nil })
	f.waitForRelay(relayClient, f.alice.DID, f.post(f.alice).Commit.CID)
	isReachable.Store(true)
	daemontest.WaitUntil(t, "the fork is counted", func() error {
		response := httptest.NewRecorder()
		f.host.Node.Router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if !strings.Contains(response.Body.String(), "host_forks_total 1\n") {
			return errors.New("host_forks_total is not 1")
		}
		return nil
	})
}

func TestUnsignedClaimOfARelayFencesNoAccount(t *testing.T) {
	f := newFixture(t)
	f.rebootWithRelays(f.startMockRelay(map[string]func(*http.Request) any{
		"com.atproto.sync.getHostStatus": func(*http.Request) any { return object{"seq": time.Now().UnixMicro()} },
		"com.atproto.sync.getRepoStatus": func(*http.Request) any {
			return object{"did": f.alice.DID, "active": true, "rev": ids.NewTID(time.Now(), 0)}
		},
	}))
	f.host.WaitUntilReady()
	f.post(f.alice)
}

func TestRebootedHostDoesNotWaitForEventsThatItHas(t *testing.T) {
	f := newFixture(t)
	lastSeq := f.readLastSeq()
	f.rebootWithRelays(f.startMockRelay(map[string]func(*http.Request) any{
		"com.atproto.sync.getHostStatus": func(*http.Request) any { return object{"seq": lastSeq, "pendingBytes": 1000} },
		"com.atproto.sync.getRepoStatus": func(*http.Request) any { return object{"did": f.alice.DID, "active": true} },
	}))
	f.host.WaitUntilReady()
}

func TestRestoredHostWaitsForARelayThatStillReadsTheFormerStream(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.replaceDisks()
	var seq atomic.Int64
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "getHostStatus") && xrpc.WriteJSON(w, object{"status": "active", "seq": seq.Add(1)}) == nil
	}))
	f.host.Start()
	f.waitForRecoveryError("former process")
	f.intercept.Store(nil)
	f.host.WaitUntilReady()
}

// The relay always has two requests open, and a new one replaces the older at each of its responses.
func TestRecoveryDoesNotWaitForARequestThatBeganAfterItsStart(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.check(f.host.Stop())
	f.host.SimulateReboot()
	var responseCount, drainCount atomic.Int64
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "getHostStatus") {
			return false
		}
		endedCount := responseCount.Add(1)
		if text := r.URL.Query().Get("drain"); text != "" {
			if count, err := strconv.ParseInt(text, 10, 64); err != nil || count > endedCount {
				w.WriteHeader(http.StatusServiceUnavailable)
				return true
			}
			drainCount.Add(1)
		}
		return xrpc.WriteJSON(w, object{"status": "offline", "exchangeCount": endedCount + 2}) == nil
	}))
	if f.cluster.Start(); drainCount.Load() == 0 {
		t.Error("the host is ready, and the relay has not drained")
	}
}

func TestHostOnAnOldDiskDoesNotRelyOnARelayThatIsBehindABan(t *testing.T) {
	for name, status := range map[string]object{"unknown": {"status": "unknown"}, "empty": {"status": "offline"}, "behind": {"status": "offline", "seq": 1}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			startRelay := func(status object) string {
				return f.startMockRelay(map[string]func(*http.Request) any{
					"com.atproto.sync.getHostStatus": func(*http.Request) any { return status },
					"com.atproto.sync.getRepoStatus": func(*http.Request) any { return object{"did": f.alice.DID, "active": true} },
				})
			}
			f.rebootWithRelays(startRelay(object{"status": "banned", "seq": f.readLastSeq() + 1}), startRelay(status))
			f.waitForRecoveryError("banned")
		})
	}
}

// withholdCommits makes the relay return only heads.
func (f *restoreFixture) withholdCommits() {
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		isWithheld := strings.HasSuffix(r.URL.Path, "subscribeRepos")
		if isWithheld {
			xrpc.WriteError(w, xrpc.NotImplemented(r.URL.Path))
		}
		return isWithheld
	}))
}

func TestRepositoryThatLacksCommitsIsNeitherServedNorMoved(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob, _ := f.signUpWithKey("bob")
	destination := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	f.saveBackup()
	carol := f.host.CreateAccount("carol")
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
	f.waitForRelay(f.relay, carol.DID, f.post(carol).Commit.CID)
	f.withholdCommits()
	f.restore(bob, carol)
	f.expectStatus(bob.DID, "desynchronized")
	_, err := f.host.API.GetLatestCommit(t.Context(), bob.DID)
	f.expectError(err, "RepoDesynchronized")
	input := f.query(destination.Client, getCredentials, nil)
	input["token"] = testPassword
	f.expectError(f.call(bob.Client, "com.atproto.identity.signPlcOperation", input), "RepoBehind")
	if status := f.query(carol.Client, "com.atproto.server.checkAccountStatus", nil); status["lacksCommits"] != true {
		t.Errorf("an account of which no commit was recovered has the status %v", status)
	}
	f.check(f.call(bob.Client, activateAccount, nil))
	f.expectStatus(bob.DID, "")
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
}

func TestFormerDiskDoesNotServeAfterARestore(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	formerDirectory := f.host.Config.DataDir
	f.restore()
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.waitForRelayCursor()
	f.check(f.host.Stop())
	f.host.Config.DataDir = formerDirectory
	f.host.SimulateReboot()
	f.host.Start()
	f.waitForRecoveryError("restored elsewhere")
	_ = f.host.Stop() // It has ended with that error.
}

func TestHostRenewsItsCrawlRequestWhenTheRelayHasForgottenIt(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.check(f.relayInstance.Stop())
	f.relayInstance.Config.DataDir = t.TempDir()
	f.relayInstance.Start()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
}

func TestHostThatWentBackSignsAboveWhatAConsumerHasSeen(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	oldDisk, lost := f.cloneDisk(vfs.CrashCloneCfg{}), f.post(f.alice)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.restartWith(func() { f.host.Config.FS = oldDisk })
	f.listChanges(cursor, 0, ids.AllSlots)
	daemontest.WaitUntil(t, "the head is above the lost commit", func() error {
		if head, _ := f.parseExport(bytes.NewReader(f.export(f.alice))); head.Commit.Rev <= lost.Commit.Rev {
			return fmt.Errorf("the revision is %s", head.Commit.Rev)
		}
		return nil
	})
}

func TestRestoreIgnoresTheStatusOfAnAccountThatLeftMeanwhile(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob, rotationKey := f.signUpWithKey("bob")
	otherHost := hosttest.Start(t, f.directory.URL, func(h *hosttest.Host) { h.HostConfig.RelayURLs = []string{f.relayInstance.URL} })
	moved := f.createIncomingAccount(bob, otherHost)
	f.check(f.importArchive(moved, f.export(bob)))
	f.saveBackup()
	f.replaceDisks()
	f.moveWithOwnKey(moved, rotationKey)
	f.check(f.call(moved.Client, activateAccount, object{"skipPreviousHost": true}))
	f.waitForRelay(f.relay, bob.DID, f.post(moved).Commit.CID)
	f.check(f.call(moved.Client, deactivateAccount, nil))
	daemontest.WaitUntil(t, "the relay has the deactivation", func() error {
		if status, err := f.relay.GetRepoStatus(t.Context(), bob.DID); status.Status != hostapi.StatusDeactivated {
			return fmt.Errorf("status = %+v, error = %v", status, err)
		}
		return nil
	})
	f.startRestored()
	if account := f.host.Service.GetBackend().Store.GetRepo(bob.DID); account.IsDeactivated() || !account.HasDeparted() {
		t.Errorf("the former copy is %+v, expected a departure without the other host's deactivation", account.Account)
	}
	f.post(f.alice)
}

func TestRestoredHostTakesAHandleThatOnlyTheDirectoryHas(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	handle := f.host.FormatHandle("renamed")
	f.check(f.call(f.alice.Client, "com.atproto.identity.updateHandle", object{"handle": handle}))
	f.replaceDisksAtOnce()
	f.relayInstance.Start()
	f.startRestored()
	if actual := f.query(f.alice.Client, "com.atproto.server.getSession", nil)["handle"]; actual != handle {
		t.Errorf("the host has the handle %s, and the directory %s", actual, handle)
	}
}

func TestRelayDoesNotDemoteAHostForTheEventsThatItsRestorePublishesAgain(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	for range 12 {
		f.check(f.call(f.alice.Client, deactivateAccount, object{}))
		f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
		f.check(f.call(f.alice.Client, activateAccount, nil))
		f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	}
	f.restore()
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.waitForRelayStatus(func(status relay.HostStatus) bool {
		if status.Status == "throttled" {
			t.Fatalf("status = %+v", status)
		}
		return true
	})
}

func TestRebootedHostWaitsForARelaysPendingAnswerOnlyIfItsDiskLacksThat(t *testing.T) {
	for name, isDiskOld := range map[string]bool{"current": false, "old": true} {
		t.Run(name, func(t *testing.T) {
			f := newRestoreFixture(t, 1)
			f.waitForRelayCursor()
			f.check(f.relayInstance.Stop())
			oldDirectory := t.TempDir()
			f.restartWith(func() { f.check(os.CopyFS(oldDirectory, os.DirFS(f.host.Config.DataDir))) })
			f.post(f.alice)
			stopDirectory := sync.OnceFunc(func() { _ = f.directory.Stop() })
			f.beforeHostRequest.Store(new(func(r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "subscribeRepos") {
					xrpc.AbortResponse()
				} else if strings.HasSuffix(r.URL.Path, hostapi.MethodGetHeads) || strings.HasSuffix(r.URL.Path, hostapi.MethodGetCommits) {
					stopDirectory()
				}
			}))
			f.relayInstance.Start()
			f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingRev != 0 })
			f.check(f.host.Stop())
			if f.host.SimulateReboot(); !isDiskOld {
				f.cluster.Start()
				return
			}
			f.host.Config.DataDir = oldDirectory
			f.host.Start()
			f.waitForRecoveryError("has not verified")
		})
	}
}

func TestRestoredHostTakesPublishedHandlesThatOtherAccountsHaveReleased(t *testing.T) {
	f := newRestoreFixture(t, 1)
	var accounts []*hosttest.Account
	for index := range 12 {
		accounts = append(accounts, f.host.CreateAccount(fmt.Sprint("user", index+1)))
	}
	f.waitForRelayCursor()
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	for index, account := range accounts { // Each takes the handle of the one before.
		account.Handle = f.host.FormatHandle(fmt.Sprint("user", index))
		f.check(f.call(account.Client, "com.atproto.identity.updateHandle", object{"handle": account.Handle}))
	}
	f.replaceDisksAtOnce()
	f.relayInstance.Start()
	f.startRestored(accounts...)
	for _, account := range accounts {
		if actual := f.query(account.Client, "com.atproto.server.getSession", nil)["handle"]; actual != account.Handle {
			t.Errorf("the host has the handle %s, and the directory %s", actual, account.Handle)
		}
	}
}

func TestRestoredHostTakesPublishedHandlesThatAccountsHaveExchanged(t *testing.T) {
	f := newRestoreFixture(t, 1)
	var cycles [2][]*hosttest.Account
	for index := range 5 {
		cycles[index%2] = append(cycles[index%2], f.host.CreateAccount(fmt.Sprint("user", index)))
	}
	f.waitForRelayCursor()
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	updateHandle := func(account *hosttest.Account, handle string) (released string) {
		f.check(f.call(account.Client, "com.atproto.identity.updateHandle", object{"handle": handle}))
		released, account.Handle = account.Handle, handle
		return released
	}
	for _, cycle := range cycles {
		handle := f.host.FormatHandle("temporary")
		for _, account := range cycle {
			handle = updateHandle(account, handle)
		}
		updateHandle(cycle[0], handle)
	}
	f.replaceDisksAtOnce()
	f.relayInstance.Start()
	f.startRestored(append(cycles[0], cycles[1]...)...)
	for _, account := range append(cycles[0], cycles[1]...) {
		if actual := f.query(account.Client, "com.atproto.server.getSession", nil)["handle"]; actual != account.Handle {
			t.Errorf("the host has the handle %s, and the directory %s", actual, account.Handle)
		}
	}
}

func (f *fixture) renameAlice() {
	f.Helper()
	f.alice.Handle = f.host.FormatHandle("renamed")
	f.check(f.call(f.alice.Client, "com.atproto.identity.updateHandle", object{"handle": f.alice.Handle}))
}

// The directory fails after the account's reconciliation, which precedes the adoption of its handle.
func TestInterruptedRecoveryStillTakesAPublishedHandle(t *testing.T) {
	f := newFixture(t)
	directoryURL, err := url.Parse(f.directory.URL)
	f.check(err)
	var resolutionCount atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, string(f.alice.DID)) && resolutionCount.Add(1) > 1 {
			xrpc.AbortResponse()
		}
		httputil.NewSingleHostReverseProxy(directoryURL).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	backup, err := f.download(f.host.NewAdminClient(), replication.GetBackupNSID, nil)
	f.check(err)
	f.renameAlice()
	f.check(f.host.Stop())
	f.host.Config.DataDir, f.host.HostConfig.DirectoryURL = t.TempDir(), proxy.URL
	_, err = replication.Restore(t.Context(), vfs.Default, f.host.Config.DataDir, bytes.NewReader(backup))
	f.check(err)
	f.host.Start()
	f.waitForRecoveryError("following the directory")
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = f.directory.URL })
	if actual := f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).Handle; actual != f.alice.Handle {
		t.Errorf("the host has the handle %s, and the directory %s", actual, f.alice.Handle)
	}
}
