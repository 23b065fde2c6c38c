package replication

import (
	"context"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// A restore waits one lease for the former service to read the record. A paused process misses that, so it reads the
// record before it answers again. Only a pause delays requests: an outage of the archive alone does not.

// isPauseUnchecked reports whether the process has been paused, and has not tried to read the record since.
func (g *Group) isPauseUnchecked() bool {
	deadline := g.archiver.pauseDeadline.Load()
	return deadline != nil && time.Until(*deadline) <= 0
}

// waitForPauseCheck returns ErrNoLeader if the member stops, as it does if it was replaced during a pause.
func (g *Group) waitForPauseCheck(ctx context.Context) error {
	if !g.isPauseUnchecked() {
		return nil
	}
	return g.waitUntil(ctx, func() bool { return !g.isPauseUnchecked() })
}

// watchPauses advances archiver.pauseDeadline while the process runs, and after each check of the record.
func (g *Group) watchPauses(ctx context.Context) error {
	interval, timeout := g.config.Archive.PollInterval/2, archiveGracePolls*g.config.Archive.PollInterval
	for ; ctx.Err() == nil; sleep(ctx, interval) {
		previous, now := g.archiver.pauseDeadline.Load(), time.Now()
		for isPaused := previous != nil && !now.Before(*previous); isPaused; {
			startedAt := now
			if err := g.checkRecord(ctx, timeout); err != nil {
				return g.noteSuperseded(err)
			}
			now = time.Now()
			isPaused = now.Sub(startedAt) > timeout+interval // Another pause may have outdated the result.
		}
		g.archiver.pauseDeadline.CompareAndSwap(previous, new(now.Add(3*interval)))
		if previous != nil && !time.Now().Before(*previous) {
			g.mutex.Lock()
			g.notifyWaiters()
			g.mutex.Unlock()
		}
	}
	return nil
}

// checkRecord returns an error only if the record shows, within timeout, that this member must stop.
func (g *Group) checkRecord(ctx context.Context, timeout time.Duration) error {
	g.mutex.Lock()
	isRunning := g.raft != nil // A start reads the record itself.
	g.mutex.Unlock()
	ctx, cancel := activetime.WithTimeout(ctx, timeout)
	defer cancel()
	for ; isRunning && g.archiver.service.Load().IsRegistered && ctx.Err() == nil; sleep(ctx, timeout/8) {
		if _, err := (archiveSource{g}).SyncRecord(ctx); err == nil || logarchive.IsFatal(err) {
			return err
		}
	}
	return nil
}
