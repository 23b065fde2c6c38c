package replication_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// smallDiskBytes has a floor of 64 MiB, for growth and for copies.
const smallDiskBytes, smallDiskFloorBytes = 128 << 20, 64 << 20

type memberDisks map[*listInstance]*diskspacetest.Disk

func startOnDisks(t *testing.T, memberCount int, capacityBytes int64, configure func(*replication.Config)) (*listCluster, memberDisks) {
	cluster := replicationtest.New(t, "test", memberCount, func(node *daemon.Node, config replication.Config) (*listService, error) {
		if node.GuardDiskSpace(); configure != nil {
			configure(&config)
		}
		return openListService(node, config)
	})
	disks := make(memberDisks)
	for _, member := range cluster.Members {
		disks[member] = diskspacetest.NewDisk(member.Config.DataDir, capacityBytes)
		member.Config.FS = disks[member]
	}
	cluster.Start()
	return cluster, disks
}

func newRandomCommand(key any, byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // It never fails.
	return append(fmt.Appendf(nil, "%v=", key), value...)
}

// callLeader calls run for the member that leads now, which a slow machine can change at any time.
func callLeader(t *testing.T, cluster *listCluster, run func(context.Context, *listService) error) error {
	for _, member := range cluster.Members {
		if member.Node != nil && member.Service.IsLeader() {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			return run(ctx, member.Service)
		}
	}
	return replication.ErrNoLeader
}

// addData commits command at least once, when the group has space for it.
func addData(t *testing.T, cluster *listCluster, command []byte) {
	t.Helper()
	daemontest.WaitUntil(t, "the group accepts a command", func() error {
		return callLeader(t, cluster, func(ctx context.Context, leader *listService) error {
			err := leader.CheckGrowth()
			if err == nil {
				_, err = leader.Propose(command, nil).Wait(ctx)
			}
			return err
		})
	})
}

func TestFollowerWithAFullDiskDropsOutAndCatchesUp(t *testing.T) {
	t.Parallel()
	cluster, disks := startOnDisks(t, 3, 1<<30, nil)
	_, followers := cluster.WaitForLeader()
	full := followers[0]
	disks[full].Fill(0)
	daemontest.WaitUntil(t, "the member has dropped out", func() error {
		if addData(t, cluster, []byte("probe=x")); !full.Service.IsStalled() {
			return errors.New("it has not")
		}
		return nil
	})
	if availableBytes := full.Node.Disk.GetAvailableBytes(); availableBytes < diskspace.ReserveBytes/2 {
		t.Errorf("the follower has used its reserve: availableBytes=%d", availableBytes)
	}
	for index := range 20 { // With their events, they exceed the reserve.
		addData(t, cluster, newRandomCommand(index, 1<<20))
	}
	disks[full].Clear()
	waitForSameEvents(t, cluster)
}

func waitForSameEvents(t *testing.T, cluster *listCluster) {
	t.Helper()
	daemontest.WaitUntil(t, "the members have the same events", func() error {
		_, err := readSameEvents(t.Context(), cluster.Members)
		return err
	})
}

func TestLeaderWithAFullDiskHandsOver(t *testing.T) {
	t.Parallel()
	cluster, disks := startOnDisks(t, 3, 1<<30, nil)
	leader, followers := cluster.WaitForLeader()
	disks[leader].Fill(0)
	daemontest.WaitUntil(t, "a member with space leads", func() error {
		for _, follower := range followers {
			if follower.Service.IsLeader() {
				return follower.Service.CheckGrowth()
			}
		}
		return errors.New("none does")
	})
}

