package endpoint

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// Candidates come from the partitions between the assemblies of a read, so they are older than its last snapshot.
// Invariant: an assembly that uses a window has every match of its own snapshot in that range, or is marked.
// See journal/decisions/search-windows.md.

// maxSearchRestarts bounds how often one read searches again for accounts that have become visible.
const maxSearchRestarts = 1

// candidateWindow is the result of one query.
type candidateWindow struct {
	cache.Candidates
	// lastMatches are those of the last complete evaluation, if isEvaluated. They only predict which windows a page needs.
	lastMatches []rankedMatch
	isEvaluated bool
}

// searchState is the Call.Loaded of a search.
type searchState struct {
	windows map[windowKey]*candidateWindow
	// changes starts before the first search of windows.
	changes      cache.ChangeCursor
	restartCount int
	// revealed has the accounts that became visible after the last restart. A window may lack any of their records.
	revealed map[ids.DID]bool
}

// windowKey has the tier, because two tiers can have the same query and different matches.
type windowKey struct {
	tier  int
	query viewstate.Query
}

// catchUp discards the windows if the snapshot of reader can have matches that no change since their search names.
func (s *searchState) catchUp(reader *cache.Reader) {
	if len(s.windows) == 0 {
		return
	}
	isContinuous := s.changes.VisitRevealed(reader, func(did ids.DID) { s.revealed[did] = true })
	if isRestarted := len(s.revealed) > 0 && s.restartCount < maxSearchRestarts; isRestarted || !isContinuous {
		if isRestarted {
			s.restartCount++
		}
		clear(s.windows)
		clear(s.revealed)
	}
}

// findWindow returns false, and has the handler run again, if the window of tier is not loaded yet.
func (c *Call) findWindow(key windowKey, tier *resultTier) (_ *candidateWindow, isLoaded bool) {
	c.Reader.NoteUseOfAllAccounts()
	state, isStarted := c.Loaded.(*searchState)
	if !isStarted {
		state = &searchState{windows: make(map[windowKey]*candidateWindow), revealed: make(map[ids.DID]bool)}
	}
	state.catchUp(c.Reader)
	c.OmitsRecords = c.OmitsRecords || len(state.revealed) > 0
	if window, isLoaded := state.windows[key]; isLoaded {
		window.addMissingCandidates(c.Reader, key.query.After, tier)
		return window, true
	}
	c.Load = func(ctx context.Context, source *cache.Cache) (any, error) {
		candidates, err := source.Search(ctx, key.query)
		if len(state.windows) == 0 {
			state.changes = candidates.Changes
		}
		state.windows[key] = &candidateWindow{Candidates: candidates}
		return state, err
	}
	return nil, false
}

// isRevealed reports whether the response must omit all results of did, because the windows may have only some.
func (c *Call) isRevealed(did ids.DID) bool {
	state, isStarted := c.Loaded.(*searchState)
	return isStarted && state.revealed[did]
}

// addMissingCandidates adds those of tier.unindexed, and of the changes between the search and the snapshot of reader.
func (w *candidateWindow) addMissingCandidates(reader *cache.Reader, after viewstate.Position, tier *resultTier) {
	var added []viewstate.Position
	addPosition := func(position viewstate.Position) {
		isInWindow := (after.IsZero() || after.Compare(position) < 0) && (!w.HasMore || position.Compare(w.Positions[len(w.Positions)-1]) <= 0)
		if _, isPresent := slices.BinarySearchFunc(w.Positions, position, viewstate.Position.Compare); isInWindow && !isPresent {
			added = append(added, position)
		}
	}
	if !tier.unindexed.IsZero() {
		addPosition(tier.unindexed)
	}
	w.Changes.VisitCandidates(reader, tier.index, &tier.search, addPosition) // catchUp has checked the continuity.
	if len(added) > 0 {
		w.Positions = slices.Compact(slices.SortedFunc(slices.Values(append(added, w.Positions...)), viewstate.Position.Compare))
		w.lastMatches, w.isEvaluated = nil, false
	}
}
