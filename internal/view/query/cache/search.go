package cache

import (
	"context"
	"slices"
	"sort"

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
		search := planner{instance: current}
		if search.queryAll(query); search.current.err != nil {
			return search.current.err
		}
		share, results := search.current.queries[0], make([]viewstate.Result, len(current.feeds))
		err := current.extendResults(ctx, results, slices.Repeat([]viewstate.Query{share}, len(results)))
		if err == nil && share.Limit < query.Limit {
			err = current.extendResults(ctx, results, planContinuations(results, query, share.Limit))
		}
		candidates = mergeCandidates(results, query.Limit)
		candidates.Changes = ChangeCursor{current, start}
		return err
	})
	return candidates, err
}

// extendResults appends the answer to each partition's query to its result. It skips a query whose Limit is zero.
func (i *instance) extendResults(ctx context.Context, results []viewstate.Result, queries []viewstate.Query) error {
	calls, ctx := errgroup.WithContext(ctx)
	for index, feed := range i.feeds {
		if queries[index].Limit == 0 {
			continue
		}
		calls.Go(func() error {
			filled, err := feed.fillUncached(ctx, queries[index:index+1:index+1])
			if err != nil {
				return err
			}
			results[index].Entries, results[index].More = slices.Concat(results[index].Entries, filled[0].Entries), filled[0].More
			return filled[0].Err
		})
	}
	return calls.Wait()
}

// planContinuations returns a query for each partition that may have more of the first query.Limit candidates than its
// shareLimit. A ranking covers a whole window, so that must not depend on how the candidates are distributed.
func planContinuations(results []viewstate.Result, query viewstate.Query, shareLimit int) []viewstate.Query {
	continuations := make([]viewstate.Query, len(results))
	for index, result := range results {
		if !result.More || len(result.Entries) < shareLimit { // A shorter result has reached the limit of its reads.
			continue
		}
		continuation := query
		continuation.After = result.Entries[len(result.Entries)-1].Position
		for _, other := range results {
			continuation.Limit -= sort.Search(len(other.Entries), func(entryIndex int) bool {
				return other.Entries[entryIndex].Position.Compare(continuation.After) > 0
			})
		}
		if continuation.Limit > 0 {
			continuations[index] = continuation
		}
	}
	return continuations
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