func TestWritesStopAtTheFloorOfTheFollowerThatTheLeaderNeeds(t *testing.T) {
	t.Parallel()
	cluster, disks := startOnDisks(t, 3, 1<<30, nil)
	leader, followers := cluster.WaitForLeader()
	for _, follower := range followers {
		disks[follower].Fill(0)
		// A file of the node's own takes most of the reserve.
		requireNoError(t, durable.WriteFile(follower.Node.FS, filepath.Join(follower.Config.DataDir, "ballast"), make([]byte, 21<<20)))
	}
	daemontest.WaitUntil(t, "the leader refuses growth", func() error {
		if err := callLeader(t, cluster, func(_ context.Context, current *listService) error { return current.CheckGrowth() }); !errors.Is(err, diskspace.ErrFull) {
			return fmt.Errorf("error = %v", err)
		}
		return nil
	})
	const valueBytes = 256 << 10
	writeCount := 0
	write := func(ctx context.Context, current *listService) error {
		reservation, err := current.ReserveSpace(ctx, 2*valueBytes, false)
		defer reservation.Release()
		if err == nil {
			writeCount++
			_, err = current.Propose(newRandomCommand(writeCount, valueBytes), nil).Wait(ctx)
		}
		return err
	}
	daemontest.WaitUntil(t, "the leader refuses every write", func() error {
		if err := callLeader(t, cluster, write); !errors.Is(err, diskspace.ErrExhausted) {
			return fmt.Errorf("the error after %d writes is %v", writeCount, err)
		}
		return nil
	})
	if writeCount == 0 {
		t.Error("no write was admitted")
	}
	daemontest.WaitUntil(t, "a read passes", func() error { return leader.Service.ReadBarrier(t.Context()) })
	stopMembers(t, followers...) // It fails for a member that has exited.
}

func TestSnapshotThatExceedsTheDiskWaitsForSpace(t *testing.T) {
	t.Parallel()
	cluster, _ := startOnDisks(t, 3, 1<<30, nil)
	_, followers := cluster.WaitForLeader()
	member := followers[0]
	stopMembers(t, member)
	for index := range 20 { // With their events, they exceed the reserve.
		addData(t, cluster, newRandomCommand(index, 1<<20))
	}
	requireNoError(t, errors.Join(os.RemoveAll(member.Config.DataDir), os.Mkdir(member.Config.DataDir, 0o700)))
	disk := diskspacetest.NewDisk(member.Config.DataDir, 1<<30)
	disk.Fill(smallDiskFloorBytes + 6<<20)
	member.Config.FS = disk
	member.Start()
	daemontest.WaitUntil(t, "the member has refused the snapshot", func() error {
		if member.Service.Events().LastSeq() > 0 {
			t.Fatal("the member has installed the snapshot")
		}
		return member.Service.CheckRefusesEntries()
	})
	disk.Clear()
	waitForSameEvents(t, cluster)
}

func TestLogForAnAbsentMemberDoesNotFillTheDisk(t *testing.T) {
	t.Parallel()
	cluster, _ := startOnDisks(t, 3, smallDiskBytes, func(config *replication.Config) {
		config.MaxReplayBytes, config.RetentionBytes, config.CacheBytes = 4<<20, 1<<20, 4<<20
	})
	_, followers := cluster.WaitForLeader()
	stopMembers(t, followers[0])
	for range (smallDiskBytes-smallDiskFloorBytes)>>20 + 4 {
		addData(t, cluster, append([]byte("skip="), make([]byte, 1<<20)...))
	}
	addData(t, cluster, []byte("a=1"))
	followers[0].Start()
	waitForSameEvents(t, cluster)
}

func TestErasureFreesADiskThatAnotherProcessHasFilled(t *testing.T) {
	t.Parallel()
	cluster, disks := startOnDisks(t, 1, 1<<30, func(config *replication.Config) {
		config.RetentionBytes, config.CacheBytes, config.ErasureInterval = 1<<20, 256<<20, 50*time.Millisecond
		config.MaxReplayTime = time.Hour
	})
	member, disk := cluster.Members[0], disks[cluster.Members[0]]
	const valueCount = 40 // A flush of them exceeds the least reserve.
	for index := range valueCount {
		addData(t, cluster, newRandomCommand(fmt.Sprint("k", index), 1<<20))
	}
	daemontest.WaitUntil(t, "the reserve covers the flush", func() error {
		disk.Clear()
		if disk.Fill(0); member.Node.Disk.MeasureAvailableBytes() < diskspace.ReserveBytes/2+valueCount<<20 {
			disk.Clear()
			member.Node.Disk.MeasureAvailableBytes()
			appendValue(t, member, "probe=x")
			return errors.New("it does not")
		}
		return nil
	})
	initialBytes := member.Node.Disk.MeasureAvailableBytes()
	for index := range valueCount {
		appendValue(t, member, fmt.Sprint("erase=k", index))
	}
	daemontest.WaitUntil(t, "the values are freed", func() error {
		if availableBytes := member.Node.Disk.MeasureAvailableBytes(); availableBytes < initialBytes+(valueCount-4)<<20 {
			return fmt.Errorf("availableBytes=%d, and was %d", availableBytes, initialBytes)
		}
		return nil
	})
}

