package replication

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// eventSyncBytes and eventSyncInterval keep the fsync before a flush short, and apply retention to an idle log.
	eventSyncBytes    = 4 << 20
	eventSyncInterval = 30 * time.Second
	// catchUpFactor relates Config.CatchUpBytes to the log kept for a member that is catching up (this much more), and
	// to the log that a follower keeps in case it becomes the leader (this much less).
	catchUpFactor = 8
)

// runMaintenance bounds the Raft log, the work of a restart, and the unsynced part of the event log.
func (g *Group) runMaintenance(ctx context.Context) error {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	syncedAt := time.Now()
	var checked entryID
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		if g.events.UnsyncedBytes() >= eventSyncBytes || time.Since(syncedAt) >= eventSyncInterval {
			if err := g.events.Sync(); err != nil {
				return err
			}
			syncedAt, checked = time.Now(), entryID{}
		}
		if time.Duration(g.unflushedApplyTime.Load()) > g.config.MaxReplayTime {
			if err := g.flushStore(ctx); err != nil {
				return err
			}
			checked = entryID{}
		}
		if last := g.log.getLastID(); last != checked {
			if err := g.trimRaftLog(ctx); err != nil {
				return err
			}
			checked = last
		}
	}
}

// trimRaftLog discards the entries that are flushed and that no follower needs.
func (g *Group) trimRaftLog(ctx context.Context) error {
	flushedIndex, err := readFlushedIndex(g.db)
	if err == nil && flushedIndex < g.log.findTrimIndex(g.config.MaxReplayBytes) {
		if err = g.flushStore(ctx); err == nil {
			flushedIndex, err = readFlushedIndex(g.db)
		}
	}
	if err != nil {
		return err
	}
	return g.log.trimThrough(min(flushedIndex, g.findDispensableIndex()))
}

// findDispensableIndex returns the highest index that need not be kept for Raft or for another member.
func (g *Group) findDispensableIndex() uint64 {
	var index uint64
	g.updateRaft(func() {
		index = g.status.Applied
		if g.status.RaftState != raft.StateLeader {
			index = min(index, g.log.findTrimIndex(g.config.CatchUpBytes/catchUpFactor))
			return
		}
		g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			keptBytes := g.config.CatchUpBytes
			if g.isResponsive(id) {
				keptBytes *= catchUpFactor
			}
			index = min(index, max(progress.Match, g.log.findTrimIndex(keptBytes)))
		})
	})
	return index
}
