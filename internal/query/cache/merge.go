package cache

import (
	"errors"

	"mumble.social/mumble/internal/bsky"
	"mumble.social/mumble/internal/viewstate"
)

// longMergeLists is the number of lists above which a merge is a long read.
const longMergeLists = 2000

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
}

// Reset empties the merger, which will return the items that follow the cursor after.
func (m *Merger) Reset(reader *Reader, after viewstate.Position) {
	clear(m.heap)
	*m = Merger{reader: reader, after: after, heap: m.heap[:0]}
}

// AddList adds a list, unless it is nil. It must not be called after Next.
func (m *Merger) AddList(list *List) {
	if list != nil && list.newestTime != emptyListTime {
		m.heap = append(m.heap, mergeSource{time: list.newestTime, list: list})
	}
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
	follower := HashDID(set.owner)
	for index := range set.edges {
		edge := &set.edges[index]
		if edge.key == follower {
			continue
		}
		list := resolve(reader, &reader.store.lists, edge.key.derive(roleList, bsky.IndexAuthorFeed), &edge.feedHint)
		if list == nil {
			if len(reader.misses) >= maxMissesPerRound {
				break
			}
			list = reader.List(bsky.IndexAuthorFeed, set.getDID(edge))
		}
		m.AddList(list)
	}
	return nil
}

// Next returns the next item, or nil at the end.
func (m *Merger) Next() *Item {
	if !m.isHeap {
		m.isHeap = true
		for index := len(m.heap)/2 - 1; index >= 0; index-- {
			m.siftDown(index)
		}
	}
	for len(m.heap) > 0 {
		source := &m.heap[0]
		item := source.getItem()
		if item != nil {
			source.index++
		} else if !m.seek(source) {
			m.removeFirst()
			continue
		}
		switch next := source.getItem(); {
		case next != nil:
			source.time = next.SortTime
			m.siftDown(0)
		case source.window.end.IsZero():
			m.removeFirst()
		default:
			source.time = source.window.end.SortTime
			m.siftDown(0)
		}
		if item != nil {
			return item
		}
	}
	return nil
}

// seek moves source to the window that holds its next item, and returns false on a miss.
func (m *Merger) seek(source *mergeSource) bool {
	cursor := m.after
	if source.window != nil {
		cursor = source.window.end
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
