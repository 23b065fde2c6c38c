package host_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const updateHandleMethod = "com.atproto.identity.updateHandle"

// startDirectoryGateway returns the URL of a proxy that forwards each request for which intercept returns false.
func (f *fixture) startDirectoryGateway(intercept func(http.ResponseWriter, *http.Request) bool) string {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !intercept(w, r) {
			f.directory.Node.Router.ServeHTTP(w, r)
		}
	}))
	f.Cleanup(gateway.Close)
	return gateway.URL
}

// delayOperations refuses the host's operations until the returned function publishes the last of them.
func (f *fixture) delayOperations() (publish func()) {
	var isDelaying atomic.Bool
	var delayed atomic.Pointer[http.Request]
	gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPost || !isDelaying.Load() {
			return false
		}
		body, _ := io.ReadAll(r.Body) // The directory refuses a partial one.
		request := httptest.NewRequest(r.Method, r.URL.String(), bytes.NewReader(body))
		request.Header = r.Header.Clone()
		delayed.Store(request)
		xrpc.WriteError(w, xrpc.Unavailable("the request had no effect"))
		return true
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	isDelaying.Store(true)
	return func() {
		isDelaying.Store(false)
		f.directory.Node.Router.ServeHTTP(httptest.NewRecorder(), delayed.Load())
	}
}

func (f *fixture) expectUnconfirmed(err error) {
	f.Helper()
	if err == nil || strings.Contains(err.Error(), "no effect") {
		f.Errorf("error = %v, expected one that leaves the outcome open", err)
	}
}

func (f *fixture) waitForHandle(account *hosttest.Account, expected string) {
	f.Helper()
	daemontest.WaitUntil(f, "the host and the directory agree", func() error {
		stored, published := f.query(account.Client, "com.atproto.server.getSession", nil)["handle"], f.resolve(account.DID).Handle
		if stored != expected || published != expected {
			return fmt.Errorf("the host has %s and the directory %s, expected %s", stored, published, expected)
		}
		return nil
	})
}

func TestInterruptedHandleChangeConverges(t *testing.T) {
	for _, isTaken := range []bool{false, true} {
		t.Run(fmt.Sprint("taken=", isTaken), func(t *testing.T) {
			f := newFixture(t)
			publish, expected := f.delayOperations(), f.host.FormatHandle("alicia")
			f.expectUnconfirmed(f.call(f.alice.Client, updateHandleMethod, object{"handle": expected}))
			if isTaken { // An incoming account needs no operation.
				other := hosttest.Start(t, f.directory.URL).CreateAccount("bob")
				other.Handle, expected = expected, f.alice.Handle
				f.createIncomingAccount(other, f.host)
			}
			f.restartWith(publish)
			f.waitForHandle(f.alice, expected)
		})
	}
}

