package scan

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

type reveal struct {
	did    ids.DID
	offset int64
}

// revealQueue holds the repositories that became visible and are not copied yet, in feed order.
// They are copied in that order, so the feed from the first one's offset determines the queue.
type revealQueue struct {
	// reveals may have obsolete elements, which offsets lacks, except at its start.
	reveals []reveal
	offsets map[ids.DID]int64
}

func (q *revealQueue) contains(did ids.DID) bool { return q.offsets[did] != 0 }

// getFirst returns the zero reveal if the queue is empty.
func (q *revealQueue) getFirst() reveal {
	if len(q.reveals) == 0 {
		return reveal{}
	}
	return q.reveals[0]
}

func (q *revealQueue) listFirstDIDs(limit int) (dids []ids.DID) {
	for _, next := range q.reveals[:min(limit, len(q.reveals))] {
		if q.offsets[next.did] == next.offset {
			dids = append(dids, next.did)
		}
	}
	return dids
}

func (q *revealQueue) remove(did ids.DID) {
	delete(q.offsets, did)
	for len(q.reveals) > 0 && q.offsets[q.reveals[0].did] != q.reveals[0].offset {
		q.reveals = q.reveals[1:]
	}
}

func (q *revealQueue) applyChange(change *viewstate.Change) {
	switch did := change.Account.DID; {
	case !change.Account.Visible():
		q.remove(did)
	case change.IsRevealed:
		q.reveals, q.offsets[did] = append(q.reveals, reveal{did, change.Offset}), change.Offset
	}
}

// updateRevealCursor makes the cursor describe the queue.
func (s *scanner) updateRevealCursor() {
	if offset := s.revealed.getFirst().offset; offset != s.cursor.RevealOffset {
		s.cursor.RevealOffset, s.cursor.RevealPath = offset, ""
	}
}

// collectRevealedPages is collectPages for a plan that reads the start of the queue.
func (s *scanner) collectRevealedPages(plan fillPlan, results []viewstate.Result) (steps []Step) {
	for index, did := range plan.dids {
		if did != s.revealed.getFirst().did || plan.path != s.cursor.RevealPath || !hasPage(results[2*index:]) {
			break
		}
		var page *Page
		if s.hasReached(did) { // Otherwise the copy of all repositories will include it.
			page, s.cursor.RevealPath = s.newPage(plan.path, results[2*index:])
		}
		if s.cursor.RevealPath == "" {
			s.revealed.remove(did)
			s.updateRevealCursor()
		}
		steps = append(steps, Step{Page: page, Cursor: s.cursor})
	}
	return steps
}
