package cache

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/viewstate"
)

// Candidates is the merged result of a QuerySearch. If HasMore, it has at least one position.
type Candidates struct {
	Positions []viewstate.Position
	HasMore   bool
	// start is a batch that the cache had begun to apply before the search.
	start *changeLog
}

// Search sends a QuerySearch to every partition, and fails unless all answer. As with ReadUncached, each
// answers from a state that is at least as recent as the cache was, and that the cache has reached on return.
func (c *Cache) Search(ctx context.Context, query viewstate.Query) (candidates Candidates, err error) {
	ctx, cancel := activetime.WithTimeoutCause(ctx, ReadTimeout, errReadTimeout)
	defer cancel()
	err = c.retryIfSuperseded(func(current *generation) error {
		start := current.latestChanges.Load()
		results := make([]viewstate.Result, len(current.feeds))
		calls, ctx := errgroup.WithContext(ctx)
		plan := planner{generation: current, current: new(flight), addQuery: func(partitionIndex int, share viewstate.Query) {
			calls.Go(func() error {
				filled, err := current.feeds[partitionIndex].fillUncached(ctx, []viewstate.Query{share})
				if err != nil {
					return err
				}
				results[partitionIndex] = filled[0]
				return filled[0].Err
			})
		}}
		if plan.queryAll(query); plan.current.err != nil {
			return plan.current.err
		}
		err := calls.Wait()
		candidates = mergeCandidates(results, query.Limit)
		candidates.start = start
		return err
	})
	return candidates, err
}

// ListLaterRecords yields the records that were written after the search began, and some from just before.
func (c *Candidates) ListLaterRecords() iter.Seq[*viewstate.Record] {
	return func(yield func(*viewstate.Record) bool) {
		for node := c.start; node != nil; node = node.next.Load() {
			for changeIndex := range node.changes {
				for index, records := 0, node.changes[changeIndex].Records; index < len(records); index++ {
					if !records[index].Deleted && !yield(&records[index].Record) {
						return
					}
				}
			}
		}
	}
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
