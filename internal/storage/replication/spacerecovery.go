package replication

import (
	"cmp"
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// minSealedBytes keeps the flushes of a full disk from making many small tables, which it may be unable to compact.
	minSealedBytes = 4 << 20
	// recoveryFlushTimeout lets the trimming continue while a flush finds no room.
	recoveryFlushTimeout = 2 * time.Second
	// minKeptLogBytes is kept for the archive and for a responsive follower on any disk, because a snapshot costs more.
	minKeptLogBytes = 64 << 20
	// erasureRoomBytes lets a compaction write a few tables before it removes those that they replace.
	erasureRoomBytes = 80 << 20
)

// runSpaceRecovery gives up the Raft log and the spare files while the disk is full. They are the only space that a member can
// free by itself, and the compactions that erase deleted data need it. It is not part of runMaintenance, which waits for flushes.
func (g *Group) runSpaceRecovery(ctx context.Context) error {
	for g.node.Disk != nil {
		select {
		case <-ctx.Done():
			return nil
		case <-g.signals.spaceRecovery:
		}
		for sealedBytes := int64(0); g.node.Disk.CheckGrowth() != nil; {
			if err := errors.Join(g.trimFlushedLog(), g.trimEventsForDeletions()); err != nil {
				return err
			}
			sizeBytes := g.log.Files.SizeBytes()
			if sealedBytes = min(sealedBytes, sizeBytes); sizeBytes-sealedBytes >= max(minSealedBytes, g.node.Disk.GetAvailableBytes()/4) {
				if err := g.sealAndFlushLog(ctx); err != nil {
					return err
				}
				sealedBytes = sizeBytes
			} else if syncutil.Sleep(ctx, maintenanceInterval, nil) != nil {
				return nil
			}
		}
		_ = syncutil.Sleep(ctx, maintenanceInterval, nil)
	}
	return nil
}

func (g *Group) trimFlushedLog() error {
	index := g.findDispensableIndex(true)
	flushed, err := readFlushedPosition(g.db)
	if err != nil {
		return err
	}
	return errors.Join(g.log.TrimThrough(min(flushed.Index, index)), g.log.Files.RemoveSpares(), g.events.RemoveSpares())
}

// trimEventsForDeletions removes one file of events if deletions, or the erasure that frees their space, are about to stop. Only the
// operator could end that state. A subscriber treats those events as it does any that retention has removed.
func (g *Group) trimEventsForDeletions() error {
	requiredBytes := int64(diskspace.ReserveBytes / 4 * 3) // Less than the reserve, so that another process alone causes no trim.
	if g.diskSpace.isErasing.Load() {
		requiredBytes = diskspace.ReserveBytes + erasureRoomBytes/2
	}
	// A file has at most half of this, so the newest events stay.
	minSizeBytes := min(2*minKeptLogBytes, cmp.Or(g.config.RetentionBytes/2, unlimitedBytes))
	if !g.config.TrimsEventsForSpace || g.node.Disk.GetAvailableBytes() >= requiredBytes || g.events.SizeBytes() < minSizeBytes {
		return nil
	}
	isTrimmed, err := g.events.TrimOldest()
	if isTrimmed {
		g.logger.Warn("removed the oldest events, because the disk has no room for deletions", "trimmedSeq", g.events.TrimmedSeq())
	}
	return err
}

// sealAndFlushLog lets trimFlushedLog remove the last file of the Raft log too.
func (g *Group) sealAndFlushLog(ctx context.Context) error {
	if g.waitUntil(ctx, func() bool { return g.raft != nil }) != nil {
		return nil
	}
	g.logWriteMutex.Lock()
	g.log.Files.SealSegment()
	err := g.commitLog()
	g.logWriteMutex.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryFlushTimeout)
	defer cancel()
	if err := g.flushStore(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// maintainReserve requests runSpaceRecovery on a full disk, and otherwise reserves the space of its flush and of an erasure.
func (g *Group) maintainReserve() {
	if disk := g.node.Disk; disk.CheckGrowth() != nil {
		g.signals.spaceRecovery.Notify()
	} else if disk != nil {
		metrics := g.db.Metrics()
		// CoverFlush rounds down, because a flush may use half of the least reserve. A compaction may use none of it.
		tableBytes := metrics.Total().TablesSize
		tableBytes += min(tableBytes, diskspace.ReserveBytes/2)
		disk.CoverFlush(max(int64(metrics.MemTable.Size), min(tableBytes, erasureRoomBytes)))
	}
}

// measureLogCapacity returns the size to which the Raft log can grow for the sake of other members and the archive, which can
// do with a snapshot, without making the disk refuse writes. The caller must not hold mutex.
func (g *Group) measureLogCapacity() int64 {
	if g.node.Disk == nil {
		return unlimitedBytes
	}
	// A nearly full disk has no room for a snapshot either, so a little is kept for a member that only restarts.
	sizeBytes, floorBytes := g.log.Files.SizeBytes(), g.node.Disk.GetGrowthFloor()
	restartBytes := min(floorBytes/8, sizeBytes+g.node.Disk.GetAvailableBytes()-floorBytes/2)
	return max(sizeBytes-g.node.Disk.GetCacheShortfall(), restartBytes, 0)
}