func TestRefusedKeyRotationBlocksNoWriteAndMayStillComplete(t *testing.T) {
	f := newFixture(t)
	publish, oldKey := f.delayOperations(), f.resolve(f.alice.DID).SigningKey
	f.expectUnconfirmed(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
	f.post(f.alice)
	f.restartWith(publish)
	daemontest.WaitUntil(t, "the head has the new key", func() error {
		head, _ := f.parseExport(bytes.NewReader(f.export(f.alice)))
		return head.Commit.Verify(f.resolve(f.alice.DID).SigningKey)
	})
	f.post(f.alice)
	if _, records := f.verifyExport(f.alice); len(records) != 2 || f.resolve(f.alice.DID).SigningKey == oldKey {
		t.Errorf("the repository has %d records, expected 2 under a new key", len(records))
	}
}

func TestDeposedLeaderPublishesNoOutdatedOperation(t *testing.T) {
	// readCount selects the request's last read of the identity before it signs.
	for method, readCount := range map[string]int64{updateHandleMethod: 2, hostapi.MethodRotateSigningKey: 3} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			f := &fixture{TB: t, directory: identitytest.Start(t)}
			var remainingReads atomic.Int64
			isHeld, isReleased := make(chan struct{}), make(chan struct{})
			cluster, members := startReplicatedHost(t, f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodGet && r.URL.Path != "/healthz" && !strings.HasPrefix(r.URL.Path, "/did") {
					xrpc.AbortResponse() // Only the request reads the identity.
				}
				if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/did") && remainingReads.Add(-1) == 0 {
					close(isHeld)
					<-isReleased
				}
				return false
			}))
			alice := members[0].CreateAccount("alice")
			first, second := object{"handle": members[0].FormatHandle("first")}, object{"handle": members[0].FormatHandle("second")}
			leader, followers := cluster.WaitForLeader()
			alice.Client.BaseURL = leader.URL
			remainingReads.Store(readCount)
			result := make(chan error)
			go func(client xrpc.Client) { result <- f.call(client, method, first) }(alice.Client)
			<-isHeld
			leader.Service.Drain(t.Context())
			alice.Client.BaseURL = followers[0].URL
			f.check(f.call(alice.Client, method, second))
			f.check(f.call(alice.Client, method, second))
			close(isReleased)
			<-result // It may run again on the new leader.
			f.post(alice)
			f.verifyExport(alice)
			if stored := f.query(alice.Client, "com.atproto.server.getSession", nil)["handle"]; stored != f.resolve(alice.DID).Handle {
				t.Errorf("the host has the handle %s, and the directory %s", stored, f.resolve(alice.DID).Handle)
			}
		})
	}
}

// publishUpdate changes an identity with the owner's key, without telling any host.
func (f *fixture) publishUpdate(account *hosttest.Account, rotationKey signing.PrivateKey, modify func(plc.Data) plc.Data) {
	f.Helper()
	last, err := f.directory.PLC.FetchHead(f.Context(), account.DID)
	f.check(err)
	operation, err := plc.NewUpdate(last.CID, modify(last.Data), rotationKey)
	f.check(err)
	f.check(f.directory.PLC.Submit(f.Context(), account.DID, operation))
}

func TestActivationReplacesASigningKeyThatTheHostHasLost(t *testing.T) {
	f := newFixture(t)
	bob, rotationKey := f.signUpWithKey("bob")
	f.publishUpdate(bob, rotationKey, func(data plc.Data) plc.Data { return data.WithSigningKey(signing.GenerateK256().Public()) })
	f.check(f.call(bob.Client, "com.atproto.identity.refreshIdentity", object{"identifier": bob.DID}))
	f.expectError(f.tryPost(bob), "AccountMigrated")
	f.check(f.call(bob.Client, activateAccount, nil))
	f.post(bob)
	f.verifyExport(bob)
}

func TestReassignedHandleCanBeClaimed(t *testing.T) {
	f := newFixture(t)
	otherHost := hosttest.Start(t, f.directory.URL)
	former := f.createIncomingAccount(f.alice, otherHost)
	f.check(f.call(f.alice.Client, updateHandleMethod, object{"handle": f.host.FormatHandle("renamed")}))
	f.createIncomingAccount(f.host.CreateAccount("alice"), otherHost)
	if handle := f.query(former.Client, "com.atproto.repo.describeRepo", url.Values{"repo": {string(former.DID)}})["handle"]; handle != "handle.invalid" {
		t.Errorf("the former holder has the handle %q, expected handle.invalid", handle)
	}
}

func TestKeepingTheHandleCancelsADelayedChange(t *testing.T) {
	f := newFixture(t)
	delayed := f.delayOperations()
	f.expectUnconfirmed(f.call(f.alice.Client, updateHandleMethod, object{"handle": f.host.FormatHandle("alicia")}))
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = f.directory.URL })
	f.check(f.call(f.alice.Client, updateHandleMethod, object{"handle": f.alice.Handle}))
	delayed()
	if published := f.resolve(f.alice.DID).Handle; published != f.alice.Handle {
		t.Errorf("the directory has the handle %s, expected %s", published, f.alice.Handle)
	}
}
