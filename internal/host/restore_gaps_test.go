package host_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/stream"
)

// waitForExport waits until the relay has the head, and every export that it needs.
func (f *restoreFixture) waitForExport(account *hosttest.Account, head hosttest.WriteResult) {
	f.Helper()
	f.waitForRelay(f.relay, account.DID, head.Commit.CID)
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.PendingGaps == 0 })
}

func (f *restoreFixture) moveAccount(source, destination *hosttest.Account) *hosttest.Account {
	f.Helper()
	f.check(errors.Join(f.submitMove(destination, f.signMove(source, destination)), f.call(destination.Client, activateAccount, nil)))
	return destination
}

func TestRestoreRecoversWritesWhoseKeyChangedBeforeTheRelayVerifiedThem(t *testing.T) {
	f := newRestoreFixture(t, 1)
	deactivated := f.host.CreateAccount("deactivated")
	f.waitForRelayCursor()
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	accounts := []*hosttest.Account{f.alice, deactivated, f.host.CreateAccount("created")}
	var heads []hosttest.WriteResult
	for _, account := range accounts {
		for range 2 {
			f.post(account)
			f.check(f.call(account.Client, hostapi.MethodRotateSigningKey, nil))
		}
		heads = append(heads, f.post(account))
	}
	f.check(f.call(deactivated.Client, deactivateAccount, object{}))
	f.relayInstance.Start()
	f.restore()
	f.expectStatus(deactivated.DID, hostapi.StatusDeactivated)
	f.check(f.call(deactivated.Client, activateAccount, nil))
	for index, account := range accounts {
		f.expectHead(account, heads[index])
		f.waitForRelay(f.relay, account.DID, f.post(account).Commit.CID)
	}
}

func TestRestoreRecoversWritesThatARelayReceivedAfterItAdoptedTheirHead(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	accounts := []*hosttest.Account{f.alice, f.host.CreateAccount("created")}
	var heads []hosttest.WriteResult
	for _, account := range accounts {
		f.post(account)
		f.check(f.call(account.Client, hostapi.MethodRotateSigningKey, nil))
		f.createItems(account, 0, 200) // A bulk commit.
		heads = append(heads, f.post(account))
	}
	var hasAdopted atomic.Bool
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodGetRepos) || strings.HasSuffix(r.URL.Path, stream.NSID) && !hasAdopted.Load() {
			xrpc.AbortResponse()
		}
	}))
	f.relayInstance.Start()
	for index, account := range accounts {
		f.waitForRelay(f.relay, account.DID, heads[index].Commit.CID)
	}
	hasAdopted.Store(true)
	f.restore()
	for index, account := range accounts {
		f.expectHead(account, heads[index])
	}
}

func TestRestoreRecoversWritesThatAStalledStreamNeverDelivered(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.saveBackup()
	f.isStreamStalled.Store(true)
	f.check(f.relayInstance.Stop())
	f.check(f.call(f.alice.Client, deactivateAccount, object{})) // The rotation's head is then in the stream only.
	f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.createItems(f.alice, 0, 3000) // The export has several chunks.
	last := f.post(f.alice)
	f.relayInstance.Start()
	f.waitForExport(f.alice, last)
	f.replaceDisksAtOnce()
	f.isStreamStalled.Store(false)
	f.cluster.Start()
	f.expectHead(f.alice, last)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
}

func TestRestoreRecoversAccountsThatMovedHereOrBack(t *testing.T) {
	f := newRestoreFixture(t, 1)
	otherHost := hosttest.Start(t, f.directory.URL)
	incoming, err := otherHost.OpenSession(t.Context(), createAccount, "", object{"handle": otherHost.FormatHandle("bob"), "password": testPassword})
	f.check(err)
	returning, err := f.signUp(object{"handle": f.host.FormatHandle("carol"), "password": testPassword})
	f.check(err)
	f.post(incoming)
	f.waitForRelay(f.relay, returning.DID, f.post(returning).Commit.CID)
	f.saveBackup()
	away := f.moveAccount(returning, f.createIncomingAccount(returning, otherHost))
	f.post(away)
	accounts := []*hosttest.Account{f.moveAccount(away, returning), f.moveAccount(incoming, f.createIncomingAccount(incoming, f.host))}
	var heads []hosttest.WriteResult
	for _, account := range accounts {
		f.waitForExport(account, f.post(account))
		heads = append(heads, f.post(account))
	}
	f.check(f.call(returning.Client, deactivateAccount, object{}))
	daemontest.WaitUntil(t, "only the host can read the inactive account's export", func() error {
		return f.relay.GetRecoveryData(t.Context(), hostapi.RecoveryRange{DID: returning.DID}, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
			if header.Error != hostapi.ErrorInactive {
				return fmt.Errorf("header = %+v", header)
			}
			return nil
		}, func(hostapi.SectionHeader, *hostapi.SectionReader) error { return nil })
	})
	f.restore()
	f.expectStatus(returning.DID, hostapi.StatusDeactivated)
	f.check(f.call(returning.Client, activateAccount, nil))
	for index, account := range accounts {
		f.expectHead(account, heads[index])
		f.post(account)
	}
}

