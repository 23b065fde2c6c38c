package hydrate

import (
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// A count is checked against the whole of a list of up to maxCheckedListLength items, until the response has checked
// maxDeepItems in that way. Otherwise it is checked against the minCheckedItems newest, which one fill loads.
const (
	minCheckedItems      = 100
	maxCheckedListLength = 1000
	maxDeepItems         = 5000
)

// subtractHidden returns count, the stored length of the list of key in index, without the items that a labeler
// has redacted or that gate refuses. gate may be nil. isKnown is false if that needs a partition which is unavailable.
func (b *Builder) subtractHidden(index viewstate.IndexID, key string, count int64, gate *Gate) (_ int64, isKnown bool) {
	if count == 0 || gate == nil && !b.Labels.MayRedact() {
		return count, true
	}
	list, isKnown := b.Reader.OptionalList(index, key)
	checkLimit := int64(minCheckedItems)
	if count > minCheckedItems && count <= maxCheckedListLength && b.deepItemCount+count <= maxDeepItems && b.Reader.CanFill() {
		checkLimit, b.deepItemCount = count, b.deepItemCount+count
	}
	var items cache.Merger
	items.Reset(b.Reader, viewstate.Position{})
	items.AddList(list)
	for checkLimit > 0 {
		item := items.Next()
		if item == nil {
			break
		}
		// Only a gate needs further cells for an item.
		if gate != nil && b.Reader.OmitIfLate(item) {
			count--
		} else if checkLimit--; b.Labels.IsRedacted(string(item.Source())) || b.Labels.IsRedacted(item.URI()) || b.ViolatesGate(gate, item.URI()) {
			count--
		}
	}
	return count, isKnown
}

// appendKnownCount appends prefix and count if isKnown, and otherwise marks the response as incomplete.
func (b *Builder) appendKnownCount(prefix string, count int64, isKnown bool) {
	if isKnown {
		b.AppendInt(prefix, count)
	} else {
		b.IsIncomplete = true
	}
}

func (b *Builder) appendEngagementCount(prefix string, index viewstate.IndexID, post *Post) {
	count, isKnown := b.subtractHidden(index, post.URI, int64(post.Content.Counts[index]), nil)
	b.appendKnownCount(prefix, count, isKnown)
}
