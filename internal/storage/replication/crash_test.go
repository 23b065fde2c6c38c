package replication_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/storage/store"
)

// smallConfig makes a few dozen commands rotate both logs, flush the store and trim the Raft log.
var smallConfig = replication.Config{
	MaxReplayBytes: 16 << 10, RetentionBytes: 128 << 10,
	TuneStore: func(options *pebble.Options) { options.MemTableSize = 128 << 10 },
}

// crashPoint is the disk after a power loss, and the number of commands that were acknowledged before it.
type crashPoint struct {
	disk              *vfs.MemFS
	acknowledgedCount int64
}

// crashRecorder simulates a power loss before every write, sync, rename and removal.
type crashRecorder struct {
	disk              *vfs.MemFS
	acknowledgedCount atomic.Int64
	mutex             sync.Mutex
	points            []crashPoint
}

func newCrashRecorder() (*crashRecorder, vfs.FS) {
	recorder := &crashRecorder{disk: vfs.NewCrashableMem()}
	return recorder, errorfs.Wrap(recorder.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			count := len(recorder.points)
			point := crashPoint{acknowledgedCount: recorder.acknowledgedCount.Load()}
			point.disk = recorder.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (count % 3), RNG: rand.New(rand.NewPCG(uint64(count), 0))})
			recorder.points = append(recorder.points, point)
		}
		return nil
	}))
}

func formatCommand(number int) string {
	return fmt.Sprintf("%d=%s", number%2, strings.Repeat(fmt.Sprintf("%02d,", number), 300))
}

// requireCommandPrefix requires that the events and the store reflect the same prefix of the commands of formatCommand.
func requireCommandPrefix(t *testing.T, instance *listInstance, minCount int64) {
	t.Helper()
	instance.WaitUntilReady()
	events, err := instance.Service.readEvents()
	requireNoError(t, err)
	if int64(len(events)) < minCount {
		t.Fatalf("%d commands survived, expected at least %d", len(events), minCount)
	}
	var expectedEvents []string
	expectedLists := map[string]string{"0": "", "1": ""}
	for index := range events {
		expectedEvents = append(expectedEvents, fmt.Sprintf("%d:%s", index+1, formatCommand(index)))
		key, value, _ := strings.Cut(formatCommand(index), "=")
		expectedLists[key] += value
	}
	if !slices.Equal(events, expectedEvents) {
		t.Fatalf("the %d events are not a prefix of the commands", len(events))
	}
	for key, expected := range expectedLists {
		requireList(t, instance, key, expected)
	}
}

func TestPowerLossAtEveryWriteKeepsAcknowledgedCommands(t *testing.T) {
	t.Parallel()
	recorder, fs := newCrashRecorder()
	instance := newStandalone(t, smallConfig)
	instance.Config.FS, instance.Config.DataDir = fs, "/data"
	instance.Start()
	for number := range 40 {
		appendValue(t, instance, formatCommand(number))
		recorder.acknowledgedCount.Add(1)
		if number == 30 {
			daemontest.WaitUntil(t, "the Raft log is trimmed", func() error {
				if _, err := recorder.disk.Stat("/data/replica/raft/0000000000000000000.segment"); err == nil {
					return errors.New("the first segment exists")
				}
				return nil
			})
			instance.Restart()
		}
	}
	requireNoError(t, instance.Stop())
	for _, point := range recorder.points {
		instance.Config.FS = point.disk
		instance.Start()
		requireCommandPrefix(t, instance, point.acknowledgedCount)
		requireNoError(t, instance.Stop())
	}
	t.Logf("%d crash points", len(recorder.points))
}

