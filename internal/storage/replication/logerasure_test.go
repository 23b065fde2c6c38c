package replication_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/storage/store"
)

func TestErasureKeepsEntriesThatReplacedItsLastOnes(t *testing.T) {
	t.Parallel()
	const firstSegmentPath = "/data/replica/raft/0000000000000000000.segment"
	network := newFaultyNetwork()
	cluster := replicationtest.New(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ErasureInterval, config.MaxReplayBytes, config.MaxReplayTime = 10*time.Millisecond, 64<<10, time.Hour
		return openListService(node, config)
	})
	disks := make(map[*listInstance]*vfs.MemFS)
	var blockedMember, observedMember atomic.Pointer[listInstance]
	sealed, flushStarted, flushResumed := make(chan struct{}), make(chan struct{}), make(chan struct{})
	for _, member := range cluster.Members {
		disks[member] = vfs.NewCrashableMem()
		member.Config.Dial, member.Config.DataDir = network.newDialer(member.Config.Listen), "/data"
		member.Config.FS = errorfs.Wrap(disks[member], errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case op.Kind == errorfs.OpRename && strings.Contains(op.Path, "/raft/") && observedMember.CompareAndSwap(member, nil):
				close(sealed)
			case op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && blockedMember.CompareAndSwap(member, nil):
				close(flushStarted)
				<-flushResumed
			}
			return nil
		}))
	}
	cluster.Start()
	snapshots := make(map[*listInstance]replication.Snapshot) // They delay the pass, whichever member leads after the command.
	for _, member := range cluster.Members {
		snapshot, err := member.Service.NewSnapshot()
		requireNoError(t, err)
		snapshots[member] = snapshot
	}
	appendValue(t, cluster.Members[0], "erase=m")
	requireSameEvents(t, cluster.Members)
	former, followers := cluster.WaitForLeader()
	network.setDisconnected(former.Config.Listen, true)
	for range 100 {
		former.Service.Propose([]byte("u=1"), nil)
	}
	requireNoError(t, errors.Join(snapshots[followers[0]].Close(), snapshots[followers[1]].Close()))
	waitForUnreadiness(t, former, "no leader")
	observedMember.Store(former)
	requireNoError(t, snapshots[former].Close())
	<-sealed
	blockedMember.Store(former)
	appendValue(t, followers[0], "a=1")
	network.setDisconnected(former.Config.Listen, false)
	<-flushStarted
	value := strings.Repeat("x", 4<<10)
	for index := range 10 { // Fills two files, and causes no flush.
		appendValue(t, followers[0], fmt.Sprintf("%d=%s", index, value))
	}
	requireList(t, former, "9", value)
	close(flushResumed)
	daemontest.WaitUntil(t, "the pass has trimmed the log", func() error {
		if _, err := disks[former].Stat(firstSegmentPath); err == nil {
			return errors.New("the first segment exists")
		}
		return nil
	})
	time.Sleep(100 * time.Millisecond) // For the removal of further files.
	crashed := disks[former].CrashClone(vfs.CrashCloneCfg{})
	stopMembers(t, former)
	former.Config.FS = crashed
	former.Start()
	requireList(t, former, "9", value)
}

func TestAbsentMemberDelaysNoErasureOfTheStore(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ErasureInterval, config.TuneStore = 10*time.Millisecond, store.DisableCompression
		return openListService(node, config)
	})
	leader, followers := cluster.WaitForLeader()
	stopMembers(t, followers[0])
	for index := range 30 { // Keeps the share of tombstones below that at which Pebble rewrites a table by itself.
		appendValue(t, leader, fmt.Sprintf("%c%d=kept", "az"[index%2], index))
	}
	for range 2 {
		text := rand.Text()
		appendValue(t, leader, "m="+text)
		requireList(t, leader, "m", text)
		requireNoError(t, leader.Service.Reader().(interface{ Flush() error }).Flush())
		appendValue(t, leader, "erase=m")
		daemontest.WaitUntil(t, "the text leaves the store", func() error { return checkTextIsAbsent(leader, "store", text) })
		if checkTextIsAbsent(leader, "raft", text) == nil {
			t.Fatal("the Raft log lacks an entry that the absent member needs")
		}
	}
}

func TestSnapshotKeepsTheAgeOfEvents(t *testing.T) {
	t.Parallel()
	retentionAge := 100 * time.Hour
	cluster := replicationtest.Start(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.RetentionAge = retentionAge
		return openListService(node, config)
	})
	appendValue(t, cluster.Members[0], "a=old")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, cluster.Members...)
	for _, member := range cluster.Members {
		path := filepath.Join(member.Config.DataDir, "replica/events/0000000000000000000.segment")
		requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-50*time.Hour)))
	}
	cluster.Start()
	appendValue(t, cluster.Members[0], "a=new")
	requireSameEvents(t, cluster.Members)
	replaced := cluster.Members[2]
	stopMembers(t, replaced)
	requireNoError(t, os.RemoveAll(replaced.Config.DataDir))
	replaced.Start()
	requireSameEvents(t, cluster.Members)

	retentionAge = 25 * time.Hour
	replaced.Restart()
	requireNoError(t, replaced.Service.Events().Sync())
	if events, err := replaced.Service.readEvents(); err != nil || len(events) != 1 || events[0] != "2:a=new" {
		t.Fatalf("events = %v, error %v, expected only the new one", events, err)
	}
}
