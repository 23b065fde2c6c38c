package cache

import (
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Watch is a subscription to the changes of some repositories.
type Watch struct {
	// Changed receives a value after the cache has applied a change to one of the repositories, or
	// has been reset. Notifications are coalesced.
	Changed  chan struct{}
	dids     []ids.DID
	watchers *watchers
}

type watchers struct {
	mu    sync.Mutex
	byDID map[ids.DID]map[*Watch]struct{}
}

// Watch subscribes to the changes of dids. The caller must call Stop.
func (c *Cache) Watch(dids []ids.DID) *Watch {
	w := &c.watchers
	watch := &Watch{Changed: make(chan struct{}, 1), dids: dids, watchers: w}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.byDID == nil {
		w.byDID = make(map[ids.DID]map[*Watch]struct{})
	}
	for _, did := range dids {
		if w.byDID[did] == nil {
			w.byDID[did] = make(map[*Watch]struct{})
		}
		w.byDID[did][watch] = struct{}{}
	}
	return watch
}

// Stop ends the subscription.
func (watch *Watch) Stop() {
	w := watch.watchers
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, did := range watch.dids {
		delete(w.byDID[did], watch)
		if len(w.byDID[did]) == 0 {
			delete(w.byDID, did)
		}
	}
}

func (w *watchers) wakeChanged(changes []viewstate.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for index := range changes {
		wakeWatches(w.byDID[changes[index].Account.DID])
	}
}

func (w *watchers) wakeAll() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, watches := range w.byDID {
		wakeWatches(watches)
	}
}

func wakeWatches(watches map[*Watch]struct{}) {
	for watch := range watches {
		select {
		case watch.Changed <- struct{}{}:
		default:
		}
	}
}
