package cache

import (
	"errors"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// longMergeLists is the number of lists above which a merge is a long read.
	longMergeLists = 2000
	// followBatchLength is the number of followed feeds that are prefetched together.
	followBatchLength = 64
	// minPromotedLists is enough lists for the usual page.
	minPromotedLists = 32
	// maxCheckedEmptyFeeds bounds the accounts that a merge loads for OmitsUnknownFeed. MaxFollows of them would exceed a cache.
	maxCheckedEmptyFeeds = 2000
)

// ErrTooManyFollows means that an account follows more than MaxFollows others.
var ErrTooManyFollows = errors.New("too many follows")

// mergeSource is the state of one list in a Merger.
type mergeSource struct {
	// time is the SortTime of the next item or, if that item is not located yet, an upper bound.
	time int64
	list *List
	// window is nil before the first seek. The next item is not located if index is past its end.
	window *window
	index  int
}

func (s *mergeSource) getItem() *Item {
	if s.window == nil || s.index == len(s.window.items) {
		return nil
	}
	return &s.window.items[s.index]
}

// updateTime sets time after the source has moved, and returns false at the end of its list.
func (s *mergeSource) updateTime() bool {
	if next := s.getItem(); next != nil {
		s.time = next.SortTime
		return true
	}
	s.time = s.window.end.SortTime
	return !s.window.end.IsZero()
}

// precedes orders sources by their next items. At equal times a source whose item is not located
// comes first, because that item could precede the other.
func (s *mergeSource) precedes(other *mergeSource) bool {
	if s.time != other.time {
		return s.time > other.time
	}
	item, otherItem := s.getItem(), other.getItem()
	if item == nil || otherItem == nil {
		return otherItem != nil
	}
	return item.Position().Compare(otherItem.Position()) < 0
}

// Merger iterates over the union of lists, in list order. It reads a list's items only when they
// can be next, so a page costs one word per list, plus the items that it returns.
//
// After a miss it continues with the other lists, so that one assembly finds as many misses as
// possible; the items are then incomplete, and the assembly is repeated.
type Merger struct {
	reader *Reader
	after  viewstate.Position
	heap   []mergeSource
	isHeap bool
	// deferred holds the followed feeds that are not in heap yet.
	deferred deferredLists
	// OmitsUnknownFeed reports that a followed account IsUnknown and has no entries, so that no item reveals the omission.
	OmitsUnknownFeed bool
}

// Reset empties the merger, which will return the items that follow the cursor after.
func (m *Merger) Reset(reader *Reader, after viewstate.Position) {
	clear(m.heap)
	clear(m.deferred)
	*m = Merger{reader: reader, after: after, heap: m.heap[:0], deferred: m.deferred[:0]}
}

// AddList adds a list, unless it is nil. It must not be called after Next.
func (m *Merger) AddList(list *List) {
	if list == nil || list.newestTime == emptyListTime {
		return
	}
	source := mergeSource{time: list.newestTime, list: list}
	// Such a list must be searched in any case, which is cheaper before it is in the heap.
	if m.startsBeforeCursor(list) && !(m.seek(&source) && source.updateTime()) {
		return
	}
	m.heap = append(m.heap, source)
}

func (m *Merger) startsBeforeCursor(list *List) bool {
	return m.after.Source != "" && list.newestTime >= m.after.SortTime
}

// AddFollowedFeeds adds the author feed of each account in an outbound relation of follows, except
// that of the follower. It must not be called after Next.
func (m *Merger) AddFollowedFeeds(follows Relation) error {
	set, reader := follows.set, m.reader
	switch {
	case set == nil:
		return nil
	case set.overflowed:
		return ErrTooManyFollows
	case len(set.edges) > longMergeLists && !reader.RequireLongRead():
		return nil
	}
	follower, emptyFeedCount := HashDID(set.owner), 0
	var buffer [followBatchLength]*List
	for edges := range slices.Chunk(set.edges, followBatchLength) {
		if len(reader.misses) >= maxMissesPerRound {
			break
		}
		for index := range edges {
			reader.store.directory.prefetchEntry(edges[index].key.derive(roleList, bsky.IndexAuthorFeed))
		}
		for index := range edges {
			reader.store.prefetchBlock(edges[index].key.derive(roleList, bsky.IndexAuthorFeed), listPrefetchBytes)
		}
		lists := buffer[:0]
		for index := range edges {
			if edges[index].key == follower {
				continue
			}
			switch list := m.resolveFeed(set, &edges[index]); {
			case list == nil:
			case list.newestTime == emptyListTime:
				if emptyFeedCount++; emptyFeedCount > maxCheckedEmptyFeeds {
					reader.NoteUseOfAllAccounts()
				} else if !m.OmitsUnknownFeed {
					m.OmitsUnknownFeed = m.isFollowedUnknown(set, &edges[index])
				}
			case m.startsBeforeCursor(list):
				prefetchHead(list)
				lists = append(lists, list)
			default:
				m.deferred = append(m.deferred, deferredList{list.newestTime, list})
			}
		}
		for _, list := range lists {
			prefetchSlice(list.head.items)
		}
		for _, list := range lists {
			m.AddList(list)
		}
	}
	return nil
}

