package cache

import (
	"errors"
	"iter"
	"slices"
	"unsafe"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/query/feedindex"
	"mumble.social/mumble/internal/view/viewstate"
)

// Author feeds are merged from the feed index. A feed whose head is exhausted continues in its list, and while the index
// is being loaded every head is. See journal/decisions/timeline-index.md.

const (
	// maxCheckedEmptyFeeds bounds the accounts that a timeline loads to find an unknown one. MaxFollows of them would exceed a cache.
	maxCheckedEmptyFeeds = 2000
	// textChunkBytes holds the items of a few pages. maxItemTextBytes is above the text of any indexed item.
	textChunkBytes, maxItemTextBytes = 16 << 10, 512
)

// ErrTooManyFollows means that an account follows more than MaxFollows others.
var ErrTooManyFollows = errors.New("too many follows")

// IsLoadingFeeds reports whether the feed index is expected to become complete soon.
func (c *Cache) IsLoadingFeeds() bool { return c.current.Load().feedIndex.IsLoading() }

// CountFeedChunks changes while the load of the feed index makes progress.
func (c *Cache) CountFeedChunks() int64 { return c.current.Load().feedIndex.CountChunks() }

// AddTimeline adds the author feeds of viewer and of the accounts in its outbound relation of follows. omitsUnknownFeed
// reports that one of those IsUnknown and may lack entries, so that no item reveals the omission. It must be called once, before Next.
func (m *Merger) AddTimeline(viewer ids.DID, follows Relation) (omitsUnknownFeed bool, err error) {
	r := m.reader
	// Once the index is complete, every account with an item has an ID. So the follows are resolved afterwards.
	index, isComplete := r.instance.feedIndex.GetSnapshot(r.pin.version)
	followed, unnumbered, err := r.listFollowed(follows)
	if !isComplete {
		for did := range r.readUnnumberedDIDs(follows, unnumbered) {
			followed = append(followed, r.instance.accounts.Intern(ids.DID(did)))
		}
	} else if len(unnumbered) > 0 && r.HasUnknownAccounts() {
		r.NoteUseOfAllAccounts()
	}
	if err != nil || len(followed) == 0 && (follows.set == nil || follows.set.overflowed) && r.HasMissed() { // A page of the viewer's own posts would load posts that the timeline does not show.
		return false, err
	}
	if len(followed) > 0 {
		_, recordKeys := follows.set.follows.GetArrays()
		defer prefetchSlice(recordKeys) // The views of the items need these next.
	}
	m.indexed.Start(index, followed, r.getViewerID(viewer, isComplete), m.after)
	if m.indexed.Peek(); m.indexed.HasUnknownEmptyFeed || r.hasPartialFeed(m.indexed.UnknownAccounts) {
		return true, nil
	} else if isComplete && !r.HasUnknownAccounts() {
		return false, nil
	}
	// No change announces an account that the view has lost.
	return r.hasUnknownEmptyFeed(followed, func(account accountid.ID) bool {
		if isComplete {
			return !index.HasItems(account)
		}
		list := r.getAuthorFeed(account)
		return list != nil && list.newestTime == emptyListTime
	}) || !isComplete && r.mayHavePartialAccounts() && r.hasPartialFeed(followed), nil
}

// hasPartialFeed reports whether one of the accounts may have only a part of its entries.
func (r *Reader) hasPartialFeed(accounts []accountid.ID) bool {
	return len(accounts) > maxCheckedEmptyFeeds || slices.ContainsFunc(accounts, func(account accountid.ID) bool {
		if account == 0 {
			return false
		}
		actor := r.Actor(r.instance.accounts.GetDID(account))
		return actor != nil && r.MayLackEntriesOf(actor)
	})
}

func (r *Reader) getViewerID(did ids.DID, isIndexComplete bool) accountid.ID {
	if actor := find[Actor](r, HashDID(did).derive(roleActor, 0)); actor != nil && actor.id != 0 {
		return actor.id
	} else if isIndexComplete { // A token can name any did:web.
		return r.instance.accounts.Find(did)
	}
	return r.instance.accounts.Intern(did)
}

// getAuthorFeed returns nil on a miss.
func (r *Reader) getAuthorFeed(account accountid.ID) *List {
	if len(r.misses) >= maxMissesPerRound {
		return nil
	}
	return r.List(bsky.IndexAuthorFeed, string(r.instance.accounts.GetDID(account)))
}

