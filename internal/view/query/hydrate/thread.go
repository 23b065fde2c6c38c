package hydrate

import (
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// A reply belongs to the thread of its parent, whichever root it names. So the root is found through the parents.

const (
	// maxRootDistance is the number of ancestors through which a root is searched. It also ends a cycle.
	maxRootDistance = 1000
	// minPrefetchDistance spares an ordinary thread the list that prefetchAncestors reads.
	minPrefetchDistance = 8
	// checkpointInterval is the distance between the ancestors in Builder.gateByAncestor. An ordinary thread has none there.
	checkpointInterval = 8
	// maxScannedReplies bounds the work of prefetchAncestors for one thread in one assembly.
	maxScannedReplies = 1000
)

// FindThreadgate returns the gate of the thread that a visible post is in, or nil.
func (b *Builder) FindThreadgate(post *Post) *Gate {
	if post.hasThreadgate {
		return post.threadgate
	}
	return b.searchThreadgate(post.URI, post.Content)
}

// SetThreadgate records the result of FindThreadgate for another post of the same thread.
func (p *Post) SetThreadgate(gate *Gate) { p.threadgate, p.hasThreadgate = gate, true }

// searchThreadgate follows the parents of the post at uri, which must be Found. Each can take one fill.
// It believes no root that a reply names, unless the parent of that reply is gone.
func (b *Builder) searchThreadgate(uri string, post *cache.Post) *Gate {
	if !isReply(post) {
		return b.findThreadgateOf(uri, b.Reader.Author(post))
	}
	// One item asks several times, for itself and for its parent.
	if last := &b.lastSearch; last.uri != uri && last.parentURI != uri {
		*last = rootSearch{uri: uri, gate: b.followParents(uri, post)}
		if link := &post.Links.Parent; b.isFound(link) {
			last.parentURI = link.URI
		}
	}
	return b.lastSearch.gate
}

// rootSearch is a result of searchThreadgate, which also holds for the post's parent if that was found.
type rootSearch struct {
	uri, parentURI string
	gate           *Gate
}

func (b *Builder) isFound(link *cache.Link) bool {
	post := b.Reader.PartialPost(&link.Ref, link.URI)
	return post != nil && post.Found
}

// followParents shares its result with the other searches of the assembly, so that the replies of one chain cost its length
// once. A search that ends at maxRootDistance has not found the root of its ancestors, and shares nothing.
func (b *Builder) followParents(uri string, post *cache.Post) *Gate {
	var checkpoints []cache.Key
	share := func(gate *Gate) *Gate {
		if b.gateByAncestor == nil && len(checkpoints) > 0 {
			b.gateByAncestor = make(map[cache.Key]*Gate)
		}
		for _, key := range checkpoints {
			b.gateByAncestor[key] = gate
		}
		return gate
	}
	for distance := 0; isReply(post); distance++ {
		if distance == maxRootDistance {
			return b.findRootGate(post.Links)
		}
		link := &post.Links.Parent
		if gate, isKnown := b.gateByAncestor[link.Key]; isKnown {
			return share(gate)
		}
		parent := b.Reader.PartialPost(&link.Ref, link.URI)
		if parent == nil && distance >= minPrefetchDistance {
			b.prefetchAncestors(uri, post)
		}
		if parent == nil || !parent.Found {
			return share(b.findRootGate(post.Links))
		}
		if distance%checkpointInterval == checkpointInterval-1 {
			checkpoints = append(checkpoints, link.Key)
		}
		uri, post = link.URI, parent
	}
	return share(b.findThreadgateOf(uri, b.Reader.Author(post)))
}

// prefetchAncestors requests the ancestors of a reply whose parent was missed, so that one fill loads many of them.
// It takes them from the older nested replies of the root that the reply names. That is only a hint: the assembly
// is repeated because of the miss, and searchThreadgate believes only the posts themselves.
func (b *Builder) prefetchAncestors(uri string, reply *cache.Post) {
	parentByURI := b.scanOlderReplies(uri, reply)
	for ancestor := reply.Links.Parent; parentByURI[ancestor.URI] != ""; {
		parentURI := parentByURI[ancestor.URI]
		delete(parentByURI, ancestor.URI) // This ends a cycle.
		ancestor = cache.NewLink(parentURI)
		b.Reader.PartialPost(&ancestor.Ref, ancestor.URI)
	}
}

// scanOlderReplies returns the parents of the nested replies before reply. An assembly scans each thread once, for its first such reply.
func (b *Builder) scanOlderReplies(uri string, reply *cache.Post) (parentByURI map[string]string) {
	root := &reply.Links.Root
	if parentByURI = b.scannedThreads[root.Key]; parentByURI != nil {
		return parentByURI
	}
	author, path := bsky.SplitURI(uri)
	var older cache.Merger
	older.Reset(b.Reader, viewstate.Position{SortTime: reply.SortTime, Source: author, Path: path})
	older.AddList(b.Reader.List(bsky.IndexNestedReplies, root.URI))
	parentByURI = make(map[string]string) // The authors' clocks differ, so the list is not in the order of the chain.
	for range maxScannedReplies {
		item := older.Next()
		if item == nil {
			break
		}
		parentByURI[item.URI()] = item.Value()
	}
	if b.scannedThreads == nil {
		b.scannedThreads = make(map[cache.Key]map[string]string)
	}
	b.scannedThreads[root.Key] = parentByURI
	return parentByURI
}

func isReply(post *cache.Post) bool { return post.Links != nil && post.Links.Parent.URI != "" }

func (b *Builder) findRootGate(links *cache.Links) *Gate {
	return b.findThreadgateOf(links.Root.URI, b.Reader.RootAuthor(links))
}

// findReplyGate returns the gate of the thread in which a visible reply is listed, or nil. That is the
// thread of its parent, and so is unknown if the parent is.
func (b *Builder) findReplyGate(reply *Post) *Gate {
	link := reply.ParentLink()
	if link == nil {
		return nil
	}
	parent := b.Reader.PartialPost(&link.Ref, link.URI)
	if parent == nil || !parent.Found {
		if author := b.Reader.LinkAuthor(link); author != nil && isNeverFetched(author) {
			return newUnknownGate(link.URI, author)
		}
	} else if !reply.hasThreadgate {
		return b.searchThreadgate(link.URI, parent)
	}
	return b.FindThreadgate(reply)
}
