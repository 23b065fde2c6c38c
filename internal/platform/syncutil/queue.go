package syncutil

import "slices"

// Queue is a first-in, first-out queue. Its users bound its length. The zero value is empty, and it is not safe for concurrent use.
type Queue[T any] struct {
	items []T
	start int
}

// Len returns the number of items.
func (q *Queue[T]) Len() int { return len(q.items) - q.start }

// Push appends item.
func (q *Queue[T]) Push(item T) {
	if len(q.items) == cap(q.items) && q.start > len(q.items)/2 {
		count := copy(q.items, q.items[q.start:])
		clear(q.items[count:])
		q.items, q.start = q.items[:count], 0
	}
	q.items = append(q.items, item)
}

// All returns the items, oldest first. The result is valid until the next change.
func (q *Queue[T]) All() []T { return q.items[q.start:] }

// Front returns the oldest item of a queue that is not empty.
func (q *Queue[T]) Front() T { return q.items[q.start] }

// Back returns the newest item of a queue that is not empty.
func (q *Queue[T]) Back() T { return q.items[len(q.items)-1] }

// Pop removes the oldest item of a queue that is not empty.
func (q *Queue[T]) Pop() T {
	var zero T
	item := q.items[q.start]
	q.items[q.start] = zero
	if q.start++; q.start == len(q.items) {
		q.items, q.start = q.items[:0], 0
	}
	return item
}

// DeleteFunc removes the items that shouldDelete selects.
func (q *Queue[T]) DeleteFunc(shouldDelete func(T) bool) {
	q.items, q.start = slices.DeleteFunc(q.All(), shouldDelete), 0
}
