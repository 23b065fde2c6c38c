package ingest

import (
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/stream"
)

// A relay offers the commits that it expects to apply to Mumble views before its own barrier and its fsync. A view verifies
// them and waits for a barrier of its own, like any commit. See journal/decisions/provisional-commits.md.

// forwardInputs selects the verified commits that continue the entry's head, through inputs that were forwarded too.
func (g *Pipeline) forwardInputs(entry *repotable.Entry) {
	head := &entry.Head
	if g.env.Forward == nil || !entry.IsLoaded || !head.Exists() || !head.Active() || head.State != repostate.Synchronized || entry.BulkOutputs > 0 {
		return
	}
	rev, data := head.Rev, head.Data
	for _, in := range entry.Inputs.All() {
		if in.State != repotable.InputVerified {
			return
		}
		result, h := &in.Verification, in.Source.Host
		commit := result.Commit
		if !in.IsForwarded {
			isValid := in.IsCommit() && commit != nil && result.Key.Defined() && result.SignatureError == nil && result.ProofError == nil
			if !isValid || in.VerifiedEpoch != head.Epoch || h.ID != head.Host || h.Policy.Banned || h.Policy.HostQuota.BytesPerSecond > 0 || commit.Rev <= rev || commit.PrevData != data ||
				in.WasDeferred || !entry.DID.IsPLC() {
				return
			}
			in.IsForwarded, g.forwarded = true, append(g.forwarded, stream.ProvisionalCommit{Slot: entry.DID.Slot(), CID: commit.CID, Frame: in.Frame})
		}
		rev, data = commit.Rev, commit.Data
	}
}

// flushForwarded must precede the release of the engine's mutex, so that no commit is in the log before it is offered.
func (g *Pipeline) flushForwarded() {
	if len(g.forwarded) > 0 {
		g.env.Forward(g.forwarded)
		clear(g.forwarded)
		g.forwarded = g.forwarded[:0]
	}
}
