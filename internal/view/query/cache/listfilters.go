package cache

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/view/listfilter"
	"mumble.social/mumble/internal/view/viewstate"
)

// Any partition can hold entries of a list, and of many partitions few do. The node keeps a copy of each one's filter of lists,
// and adds the entries of the feed to it, so it has every list of every state from firstOffset on. A list that it lacks is empty at
// the start of a flight. That is the partition's answer, and the logged events apply to it as to any other.

const (
	// The filters of all partitions together take up to this part of the cache's capacity, in addition to it.
	listFilterDivisor = 8
	// maxPendingLists bounds the lists that the feed adds during one load.
	maxPendingLists = 1 << 20
	// A partition builds its filter after it starts, and one of an earlier release has none to send.
	minFilterRetryDelay, maxFilterRetryDelay = 250 * time.Millisecond, 2 * time.Second
	// A filter that lacks an index, or that is saturated, is requested again after filterReloadInterval.
	filterReloadInterval = 5 * time.Minute
)

// feedFilter holds for the uninterrupted feed that began at startVersion.
type feedFilter struct {
	*listfilter.Filter
	startVersion uint64
	firstOffset  int64
}

type pendingList struct {
	key   listfilter.KeyHash
	index viewstate.IndexID
}

// filterState belongs to a feed. It changes only under instance.writeMu.
type filterState struct {
	current atomic.Pointer[feedFilter]
	// While isLoading, pending has the lists that the feed has added to since the load began.
	isLoading bool
	pending   []pendingList
	// reloadDue has a value once current is nil or NeedsReload.
	reloadDue chan struct{}
}

// isFilteredIndex reports whether any partition can hold the entries of a list in index.
func (x *instance) isFilteredIndex(index viewstate.IndexID) bool {
	indexes := x.cache.config.Indexes
	return int(index) < len(indexes) && !indexes[index].Local && !indexes[index].Text
}

// addToFilter precedes the snapshot that has changes. It requires writeMu.
func (f *feed) addToFilter(changes []viewstate.Change) {
	state, current := &f.filter, f.filter.current.Load()
	if current == nil && !state.isLoading {
		return
	}
	for changeIndex := range changes {
		for index := range changes[changeIndex].Entries {
			entry := &changes[changeIndex].Entries[index]
			if entry.Removed || !f.instance.isFilteredIndex(entry.Index) {
				continue
			}
			key := listfilter.HashKey(entry.Key)
			if current != nil {
				current.Add(key, entry.Index)
			}
			if state.isLoading && len(state.pending) <= maxPendingLists {
				state.pending = append(state.pending, pendingList{key, entry.Index})
			}
		}
	}
	if current != nil && !state.isLoading && current.NeedsReload() {
		state.requestReload()
	}
}

// discardFilter requires writeMu.
func (f *feed) discardFilter() {
	f.filter.current.Store(nil)
	f.filter.requestReload()
}

func (s *filterState) requestReload() {
	select {
	case s.reloadDue <- struct{}{}:
	default:
	}
}

// keepFilterLoaded returns when ctx is canceled, or at once if a filter could not spare a call.
func (f *feed) keepFilterLoaded(ctx context.Context) error {
	source, isSource := f.partition.(listfilter.Source)
	if !isSource || len(f.instance.feeds) == 1 {
		return nil
	}
	for retryDelay := minFilterRetryDelay; ctx.Err() == nil; {
		coversAllIndexes, err := f.loadFilter(ctx, source)
		if err != nil && !errors.Is(err, listfilter.ErrSaturated) {
			_ = syncutil.Sleep(ctx, retryDelay, nil) // The loop checks ctx.
			retryDelay = min(2*retryDelay, maxFilterRetryDelay)
			continue
		}
		if retryDelay = minFilterRetryDelay; err != nil {
			f.instance.cache.config.Logger.Info("every fill of a count asks this partition; a larger --cache-bytes would spare that", "slots", f.partition.Slots(), "reason", err)
		}
		var reload <-chan time.Time
		if !coversAllIndexes {
			reload = time.After(filterReloadInterval)
		}
		select {
		case <-f.filter.reloadDue:
		case <-reload:
		case <-ctx.Done():
		}
	}
	return nil
}

