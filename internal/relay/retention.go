package relay

import (
	"cmp"
	"context"
	"math"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	// tailBytes holds about a third of a second of the peak stream, so that live subscribers do not read the disk.
	tailBytes = 16 << 20

	// DefaultRetentionBytes holds minReplayDuration of the peak stream.
	DefaultRetentionBytes = 32 << 30
	minReplayDuration     = 20 * time.Minute
	peakCommitsPerSecond  = 8000
	loggedCommitBytes     = 3400 // A mean frame, and its part of the store's update.

	expiryInterval = time.Second
	trimInterval   = 20 * time.Millisecond
)

// Retention bounds a log. Events leave it when either bound is passed; zero is unlimited.
type Retention struct {
	Bytes int64
	Age   time.Duration
}

func warnOfShortRetention(node *daemon.Node, retention Retention, log *eventlog.Log) {
	capacityBytes := cmp.Or(retention.Bytes, math.MaxInt64)
	if node.Disk != nil {
		capacityBytes = min(capacityBytes, log.SizeBytes()+node.Disk.GetAvailableBytes())
	}
	if duration := computeReplayDuration(capacityBytes, retention.Age); duration < minReplayDuration {
		node.Logger.Warn("at peak load, --retention-bytes, --retention-age or the disk lets subscribers replay less than the recommended duration",
			"duration", duration, "recommended", minReplayDuration, "commitsPerSecond", peakCommitsPerSecond, "capacityBytes", capacityBytes)
	}
}

// computeReplayDuration returns how much of the peak stream a log retains, up to minReplayDuration. A maxAge of zero is unlimited.
func computeReplayDuration(capacityBytes int64, maxAge time.Duration) time.Duration {
	seconds := min(capacityBytes/(peakCommitsPerSecond*loggedCommitBytes), int64(minReplayDuration/time.Second))
	return min(time.Duration(seconds)*time.Second, cmp.Or(maxAge, minReplayDuration))
}

// limitRetentionToDisk makes the log trim itself before its disk is full. Otherwise the relay would stop each second until the
// next trim, and views would not learn which frames are about to expire.
func limitRetentionToDisk(node *daemon.Node, log *eventlog.Log) {
	if node.Disk != nil {
		availableBytes, floorBytes := node.Disk.GetAvailableBytes(), node.Disk.GetGrowthFloor()
		capacityBytes := log.SizeBytes() + availableBytes - floorBytes
		log.LimitRetention(max(1, capacityBytes/2, capacityBytes-floorBytes/2))
	}
}

// expireEvents applies the age bound while no event arrives, and gives up the oldest events while the disk is full.
func expireEvents(ctx context.Context, node *daemon.Node, log *eventlog.Log) error {
	for syncutil.Sleep(ctx, expiryInterval, nil) == nil {
		limitRetentionToDisk(node, log)
		if err := log.Sync(); err != nil {
			return err
		}
		for isTrimmed := true; isTrimmed && node.Disk.CheckGrowth() != nil; {
			var err error
			if isTrimmed, err = log.TrimOldest(); err != nil {
				return err
			}
			if syncutil.Sleep(ctx, trimInterval, nil) != nil { // The next measurement of the disk must follow the trim.
				return nil
			}
		}
	}
	return nil
}
