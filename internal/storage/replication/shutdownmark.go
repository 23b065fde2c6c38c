package replication

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/startup"
)

// A clean shutdown is marked in the record and then on the disk. The two marks replace the witness across a reboot, but
// they also match every copy of that disk. A restart that its witness proves need not reach the archive, so two rules keep
// the mark from outliving the state that it describes:
//   - A member of a group votes only after it has withdrawn the mark, in the record or else on enough peers' disks.
//   - The mark never excludes a rollback of all disks, which loses those peers' disks too, and which is a sole voter's
//     only kind. Such a start is checked like one after a power loss; see unprovenstart.go.

// reliesOnRecord reports whether only the archive's record, and not the witness, makes IsDiskCurrent true.
func (g *Group) reliesOnRecord() bool {
	return g.archiver.run.isProven.Load() && !g.witness.IsDiskCurrent()
}

// withdrawShutdownMark returns nil once no copy of this disk can pass for current. state may be nil.
func (r *recovery) withdrawShutdownMark(ctx context.Context, state *startup.Archive, poll pollResult, voterURLs []string) error {
	file := r.archiver.run.file
	if state == nil || !file.IsStopped || len(voterURLs) <= 1 || errors.Is(state.Err, archive.ErrNotFound) {
		return nil
	}
	if !r.witness.IsDiskCurrent() { // enterRecord withdraws a mark on which the start relies. Otherwise it has taken a new generation.
		return nil
	}
	generation, informedCount := r.witness.generations.getAll()[r.config.MemberURL], 0
	for _, url := range voterURLs {
		if status := poll.statuses[url]; status.Generations[r.config.MemberURL] >= generation && !status.HasUnsavedGenerations {
			informedCount++
		}
	}
	if r.hasNewGeneration && informedCount > (len(voterURLs)-1)/2 { // The majority that a copy must poll includes one of them.
		return nil
	}
	err := state.Err
	if err == nil {
		ctx, cancel := activetime.WithTimeout(ctx, archiveGracePolls*r.config.Archive.PollInterval)
		defer cancel()
		if _, err = r.archiver.log.UpdateManifest(ctx, r.removeShutdownMark); err == nil {
			return nil
		}
	}
	if !r.hasNewGeneration {
		return r.raiseGeneration()
	}
	return fmt.Errorf("this member's restart must be recorded by the archive, or by more of %v: %w", voterURLs, errors.Join(err, poll.joinFailures()))
}

// revokeShutdownMark keeps this and every later start from relying on the record.
func (g *Group) revokeShutdownMark() error {
	file := g.archiver.run.file
	if g.archiver.run.isProven.Store(false); !file.IsStopped {
		return nil
	}
	file.IsStopped = false
	return g.saveRunFile(file)
}

func (g *Group) removeShutdownMark(manifest *logarchive.Manifest) error {
	runIDs := g.archiver.run.file.IDs
	if run := manifest.Runs[g.config.MemberURL]; run.ID == runIDs[len(runIDs)-1] {
		manifest.SetRun(g.config.MemberURL, logarchive.Run{ID: run.ID})
	}
	return nil
}
