package replication

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// idleTrimInterval covers flushes and followers that finish after the last append.
	idleTrimInterval = 30 * time.Second
	// eventSyncBytes keeps each write of the event log short, because the Raft log's fsync can queue behind it.
	eventSyncBytes = 512 << 10
	// eventSyncInterval applies retention to an idle log.
	eventSyncInterval = 30 * time.Second
	// A publisher's store is flushed after overlayFlushInterval, and once its overlay has overlayFlushBytes.
	overlayFlushInterval = 10 * time.Second
	overlayFlushBytes    = 32 << 20
	// catchUpFactor relates Config.CatchUpBytes to the log kept for a member that is catching up (this much more), and
	// to the log that a follower keeps in case it becomes the leader (this much less).
	catchUpFactor = 8
)

// runEventWriter writes the event log's files, so that the applier does not wait for them.
func (g *Group) runEventWriter(ctx context.Context) error {
	ticker := time.NewTicker(eventSyncInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-g.signals.eventWriter:
			if g.events.UnsyncedBytes() < eventSyncBytes { // The signal was sent during the previous Sync.
				continue
			}
		}
		if err := g.events.Sync(); err != nil {
			return err
		}
	}
}

// runMaintenance bounds the Raft log and the work of a restart.
func (g *Group) runMaintenance(ctx context.Context) error {
	ticker := time.NewTicker(idleTrimInterval)
	defer ticker.Stop()
	for flushedAt := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-g.signals.maintenance:
		}
		if syncutil.Sleep(ctx, maintenanceInterval, nil) != nil {
			return nil
		}
		g.maintainReserve()
		if err := g.log.SyncMark(); err != nil {
			return err
		}
		if time.Duration(g.unflushedApplyTime.Load()) > g.config.MaxReplayTime || g.isOverlayDue(flushedAt) {
			flushedAt = time.Now()
			if err := g.flushStore(ctx); err != nil {
				return err
			}
		}
		if err := g.trimRaftLog(ctx); err != nil {
			return err
		}
	}
}

// isOverlayDue reports whether a publisher's store should be flushed. An idle one writes nothing.
func (g *Group) isOverlayDue(flushedAt time.Time) bool {
	overlay := g.overlay
	return overlay != nil && overlay.SizeBytes() > 0 && (overlay.SizeBytes() >= overlayFlushBytes || time.Since(flushedAt) >= overlayFlushInterval)
}

// trimRaftLog discards the entries that are flushed and that no follower needs.
func (g *Group) trimRaftLog(ctx context.Context) error {
	flushed, err := readFlushedPosition(g.db)
	if err == nil && flushed.Index < g.log.FindTrimIndex(g.config.MaxReplayBytes) {
		if err = g.flushStore(ctx); err == nil {
			flushed, err = readFlushedPosition(g.db)
		}
	}
	if err != nil {
		return err
	}
	return g.log.TrimThrough(min(flushed.Index, g.findDispensableIndex(true)))
}

// findDispensableIndex returns the highest index that need not be kept for Raft or, if isKeptForOthers, for another member
// or the archive.
func (g *Group) findDispensableIndex(isKeptForOthers bool) (index uint64) {
	capacityBytes := g.measureLogCapacity()
	g.updateRaft(func() {
		index = g.status.Applied
		if isKeptForOthers {
			index = min(index, g.getArchiveTrimLimit(min(g.config.CatchUpBytes*catchUpFactor, max(capacityBytes, minKeptLogBytes))))
		}
		switch {
		case !isKeptForOthers:
		case g.status.RaftState != raft.StateLeader:
			index = min(index, max(g.peers.replicatedIndex, g.log.FindTrimIndex(min(g.config.CatchUpBytes/catchUpFactor, capacityBytes))))
		default:
			index = min(index, g.findIndexUnneededByFollowers(capacityBytes))
		}
	})
	return index
}

// findIndexUnneededByFollowers also announces the indexes that all members and the archive have. It requires mutex, on the leader.
func (g *Group) findIndexUnneededByFollowers(capacityBytes int64) uint64 {
	index, replicatedIndex := g.status.Applied, g.status.Applied
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		keptBytes := min(g.config.CatchUpBytes, capacityBytes)
		if g.isResponsive(id) && !g.peers.announcements[id].IsRefusingEntries {
			keptBytes = min(g.config.CatchUpBytes*catchUpFactor, max(capacityBytes, minKeptLogBytes))
		}
		index, replicatedIndex = min(index, max(progress.Match, g.log.FindTrimIndex(keptBytes))), min(replicatedIndex, progress.Match)
	})
	if archivedIndex := g.archiver.progress.GetArchivedIndex(); replicatedIndex != g.peers.replicatedIndex || archivedIndex != g.archiver.announcedIndex {
		g.peers.replicatedIndex, g.archiver.announcedIndex = replicatedIndex, archivedIndex
		g.broadcastAnnouncement()
	}
	return index
}

// sleepUntilTick waits for daemon.Node.AfterTick, or until ctx ends.
func (g *Group) sleepUntilTick(ctx context.Context, interval time.Duration) {
	select {
	case <-g.node.AfterTick(interval):
	case <-ctx.Done():
	}
}
