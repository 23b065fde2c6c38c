package cache

// deferredList is a list with its newestTime.
type deferredList struct {
	time int64
	list *List
}

// deferredLists is a heap, newest first. Most followed feeds contribute nothing to a page, and stay
// here at the cost of one cache line each. It is separate from Merger.heap because its comparison needs no branch.
type deferredLists []deferredList

func (h deferredLists) buildHeap() {
	for index := len(h)/2 - 1; index >= 0; index-- {
		h.siftDown(index)
	}
}

func (h *deferredLists) removeFirst() deferredList {
	lists := *h
	first, last := lists[0], len(lists)-1
	lists[0], lists[last] = lists[last], deferredList{}
	*h = lists[:last]
	h.siftDown(0)
	return first
}

func (h deferredLists) siftDown(index int) {
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) {
			child += int(uint64(h[child].time-h[child+1].time) >> 63)
		}
		if h[child].time <= h[index].time {
			return
		}
		h[index], h[child] = h[child], h[index]
	}
}