func (m *Merger) isFollowedUnknown(follows *edgeSet, edge *edge) bool {
	actor := find[Actor](m.reader, edge.key.derive(roleActor, 0))
	if actor == nil {
		actor = m.reader.Actor(ids.DID(follows.getDID(edge)))
	}
	return actor != nil && actor.IsUnknown()
}

func (m *Merger) resolveFeed(follows *edgeSet, edge *edge) *List {
	reader := m.reader
	list := find[List](reader, edge.key.derive(roleList, bsky.IndexAuthorFeed))
	if list == nil {
		return reader.List(bsky.IndexAuthorFeed, follows.getDID(edge))
	}
	return list
}

// Next returns the next item, or nil at the end.
func (m *Merger) Next() *Item {
	if !m.isHeap {
		m.isHeap = true
		m.buildHeap()
		m.deferred.buildHeap()
	}
	for len(m.heap) > 0 || len(m.deferred) > 0 {
		if len(m.deferred) > 0 && (len(m.heap) == 0 || m.deferred[0].time >= m.heap[0].time) {
			m.promoteLists()
		}
		source := &m.heap[0]
		item := source.getItem()
		if item != nil {
			source.index++
		} else if !m.seek(source) {
			m.removeFirst()
			continue
		}
		if source.updateTime() {
			m.siftDown(0)
		} else {
			m.removeFirst()
		}
		if item != nil {
			return item
		}
	}
	return nil
}

func (m *Merger) buildHeap() {
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
}

// promoteLists moves the newest deferred lists to the heap, and starts loading their first items.
func (m *Merger) promoteLists() {
	start := len(m.heap)
	for range min(max(minPromotedLists, start), len(m.deferred)) {
		newest := m.deferred.removeFirst()
		prefetchHead(newest.list)
		m.heap = append(m.heap, mergeSource{time: newest.time, list: newest.list})
	}
	for _, source := range m.heap[start:] {
		items := source.list.head.items
		prefetchSlice(items[:min(len(items), 2)])
	}
	m.buildHeap()
}

// Take fills buffer with the next items, and returns the part that it filled.
func (m *Merger) Take(buffer []*Item) []*Item {
	for index := range buffer {
		if buffer[index] = m.Next(); buffer[index] == nil {
			return buffer[:index]
		}
	}
	return buffer
}

// seek moves source to the window that holds its next item, and returns false on a miss.
func (m *Merger) seek(source *mergeSource) bool {
	cursor := m.after
	if source.window != nil {
		cursor = source.window.end
	} else if source.list.bySource && !cursor.IsZero() {
		// Only the path of a source list's cursor selects a page. A window that started at any other
		// time or source would claim items that were never loaded.
		cursor = viewstate.Position{Source: ids.DID(source.list.subject), Path: cursor.Path}
	}
	if len(m.reader.misses) >= maxMissesPerRound {
		return false
	}
	source.window, source.index = m.reader.findWindow(source.list, cursor), 0
	if source.window == nil || cursor.IsZero() {
		return source.window != nil
	}
	index, isFound := source.window.search(cursor)
	if isFound {
		index++
	}
	source.index = index
	return true
}

func (m *Merger) removeFirst() {
	last := len(m.heap) - 1
	m.heap[0], m.heap[last] = m.heap[last], mergeSource{}
	m.heap = m.heap[:last]
	m.siftDown(0)
}

// siftDown restores the heap order below index. container/heap would make an interface call for
// each comparison, in the innermost loop of every timeline.
func (m *Merger) siftDown(index int) {
	heap := m.heap
	for {
		child := 2*index + 1
		if child >= len(heap) {
			return
		}
		if child+1 < len(heap) && heap[child+1].precedes(&heap[child]) {
			child++
		}
		if !heap[child].precedes(&heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
		index = child
	}
}
