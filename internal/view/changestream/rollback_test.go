package changestream

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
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

// rebootAndCopyDisk reboots the last indexer, and returns a copy of its disk and a time in between.
func (f *fixture) rebootAndCopyDisk() (copyDirectory string, clockCursor int64) {
	copyDirectory = f.t.TempDir()
	f.rebootOnlyIndexer(func(current string) string {
		if err := os.CopyFS(copyDirectory, os.DirFS(current)); err != nil {
			f.t.Fatal(err)
		}
		clockCursor = time.Now().UnixMilli() * 1000
		return current
	})
	return copyDirectory, clockCursor
}

// expectGapAround checks the forms that clients give to a cursor, and returns the cursor in the close reason.
func (f *fixture) expectGapAround(cursor int64) int64 {
	f.t.Helper()
	for _, other := range []int64{cursor - 1, cursor + 1, cursor / 1000 * 1000, (cursor/1000 + 1) * 1000} {
		f.expectGap(other)
	}
	return f.expectGap(cursor)
}

func TestJetstreamReportsTheGapOfAnOldDiskButNotOfAReboot(t *testing.T) {
	for _, hasArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("hasArchive=", hasArchive), func(t *testing.T) {
			f := startFixture(t)
			if hasArchive {
				f.archive = archivetest.NewLocation()
			}
			f.replacePartitions(ids.AllSlots)
			keptCursor := f.createPostAndReadCursor()
			oldDirectory, clockCursor := f.rebootAndCopyDisk()
			key := f.createPost()
			if hasArchive {
				f.readUntilPost(clockCursor, key)
			} else {
				f.expectGap(clockCursor) // Only the archive tells this reboot from the next.
			}
			lostCursor := f.readUntilPost(keptCursor, key)[key]
			f.rebootOnlyIndexer(func(string) string { return oldDirectory })
			key = f.createPost()
			f.readUntilPost(f.expectGapAround(lostCursor), key)
			if hasArchive {
				f.expectGapAround(keptCursor) // A client may have lowered a lost cursor.
			} else {
				f.readUntilPost(keptCursor, key)
				f.readUntilPost(keptCursor+1, key)
			}
		})
	}
}

func TestJetstreamReportsTheGapOfAnOldDiskBehindTheEventsOfAnotherPartition(t *testing.T) {
	f := startFixture(t)
	other, member := f.indexers[0], f.indexers[1]
	for !other.Service.Slots().Contains(f.Accounts[0].DID.Slot()) {
		f.CreateAccounts(1)
		slices.Reverse(f.Accounts)
	}
	rebootMember := func(directory string) {
		member.SimulateReboot()
		member.Config.DataDir = directory
		member.Start()
		member.WaitUntilReady()
		if err := f.routing.Publish(other.Service, member.Service); err != nil {
			t.Fatal(err)
		}
	}
	oldDirectory := t.TempDir()
	if err := errors.Join(member.Stop(), os.CopyFS(oldDirectory, os.DirFS(member.Config.DataDir))); err != nil {
		t.Fatal(err)
	}
	rebootMember(member.Config.DataDir)
	cursor := f.createPostAndReadCursor()
	f.createPostAndReadCursor()
	if err := member.Stop(); err != nil {
		t.Fatal(err)
	}
	rebootMember(oldDirectory)
	f.expectGapAround(cursor)
}

func TestJetstreamReportsTheGapOfARebuildWhoseClockIsBehind(t *testing.T) {
	for _, offset := range []time.Duration{-30 * time.Second, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startFixture(t)
			f.archive = archivetest.NewLocation()
			f.replacePartitions(ids.AllSlots)
			lostCursor := f.createPostAndReadCursor()
			f.rebootOnlyIndexer(func(string) string {
				f.indexers[len(f.indexers)-1].Config.Now = func() time.Time { return time.Now().Add(offset) }
				return t.TempDir()
			})
			f.expectGap(lostCursor)
		})
	}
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
	f.expectGap(keptCursor)
}
