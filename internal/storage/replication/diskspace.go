package replication

import (
	"context"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/diskspace"
)

const diskWatchInterval = 250 * time.Millisecond

// diskSpace is written by runDiskWatch.
type diskSpace struct {
	isFull, hasFullPeer atomic.Bool
}

// CheckGrowth returns diskspace.ErrFull if the disk of this member or of a responsive one is full. Every member stores every
// command, so the fullest disk decides. Only a role that has called daemon.Node.GuardDiskSpace can fail it.
func (g *Group) CheckGrowth() error {
	if g.diskSpace.hasFullPeer.Load() {
		return diskspace.ErrFull
	}
	return g.node.Disk.CheckGrowth()
}

// runDiskWatch announces whether this member's disk is full, and follows the others' announcements.
func (g *Group) runDiskWatch(ctx context.Context) error {
	for wasFull := false; g.node.Disk != nil && len(g.config.Members) > 0 && ctx.Err() == nil; g.sleepUntilTick(ctx, diskWatchInterval) {
		if isFull := g.node.Disk.CheckGrowth() != nil; isFull != wasFull {
			wasFull = isFull
			g.diskSpace.isFull.Store(isFull)
			g.updateRaft(g.broadcastAnnouncement)
		}
		hasFullPeer := false
		g.mutex.Lock()
		for id := range g.peers.byID {
			hasFullPeer = hasFullPeer || g.peers.announcements[id].IsDiskFull && g.isResponsive(id)
		}
		g.mutex.Unlock()
		g.diskSpace.hasFullPeer.Store(hasFullPeer)
	}
	return nil
}
