package querytest

import (
	"context"
	"errors"

	"mumble.social/mumble/internal/platform/bloom"
	"mumble.social/mumble/internal/view/listfilter"
	"mumble.social/mumble/internal/view/viewstate"
)

// ReadListFilter implements listfilter.Source if SendsListFilter is set. The filter has only the lists of the current state.
func (p *Partition) ReadListFilter(_ context.Context, minPosition viewstate.FeedPosition, maxBytes int64, visit func(chunk []byte) error) (viewstate.FeedPosition, error) {
	if !p.SendsListFilter.Load() {
		return viewstate.FeedPosition{}, errors.New("the partition has no filter of lists")
	}
	filter, storedIDs := bloom.New(1<<20), make([]uint8, len(p.indexes))
	for index := range storedIDs {
		storedIDs[index] = uint8(len(storedIDs) - index) // They need not be the reader's numbers.
	}
	p.mu.Lock()
	position, err, hook := p.getPosition(), p.failure, p.hooks.AfterListFilter
	for list, count := range p.counts {
		if count > 0 {
			filter.Add(listfilter.HashList(listfilter.HashKey(list.key), storedIDs[list.index]))
		}
	}
	p.mu.Unlock()
	if err != nil {
		return position, err
	} else if minPosition.FeedID != position.FeedID {
		return position, viewstate.ErrFeedReset
	} else if hook != nil {
		hook()
	}
	return position, listfilter.Encode(filter, storedIDs, maxBytes, visit)
}
