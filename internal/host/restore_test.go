package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/stream"
)

// restoreFixture is a host of one or more members, which reaches its relay through a proxy.
type restoreFixture struct {
	*fixture
	cluster *replicationtest.Cluster[*host.Host]
	relay   hostapi.Client
	// intercept, if set, reports whether it has answered a request in the relay's place.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
	backup    []byte
	// isRelayRemoved, otherRelayURLs and viewURL apply from the next start of the host.
	isRelayRemoved bool
	otherRelayURLs []string
	viewURL        string
	// store is the archive, or nil. storePath is the members' path to it.
	store     objectstore.Store
	storePath *objectstoretest.Faulty
	// archivesCommitsAsync is that of host.Config.
	archivesCommitsAsync bool

	relayInstance *daemontest.Instance[*relay.Relay]
	// isStreamStalled makes new subscriptions to the host deliver nothing.
	isStreamStalled atomic.Bool
	// beforeHostRequest, if set, runs before the host handles a request.
	beforeHostRequest atomic.Pointer[func(*http.Request)]
}

func newRestoreFixture(t *testing.T, memberCount int, options ...func(*restoreFixture)) *restoreFixture {
	t.Parallel()
	f := &restoreFixture{fixture: &fixture{TB: t, directory: identitytest.Start(t)}}
	f.relayInstance = daemontest.Start(f, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL})
	})
	f.relay = hostapi.NewClient(&http.Client{}, f.relayInstance.URL)
	relayURL, err := url.Parse(f.relay.XRPC.BaseURL)
	f.check(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if intercept := f.intercept.Load(); intercept == nil || !(*intercept)(w, r) {
			httputil.NewSingleHostReverseProxy(relayURL).ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	f.cluster = replicationtest.New(t, "host", memberCount, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		node.Router.AddResponseHeadersByRequest(func(_ http.Header, r *http.Request) {
			if hook := f.beforeHostRequest.Load(); hook != nil {
				(*hook)(r)
			}
			if f.isStreamStalled.Load() && strings.HasSuffix(r.URL.Path, stream.NSID) {
				<-node.Stopping
				xrpc.AbortResponse()
			}
		})
		config.Archive.PollInterval = archivePollInterval
		relayURLs := append([]string{proxy.URL}, f.otherRelayURLs...)
		if f.isRelayRemoved {
			relayURLs = relayURLs[1:]
		}
		return host.Open(node, host.Config{
			DirectoryURL: f.directory.URL, RelayURLs: relayURLs, OpenSignup: true, DisableRateLimits: true, CacheBytes: 32 << 20, Replication: config,
			ViewURL: f.viewURL, ArchivesCommitsAsync: f.archivesCommitsAsync,
		})
	})
	for _, option := range options {
		option(f)
	}
	f.cluster.Start()
	f.host = hosttest.Wrap(t, f.cluster.Members[memberCount-1])
	if !f.isRelayRemoved {
		f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Status == "active" })
	}
	f.alice = f.host.CreateAccount("alice")
	if !f.isRelayRemoved {
		f.waitForRelayCursor() // If a rotation overtook the sign-up, the relay would publish neither.
	}
	return f
}

func (f *restoreFixture) waitForRelayStatus(isExpected func(relay.HostStatus) bool) {
	f.Helper()
	daemontest.WaitUntil(f, "the relay follows the host", func() error {
		var status relay.HostStatus
		err := f.relay.XRPC.Query(f.Context(), "com.atproto.sync.getHostStatus", url.Values{"hostname": {netclient.Hostname(f.cluster.URL)}}, &status)
		if err == nil && !isExpected(status) {
			return fmt.Errorf("status = %+v", status)
		}
		return err
	})
}

// waitForRelayCursor returns the host's last seq once the relay has it.
func (f *restoreFixture) waitForRelayCursor() int64 {
	f.Helper()
	f.listChanges("", 1, ids.AllSlots) // A read makes this member current.
	lastSeq := f.readLastSeq()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Seq >= lastSeq && status.PendingBytes == 0 })
	return lastSeq
}

