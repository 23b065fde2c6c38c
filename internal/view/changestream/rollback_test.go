package changestream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/testing/knownissue"
)

// rebootOnlyIndexer stops the last indexer, and starts it on the data directory that selectDirectory returns.
func (f *fixture) rebootOnlyIndexer(selectDirectory func(current string) string) {
	member := f.indexers[len(f.indexers)-1]
	err := errors.Join(f.node.Stop(), member.Stop())
	member.SimulateReboot()
	member.Config.DataDir = selectDirectory(member.Config.DataDir)
	member.Start()
	member.WaitUntilReady()
	if err := errors.Join(err, f.routing.Publish(member.Service)); err != nil {
		f.t.Fatal(err)
	}
	f.node.Start()
	f.node.WaitUntilReady()
}

func (f *fixture) createPostAndReadCursor() int64 {
	key := f.createPost()
	return f.readUntilPost(1, key)[key]
}

func TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot(t *testing.T) {
	f := startFixture(t)
	f.replacePartitions(ids.AllSlots)
	keptCursor, oldDirectory := f.createPostAndReadCursor(), t.TempDir()
	var clockCursor int64
	f.rebootOnlyIndexer(func(current string) string {
		if err := os.CopyFS(oldDirectory, os.DirFS(current)); err != nil {
			t.Fatal(err)
		}
		clockCursor = time.Now().UnixMilli() * 1000
		return current
	})
	key := f.createPost()
	f.readUntilPost(clockCursor, key)
	lostCursor := f.readUntilPost(keptCursor, key)[key]
	f.rebootOnlyIndexer(func(string) string { return oldDirectory })
	key = f.createPost()
	f.readUntilPost(f.expectGap(lostCursor), key)
	f.expectGap(lostCursor + 1)
	f.readUntilPost(keptCursor, key)
	f.readUntilPost(keptCursor+1, key)
}

func TestJetstreamReportsTheGapOfARestore(t *testing.T) {
	f := startFixture(t)
	f.replacePartitions(ids.AllSlots)
	keptCursor, member, restoredDirectory := f.createPostAndReadCursor(), f.indexers[len(f.indexers)-1], t.TempDir()
	admin := member.Client()
	var err error
	if admin.Token, err = daemon.ReadSecretFile(filepath.Join(member.Config.DataDir, daemon.AdminTokenFileName)); err != nil {
		t.Fatal(err)
	}
	response, err := admin.Send(t.Context(), xrpc.Request{NSID: replication.GetBackupNSID})
	if err != nil {
		t.Fatal(err)
	}
	backup, readErr := io.ReadAll(response.Body)
	_, err = replication.Restore(t.Context(), vfs.Default, restoredDirectory, bytes.NewReader(backup))
	if err := errors.Join(readErr, response.Body.Close(), err); err != nil {
		t.Fatal(err)
	}
	lostCursor := f.createPostAndReadCursor()
	f.rebootOnlyIndexer(func(string) string { return restoredDirectory })
	key := f.createPost()
	f.readUntilPost(f.expectGap(lostCursor), key)
	f.expectGap((lostCursor/1000 + 1) * 1000)
	f.expectGap(lostCursor + 1)
	f.readUntilPost(keptCursor, key)
	f.readUntilPost(keptCursor+1, key)
}

func TestKnownIssueJetstreamAcceptsARoundedCursorThatAnOldDiskLacks(t *testing.T) {
	f := startFixture(t)
	f.replacePartitions(ids.AllSlots)
	oldDirectory := t.TempDir()
	f.rebootOnlyIndexer(func(current string) string {
		if err := os.CopyFS(oldDirectory, os.DirFS(current)); err != nil {
			t.Fatal(err)
		}
		return current
	})
	cursor := (f.createPostAndReadCursor()/1000 + 1) * 1000
	f.rebootOnlyIndexer(func(string) string { return oldDirectory })
	f.createPost()
	c, err := f.dialJetstream(url.Values{"cursor": {fmt.Sprint(cursor)}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.conn.Close()
	var violation error
	if _, err = wsutil.ReadServerText(c.reader); err == nil {
		violation = fmt.Errorf("cursor=%d follows a lost change, and gets no OutdatedCursor", cursor)
	}
	knownissue.ExpectFailure(t, violation)
}
