package cache

import (
	"unsafe"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/relation"
	"mumble.social/mumble/internal/view/viewstate"
)

// A page touches hundreds of cells, spread over gigabytes. Following their references one post at a
// time waits for memory once per reference. The functions here instead walk a whole page one level of
// references at a time, so that the loads of a level overlap. They change no result. See
// journal/decisions/read-memory-latency.md.

const (
	// maxPrefetchBytes bounds the prefetch of one array or fragment.
	maxPrefetchBytes = 2048
	// maxPrefetchedFilterWords is the size of a filter above which a page tests only a small part of it.
	maxPrefetchedFilterWords = 128
	// postPrefetchLevels covers a post, its parent or quote, and what those quote.
	postPrefetchLevels = 3

	// These are the sizes of the leading parts of blocks that a page reads.
	actorPrefetchBytes  = headerBytes + unsafe.Offsetof(Actor{}.Account) + unsafe.Offsetof(Actor{}.Account.SigningKey)
	edgesPrefetchBytes  = headerBytes + unsafe.Sizeof(edgeSet{}) + unsafe.Sizeof(relation.Set[uint64]{})
	postPrefetchBytes   = headerBytes + unsafe.Sizeof(Post{})
	recordPrefetchBytes = headerBytes + unsafe.Offsetof(Record{}.Record)
)

func prefetchString(text string) {
	if text != "" {
		prefetch(unsafe.Pointer(unsafe.StringData(text)), min(len(text), maxPrefetchBytes))
	}
}

func prefetchSlice[T any](values []T) {
	if len(values) > 0 {
		prefetch(unsafe.Pointer(&values[0]), min(len(values)*int(unsafe.Sizeof(values[0])), maxPrefetchBytes))
	}
}

// prefetchBlock starts loading the first byteCount bytes of the block that probably has key. It returns that block, or nil.
func (s *store) prefetchBlock(key Key, byteCount uintptr) (block unsafe.Pointer) {
	for at := range s.directory.listCandidates(key) {
		if block = s.arena.getBlock(at); block != nil {
			prefetch(block, int(byteCount))
		}
		break
	}
	return block
}

// prefetchedCell is a cell whose directory entry, and then whose block, is being loaded.
type prefetchedCell struct {
	key   Key
	block *header
}

// getValue returns nil unless the block is that of the key, and has a value for pin.
func (c *prefetchedCell) getValue(pin *snapshot) unsafe.Pointer {
	if c.block == nil || c.block.key != c.key || c.block.firstVersion > pin.version {
		return nil
	}
	return c.block.selectValue(c.block.latest.Load(), pin.version)
}

// prefetchState holds the cells of the current level. A Reader keeps it for its buffers.
type prefetchState struct {
	posts, linked, actors, records []prefetchedCell
	links                          []*Links
}

func (s *store) addPrefetchedCell(cells []prefetchedCell, key Key) []prefetchedCell {
	s.directory.prefetchEntry(key)
	return append(cells, prefetchedCell{key: key})
}

// PrefetchItems starts loading what the views of items need.
func (r *Reader) PrefetchItems(items []*Item) {
	state, store := &r.prefetching, r.store
	for _, item := range items {
		prefetchString(item.text)
		if item.isPost || item.Flags&bsky.FeedRepost != 0 {
			state.linked = store.addPrefetchedCell(state.linked, item.post.Key.derive(rolePost, 0))
		} else {
			state.records = store.addPrefetchedCell(state.records, item.post.Key.derive(roleRecord, 0))
		}
	}
	for _, item := range items {
		if !item.isPost {
			state.actors = store.addPrefetchedCell(state.actors, HashDID(item.Source()).derive(roleActor, 0))
		}
	}
	r.prefetchLevels()
}

// PrefetchPosts starts loading what the views of the posts at uris need. Any text is accepted.
func (r *Reader) PrefetchPosts(uris []string) {
	for _, uri := range uris {
		r.prefetching.linked = r.store.addPrefetchedCell(r.prefetching.linked, HashString(uri).derive(rolePost, 0))
	}
	r.prefetchLevels()
}

// prefetchLevels follows the references of the cells in r.prefetching, and empties it.
func (r *Reader) prefetchLevels() {
	state, store := &r.prefetching, r.store
	for _, record := range state.records {
		store.prefetchBlock(record.key, recordPrefetchBytes)
	}
	actorCount := 0
	for level := 0; level < postPrefetchLevels; level++ {
		clear(state.posts)
		state.posts, state.linked = state.linked, state.posts[:0]
		for index := range state.posts {
			state.posts[index].block = (*header)(store.prefetchBlock(state.posts[index].key, postPrefetchBytes))
		}
		for ; actorCount < len(state.actors); actorCount++ {
			state.actors[actorCount].block = (*header)(store.prefetchBlock(state.actors[actorCount].key, actorPrefetchBytes))
		}
		for index := range state.posts {
			if post := (*Post)(state.posts[index].getValue(r.pin)); post != nil && post.Found {
				state.visitPost(store, post)
			}
		}
		state.followLinks(store)
	}
	for index := range state.actors[:actorCount] {
		if actor := (*Actor)(state.actors[index].getValue(r.pin)); actor != nil {
			prefetchString(actor.Profile.BasicFields())
		}
	}
	clear(state.posts)
	clear(state.actors)
	state.posts, state.linked, state.actors, state.records = state.posts[:0], state.linked[:0], state.actors[:0], state.records[:0]
}

func (p *prefetchState) visitPost(store *store, post *Post) {
	prefetchString(post.Fields)
	prefetchString(post.Media)
	p.actors = store.addPrefetchedCell(p.actors, post.author.derive(roleActor, 0))
	if post.Links != nil {
		prefetch(unsafe.Pointer(post.Links), int(unsafe.Sizeof(Links{})))
		p.links = append(p.links, post.Links)
	}
}

func (p *prefetchState) followLinks(store *store) {
	for _, links := range p.links {
		if links.Parent.URI != "" {
			p.linked = store.addPrefetchedCell(p.linked, links.Parent.Key.derive(rolePost, 0))
		}
		if links.Root.Key != links.Parent.Key {
			p.linked = store.addPrefetchedCell(p.linked, links.Root.Key.derive(rolePost, 0))
		}
		if links.Quote.URI != "" {
			p.linked = store.addPrefetchedCell(p.linked, links.Quote.Key.derive(rolePost, 0))
		}
	}
	clear(p.links)
	p.links = p.links[:0]
}

// PrefetchRelations starts loading the account whose DID has the given key, and its relations.
func (r *Reader) PrefetchRelations(didKey Key, outbound, inbound []viewstate.IndexID) {
	var buffer [8]Key
	keys := buffer[:0]
	for _, index := range outbound {
		keys = append(keys, didKey.derive(roleOutbound, index))
	}
	for _, index := range inbound {
		keys = append(keys, didKey.derive(roleInbound, index))
	}
	r.store.directory.prefetchEntry(didKey.derive(roleActor, 0))
	for _, key := range keys {
		r.store.directory.prefetchEntry(key)
	}
	r.store.prefetchBlock(didKey.derive(roleActor, 0), headerBytes+unsafe.Sizeof(Actor{}))
	for _, key := range keys {
		r.store.prefetchBlock(key, edgesPrefetchBytes)
	}
}
