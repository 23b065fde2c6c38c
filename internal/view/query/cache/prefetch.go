package cache

import (
	"sync/atomic"
	"unsafe"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// A page touches hundreds of cells and fragments, spread over gigabytes. Following their references
// one post at a time waits for memory once per reference. The functions here instead walk a whole
// page one level of references at a time, so that the loads of a level overlap. They change no
// result. See journal/read-memory-latency.md.

const (
	// maxPrefetchBytes bounds the prefetch of one array or fragment.
	maxPrefetchBytes = 2048
	// postPrefetchLevels covers a post, its parent or quote, and what those quote.
	postPrefetchLevels = 3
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

// prefetchSlot loads the header of the slot at hint, and the first byteCount bytes of its cell.
func (s *slab[T]) prefetchSlot(hint *uint32, byteCount uintptr) {
	if slot := s.getSlot(atomic.LoadUint32(hint)); slot != nil {
		prefetch(unsafe.Pointer(slot), int(unsafe.Offsetof(slot.value)+byteCount))
	}
}

// The sizes of the leading parts of cells that a page reads.
const (
	actorPrefetchBytes = unsafe.Offsetof(Actor{}.Account) + unsafe.Offsetof(Actor{}.Account.SigningKey)
	listPrefetchBytes  = unsafe.Offsetof(List{}.head)
)

// prefetchState holds the cells of the current level. A Reader keeps it for its buffers.
type prefetchState struct {
	posts, linked []*Ref
	authors       []*Ref
	links         []*Links
}

// PrefetchItems starts loading what the views of items need.
func (r *Reader) PrefetchItems(items []*Item) {
	state, store := &r.prefetching, r.store
	for _, item := range items {
		if atomic.LoadUint32(&item.post.actorHint) != 0 {
			store.actors.prefetchSlot(&item.post.actorHint, actorPrefetchBytes)
			prefetchString(item.text)
		}
		state.addLinkedPost(store, &item.post)
	}
	for level := 0; level < postPrefetchLevels && len(state.linked) > 0; level++ {
		state.posts, state.linked = state.linked, state.posts[:0]
		for _, ref := range state.posts {
			state.visitPost(store, ref)
		}
		for _, links := range state.links {
			state.visitLinks(store, links)
		}
		for _, ref := range state.authors {
			prefetchProfile(store.actors.match(atomic.LoadUint32(&ref.hint), ref.Key.derive(roleActor, 0)))
		}
		clear(state.posts)
		clear(state.authors)
		clear(state.links)
		state.authors, state.links = state.authors[:0], state.links[:0]
	}
	clear(state.linked)
	state.linked = state.linked[:0]
	for _, item := range items {
		if hint := atomic.LoadUint32(&item.post.actorHint); hint != 0 {
			prefetchProfile(store.actors.match(hint, HashDID(item.Source()).derive(roleActor, 0)))
		}
	}
}

func (p *prefetchState) addLinkedPost(store *store, ref *Ref) {
	store.posts.prefetchSlot(&ref.hint, unsafe.Sizeof(Post{}))
	p.linked = append(p.linked, ref)
}

func (p *prefetchState) visitPost(store *store, ref *Ref) {
	post := store.posts.match(atomic.LoadUint32(&ref.hint), ref.Key.derive(rolePost, 0))
	if post == nil {
		return
	}
	store.actors.prefetchSlot(&post.author.hint, actorPrefetchBytes)
	p.authors = append(p.authors, &post.author)
	prefetchString(post.Fields)
	prefetchString(post.Media)
	if post.Links != nil {
		prefetch(unsafe.Pointer(post.Links), int(unsafe.Sizeof(*post.Links)))
		p.links = append(p.links, post.Links)
	}
}

func (p *prefetchState) visitLinks(store *store, links *Links) {
	if links.Parent.URI != "" {
		p.addLinkedPost(store, &links.Parent.Ref)
	}
	if links.Root.Key != links.Parent.Key {
		p.addLinkedPost(store, &links.Root.Ref)
	}
	if links.Quote.URI != "" {
		p.addLinkedPost(store, &links.Quote.Ref)
	}
}

// PrefetchRelations starts loading the relations of the account whose DID has the given key.
func (r *Reader) PrefetchRelations(didKey Key, outbound, inbound []viewstate.IndexID) {
	for _, index := range outbound {
		r.store.directory.prefetchEntry(didKey.derive(roleOutbound, index))
	}
	for _, index := range inbound {
		r.store.directory.prefetchEntry(didKey.derive(roleInbound, index))
	}
	r.store.directory.prefetchEntry(didKey.derive(roleActor, 0))
	r.store.directory.prefetchEntry(didKey.derive(roleList, bsky.IndexAuthorFeed))
}

func prefetchProfile(actor *Actor) {
	if actor != nil {
		prefetchString(actor.Profile.BasicFields())
	}
}

func prefetchHead(list *List) {
	prefetch(unsafe.Pointer(&list.head), int(unsafe.Offsetof(list.head.textBytes)))
}