// hasUnknownEmptyFeed reports whether one of the accounts that isEmpty accepts IsUnknown.
func (r *Reader) hasUnknownEmptyFeed(accounts []accountid.ID, isEmpty func(accountid.ID) bool) bool {
	emptyCount := 0
	for _, account := range accounts {
		if account == 0 || !isEmpty(account) {
			continue
		}
		if emptyCount++; emptyCount > maxCheckedEmptyFeeds {
			r.NoteUseOfAllAccounts()
			break
		}
		if actor := r.Actor(r.instance.accounts.GetDID(account)); actor != nil && actor.IsUnknown() {
			return true
		}
	}
	return false
}

// AddAuthorFeeds adds the feeds of distinct DIDs. It must not be called after Next, or with AddTimeline.
func (m *Merger) AddAuthorFeeds(dids iter.Seq[string]) {
	x := m.reader.instance
	index, isComplete := x.feedIndex.GetSnapshot(m.reader.pin.version)
	getID := x.accounts.Find // Every account with an item has one, once the index is loaded.
	if !isComplete {
		getID = x.accounts.Intern
	}
	var accounts []accountid.ID
	for did := range dids {
		accounts = append(accounts, getID(ids.DID(did)))
	}
	m.indexed.Start(index, accounts, 0, m.after)
}

// precedesHeap reports whether feed must be used before the first source of the heap.
func (m *Merger) precedesHeap(feed *feedindex.Feed) bool {
	first := &m.heap[0]
	if len(feed.Items) == 0 {
		return feed.RestBound > first.time
	}
	if sortTime := feed.Items.SortTime(); sortTime != first.time || first.getItem() == nil {
		return sortTime > first.time
	}
	return m.reader.newIndexedItem(feed).Position().Compare(first.getItem().Position()) < 0
}

// takeIndexed returns the next item of feed. If its head is exhausted, it moves the feed to the heap, and returns nil.
func (m *Merger) takeIndexed(feed *feedindex.Feed) *Item {
	defer m.indexed.Advance()
	if len(feed.Items) > 0 {
		return m.reader.newIndexedItem(feed)
	}
	cursor := GetPositionBefore(feed.RestBound)
	if !m.after.IsZero() && m.after.SortTime < feed.RestBound {
		cursor = m.after
	}
	source := mergeSource{list: m.reader.getAuthorFeed(feed.Account)}
	if source.list != nil && m.seek(&source, cursor) && source.updateTime() {
		m.push(source)
	}
	return nil
}

// GetPositionBefore returns a cursor that precedes exactly the entries whose sort time is below sortTime.
func GetPositionBefore(sortTime int64) viewstate.Position {
	const smallestDID, smallestPath = "did:a:-", "a.a.a/-"
	return viewstate.Position{SortTime: max(sortTime, 0), Source: smallestDID, Path: smallestPath}
}

// itemBuffer holds the items of one assembly that are in no cell. Their text is never overwritten, because strings may outlive it.
type itemBuffer struct {
	items []Item
	text  []byte
}

func (b *itemBuffer) reset() { b.items = b.items[:0] }

func (r *Reader) newIndexedItem(feed *feedindex.Feed) *Item {
	b := &r.items
	if cap(b.text)-len(b.text) < maxItemTextBytes {
		b.text = make([]byte, 0, textChunkBytes)
	}
	start := len(b.text)
	text := r.instance.accounts.AppendDID(append(b.text, "at://"...), feed.Account)
	didLength := len(text) - start - len("at://")
	text = feed.Items.AppendPath(append(text, '/'))
	uriLength := len(text) - start
	b.text = feed.Items.AppendRepostedURI(text)
	b.items = append(b.items, Item{
		SortTime: feed.Items.SortTime(), Flags: feed.Items.Flags(), text: unsafe.String(&b.text[start], len(b.text)-start),
		didLength: uint16(didLength), uriLength: uint16(uriLength), isPost: feed.Items.Flags()&bsky.FeedRepost == 0,
	})
	item := &b.items[len(b.items)-1]
	_, uri := item.Post()
	item.post.Key = HashString(uri)
	return item
}
