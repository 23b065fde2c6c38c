package backend

import (
	"context"
	"sync"
)

// Locks is a set of mutexes, one for each key in use. The zero value is ready.
type Locks struct {
	held sync.Map // Key to a channel that is closed on release.
}

// Acquire waits for the lock of key, and returns the function that releases it.
func (l *Locks) Acquire(ctx context.Context, key string) (release func(), err error) {
	released := make(chan struct{})
	for {
		holder, isHeld := l.held.LoadOrStore(key, released)
		if !isHeld {
			return func() {
				l.held.Delete(key)
				close(released)
			}, nil
		}
		select {
		case <-holder.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
