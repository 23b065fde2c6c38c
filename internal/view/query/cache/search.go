package cache

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// Candidates is the merged result of a QuerySearch. If HasMore, it has at least one position.
type Candidates struct {
	Positions []viewstate.Position
	HasMore   bool
	// Changes starts at a snapshot whose records the search has seen.
	Changes ChangeCursor
}

// Search sends a QuerySearch to every partition, and fails unless all answer. As with ReadUncached, each
// answers from a state that is at least as recent as the cache was, and that the cache has reached on return.
func (c *Cache) Search(ctx context.Context, query viewstate.Query) (candidates Candidates, err error) {
	ctx, cancel := activetime.WithTimeoutCause(ctx, ReadTimeout, errReadTimeout)
	defer cancel()
	err = c.retryIfSuperseded(func(current *instance) error {
		start := current.latest.Load()
		results := make([]viewstate.Result, len(current.feeds))
		calls, ctx := errgroup.WithContext(ctx)
		search := planner{instance: current}
		if search.queryAll(query); search.current.err != nil {
			return search.current.err
		}
		for index, feed := range current.feeds {
			calls.Go(func() error {
				filled, err := feed.fillUncached(ctx, slices.Clone(search.current.queries))
				if err != nil {
					return err
				}
				results[index] = filled[0]
				return filled[0].Err
			})
		}
		err := calls.Wait()
		candidates = mergeCandidates(results, query.Limit)
		candidates.Changes = ChangeCursor{current, start}
		return err
	})
	return candidates, err
}

// ChangeCursor is a position in the changes that the cache applies. It retains the later ones.
type ChangeCursor struct {
	instance *instance
	covered  *snapshot
}

// advance visits the snapshots up to that of reader, which must have been pinned after the cursor was made.
// It returns false if the cache was replaced or a feed was reset in between, so that some changes are unknown.
func (c *ChangeCursor) advance(reader *Reader, visit func(*snapshot)) (isContinuous bool) {
	if c.instance != reader.instance || c.covered.version < reader.pin.latestStart {
		return false
	}
	for c.covered.version < reader.pin.version {
		c.covered = c.covered.next.Load()
		visit(c.covered)
	}
	return true
}

// mergeCandidates ends where the first truncated result does.
func mergeCandidates(results []viewstate.Result, limit int) Candidates {
	var positions, ends []viewstate.Position
	for _, result := range results {
		for _, entry := range result.Entries {
			positions = append(positions, entry.Position)
		}
		if result.More {
			ends = append(ends, positions[len(positions)-1])
		}
	}
	slices.SortFunc(positions, viewstate.Position.Compare)
	length := min(len(positions), limit)
	for _, end := range ends {
		length = min(length, slices.Index(positions, end)+1)
	}
	return Candidates{Positions: positions[:length], HasMore: len(ends) > 0 || length < len(positions)}
}
