package cache

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// Readers are about to need every new post of a cached account, and the posts that it shows. The feed has the
// new record, but not its counts, because entries for a key may precede its post in any partition. So a feed
// loads those cells just before it applies their batch, and no snapshot has an item without them.

const (
	// maxPreloads bounds the cells of one batch of a feed, and those that are queued.
	maxPreloads = 1024
	// maxPreloadAge excludes the old posts that a repair or a reactivation delivers.
	maxPreloadAge = 30 * time.Second
	// maxPreloadWait bounds how long a feed waits. It does not wait while preloads take half of that on average.
	maxPreloadWait = 20 * time.Millisecond
)

// preloader has a worker of its own, so that no read waits for a partition that only a preload needs.
type preloader struct {
	generation *generation
	// queued has a value whenever next is set and the worker is not about to take it.
	queued chan struct{}

	mu           sync.Mutex
	next         *preloadRound
	meanDuration time.Duration
}

type preloadRound struct {
	flights   []*flight
	keys      map[Key]bool
	startTime time.Time
	// done is closed once waiting gains nothing more.
	done chan struct{}
}

// preloadBatch must be called before changes are applied.
func (p *preloader) preloadBatch(changes []viewstate.Change) {
	misses := p.generation.listPreloads(changes)
	if len(misses) == 0 {
		return
	}
	p.mu.Lock()
	if p.next == nil {
		p.next = &preloadRound{keys: make(map[Key]bool), startTime: time.Now(), done: make(chan struct{})}
		p.queued <- struct{}{}
	}
	round, isFast := p.next, p.meanDuration < maxPreloadWait/2
	for _, missed := range misses {
		if !round.keys[missed.key] && len(round.flights) < maxPreloads {
			round.keys[missed.key], round.flights = true, append(round.flights, &flight{miss: missed, isPreload: true})
		}
	}
	p.mu.Unlock()
	if remaining := maxPreloadWait - time.Since(round.startTime); isFast && remaining > 0 {
		select {
		case <-round.done:
		case <-time.After(remaining):
		}
	}
}

func (p *preloader) run(ctx context.Context) error {
	loader := newLoader(p.generation)
	for {
		select {
		case <-p.queued:
		case <-ctx.Done():
			return nil
		}
		p.mu.Lock()
		round := p.next
		p.next = nil
		p.mu.Unlock()
		finish := sync.OnceFunc(func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.meanDuration += (min(time.Since(round.startTime), maxPreloadWait) - p.meanDuration) / 8
			close(round.done)
		})
		loader.beforeFeedWait = finish // The feed must not wait for a fill that waits for the feed.
		loader.loadBatch(ctx, round.flights)
		finish()
		p.generation.cache.metrics.preloadedCells.Add(float64(len(round.flights)))
	}
}

// listPreloads returns the missing cells that changes make worth loading.
func (g *generation) listPreloads(changes []viewstate.Change) (misses []miss) {
	if !g.latest.Load().areFeedsHealthy {
		return nil
	}
	isCached := func(key Key) bool { return g.store.findHeader(key) != nil }
	addPost := func(uri string) {
		if key := HashString(uri).derive(rolePost, 0); uri != "" && !isCached(key) {
			misses = append(misses, miss{key: key, cell: &Post{URI: uri}})
			did, _ := bsky.SplitURI(uri)
			if key := HashDID(did); !isCached(key.derive(roleActor, 0)) {
				misses = append(misses, miss{key: key.derive(roleActor, 0), cell: newActor(key, did)})
			}
		}
	}
	minSortTime := time.Now().Add(-maxPreloadAge).UnixMicro()
	for changeIndex := 0; changeIndex < len(changes) && len(misses) < maxPreloads; changeIndex++ {
		entries := changes[changeIndex].Entries
		if len(entries) == 0 || !isCached(HashDID(changes[changeIndex].Account.DID).derive(roleActor, 0)) {
			continue
		}
		for index := range entries {
			switch entry := &entries[index]; {
			case entry.Removed || entry.SortTime < minSortTime:
			case entry.Index == bsky.IndexPosts:
				addPost(bsky.FormatURI(entry.Source, entry.Path))
			case entry.Index == bsky.IndexReplies:
				if key := getListKey(entry.Index, entry.Key, false); !isCached(key) && isCached(HashString(entry.Key).derive(rolePost, 0)) {
					misses = append(misses, miss{key: key, cell: newList(entry.Index, entry.Key, false)})
				}
				fallthrough
			case entry.Index == bsky.IndexNestedReplies, entry.Index == bsky.IndexQuotes, entry.Index == bsky.IndexReposts:
				if bsky.IsPostURI(entry.Key) {
					addPost(entry.Key)
				}
			}
		}
	}
	return misses
}
