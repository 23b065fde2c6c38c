package cache

import (
	"mumble.social/mumble/internal/view/viewstate"
)

// Cached counts include the changes that follow a pin, so a read subtracts those.

// findCachedActor is Actor without a miss, and without a use of the source.
func (r *Reader) findCachedActor(source Key) *Actor {
	return find(r, &r.store.actors, source.derive(roleActor, 0))
}

// collectLaterCounts sets lateItems.laterCounts, after beginAssembly.
func (r *Reader) collectLaterCounts() {
	l := &r.late
	clear(l.laterCounts)
	if len(l.laterRecords) == 0 && len(l.undoneEntries) == 0 {
		return
	}
	for source, pinned := range l.pins {
		actor := r.findCachedActor(source) // Its revision shows which of the logged changes the cells have.
		if actor == nil {
			l.endPin(source)
			continue
		}
		for _, change := range l.listChanges(source) {
			if change.batchNumber < pinned.batchCount || change.Account.Rev <= pinned.rev || change.Account.Rev > actor.Account.Rev {
				continue
			}
			for index := range change.Entries {
				entry := &change.Entries[index]
				l.laterCounts[HashString(entry.Key).derive(roleCount, entry.Index)] += getCountDelta(entry)
				l.laterCounts[source.derive(roleSourceCount, entry.Index)] += getCountDelta(entry)
			}
		}
	}
}

// subtractLaterCounts returns post, whose URI has the hash uriKey, or its one copy for this assembly.
func (l *lateItems) subtractLaterCounts(post *Post, uriKey Key) *Post {
	counts := post.Counts
	for index := range counts {
		counts[index] -= int32(l.laterCounts[uriKey.derive(roleCount, viewstate.IndexID(index))])
	}
	if counts == post.Counts || post.LacksCounts {
		return post
	}
	if l.pinnedPosts[uriKey] == nil {
		// Other readers write the hint in post.author.
		l.pinnedPosts[uriKey] = &Post{Post: post.Post, Counts: counts, author: Ref{Key: post.author.Key}, Links: post.Links, Found: post.Found, URI: post.URI, SortTime: post.SortTime}
	}
	return l.pinnedPosts[uriKey]
}
