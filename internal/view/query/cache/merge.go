package cache

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/feedindex"
	"mumble.social/mumble/internal/view/viewstate"
)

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
	// indexed has the author feeds that the feed index covers. Each continues in heap once its head is exhausted.
	indexed feedindex.Merge
}

// Reset empties the merger, which will return the items that follow the cursor after.
func (m *Merger) Reset(reader *Reader, after viewstate.Position) {
	clear(m.heap)
	m.reader, m.after, m.heap, m.isHeap = reader, after, m.heap[:0], false
	m.indexed.Clear()
}

// AddList adds a list, unless it is nil. It must not be called after Next.
func (m *Merger) AddList(list *List) {
	if list == nil || list.newestTime == emptyListTime {
		return
	}
	source := mergeSource{time: list.newestTime, list: list}
	// Such a list must be searched in any case, which is cheaper before it is in the heap.
	if !m.after.IsZero() && list.newestTime >= m.after.SortTime && !(m.seek(&source, m.after) && source.updateTime()) {
		return
	}
	m.heap = append(m.heap, source)
}

// Next returns the next item, or nil at the end.
func (m *Merger) Next() *Item {
	if !m.isHeap {
		m.isHeap = true
		m.buildHeap()
	}
	for {
		if feed := m.indexed.Peek(); feed != nil && (len(m.heap) == 0 || m.precedesHeap(feed)) {
			if item := m.takeIndexed(feed); item != nil {
				return item
			}
			continue
		}
		if len(m.heap) == 0 {
			return nil
		}
		source := &m.heap[0]
		item := source.getItem()
		if item != nil {
			source.index++
		} else if !m.seek(source, m.after) {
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
}

func (m *Merger) buildHeap() {
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
}

func (m *Merger) push(source mergeSource) {
	m.heap = append(m.heap, source)
	for index := len(m.heap) - 1; index > 0 && m.heap[index].precedes(&m.heap[(index-1)/2]); index = (index - 1) / 2 {
		m.heap[index], m.heap[(index-1)/2] = m.heap[(index-1)/2], m.heap[index]
	}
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

// seek moves source to the window that holds its next item, and returns false on a miss. Its first item follows cursor.
func (m *Merger) seek(source *mergeSource, cursor viewstate.Position) bool {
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
