package mst

// slab hands out slices of one backing array. When the array is full it moves to a larger one, and earlier slices
// stay valid. After reset the array is reused, so a steady workload does not allocate.
type slab[T any] struct{ items []T }

// allocate returns count items, which may hold stale values.
func (s *slab[T]) allocate(count int) []T {
	if cap(s.items)-len(s.items) < count {
		s.items = make([]T, 0, max(2*cap(s.items), count, 16))
	}
	start := len(s.items)
	s.items = s.items[:start+count]
	return s.items[start : start+count : start+count]
}

func (s *slab[T]) reset() { s.items = s.items[:0] }

// arena holds decoded nodes until reset.
type arena struct {
	nodes   slab[node]
	entries slab[entry]
	keys    slab[byte]
}

// newNode returns a node with entryCount uninitialized entries, and capacity for one more.
func (a *arena) newNode(height, entryCount int) *node {
	n := &a.nodes.allocate(1)[0]
	*n = node{height: height, entries: a.entries.allocate(entryCount + 1)[:entryCount]}
	return n
}

func (a *arena) copyKey(key string) []byte {
	stored := a.keys.allocate(len(key))
	copy(stored, key)
	return stored
}

func (a *arena) reset() {
	clear(a.nodes.items) // Releases the source's blocks.
	a.nodes.reset()
	a.entries.reset()
	a.keys.reset()
}
