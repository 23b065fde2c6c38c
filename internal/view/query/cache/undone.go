package cache

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// A feed shows another account's reposts and likes only in counts and in author feeds. The change log
// restores both, so there the deletion of such a record keeps a pin that has it.

// undoneEntry is an entry of a pinned revision that the commit at rev has removed.
type undoneEntry struct {
	*viewstate.Entry
	source Key
	rev    ids.TID
}

// canRestore reports whether the read can show the record at path after its deletion.
func (l *lateItems) canRestore(path string) bool {
	return l.restoresUndone && (strings.HasPrefix(path, bsky.RepostCollection+"/") || strings.HasPrefix(path, bsky.LikeCollection+"/"))
}

// AddUndoneReposts adds the reposts that pinned sources have deleted since their pins, if hasFeed reports that m has
// their author feed. The read must list no reposts or likes outside of m. It must not be called after Next.
func (m *Merger) AddUndoneReposts(hasFeed func(source Key) bool) {
	l := &m.reader.late
	if l.restoresUndone = true; len(l.undoneEntries) == 0 {
		return
	}
	list := &List{index: bsky.IndexAuthorFeed}
	for _, entry := range l.undoneEntries {
		_, isPinned := l.pins[entry.source]
		// The cached feed has the repost until the cached actor has reached entry.rev.
		if actor := m.reader.findCachedActor(entry.source); isPinned && entry.Index == list.index && actor != nil && entry.rev <= actor.Account.Rev && hasFeed(entry.source) {
			list.head.items = append(list.head.items, list.newItem(entry.Entry))
		}
	}
	slices.SortFunc(list.head.items, func(a, b Item) int { return a.Position().Compare(b.Position()) })
	list.updateNewestTime()
	m.AddList(list)
}

// HasCachedEdge reports whether the cached part of the relation has an entry whose other end hashes to otherKey.
func (relation Relation) HasCachedEdge(otherKey Key) (isFound bool) {
	if !relation.IsEmpty() && !relation.set.overflowed {
		_, isFound = relation.set.search(otherKey)
	}
	return isFound
}
