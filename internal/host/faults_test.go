package host_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/stream"
)

// useCrashableDisk keeps the host's files in a filesystem that can discard unsynced writes.
func useCrashableDisk(h *hosttest.Host) { h.Config.FS = vfs.NewCrashableMem() }

func (f *fixture) cloneDisk(config vfs.CrashCloneCfg) vfs.FS {
	return f.host.Config.FS.(*vfs.MemFS).CrashClone(config)
}

// commitLog collects the commits that clients and subscribers have seen.
type commitLog struct {
	mutex   sync.Mutex
	commits []cid.CID
}

func (l *commitLog) add(commit cid.CID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.commits = append(l.commits, commit)
}

func (l *commitLog) copyCommits() []cid.CID {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.commits)
}

func (l *commitLog) waitForCount(t *testing.T, count int) {
	daemontest.WaitUntil(t, "enough commits are acknowledged", func() error {
		if actual := len(l.copyCommits()); actual < count {
			return fmt.Errorf("%d of %d", actual, count)
		}
		return nil
	})
}

// startWriters posts from several goroutines, and records each acknowledged commit, until stop is called.
func startWriters(t *testing.T, seen *commitLog, writers ...*hosttest.Account) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for _, writer := range writers {
		group.Go(func() {
			// A shared pool would leave unused connections, for which a shutdown waits.
			writer := *writer
			writer.Client.HTTP = &http.Client{Transport: &http.Transport{}}
			defer writer.Client.HTTP.CloseIdleConnections()
			// Stopping lets a request finish, because a canceled one could still commit later.
			for ctx.Err() == nil {
				if result, err := writer.Post(t.Context(), "hello"); err == nil {
					seen.add(result.Commit.CID)
				} else {
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// expectCommits checks that the stream is one chain that has every given commit and ends at the stored head.
func (f *fixture) expectCommits(expected []cid.CID) {
	f.Helper()
	head, records := f.verifyExport(f.alice)
	chain := f.verifyChain(f.readStream(f.host), f.alice.DID)
	if chain[len(chain)-1] != head.CID || len(records) != len(chain)-1 {
		f.Fatalf("the stream has %d commits up to %s, but the repository has %d posts at %s", len(chain), chain[len(chain)-1], len(records), head.CID)
	}
	for _, commit := range expected {
		if !slices.Contains(chain, commit) {
			f.Fatalf("commit %s was acknowledged or published, and is lost", commit)
		}
	}
}

func TestPowerLossKeepsAcknowledgedAndPublishedCommits(t *testing.T) {
	f := newFixture(t, useCrashableDisk, func(h *hosttest.Host) { h.HostConfig.Replication.MaxReplayBytes = 256 << 10 })
	random := rand.New(rand.NewPCG(3, 4))
	for range 8 {
		var seen commitLog
		var subscriber sync.WaitGroup
		subscriber.Go(func() {
			// The subscription ends when the host stops.
			_ = stream.Subscribe(t.Context(), f.directory.Node.Network, stream.Request{URL: f.host.URL}, func(frames [][]byte) error {
				summary, err := firehose.Peek(frames[len(frames)-1])
				seen.add(summary.Commit)
				return err
			})
		})
		stopWriters := startWriters(t, &seen, slices.Repeat([]*hosttest.Account{f.alice}, 50)...)
		seen.waitForCount(t, 1+random.IntN(400))
		expected := seen.copyCommits()
		disk := f.cloneDisk(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(3) * 40, RNG: random})
		stopWriters()
		f.check(f.host.Stop())
		subscriber.Wait()
		f.restartWith(func() { f.host.Config.FS = disk })
		f.expectCommits(expected)
	}
}

func (f *fixture) waitForRelay(relayClient hostapi.Client, did ids.DID, expected cid.CID) {
	f.Helper()
	daemontest.WaitUntil(f, "the relay has the head", func() error {
		latest, err := relayClient.GetLatestCommit(f.Context(), did)
		if err == nil && latest.CID != expected {
			return fmt.Errorf("it has %s, expected %s", latest.CID, expected)
		}
		return err
	})
}

func (f *fixture) startRelay() hostapi.Client {
	instance := daemontest.Start(f, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: f.directory.URL})
	})
	return hostapi.Client{XRPC: instance.Client()}
}

// attachRelay starts a relay, which learns of the host only through requestCrawl.
func (f *fixture) attachRelay() hostapi.Client {
	relayClient := f.startRelay()
	f.restartWith(func() { f.host.HostConfig.RelayURLs = []string{relayClient.XRPC.BaseURL} })
	return relayClient
}

func TestOldDiskRecoversCommitsFromRelay(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	relayClient := f.attachRelay()
	f.waitForRelay(relayClient, f.alice.DID, f.post(f.alice).Commit.CID)
	oldDisk := f.cloneDisk(vfs.CrashCloneCfg{})
	var expected []cid.CID
	for range 100 {
		expected = append(expected, f.post(f.alice).Commit.CID)
	}
	f.waitForRelay(relayClient, f.alice.DID, expected[len(expected)-1])
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor

	f.restartWith(func() { f.host.Config.FS = oldDisk })
	f.resetPasswords(f.alice)
	next := f.post(f.alice).Commit.CID
	f.expectCommits(append(expected, next))
	f.waitForRelay(relayClient, f.alice.DID, next)
	if page := f.listChanges(cursor, 0, ids.AllSlots); !page.Reset {
		t.Errorf("a cursor from the lost history gave %+v, expected a reset", page)
	}
}

func TestOldDiskRefusesToForkWhenCommitsAreLost(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	bob, oldDisk := f.host.CreateAccount("bob"), f.cloneDisk(vfs.CrashCloneCfg{})
	lost, archive := f.post(f.alice), f.export(f.alice)
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query("com.atproto.sync.getHostStatus", func(w http.ResponseWriter, _ *http.Request) error { return xrpc.WriteJSON(w, object{"seq": 1000}) })
	router.Procedure(hostapi.MethodGetCommits, func(w http.ResponseWriter, _ *http.Request) error {
		output := hostapi.NewSectionWriter(w)
		for _, did := range slices.Sorted(slices.Values([]ids.DID{f.alice.DID, bob.DID})) {
			header := hostapi.SectionHeader{Error: hostapi.ErrorNotRetained}
			if header.DID = did; did == f.alice.DID {
				header.Rev, header.Block = lost.Commit.Rev, lost.Commit.Block
			}
			_, _ = output.BeginSection(header), output.EndSection() // Flush returns any error.
		}
		return output.Flush()
	})
	expiredRelay := httptest.NewServer(router)
	defer expiredRelay.Close()
	f.restartWith(func() { f.host.Config.FS, f.host.HostConfig.RelayURLs = oldDisk, []string{expiredRelay.URL} })
	f.resetPasswords(f.alice, bob)
	f.post(bob)
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.check(errors.Join(f.call(f.alice.Client, deactivateAccount, object{}), f.importArchive(f.alice, archive), f.call(f.alice.Client, activateAccount, nil)))
	if head, _ := f.verifyExport(f.alice); head.Commit.Prev != lost.Commit.CID {
		t.Errorf("the head follows %s, expected the imported %s", head.Commit.Prev, lost.Commit.CID)
	}
}

func TestOperatorSeesSubscribedRelays(t *testing.T) {
	f := newFixture(t)
	relayClient := f.attachRelay()
	f.waitForRelay(relayClient, f.alice.DID, f.post(f.alice).Commit.CID)
	f.expectError(f.alice.Client.Query(t.Context(), relays.MethodListSubscribers, nil, nil), "AuthenticationRequired")
	daemontest.WaitUntil(t, "the report shows a relay without lag", func() error {
		var report relays.Report
		f.check(f.newAdminClient(f.host).Query(t.Context(), relays.MethodListSubscribers, nil, &report))
		if len(report.Subscribers) != 1 || report.Subscribers[0].Lag != 0 || report.Relays[0].Seq != report.LastSeq {
			return fmt.Errorf("report = %+v", report)
		}
		return nil
	})
}

// The restored host writes past the old cursor, so comparing sequence numbers would not reveal the restore.
func TestOldDiskWithoutRelayResetsAuditCursors(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	bob := f.host.CreateAccount("bob")
	earlyCursor, oldDisk := f.listChanges("", 0, ids.AllSlots).Cursor, f.cloneDisk(vfs.CrashCloneCfg{})
	f.post(f.alice)
	lateCursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.restartWith(func() { f.host.Config.FS = oldDisk })
	for range 5 {
		f.post(bob)
	}
	if page := f.listChanges(lateCursor, 0, ids.AllSlots); !page.Reset || len(page.Repos) != 2 {
		t.Errorf("a cursor from the lost history gave %+v, expected a reset and both repositories", page)
	}
	if page := f.listChanges(earlyCursor, 0, ids.AllSlots); !page.Reset || len(page.Repos) != 2 { // Its owner may have the lost commit from a relay.
		t.Errorf("a cursor from the kept history gave %+v, expected a reset and both repositories", page)
	}
}

func TestRestartOnAProvenDiskKeepsAuditCursors(t *testing.T) {
	f := newFixture(t)
	bob := f.host.CreateAccount("bob")
	f.restartWith(f.host.SimulateReboot)
	cursor := f.listChanges("", 0, ids.AllSlots).Cursor
	f.host.Restart()
	f.post(bob)
	if page := f.listChanges(cursor, 0, ids.AllSlots); page.Reset || len(page.Repos) != 1 {
		t.Errorf("the cursor gave %+v, expected one repository", page)
	}
}

func TestRevisionsSurviveClockSteps(t *testing.T) {
	var offset atomic.Int64
	f := newFixture(t, func(h *hosttest.Host) {
		h.Config.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
	})
	const year = 365 * 24 * time.Hour
	var previous ids.TID
	for _, step := range []time.Duration{0, -year, year, time.Hour, -time.Hour, 0} {
		offset.Store(int64(step))
		for _, restart := range []bool{false, true} {
			if restart {
				f.host.Restart()
			}
			rev := f.post(f.alice).Commit.Rev
			if rev <= previous || time.Until(rev.Time()) > commit.MaxClockLead {
				t.Errorf("offset %v, restart %v: revision %s (%v) after %s", step, restart, rev, rev.Time(), previous)
			}
			previous = rev
		}
	}
}

func TestImportedRevisionIsContinuedUnlessImplausible(t *testing.T) {
	f := newFixture(t)
	for _, lead := range []time.Duration{24 * time.Hour, -time.Hour, 2 * time.Minute} {
		own := f.post(f.alice).Commit.Rev
		imported, err := repo.SignHead(repo.Commit{DID: f.alice.DID, Rev: ids.NewTID(time.Now().Add(lead), 0), Data: mst.EmptyRoot}, signing.GenerateK256())
		f.check(err)
		var archive bytes.Buffer
		f.check(repo.WriteExport(&archive, imported, mst.BlockMap{}, nil))
		f.check(f.call(f.alice.Client, deactivateAccount, object{}))
		f.check(f.importArchive(f.alice, archive.Bytes()))
		f.check(f.call(f.alice.Client, activateAccount, nil))
		head, _ := f.verifyExport(f.alice)
		if rev := head.Commit.Rev; rev <= own || (rev > imported.Commit.Rev) != (lead < time.Hour) {
			t.Errorf("lead %v: revision %s after its own %s and the imported %s", lead, rev, own, imported.Commit.Rev)
		}
	}
}

func (f *fixture) readLastSeq() int64 {
	f.Helper()
	events := f.readStream(f.host)
	summary, err := firehose.Peek(events[len(events)-1].Append(nil))
	f.check(err)
	return summary.Seq
}

// The relay is unreachable while the host starts from an old disk, restarts, and accepts a write of bob.
func TestOldDiskIsComparedWithRelayThatRespondsLater(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	bob := f.host.CreateAccount("bob")
	relayClient, isReachable := f.attachRelayThroughGateway()
	oldDisk := f.cloneDisk(vfs.CrashCloneCfg{})
	lostCommit := f.post(f.alice).Commit.CID
	f.waitForRelay(relayClient, f.alice.DID, lostCommit)
	f.waitForRelay(relayClient, bob.DID, f.post(bob).Commit.CID)
	lostSeq := f.readLastSeq()

	isReachable.Store(false)
	f.restartWith(func() { f.host.Config.FS, f.host.HostConfig.RelayURLs = oldDisk, nil })
	f.host.Restart()
	f.post(bob)
	if seq := f.readLastSeq(); seq <= lostSeq {
		t.Errorf("the first event on the old disk has seq %d, expected one above %d", seq, lostSeq)
	}
	isReachable.Store(true)
	daemontest.WaitUntil(t, "the host has the lost commit", func() error {
		if !slices.Contains(f.verifyChain(f.readStream(f.host), f.alice.DID), lostCommit) {
			return errors.New("its stream lacks it")
		}
		return nil
	})
	f.waitForDisabledCredentials(f.alice)
	f.check(f.host.Service.CompleteRecovery(t.Context()))
	f.resetPasswords(f.alice)
	next := f.post(f.alice).Commit.CID
	head, records := f.verifyExport(f.alice)
	// The relay's cursor is from the lost history, so the host may have signed lostCommit's records again.
	if chain := f.verifyChain(f.readStream(f.host), f.alice.DID); len(chain) > 4 || chain[1] != lostCommit || chain[len(chain)-1] != next || head.CID != next || len(records) != 2 {
		t.Fatalf("the stream has the commits %v and the head %s has %d posts, expected %s and then %s with 2", chain, head.CID, len(records), lostCommit, next)
	}
	f.waitForRelay(relayClient, f.alice.DID, next)
}

func TestForkOnOldDiskIsReported(t *testing.T) {
	f := newFixture(t, useCrashableDisk)
	oldDisk, lost := f.cloneDisk(vfs.CrashCloneCfg{}), f.post(f.alice)
	var isReachable atomic.Bool
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query("com.atproto.sync.getHostStatus", func(w http.ResponseWriter, _ *http.Request) error {
		if !isReachable.Load() {
			return xrpc.Unavailable("the relay is starting")
		}
		return xrpc.WriteJSON(w, object{"seq": 1000})
	})
	router.Procedure(hostapi.MethodGetCommits, func(w http.ResponseWriter, _ *http.Request) error {
		output, header := hostapi.NewSectionWriter(w), hostapi.SectionHeader{}
		header.Head = hostapi.Head{DID: f.alice.DID, Rev: lost.Commit.Rev, Commit: lost.Commit.CID, Active: true}
		header.Block = lost.Commit.Block
		return errors.Join(output.BeginSection(header), output.EndSection(), output.Flush())
	})
	lateRelay := httptest.NewServer(router)
	defer lateRelay.Close()
	f.restartWith(func() { f.host.Config.FS = oldDisk })
	f.post(f.alice)
	isReachable.Store(true)
	f.restartWith(func() { f.host.HostConfig.RelayURLs = []string{lateRelay.URL} })
	f.waitForLostCommits(f.alice.DID, lost)
	daemontest.WaitUntil(t, "the fork is counted", func() error {
		response := httptest.NewRecorder()
		f.host.Node.Router.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if !strings.Contains(response.Body.String(), "host_forks_total 1\n") {
			return errors.New("host_forks_total is not 1")
		}
		return nil
	})
}
