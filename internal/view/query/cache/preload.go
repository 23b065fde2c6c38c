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
	// preloadLevels covers a reposted post, and the posts that it shows.
	preloadLevels = 2
	// maxPreloadAge excludes the old posts that a repair or a reactivation delivers.
	maxPreloadAge = 30 * time.Second
	// maxPreloadWait bounds how long a feed waits. It does not wait while preloads take half of that on average.
	maxPreloadWait = 20 * time.Millisecond
)

// preloader has a worker of its own, so that no read waits for a partition that only a preload needs.
type preloader struct {
	instance *instance
	// queued has a value whenever next is set and the worker is not about to take it.
	queued chan struct{}

	mu           sync.Mutex
	next         *preloadRound
	meanDuration time.Duration
}

type preloadRound struct {
	preloadSet
	startTime time.Time
	// done is closed once waiting gains nothing more.
	done chan struct{}
}

// preloadBatch must be called before changes are applied.
func (p *preloader) preloadBatch(changes []viewstate.Change) {
	flights := p.instance.listPreloads(changes)
	if len(flights) == 0 {
		return
	}
	p.mu.Lock()
	if p.next == nil {
		p.next = &preloadRound{startTime: time.Now(), done: make(chan struct{})}
		p.queued <- struct{}{}
	}
	round, isFast := p.next, p.meanDuration < maxPreloadWait/2
	for _, added := range flights {
		round.addFlight(added)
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
	loader := newLoader(p.instance, 1, false)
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
		for level, flights := 0, round.flights; level < preloadLevels && len(flights) > 0; level++ {
			loader.loadFlights(ctx, flights)
			p.instance.publishFlights(flights)
			p.instance.cache.metrics.preloadedCells.Add(float64(len(flights)))
			flights = p.instance.listLinkedPreloads(flights)
		}
		finish()
	}
}

// preloadSet has at most maxPreloads flights, of distinct cells.
type preloadSet struct {
	store    *store
	mediaURL string
	flights  []*flight
	keys     map[Key]bool
}

func (s *preloadSet) addFlight(added *flight) {
	if s.keys == nil {
		s.keys = make(map[Key]bool)
	}
	if !s.keys[added.key] && len(s.flights) < maxPreloads {
		s.keys[added.key], s.flights = true, append(s.flights, added)
	}
}

func (s *preloadSet) isCached(key Key) bool { return s.store.findHeader(key) != nil }

// addPost adds those of a post and its author that are missing. uri may be any text.
func (s *preloadSet) addPost(uri string) {
	if key := HashString(uri).derive(rolePost, 0); !s.isCached(key) && bsky.IsPostURI(uri) {
		s.addFlight(&flight{miss: miss{key: key, cell: &Post{URI: uri}}, isPreload: true})
		did, _ := bsky.SplitURI(uri)
		if didKey := HashDID(did); !s.isCached(didKey.derive(roleActor, 0)) {
			s.addFlight(&flight{miss: miss{key: didKey.derive(roleActor, 0), cell: newActor(didKey, did, s.mediaURL)}, isPreload: true})
		}
	}
}

// listPreloads returns the missing cells that changes make worth loading.
func (x *instance) listPreloads(changes []viewstate.Change) []*flight {
	if !x.latest.Load().areFeedsHealthy {
		return nil
	}
	set, minSortTime := preloadSet{store: x.store, mediaURL: x.cache.config.MediaURL}, time.Now().Add(-maxPreloadAge).UnixMicro()
	for changeIndex := 0; changeIndex < len(changes) && len(set.flights) < maxPreloads; changeIndex++ {
		entries := changes[changeIndex].Entries
		if len(entries) == 0 || !set.isCached(HashDID(changes[changeIndex].Account.DID).derive(roleActor, 0)) {
			continue
		}
		for index := range entries {
			switch entry := &entries[index]; {
			case entry.Removed || entry.SortTime < minSortTime:
			case entry.Index == bsky.IndexPosts:
				set.addPost(bsky.FormatURI(entry.Source, entry.Path))
			case entry.Index == bsky.IndexReplies:
				if key := getListKey(entry.Index, entry.Key, false); !set.isCached(key) && set.isCached(HashString(entry.Key).derive(rolePost, 0)) {
					set.addFlight(&flight{miss: miss{key: key, cell: newList(entry.Index, entry.Key, false)}, isPreload: true})
				}
				fallthrough
			case entry.Index == bsky.IndexNestedReplies, entry.Index == bsky.IndexQuotes, entry.Index == bsky.IndexReposts:
				set.addPost(entry.Key)
			}
		}
	}
	return set.flights
}

// listLinkedPreloads returns the missing posts that those of loaded show.
func (x *instance) listLinkedPreloads(loaded []*flight) []*flight {
	set := preloadSet{store: x.store, mediaURL: x.cache.config.MediaURL}
	for _, preload := range loaded {
		if post, isPost := preload.cell.(*Post); isPost && post.Links != nil {
			set.addPost(post.Links.Parent.URI)
			set.addPost(post.Links.Root.URI)
			set.addPost(post.Links.Quote.URI)
		}
	}
	return set.flights
}
