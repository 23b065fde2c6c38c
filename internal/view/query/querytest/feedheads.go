package querytest

import (
	"context"
	"slices"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/viewstate"
)

// ReadFeedHeads implements feedhead.Source, with one chunk for each account.
func (p *Partition) ReadFeedHeads(_ context.Context, minPosition viewstate.FeedPosition, visit func(chunk []byte) error) (viewstate.FeedPosition, error) {
	chunks, position, err := p.encodeFeedHeads(minPosition)
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = visit(chunks[index])
	}
	return position, err
}

func (p *Partition) encodeFeedHeads(minPosition viewstate.FeedPosition) (chunks [][]byte, _ viewstate.FeedPosition, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if minPosition.FeedID != p.feedID {
		return nil, viewstate.FeedPosition{}, viewstate.ErrFeedReset
	}
	for did, stored := range p.repositories {
		entries, head := stored.selectEntries(bsky.IndexAuthorFeed, func(viewstate.Entry) bool { return true }), feedhead.NewEmpty(nil)
		slices.SortFunc(entries, func(a, b viewstate.Entry) int { return a.Compare(b.Position) })
		for _, entry := range entries {
			head = head.Apply(entry.SortTime, entry.Path, entry.Value, false)
		}
		if head.SetUnknown(stored.account.IsUnknown()); len(entries) > 0 || head.IsUnknown() {
			chunks = append(chunks, feedhead.AppendAccount(nil, did, head))
		}
	}
	return chunks, p.getPosition(), p.failure
}
