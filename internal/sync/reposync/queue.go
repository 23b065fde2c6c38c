package reposync

// queue is a first-in, first-out queue. Its users bound its length.
type queue[T any] struct {
	items []T
	start int
}

func (q *queue[T]) len() int { return len(q.items) - q.start }

func (q *queue[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.start > len(q.items)/2 {
		count := copy(q.items, q.items[q.start:])
		clear(q.items[count:])
		q.items, q.start = q.items[:count], 0
	}
	q.items = append(q.items, item)
}

// all returns the items, oldest first. The result is valid until the next change.
func (q *queue[T]) all() []T { return q.items[q.start:] }

// front returns the oldest item of a queue that is not empty.
func (q *queue[T]) front() T { return q.items[q.start] }

// back returns the newest item of a queue that is not empty.
func (q *queue[T]) back() T { return q.items[len(q.items)-1] }

// pop removes the oldest item of a queue that is not empty.
func (q *queue[T]) pop() T {
	var zero T
	item := q.items[q.start]
	q.items[q.start] = zero
	if q.start++; q.start == len(q.items) {
		q.items, q.start = q.items[:0], 0
	}
	return item
}

// signal wakes one goroutine, now or when it next waits. Notifications coalesce.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