func TestSpareReplacesAMemberWithAFullDisk(t *testing.T) {
	t.Parallel()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 4, func(node *daemon.Node, config replication.Config) (*listService, error) {
		node.GuardDiskSpace()
		configureSpares(&config, cluster.Members)
		return openListService(node, config)
	})
	full := cluster.Members[2]
	disk := diskspacetest.NewDisk(full.Config.DataDir, 1<<30)
	full.Config.FS = disk
	for _, member := range cluster.Members {
		member.Start()
	}
	appendValue(t, cluster.Members[0], "a=1")
	for _, voter := range cluster.Members[:3] { // Each then knows the voters.
		requireList(t, voter, "a", "1")
	}
	disk.Fill(0)
	daemontest.WaitUntil(t, "the full member is removed", func() error {
		for _, member := range cluster.Members[:3] { // Any member may lead.
			member.Service.Propose([]byte("b=1"), nil)
		}
		if slices.Contains(cluster.Members[0].Service.ListMemberURLs(), full.URL) {
			return errors.New("it is still a voter")
		}
		return nil
	})
	requireList(t, waitForReplacement(t, cluster.Members[0], full, cluster.Members[3:]), "a", "1")
}

func TestErasureOfFlushedValuesHasReservedRoom(t *testing.T) {
	t.Parallel()
	cluster, disks := startOnDisks(t, 1, 1<<30, func(config *replication.Config) {
		config.RetentionBytes, config.CacheBytes, config.MaxReplayBytes, config.ErasureInterval = 1<<20, 4<<20, 1<<20, 50*time.Millisecond
	})
	member, disk := cluster.Members[0], disks[cluster.Members[0]]
	const valueCount = 36
	for index := range valueCount {
		addData(t, cluster, newRandomCommand(fmt.Sprint("k", index), 1<<20))
	}
	daemontest.WaitUntil(t, "the reserve covers a compaction", func() error {
		if disk.Fill(0); member.Node.Disk.MeasureAvailableBytes() < diskspace.ReserveBytes+valueCount<<20 { // It may rewrite every value.
			disk.Clear()
			member.Node.Disk.MeasureAvailableBytes()
			appendValue(t, member, "probe=x")
			return errors.New("it does not")
		}
		return nil
	})
	initialBytes := member.Node.Disk.MeasureAvailableBytes()
	for index := 0; index < valueCount; index += 2 { // The others must be rewritten.
		appendValue(t, member, fmt.Sprint("erase=k", index))
	}
	daemontest.WaitUntil(t, "the values are freed", func() error {
		if availableBytes := member.Node.Disk.MeasureAvailableBytes(); availableBytes < initialBytes+valueCount/3<<20 {
			return fmt.Errorf("availableBytes=%d, and was %d", availableBytes, initialBytes)
		}
		return nil
	})
}

func TestOldestEventsMakeRoomForDeletions(t *testing.T) {
	t.Parallel()
	cluster, disks := startOnDisks(t, 1, 1<<30, func(config *replication.Config) {
		config.RetentionBytes, config.CacheBytes, config.TrimsEventsForSpace = 16<<20, 4<<20, true
	})
	member, disk := cluster.Members[0], disks[cluster.Members[0]]
	for index := range 12 {
		addData(t, cluster, newRandomCommand(index, 1<<20))
	}
	requireNoError(t, member.Service.Events().Sync())
	disk.Fill(0)
	daemontest.WaitUntil(t, "the oldest events are trimmed", func() error {
		if excessBytes := member.Node.Disk.MeasureAvailableBytes() - 20<<20; excessBytes > 0 { // This stands in for deletions.
			requireNoError(t, durable.WriteFile(member.Node.FS, filepath.Join(member.Config.DataDir, rand.Text()), make([]byte, excessBytes)))
		}
		if member.Service.CheckGrowth() == nil || member.Service.Events().TrimmedSeq() == 0 {
			return errors.New("they are not")
		}
		return nil
	})
	if events := member.Service.Events(); events.TrimmedSeq() > events.LastSeq()-4 {
		t.Errorf("the events span (%d, %d], expected at least the last 4", events.TrimmedSeq(), events.LastSeq())
	}
}
