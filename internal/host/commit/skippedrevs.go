package commit

import (
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// A restore or an old disk can lose commits that no peer has received, so nothing names their accounts. Each account's first
// commit after a start without a proof therefore declares the revisions that it skips: by its marker to the views that apply it, and in getHeads to the others.

// SetRestoreStart declares the lowest revision that follows the last such start, or 0 if there has been none.
func (c *Committer) SetRestoreStart(start ids.TID) { c.restoreStart.Store(int64(start)) }

// markIfFirstAfterRestore returns the revision for the child of baseRev, which is at least rev.
func (c *Committer) markIfFirstAfterRestore(baseRev, rev ids.TID) ids.TID {
	start := ids.TID(c.restoreStart.Load())
	if baseRev >= start || start.Time().Sub(rev.Time()) > MaxClockLead { // Consumers reject a revision from the future.
		return rev
	}
	return hostapi.AddRestoreMarker(max(rev, start))
}

// recordSkippedRevs adds the range between baseRev and its child rev to command, if rev is marked.
func (c *Committer) recordSkippedRevs(command *state.Command, baseRev, rev ids.TID) error {
	if !hostapi.HasRestoreMarker(rev) || rev <= baseRev+1 {
		return nil
	}
	ranges, err := c.store.ReadSkippedRevs(command.DID)
	if err == nil {
		command.SetSkippedRevs(append(ranges, hostapi.RevRange{First: baseRev + 1, Last: rev - 1}))
	}
	return err
}
