package replication

import (
	"context"
	"encoding/binary"
	"errors"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/rollback"
)

// Disks that have the archive's end, but no proof of being current, may be copies from the last second before a crash.
// That is a suspected rollback. Before Raft starts, each such member fences the archive's log, and takes a new term range.
// The leader then resolves it before its Lead function runs: it asks the role whether another service is ahead, which waits
// for none that is down, skips the sequence numbers that may have been published, and releases the archived commands.

// startCheck is the replicated result of the last such check.
type startCheck struct {
	Rollback uint64 `json:"rollback"` // Its number in rollback.Record.
	IsBehind bool   `json:"behind,omitempty"`
	// SkippedSeq is the first sequence number that it has skipped.
	SkippedSeq int64 `json:"skippedSeq"`
}

// IsSkippedSeq reports whether seq is among the numbers that the last start without a proof has skipped, or earlier ones
// with no event in between. Only an event that the disks have lost can have such a number.
func (g *Group) IsSkippedSeq(seq int64) bool {
	service := g.archiver.service.Load()
	return service.Check.Rollback > 0 && seq >= service.Check.SkippedSeq && seq < service.FirstSeq
}

// GetSkippedSeqs returns the half-open range for which IsSkippedSeq is true.
func (g *Group) GetSkippedSeqs() (first, end int64) {
	if service := g.archiver.service.Load(); service.Check.Rollback > 0 {
		return service.Check.SkippedSeq, service.FirstSeq
	}
	return 0, 0
}

// suspectRollback starts a rollback. With isUnproven, it is one that checkUnprovenStart resolves. It requires mutex.
func (g *Group) suspectRollback(isUnproven bool) {
	suspicion := rollback.Record{LastSuspected: max(g.rollbacks.record.LastSuspected, g.archiver.service.Load().Check.Rollback) + 1}
	if isUnproven {
		suspicion.LastUnproven = suspicion.LastSuspected
	}
	g.mergeRollbacks(suspicion)
}

// checkUnprovenStart returns once no check is pending, or when ctx, which is that of a leadership, ends.
func (g *Group) checkUnprovenStart(ctx context.Context) error {
	for ; ; syncutil.Sleep(ctx, g.config.Archive.PollInterval/10, nil) {
		var rollbacks rollback.Record
		err := g.waitUntil(ctx, func() bool {
			rollbacks = g.rollbacks.record
			return !rollbacks.IsCheckPending() || g.archiver.service.Load().IsRegistered
		})
		if err != nil || ctx.Err() != nil || !rollbacks.IsCheckPending() {
			return nil
		}
		isBehind, err := g.skipReservedSeqs(ctx, rollbacks)
		if logarchive.IsFatal(err) {
			return err
		}
		if err == nil {
			err = g.releaseArchivedCommands(ctx)
		}
		if err != nil {
			continue // The uploader reports an outage.
		}
		g.updateRaft(func() {
			if isBehind || rollbacks.GetContinuity() == StateRestored {
				g.mergeRollbacks(rollback.Record{LastRestored: rollbacks.LastUnproven})
			} else {
				g.mergeRollbacks(rollback.Record{LastRecovered: rollbacks.LastUnproven})
			}
		})
		return g.saveRollbacks()
	}
}

// releaseArchivedCommands applies the prepared commands that the archive has. Old disks can lack the release of one that
// was acknowledged, so the state is not current before.
func (g *Group) releaseArchivedCommands(ctx context.Context) error {
	archivedIndex := g.archiver.progress.GetArchivedIndex()
	g.mutex.Lock()
	isPending := g.archiver.prepared.hasCommandThrough(archivedIndex)
	g.mutex.Unlock()
	if !isPending {
		return nil
	}
	_, err := g.enqueueProposal(&Proposal{entryType: entryRelease, command: binary.BigEndian.AppendUint64(nil, archivedIndex)}).Wait(ctx)
	return err
}

// skipReservedSeqs returns once the result of the check is archived, and with it a new reservation.
func (g *Group) skipReservedSeqs(ctx context.Context, rollbacks rollback.Record) (isBehind bool, _ error) {
	service := *g.archiver.service.Load()
	if service.Check.Rollback < rollbacks.LastUnproven {
		manifest, err := archiveSource{g}.SyncRecord(ctx)
		if err != nil {
			return false, err
		}
		check := startCheck{Rollback: rollbacks.LastUnproven, SkippedSeq: g.GetNextSeq()}
		// Each member suspects a rollback of its own, so a check can follow another before any event, and before the role has seen its result.
		if previous := service.Check; previous.Rollback > 0 && check.SkippedSeq == service.FirstSeq {
			check.SkippedSeq, check.IsBehind = previous.SkippedSeq, previous.IsBehind && previous.Rollback > rollbacks.LastRecovered
		}
		service.Check, service.FirstSeq = check, manifest.ReservedSeq+1
		if hasLaterCopy := g.archiver.hasLaterCopy; hasLaterCopy != nil && !check.IsBehind && rollbacks.GetContinuity() != StateRestored {
			checkCtx, cancel := activetime.WithTimeout(ctx, diskCheckTimeout)
			defer cancel()
			service.Check.IsBehind = hasLaterCopy(checkCtx)
		}
		if err := ctx.Err(); err != nil {
			return false, err
		}
		if service.Check.IsBehind {
			g.logger.Warn("another service has later state than the disks, so this service catches up before it answers")
			service.Restoration = Restoration{IsFromArchive: true}
		}
		if err := g.proposeService(ctx, service); err != nil {
			return false, err
		}
	}
	return service.Check.IsBehind, errors.Join(g.WaitUntilArchived(ctx), ctx.Err())
}