// The relay has no export, but its stream has the other host's commits, and this host's commits name them.
func TestRestoreRecoversAnArrivalFromTheCommitsOfItsPreviousHost(t *testing.T) {
	f := newRestoreFixture(t, 1)
	otherHost := hosttest.Start(t, f.directory.URL, func(h *hosttest.Host) { h.HostConfig.RelayURLs = []string{f.relayInstance.URL} })
	f.beforeHostRequest.Store(new(func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodGetRepos) {
			xrpc.AbortResponse()
		}
	}))
	writePosts := func(account *hosttest.Account) (last hosttest.WriteResult) {
		for range 2 {
			last = f.post(account)
			f.waitForRelay(f.relay, account.DID, last.Commit.CID)
		}
		return last
	}
	signUp := func(h *hosttest.Host, name string) *hosttest.Account {
		account, err := h.OpenSession(t.Context(), createAccount, "", object{"handle": h.FormatHandle(name), "password": testPassword})
		f.check(err)
		writePosts(account)
		return account
	}
	returning := signUp(f.host, "carol")
	f.saveBackup()
	away := f.moveAccount(returning, f.createIncomingAccount(returning, otherHost))
	writePosts(away)
	incoming := signUp(otherHost, "bob")
	accounts := []*hosttest.Account{f.moveAccount(away, returning), f.moveAccount(incoming, f.createIncomingAccount(incoming, f.host))}
	heads := []hosttest.WriteResult{writePosts(accounts[0]), writePosts(accounts[1])}
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		isRefused := strings.HasSuffix(r.URL.Path, hostapi.MethodGetRecoveryData)
		if isRefused {
			http.NotFound(w, r)
		}
		return isRefused
	}))
	f.restore()
	for index, account := range accounts {
		f.expectStatus(account.DID, "")
		f.expectHead(account, heads[index])
		f.waitForRelay(f.relay, account.DID, f.post(account).Commit.CID)
	}
}

func TestRestoreFencesAnAccountWhoseExportIsForgedOrIncomplete(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	saved := []hosttest.WriteResult{f.post(f.alice), f.post(bob)}
	f.saveBackup()
	f.post(f.alice)
	f.post(bob)
	forged := repotest.New(f.alice.DID, signing.GenerateK256())
	forged.Apply(repotest.Put(testCollection+"/forged", object{}))
	complete := f.export(bob)
	archives := map[ids.DID][]byte{f.alice.DID: forged.Export(), bob.DID: complete[:len(complete)-1]}
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		switch strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix) {
		case stream.NSID:
			http.Error(w, `{"error": "MethodNotImplemented"}`, http.StatusNotImplemented)
		case hostapi.MethodGetRecoveryData:
			var header hostapi.SectionHeader
			_ = xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &header)
			output := hostapi.NewSectionWriter(w)
			for range 2 {
				_ = output.BeginSection(header)
				_, _ = output.Write(archives[header.DID])
				_ = errors.Join(output.EndSection(), output.Flush())
			}
		default:
			return false
		}
		return true
	}))
	f.restore()
	for index, account := range []*hosttest.Account{f.alice, bob} {
		f.expectHead(account, saved[index])
		f.expectError(f.tryPost(account), "AccountMigrated")
	}
}

func TestActivationOfAnInactiveAccountDoesNotGiveUpLostCommitsSilently(t *testing.T) {
	f := newRestoreFixture(t, 1)
	returning, err := f.signUp(object{"handle": f.host.FormatHandle("bob"), "password": testPassword})
	f.check(err)
	f.waitForRelay(f.relay, returning.DID, f.post(returning).Commit.CID)
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	away := f.moveAccount(returning, f.createIncomingAccount(returning, hosttest.Start(t, f.directory.URL)))
	f.post(away)
	f.post(f.moveAccount(away, returning))
	archive := f.export(returning)
	f.check(f.call(returning.Client, deactivateAccount, object{}))
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		isWithheld := strings.HasSuffix(r.URL.Path, hostapi.MethodGetRecoveryData)
		if isWithheld {
			xrpc.WriteError(w, xrpc.NotImplemented(r.URL.Path))
		}
		return isWithheld
	}))
	f.relayInstance.Start()
	f.restore()
	if status := f.query(returning.Client, "com.atproto.server.checkAccountStatus", nil); status["lacksCommits"] != true {
		t.Errorf("status = %v, expected lacksCommits", status)
	}
	f.expectError(f.call(returning.Client, activateAccount, nil), "RepoBehind")
	f.check(errors.Join(f.importArchive(returning, archive), f.call(returning.Client, activateAccount, nil)))
	if _, records := f.verifyExport(returning); len(records) != 3 {
		t.Errorf("the repository has %d records, expected 3", len(records))
	}
}

// The identity changes before the relay verifies the commit, and the host is lost before its next seal.
func TestRestoreRecoversSkippedCommitsAboveTheRelaysHead(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob, rotationKey := f.signUpWithKey("bob")
	f.waitForRelay(f.relay, bob.DID, f.post(bob).Commit.CID)
	f.saveBackup()
	f.check(f.relayInstance.Stop())
	last := f.post(bob)
	f.publishSigningKey(bob.DID, signing.GenerateK256(), rotationKey)
	f.relayInstance.Start()
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) && xrpc.WriteJSON(w, hostapi.SealList{Seals: []hostapi.ListedSeal{}}) == nil
	}))
	f.restore()
	if actual := f.host.Service.GetBackend().Store.GetRepo(bob.DID).Rev; actual != last.Commit.Rev {
		t.Fatalf("rev = %s, expected %s", actual, last.Commit.Rev)
	}
}
