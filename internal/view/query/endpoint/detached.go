package endpoint

import (
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

// A reply is detached if its parent, itself a reply, is gone. No remaining record says where in the
// thread that parent was, so such replies are listed under the root. See journal/decisions/app-methods.md.

const (
	// detachedScanLength is the number of a thread's nested replies whose parents the first page checks.
	// Later pages check laterScanLength each.
	detachedScanLength = 100
	laterScanLength    = 1000
)

// visitDetached passes one page of the detached replies of a root to visit, newest first, if the response has at
// least two levels. It returns the last item examined if more follow.
func (t *threadWalker) visitDetached(anchor *hydrate.Post, depth int, visit func(parent, reply hydrate.Post)) (last *cache.Item) {
	if depth < 2 || anchor.ParentLink() != nil || !t.replyPage.hasNested {
		return nil
	}
	var merger cache.Merger
	merger.Reset(t.Reader, t.replyPage.nested.after)
	merger.AddList(t.Reader.List(bsky.IndexNestedReplies, anchor.URI))
	return t.VisitItems(&merger, t.replyPage.nested.limit, func(item *cache.Item) bool {
		if parent := t.ResolveURI(item.Value()); parent.State == hydrate.PostNotFound || parent.State == hydrate.PostUnavailable {
			// A parent that is only hidden can be in another thread, so both gates apply.
			reply := t.HideIfBlockedFrom(t.ResolvePost(item.Post()), anchor)
			if reply.State == hydrate.PostVisible && !t.ViolatesGate(t.gate, reply.URI) && !t.ViolatesThreadgate(&reply) && !t.IsHiddenReply(&reply) {
				visit(parent, t.addToThread(reply))
			}
		}
		return true
	})
}

// appendDetached appends the extension "detachedReplies", so that "replies" keeps the length of replyCount.
func (t *threadWriter) appendDetached(anchor *hydrate.Post, depth int) (last *cache.Item) {
	start, isEmpty := len(t.Body), true
	t.Append(`,"detachedReplies":[`)
	last = t.visitDetached(anchor, depth, func(parent, reply hydrate.Post) {
		isEmpty = false
		t.AppendSeparator()
		if t.openPost(&reply); parent.State == hydrate.PostNotFound {
			t.Append(`,"parent":`)
			t.AppendHiddenPost(&parent)
		}
		t.appendReplies(&reply, depth-2)
		t.Append("}")
	})
	if t.Append("]"); isEmpty {
		t.Body = t.Body[:start]
	}
	return last
}

// appendDetached omits the replies to an unavailable post, because this format needs an item for their parent.
func (t *flatThreadWriter) appendDetached(anchor *hydrate.Post) (last *cache.Item) {
	if !t.isShown(anchor) {
		return nil
	}
	var parents []hydrate.Post
	repliesByParent := make(map[string][]hydrate.Post)
	last = t.visitDetached(anchor, t.maxDepth, func(parent, reply hydrate.Post) {
		if parent.State == hydrate.PostNotFound && t.isShown(&reply) {
			if repliesByParent[parent.URI] == nil {
				parents = append(parents, parent)
			}
			repliesByParent[parent.URI] = append(repliesByParent[parent.URI], reply)
		}
	})
	for _, parent := range parents {
		// branchingFactor does not apply, because no request for the parent could list the omitted replies.
		for index, reply := range t.sortReplies(repliesByParent[parent.URI], 0) {
			if t.isPageFull() {
				return last
			}
			if index == 0 {
				t.appendItem(&flatItem{Post: parent, depth: 1})
			}
			t.appendSubtree(flatItem{Post: reply, depth: 2})
		}
	}
	return last
}
