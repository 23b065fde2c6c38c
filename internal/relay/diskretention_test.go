package relay

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/storage/eventlog"
)

// logDisk has room for capacityBytes of the log above the floor of a disk of 1 GiB. Its files are in memory, so it has no reserve.
type logDisk struct {
	vfs.FS
	log           *eventlog.Log
	capacityBytes int64
}

func (d logDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const floorBytes = 256 << 20
	return vfs.DiskUsage{AvailBytes: uint64(floorBytes + d.capacityBytes - d.log.SizeBytes()), TotalBytes: 1 << 30}, nil
}

func TestRetentionAboveTheDiskNeverFillsItAndReportsExpiringEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const eventBytes, capacityBytes = 16 << 10, 4 << 20
		filesystem, logger := vfs.NewMem(), slog.New(slog.DiscardHandler)
		log, err := eventlog.Open(eventlog.Options{FS: filesystem, Dir: "events", RetentionBytes: DefaultRetentionBytes, SegmentBytes: 8 * eventBytes})
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		node := &daemon.Node{Logger: logger, Disk: diskspace.NewGuard(logDisk{filesystem, log, capacityBytes}, "", logger)}
		ctx, cancel := context.WithCancel(t.Context())
		var task sync.WaitGroup
		task.Go(func() { _ = expireEvents(ctx, node, log) })
		defer task.Wait()
		defer cancel()
		for seq := int64(1); seq <= 3*capacityBytes/eventBytes; seq++ {
			if err := log.Append(eventlog.Event{Seq: seq, Payload: make([]byte, eventBytes)}); err != nil {
				t.Fatal(err)
			}
			if err := log.Commit(); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(expiryInterval / 32); node.Disk.CheckGrowth() != nil {
				t.Fatalf("the disk is full at seq=%d", seq)
			}
		}
		if trimmedSeq, expiringSeq := log.TrimmedSeq(), log.GetExpiringSeq(); trimmedSeq == 0 || expiringSeq <= trimmedSeq {
			t.Errorf("TrimmedSeq() = %d and GetExpiringSeq() = %d, expected both to be positive, and the latter higher", trimmedSeq, expiringSeq)
		}
	})
}