func TestPowerLossAtEveryWriteOfASnapshotIsRecoverable(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.New(t, "test", 3, func(node *daemon.Node, config replication.Config) (*listService, error) {
		config.ElectionTimeout = faultElectionTimeout
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		member.Config.FS, member.Config.DataDir, member.Config.LogLevel = vfs.NewMem(), "/data", slog.LevelError
	}
	cluster.Start()
	const commandCount = 5
	for number := range commandCount {
		proposeOnLeader(t, cluster, formatCommand(number))
	}
	member := cluster.Members[2]
	requireNoError(t, member.Stop())
	recorder, fs := newCrashRecorder()
	member.Config.FS = fs
	member.Start()
	recorder.mutex.Lock()
	firstPoint := len(recorder.points) // The standalone test covers the creation of the files.
	recorder.mutex.Unlock()
	member.WaitUntilReady()
	requireNoError(t, member.Stop())
	for _, point := range recorder.points[firstPoint:] {
		member.Config.FS = point.disk
		member.Start()
		requireCommandPrefix(t, member, commandCount)
		requireNoError(t, member.Stop())
	}
	t.Logf("%d crash points", len(recorder.points)-firstPoint)
}

// proposeOnLeader applies command exactly once, even across an election.
func proposeOnLeader(t *testing.T, cluster *replicationtest.Cluster[*listService], command string) {
	t.Helper()
	err := replication.ErrNotLeader
	for errors.Is(err, replication.ErrNotLeader) {
		leader, _ := cluster.WaitForLeader()
		_, err = leader.Service.Propose([]byte(command), nil).Wait(t.Context())
	}
	requireNoError(t, err)
}

func TestDiskErrorStopsTheMemberWithoutAcknowledging(t *testing.T) {
	for name, fault := range map[string]struct {
		kind errorfs.OpKind
		path string
		err  error
	}{
		"Raft log full":      {errorfs.OpFileWriteAt, "/raft/", syscall.ENOSPC},
		"Raft log fsync":     {errorfs.OpFileSyncData, "/raft/", syscall.EIO},
		"Raft log rotation":  {errorfs.OpRename, "/raft/", syscall.EIO},
		"event log full":     {errorfs.OpFileWriteAt, "/events/", syscall.ENOSPC},
		"event log fsync":    {errorfs.OpFileSyncData, "/events/", syscall.EIO},
		"store full":         {errorfs.OpFileWrite, ".sst", syscall.ENOSPC},
		"store table create": {errorfs.OpCreate, ".sst", syscall.ENOSPC},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := vfs.NewCrashableMem()
			var isFailing atomic.Bool
			instance := newStandalone(t, smallConfig)
			instance.Config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFailing.Load() && op.Kind == fault.kind && strings.Contains(op.Path, fault.path) {
					return fault.err
				}
				return nil
			}))
			instance.Start()
			acknowledgedCount := 0
			for ; acknowledgedCount < 40; acknowledgedCount++ {
				if _, err := instance.Service.Propose([]byte(formatCommand(acknowledgedCount)), nil).Wait(t.Context()); err != nil {
					break
				}
				isFailing.Store(true)
			}
			<-instance.Exited()
			if err := instance.Stop(); !errors.Is(err, fault.err) {
				t.Fatalf("the member stopped with %v, expected %v", err, fault.err)
			}
			instance.Config.FS = disk.CrashClone(vfs.CrashCloneCfg{})
			instance.Start()
			requireCommandPrefix(t, instance, int64(acknowledgedCount))
		})
	}
}

func TestMissingOrDamagedLogIsReportedAtStart(t *testing.T) {
	for name, damage := range map[string]func(disk vfs.FS) error{
		"event log removed": func(disk vfs.FS) error { return disk.RemoveAll("/data/replica/events") },
		"Raft log overwritten": func(disk vfs.FS) error {
			file, err := disk.OpenReadWrite("/data/replica/raft/0000000000000000000.segment", vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte("damage"), 500)
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			instance := newStandalone(t, replication.Config{})
			instance.Config.FS, instance.Config.DataDir = vfs.NewMem(), "/data"
			instance.Start()
			appendValue(t, instance, formatCommand(0))
			requireNoError(t, instance.Stop())
			requireNoError(t, damage(instance.Config.FS))
			if err := instance.TryStart(); !errors.Is(err, eventlog.ErrCorrupt) {
				t.Fatalf("start error = %v, expected ErrCorrupt", err)
			}
		})
	}
}

func TestLostRaftLogNeverRenumbersEvents(t *testing.T) {
	disk := vfs.NewCrashableMem()
	instance := newStandalone(t, replication.Config{})
	instance.Config.FS, instance.Config.DataDir = disk, "/data"
	instance.Start()
	appendValue(t, instance, formatCommand(0))
	requireNoError(t, instance.Service.Events().Sync())
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, errors.Join(instance.Stop(), crashed.RemoveAll("/data/replica/raft")))
	instance.Config.FS = crashed
	instance.Start()
	<-instance.Exited()
	if err := instance.Stop(); !errors.Is(err, eventlog.ErrCorrupt) {
		t.Fatalf("the member stopped with %v, expected ErrCorrupt", err)
	}
}

func TestMaxReplayTimeFlushesTheStore(t *testing.T) {
	disk := vfs.NewCrashableMem()
	instance := newStandalone(t, replication.Config{MaxReplayTime: time.Nanosecond})
	instance.Config.FS, instance.Config.DataDir = disk, "/data"
	instance.Start()
	appendValue(t, instance, "a=1")
	daemontest.WaitUntil(t, "the write survives a power loss without the Raft log", func() error {
		db, err := store.Open(store.Options{FS: disk.CrashClone(vfs.CrashCloneCfg{}), Dir: "/data/replica/store"})
		requireNoError(t, err)
		defer db.Close()
		if _, found, err := store.Get(db, []byte("a")); !found {
			return fmt.Errorf("the key is absent; error %v", err)
		}
		return nil
	})
}
