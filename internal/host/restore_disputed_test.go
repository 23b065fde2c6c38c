package host_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

// isolableConn fails while one of its ends is the isolated port.
type isolableConn struct {
	net.Conn
	ports        []string
	isolatedPort *atomic.Value
}

func (c isolableConn) Write(data []byte) (int, error) {
	if slices.Contains(c.ports, c.isolatedPort.Load().(string)) {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(data)
}

// loseMajorityBesideDeposedLeader leaves only the disk of a leader that has appended the write of unacknowledged while it was
// cut off, and its clock was clockLead ahead. The others have meanwhile acknowledged the writes of acknowledged, which the relay has. It returns whether the
// leader has appended that write, which must contain the text "unacknowledged". It has not if it had already stepped down.
func loseMajorityBesideDeposedLeader(t *testing.T, clockLead time.Duration, unacknowledged func(*restoreFixture, *hosttest.Account) error, acknowledged func(*restoreFixture)) (_ *restoreFixture, isAppended bool) {
	var isolatedPort atomic.Value
	isolatedPort.Store("")
	f := newRestoreFixture(t, 3, func(f *restoreFixture) {
		for _, member := range f.cluster.Members {
			member.Config.Now = func() time.Time {
				if member.Config.Listen == isolatedPort.Load() {
					return time.Now().Add(clockLead)
				}
				return time.Now()
			}
			dial := member.Config.Dial
			member.Config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dial(ctx, network, address)
				_, otherPort, _ := net.SplitHostPort(address)
				return isolableConn{conn, []string{member.Config.Listen, otherPort}, &isolatedPort}, err
			}
		}
	})
	f.writeItem(f.alice, "putRecord", "shared", "initial")
	f.writeItem(f.alice, "putRecord", "deleted", "initial")
	bob := f.host.CreateAccount("bob")
	f.waitForRelayCursor()
	deposed, others := f.cluster.WaitForLeader()
	f.alice.Client.BaseURL, bob.Client.BaseURL = deposed.URL, deposed.URL
	isolatedPort.Store(deposed.Config.Listen)
	result := make(chan error, 1)
	go func() { result <- unacknowledged(f, bob) }()
	daemontest.WaitUntil(t, "the leader has stepped down", func() error {
		if deposed.Service.IsLeader() {
			return errors.New("it still leads")
		}
		return nil
	})
	f.check(deposed.Stop())
	if err := <-result; err == nil {
		t.Fatal("the isolated leader has acknowledged its write")
	}
	f.check(filepath.WalkDir(deposed.Config.DataDir, func(path string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(path) // A directory has none.
		isAppended = isAppended || bytes.Contains(content, []byte("unacknowledged"))
		return err
	}))
	isolatedPort.Store("")
	f.host, f.alice.Client.BaseURL = hosttest.Wrap(t, others[0]), others[0].URL
	daemontest.WaitUntil(t, "the others accept writes", func() error { return f.tryPost(f.alice) })
	acknowledged(f)
	f.waitForRelayCursor()
	for _, member := range others {
		f.check(member.Stop())
		member.Config.DataDir = t.TempDir()
	}
	f.cluster.Start()
	return f, isAppended
}

func TestWritesThatADeposedLeaderDisplacesAreRecovered(t *testing.T) {
	for name, clockLead := range map[string]time.Duration{"earlier revision": 0, "later revision": time.Minute} {
		t.Run(name, func(t *testing.T) {
			var expectedRecords map[string]cid.CID
			f, isAppended := loseMajorityBesideDeposedLeader(t, clockLead, func(f *restoreFixture, _ *hosttest.Account) error {
				_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": []object{
					newBatchWrite("update", "shared", object{"text": "unacknowledged"}), newBatchWrite("create", "unacknowledged", object{}),
				}})
				return err
			}, func(f *restoreFixture) {
				f.writeItem(f.alice, "putRecord", "shared", "acknowledged")
				f.writeItem(f.alice, "deleteRecord", "deleted", "")
				_, expectedRecords = f.verifyExport(f.alice)
			})
			if report := f.getRecoveryReport(); len(report.IncompleteAccounts)+len(report.LostCommits) > 0 {
				t.Fatalf("report = %+v, expected no loss", report)
			}
			f.resetPasswords(f.alice)
			head, records := f.verifyExport(f.alice)
			if _, isKept := records[testCollection+"/unacknowledged"]; isAppended && !isKept {
				t.Error("the deposed leader's write was discarded, although the others may have committed it")
			}
			if delete(records, testCollection+"/unacknowledged"); !maps.Equal(records, expectedRecords) {
				t.Errorf("records = %v, expected %v", records, expectedRecords)
			}
			t.Logf("isAppended=%t", isAppended)
			f.waitForRelay(f.relay, f.alice.DID, head.CID)
		})
	}
}

func TestCommitUnderAReusedSeqIsAnnouncedAgain(t *testing.T) {
	var author *hosttest.Account
	var publishedSeq int64
	f, isAppended := loseMajorityBesideDeposedLeader(t, 0, func(f *restoreFixture, bob *hosttest.Account) error {
		author = bob
		_, err := bob.Post(t.Context(), "unacknowledged")
		return err
	}, func(f *restoreFixture) { publishedSeq = f.waitForRelayCursor() })
	f.resetPasswords(author)
	head, _ := f.verifyExport(author)
	isAnnounced := slices.ContainsFunc(f.readStream(f.host), func(event firehose.Event) bool {
		sync, isSync := event.(*firehose.Sync)
		return isSync && sync.Seq > publishedSeq && sync.DID == author.DID && sync.Rev == head.Commit.Rev
	})
	if isAppended && !isAnnounced {
		t.Errorf("a subscriber at seq=%d never learns of revision %s", publishedSeq, head.Commit.Rev)
	}
}