func (f *restoreFixture) saveBackup() {
	f.Helper()
	var err error
	f.backup, err = f.download(f.newAdminClient(f.host), replication.GetBackupNSID, nil)
	f.check(err)
}

// replaceDisks stops every member once the relay has all events, and leaves only the backup.
func (f *restoreFixture) replaceDisks() {
	f.Helper()
	f.waitForRelayCursor()
	f.replaceDisksAtOnce()
}

func (f *restoreFixture) replaceDisksAtOnce() {
	f.Helper()
	for _, member := range f.cluster.Members {
		f.check(member.Stop())
		member.Config.DataDir = f.TempDir()
	}
	_, err := replication.Restore(f.Context(), vfs.Default, f.cluster.Members[0].Config.DataDir, bytes.NewReader(f.backup))
	f.check(err)
}

// restore also gives alice and accounts a new session.
func (f *restoreFixture) restore(accounts ...*hosttest.Account) {
	f.Helper()
	f.replaceDisks()
	f.startRestored(accounts...)
}

func (f *restoreFixture) startRestored(accounts ...*hosttest.Account) {
	f.Helper()
	f.cluster.Start()
	f.resetPasswords(append(accounts, f.alice)...)
}

// resetPasswords has the administrator set testPassword, and replaces each account's session.
func (f *fixture) resetPasswords(accounts ...*hosttest.Account) {
	f.Helper()
	for _, account := range accounts {
		f.callAsAdministrator("updateAccountPassword", object{"did": account.DID, "password": testPassword})
		f.signInAgain(account)
	}
}

// signInAgain replaces the account's session with one of testPassword.
func (f *fixture) signInAgain(account *hosttest.Account) {
	f.Helper()
	session, err := f.signIn(string(account.DID), testPassword)
	f.check(err)
	account.AccessToken, account.RefreshToken, account.Client = session.AccessToken, session.RefreshToken, session.Client
}

func (f *fixture) rotateAlicesKey() {
	f.Helper()
	f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
}

func (f *restoreFixture) restartRelayWithoutKeys(prefixes string) {
	f.Helper()
	f.check(f.relayInstance.Stop())
	db, err := store.Open(store.Options{FS: vfs.Default, Dir: filepath.Join(f.relayInstance.Config.DataDir, "replica", "store"), Logger: slog.Default(), CacheBytes: 1 << 20})
	f.check(err)
	for _, prefix := range []byte(prefixes) {
		f.check(db.DeleteRange([]byte{prefix}, []byte{prefix + 1}, pebble.Sync))
	}
	f.check(errors.Join(db.Flush(), db.Close()))
	f.relayInstance.Start()
}

func (f *restoreFixture) expectPassword(valid string, invalid ...string) {
	f.Helper()
	if _, err := f.signIn(f.alice.Handle, valid); err != nil {
		f.Errorf("the password %q is refused: %v", valid, err)
	}
	for _, password := range invalid {
		if _, err := f.signIn(f.alice.Handle, password); err == nil {
			f.Errorf("the password %q signs in", password)
		}
	}
}

func (f *fixture) expectHead(account *hosttest.Account, expected hosttest.WriteResult) {
	f.Helper()
	if head, _ := f.verifyExport(account); head.CID != expected.Commit.CID {
		f.Errorf("%s has revision %s, expected %s", account.Handle, head.Commit.Rev, expected.Commit.Rev)
	}
}

func (f *fixture) callAsAdministrator(nsid string, input any) {
	f.Helper()
	f.check(f.call(f.newAdminClient(f.host), "com.atproto.admin."+nsid, input))
}

func TestRestoreRecoversMoreCommitsThanOneRequestReturns(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	var writers errgroup.Group
	writers.SetLimit(32)
	for range hostapi.MaxCommitsPerRepo + 1 {
		writers.Go(func() error {
			_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": []object{}})
			return err
		})
	}
	f.check(writers.Wait())
	last := f.post(f.alice)
	f.restore()
	f.expectHead(f.alice, last)
	if commitCount := len(f.verifyChain(f.readStream(f.host), f.alice.DID)); commitCount <= hostapi.MaxCommitsPerRepo {
		t.Errorf("the stream has %d commits, expected more than %d", commitCount, hostapi.MaxCommitsPerRepo)
	}
}

