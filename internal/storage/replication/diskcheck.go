package replication

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
)

// A witness cannot know that its member has since run on another machine, and a sole voter has no peer to tell it. So its
// role asks the services that hold copies, once after each start. Unlike a recovery, that waits for none that is down.

const diskCheckTimeout = 2 * time.Second

// SetDiskCheck must precede Run. hasLaterCopy runs on the leader before its Lead function, with the whole log applied, and reports whether another
// service has state that this member lacks. Continuity is StateUnverified until it has returned false.
func (g *Group) SetDiskCheck(hasLaterCopy func(context.Context) bool) {
	g.rollbacks.pendingDiskCheck, g.archiver.hasLaterCopy = hasLaterCopy, hasLaterCopy
}

// GetNextSeq returns a number above those of all events that this member's history has issued or skipped.
func (g *Group) GetNextSeq() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.applied.NextSeq
}

// runDiskCheck ends the leadership of leadCtx if the check fails.
func (g *Group) runDiskCheck(leadCtx context.Context) error {
	g.mutex.Lock()
	hasLaterCopy := g.rollbacks.pendingDiskCheck
	g.mutex.Unlock()
	if hasLaterCopy == nil {
		return nil
	}
	ctx, cancel := activetime.WithTimeout(leadCtx, diskCheckTimeout)
	defer cancel()
	isOld := hasLaterCopy(ctx)
	if leadCtx.Err() != nil {
		return leadCtx.Err()
	}
	g.updateRaft(func() {
		if g.rollbacks.pendingDiskCheck = nil; isOld {
			g.logger.Warn("another service has later state than this disk, so this node catches up before it answers")
			g.suspectRollback(g.archiver.service.Load().IsRegistered)
		}
		g.publishContinuity()
	})
	if err := g.saveRollbacks(); err != nil {
		return err
	}
	return leadCtx.Err()
}
