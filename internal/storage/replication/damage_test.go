package replication_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// damageText changes the first occurrence of text in the files of directory, and returns that file's name.
func damageText(t *testing.T, disk vfs.FS, directory, text string) string {
	t.Helper()
	names, err := disk.List(directory)
	requireNoError(t, err)
	for _, name := range names {
		content, err := durable.ReadFile(disk, disk.PathJoin(directory, name))
		requireNoError(t, err)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 {
			file, err := disk.OpenReadWrite(disk.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.WriteAt([]byte{^text[0]}, int64(offset))
			requireNoError(t, errors.Join(err, file.Close()))
			return name
		}
	}
	t.Fatalf("no file in %s holds %q", directory, text)
	return ""
}

// killProcess stops a member, and gives it the disk that SIGKILL would leave.
func killProcess(t *testing.T, member *listInstance) {
	t.Helper()
	var killed vfs.FS
	daemontest.WaitUntil(t, "the disk is copied", func() error { // A file can be removed meanwhile.
		killed = vfs.NewMem()
		_, err := vfs.Clone(member.Config.FS, killed, "/data", "/data")
		return err
	})
	stopMembers(t, member)
	member.Config.FS = killed
}

func startOnMemoryDisk(t *testing.T) *listInstance {
	member := newStandalone(t, replication.Config{})
	member.Config.FS, member.Config.DataDir = vfs.NewMem(), "/data"
	member.Start()
	return member
}

func TestDamageToTheLastCommitIsReported(t *testing.T) {
	t.Parallel()
	member, text := startOnMemoryDisk(t), rand.Text()
	appendValue(t, member, "a=1")
	appendValue(t, member, "a="+text)
	killProcess(t, member)
	name := damageText(t, member.Config.FS, "/data/replica/raft", text)
	const markPath = "/data/replica/raft/synced-seq"
	if err := member.TryStart(); !errors.Is(err, eventlog.ErrCorrupt) || !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), markPath) {
		t.Fatalf("start error = %v, expected ErrCorrupt with %s and %s", err, name, markPath)
	}
	requireNoError(t, member.Config.FS.Remove(markPath))
	member.Start()
	requireList(t, member, "a", "1")
}

func TestDamagedEventFailsOnlyItsReaders(t *testing.T) {
	t.Parallel()
	const eventCount = 3
	for _, isFlushed := range []bool{true, false} {
		for damagedSeq := int64(1); damagedSeq <= eventCount; damagedSeq++ {
			member := startOnMemoryDisk(t)
			for seq := 1; seq <= eventCount; seq++ {
				appendValue(t, member, fmt.Sprintf("a=<event %d>", seq))
				requireNoError(t, member.Service.Events().Sync())
			}
			if isFlushed {
				requireNoError(t, member.Service.Reader().(interface{ Flush() error }).Flush())
			}
			killProcess(t, member)
			damageText(t, member.Config.FS, "/data/replica/events", fmt.Sprintf("<event %d>", damagedSeq))
			for range 2 {
				member.Start()
				requireList(t, member, "a", "<event 1><event 2><event 3>")
				for seq := int64(1); seq <= eventCount; seq++ {
					// The Raft log reproduces the events that the store does not reflect.
					if _, err := member.Service.Events().Read(seq); (err != nil) != (isFlushed && seq == damagedSeq) {
						t.Fatalf("isFlushed=%t, damagedSeq=%d: Read(%d) error = %v", isFlushed, damagedSeq, seq, err)
					}
				}
				stopMembers(t, member)
			}
		}
	}
}

func TestSnapshotSucceedsDespiteDamagedEvents(t *testing.T) {
	t.Parallel()
	for _, damagedCount := range []int{1, 2} {
		t.Run(fmt.Sprint(damagedCount), func(t *testing.T) {
			t.Parallel()
			cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
				config.TailBytes = 1
				return openListService(node, config)
			})
			text := rand.Text()
			appendValue(t, cluster.Members[0], "a="+text)
			for index := range 3 {
				appendValue(t, cluster.Members[0], fmt.Sprintf("%d=%s", index, strings.Repeat("x", 300<<10)))
			}
			requireSameEvents(t, cluster.Members)
			leader, followers := cluster.WaitForLeader()
			for _, member := range []*listInstance{leader, followers[0]}[:damagedCount] {
				requireNoError(t, member.Service.Events().Sync())
				damageText(t, vfs.Default, member.Config.DataDir+"/replica/events", text)
			}
			replaced := followers[1]
			stopMembers(t, replaced)
			requireNoError(t, os.RemoveAll(replaced.Config.DataDir))
			replaced.Start()
			for _, member := range cluster.Members {
				requireList(t, member, "a", text)
			}
			if events, err := replaced.Service.readEvents(); err != nil || len(events) < 2 {
				t.Fatalf("the replaced member has %d events, error %v, expected at least the last 2", len(events), err)
			}
		})
	}
}

func TestMarkOfTheLastCommitSoonSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	disk, member := vfs.NewCrashableMem(), newStandalone(t, replication.Config{})
	member.Config.FS, member.Config.DataDir = disk, "/data"
	member.Start()
	appendValue(t, member, "a=1")
	daemontest.WaitUntil(t, "the mark is durable", func() error {
		const path = "/data/replica/raft/synced-seq"
		written, _ := durable.ReadFile(disk, path)
		if synced, err := durable.ReadFile(disk.CrashClone(vfs.CrashCloneCfg{}), path); err != nil || !bytes.Equal(synced, written) {
			return fmt.Errorf("a power loss leaves %x, error %v, expected %x", synced, err, written)
		}
		return nil
	})
}

func TestDamageJustBeforeAPowerLossIsReported(t *testing.T) {
	t.Parallel()
	disk, member, text := vfs.NewCrashableMem(), newStandalone(t, replication.Config{}), rand.Text()
	member.Config.DataDir = "/data"
	member.Config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, "synced-seq") {
			time.Sleep(200 * time.Millisecond) // The power loss precedes any fsync that the write does not wait for.
		}
		return nil
	}))
	member.Start()
	appendValue(t, member, "a="+text)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	stopMembers(t, member)
	damageText(t, crashed, "/data/replica/raft", text)
	member.Config.FS = crashed
	if err := member.TryStart(); !errors.Is(err, eventlog.ErrShortened) {
		t.Errorf("TryStart() = %v, expected ErrShortened", err)
	}
}

func TestLossOfTheLastSyncedWriteToTheLogIsReported(t *testing.T) {
	t.Parallel()
	const segmentPath = "/data/replica/raft/0000000000000000000.segment"
	disk, member := vfs.NewCrashableMem(), newStandalone(t, replication.Config{})
	member.Config.FS, member.Config.DataDir = disk, "/data"
	member.Start()
	for range 16 {
		appendValue(t, member, "b=1")
	}
	previousContent, err := durable.ReadFile(disk, segmentPath)
	requireNoError(t, err)
	appendValue(t, member, "a=1")
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	stopMembers(t, member)
	requireNoError(t, durable.WriteFile(crashed, segmentPath, previousContent))
	member.Config.FS = crashed
	if err := member.TryStart(); !errors.Is(err, eventlog.ErrShortened) {
		t.Errorf("TryStart() = %v, expected ErrShortened", err)
	}
}
