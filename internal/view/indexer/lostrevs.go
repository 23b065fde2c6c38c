package indexer

import (
	"slices"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

// A minimum revision is compared by number, so the view must know which lower revisions the head does not include. A revision
// from before a move counts as lost unless something shows that the move kept it. See journal/decisions/a-move-names-its-revision.md.

// findLostRevs returns the revisions that change shows to be lost, or whose writes its head may lack.
func (s *sink) findLostRevs(change *repostate.Change) viewstate.RevSet {
	previous, head := &change.Previous, &change.Head
	var lost []viewstate.RevRange
	for _, reported := range change.LostRevs {
		lost = append(lost, viewstate.RevRange(reported))
	}
	if change.ChildRev != 0 && (previous.State == repostate.AwaitingHost || head.Data == previous.Data || hostapi.HasRestoreMarker(change.ChildRev)) {
		// The signed link skips these. A host signs an unchanged tree after a move, a rotation or a restore,
		// and marks the first commit after a restore.
		lost = append(lost, viewstate.RevRange{First: previous.Rev + 1, Last: change.ChildRev - 1})
	}
	if head.Rev != 0 && head.State != repostate.AwaitingHost && (previous.State == repostate.AwaitingHost || previous.Rev == 0) {
		var moves []identity.Move
		if change.Identity == nil || change.Identity.Rotated {
			moves = s.indexer.directoryReplica.ListMoves(change.DID)
		}
		lost = append(lost, findLossesOfMoves(change, moves)...)
	}
	if lost == nil {
		return viewstate.RevSet{}
	}
	return viewstate.NewRevSet(lost...)
}

// findKeptRevs returns the commit before each range that the host reports, if the head follows that range. Those commits
// are in the head's history, also if an earlier restore had given them up.
func findKeptRevs(change *repostate.Change) viewstate.RevSet {
	var kept []viewstate.RevRange
	for _, reported := range change.LostRevs {
		if reported.Last < change.Head.Rev {
			kept = append(kept, viewstate.RevRange{First: reported.First - 1, Last: reported.First - 1})
		}
	}
	return viewstate.NewRevSet(kept...)
}

// findLossesOfMoves takes the first head of an epoch, or of an account. Its evidence, best first, is the report of the host,
// the revision in a move's operation, signed links, and the records that the view had.
func findLossesOfMoves(change *repostate.Change, moves []identity.Move) (lost []viewstate.RevRange) {
	previous, head, report := &change.Previous, &change.Head, change.LastImport
	isExplained := false
	if report != nil {
		lost = append(lost, viewstate.RevRange{First: report.Rev + 1, Last: report.NextRev - 1})
		if report.SourceStart != 0 && report.SourceStart <= previous.Rev && previous.Rev < report.NextRev {
			return lost // No other move lies between the two heads.
		}
		if isReportOfLastMove(report, moves) {
			moves = moves[:len(moves)-1]
		}
	} else if !change.DID.IsPLC() && previous.Rev != 0 && !change.IsDescendant {
		moves = []identity.Move{{Time: head.Rev}} // A did:web has no history, so any new epoch may be a move.
	}
	moves = slices.DeleteFunc(slices.Clone(moves), func(move identity.Move) bool { return move.Time <= previous.Rev })
	for index, move := range moves {
		keptRev := move.KeptRev
		if isExplained = keptRev != 0 && (isExplained || index == 0); keptRev == 0 && previous.Data.Defined() {
			keptRev = previous.Rev // The records decide about that one.
		}
		if move.KeptRev != 0 || !change.IsDescendant || len(moves) > 1 {
			// A standard host can have signed the imported records before the move.
			lost = append(lost, viewstate.RevRange{First: keptRev + 1, Last: min(move.Time, head.Rev-1)}, viewstate.RevRange{First: max(keptRev, head.Rev) + 1, Last: move.Time})
		}
	}
	if snapshot, isSnapshot := change.Snapshot.(*preparedSnapshot); isSnapshot && !isExplained && !change.IsDescendant {
		lost = append(lost, snapshot.reversion.FindLostRevs(head.Rev).ListRanges()...)
	}
	return lost
}

// isReportOfLastMove is false for a later import on the same host, and for one during an earlier stay.
func isReportOfLastMove(report *hostapi.Import, moves []identity.Move) bool {
	return report.SourceStart != 0 && (len(moves) == 1 || len(moves) > 1 && report.SourceStart >= moves[len(moves)-2].Time)
}