// loadFilter replaces the filter. The previous one stays exact meanwhile.
func (f *feed) loadFilter(ctx context.Context, source listfilter.Source) (coversAllIndexes bool, err error) {
	if _, err := f.waitForPosition(ctx, viewstate.FeedPosition{}, nil); err != nil {
		return false, err
	}
	x, state := f.instance, &f.filter
	x.writeMu.Lock()
	start := f.applied
	state.isLoading = true
	select {
	case <-state.reloadDue:
	default:
	}
	x.writeMu.Unlock()

	maxBytes := x.cache.config.CapacityBytes / listFilterDivisor / int64(len(x.feeds))
	loaded := listfilter.New(maxBytes)
	position, err := source.ReadListFilter(ctx, start.position, maxBytes, loaded.AddChunk)

	x.writeMu.Lock()
	defer x.writeMu.Unlock()
	pending := state.pending
	state.isLoading, state.pending = false, nil
	switch {
	case errors.Is(err, listfilter.ErrSaturated):
		state.current.Store(nil)
		return false, err
	case err != nil:
		return false, err
	case start.position.IsZero() || f.applied.startVersion != start.startVersion || position.FeedID != start.position.FeedID:
		return false, errSuperseded
	case !loaded.IsComplete() || len(pending) > maxPendingLists:
		return false, fmt.Errorf("the filter is truncated, or more than %d entries arrived with it", maxPendingLists)
	}
	for _, list := range pending {
		loaded.Add(list.key, list.index)
	}
	state.current.Store(&feedFilter{loaded, start.startVersion, max(position.Offset, start.position.Offset)})
	for index := range viewstate.IndexID(len(x.cache.config.Indexes)) {
		if x.isFilteredIndex(index) && !loaded.CoversIndex(index) {
			return false, nil
		}
	}
	return true, nil
}

// countFilterBytes returns the memory of the filters that are in use.
func (x *instance) countFilterBytes() (sizeBytes int64) {
	for _, feed := range x.feeds {
		if current := feed.filter.current.Load(); current != nil {
			sizeBytes += current.CountBytes()
		}
	}
	return sizeBytes
}

// usableFilter is a filter that holds at the start of a batch of flights, or the zero value.
type usableFilter struct {
	filter *listfilter.Filter
	// emptyAnswer stands for the partition's answer about a list that filter lacks.
	emptyAnswer answer
}

// listUsableFilters returns nil, or a slice that is parallel to feeds. The caller holds start.
func (x *instance) listUsableFilters(start *snapshot) (usable []usableFilter) {
	for index, feed := range x.feeds {
		current, before, started := feed.filter.current.Load(), feed.state.Load(), &start.feeds[index]
		// A feed that is down is called as without a filter, so that all new cells report that alike.
		if current == nil || started.startVersion != current.startVersion || before.startVersion != current.startVersion ||
			started.position.Offset < current.firstOffset || feed.checkHealth(before) != nil {
			continue
		}
		if usable == nil {
			usable = make([]usableFilter, len(x.feeds))
		}
		usable[index] = usableFilter{current.Filter, answer{before, started.position.Offset, started.position.Offset}}
	}
	return usable
}

func hasFilter(usable []usableFilter, partitionIndex int) bool {
	return usable != nil && usable[partitionIndex].filter != nil
}

// answerFromFilters sets the share of each partition that has no entry for the last query of started, and returns their number.
func (x *instance) answerFromFilters(started *flight, usable []usableFilter) (answerCount int) {
	query := &started.queries[len(started.queries)-1]
	if usable == nil || !started.hasFanOut || !query.ReadsList() {
		return 0
	}
	first := query.Index
	if query.Kind == viewstate.QueryCounts {
		first = 0
	}
	for index := first; index <= query.Index; index++ {
		if !x.isFilteredIndex(index) {
			return 0
		}
	}
	key := listfilter.HashKey(query.Key)
	for index := range usable {
		if filter := usable[index].filter; filter != nil {
			filter.Prefetch(key)
		}
	}
	for index := range usable {
		if filter := usable[index].filter; filter != nil && index != int(started.owner) && !filter.MayHaveEntries(key, first, query.Index) {
			started.shares[index].answer = &usable[index].emptyAnswer
			answerCount++
		}
	}
	if answerCount > 0 { // Further empty results would change nothing.
		x.cache.metrics.skippedPartitions.Add(float64(answerCount))
		started.loadResult(query, new(viewstate.Result))
	}
	return answerCount
}