func TestRestoredGroupRecoversCommitsAndReusesNoSeq(t *testing.T) {
	f := newRestoreFixture(t, 3)
	f.saveBackup()
	savedSeq := f.waitForRelayCursor()
	lost := f.post(f.alice)
	lostSeq := f.waitForRelayCursor()
	f.restore()
	f.expectCommits([]cid.CID{lost.Commit.CID, f.post(f.alice).Commit.CID})
	for _, event := range f.readStream(f.host) {
		if summary, _ := firehose.Peek(event.Append(nil)); savedSeq < summary.Seq && summary.Seq <= lostSeq {
			t.Errorf("seq %d names a second event", summary.Seq)
		}
	}
}

func TestRestoreRecoversCommitsAfterARotationWhileDeactivated(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelay(f.relay, f.alice.DID, f.post(f.alice).Commit.CID)
	f.saveBackup()
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.check(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.post(f.alice)
	last := f.post(f.alice)
	events := f.readStream(f.host)
	if _, isSync := events[len(events)-3].(*firehose.Sync); !isSync {
		t.Errorf("the event before the posts is a %T, expected the #sync of the rotation", events[len(events)-3])
	}
	f.waitForRelay(f.relay, f.alice.DID, last.Commit.CID)
	f.restore()
	if head, records := f.verifyExport(f.alice); head.Commit.Prev != last.Commit.CID || len(records) != 3 { // The rotation is repeated.
		t.Errorf("the head follows %s and has %d records, expected %s and 3", head.Commit.Prev, len(records), last.Commit.CID)
	}
	f.post(f.alice)
}

func TestRestoredHostAnswersNothingWhileTheRelayFails(t *testing.T) {
	for _, nsid := range []string{"com.atproto.sync.getHostStatus", hostapi.MethodGetCommits, stream.NSID} {
		t.Run(nsid, func(t *testing.T) {
			f := newRestoreFixture(t, 3)
			f.saveBackup()
			lost := f.post(f.alice)
			f.replaceDisks()
			var refusalCount atomic.Int64
			f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
				isRefused := strings.HasSuffix(r.URL.Path, nsid)
				if isRefused {
					w.WriteHeader([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusForbidden, http.StatusOK}[refusalCount.Add(1)%4])
					_, _ = io.WriteString(w, "{}")
				}
				return isRefused
			}))
			for _, member := range f.cluster.Members {
				member.Start()
			}
			daemontest.WaitUntil(t, "the host has retried", func() error {
				for _, member := range f.cluster.Members {
					if member.Service.Ready() == nil {
						t.Fatalf("%s is ready after %d refusals", member.URL, refusalCount.Load())
					}
				}
				if refusalCount.Load() < 5 {
					return errors.New("too few requests")
				}
				return nil
			})
			f.intercept.Store(nil)
			f.host.WaitUntilReady()
			f.resetPasswords(f.alice)
			f.expectHead(f.alice, lost)
			f.post(f.alice)
		})
	}
}

func TestRestoreRecoversCommitsFromARelayWithoutExtensions(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	lost := f.post(f.alice)
	f.waitForRelay(f.relay, f.alice.DID, lost.Commit.CID)
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		isExtension := strings.Contains(r.URL.Path, "social.mumble.")
		if isExtension {
			http.NotFound(w, r)
		}
		return isExtension
	}))
	f.restore()
	f.expectCommits([]cid.CID{lost.Commit.CID, f.post(f.alice).Commit.CID})
}

func TestRestoredHostDoesNotRelyOnARelayThatBannedIt(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	f.replaceDisks()
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "getHostStatus") && xrpc.WriteJSON(w, object{"status": "banned"}) == nil
	}))
	f.host.Start()
	daemontest.WaitUntil(t, "the host reports the ban", func() error {
		if err := f.host.Service.Ready(); !strings.Contains(fmt.Sprint(err), "banned") {
			return fmt.Errorf("readiness = %v", err)
		}
		return nil
	})
}
