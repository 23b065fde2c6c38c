package endpoint

import (
	"math"
	"slices"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxDirectReplies is the largest page of replies to the requested post. The standard methods
	// have no paging; the "limit" and "cursor" parameters are an extension.
	maxDirectReplies = 1000
	// A response has as many deeper replies as its page may have direct ones, and at least
	// minNestedReplies, of which maxRepliesPerPost to any one post. Requesting that post lists the rest.
	minNestedReplies  = 150
	maxRepliesPerPost = 100
	maxThreadDistance = 1000
	// An author's replies to their own post are listed although newer replies fill its page: up to half of a page of
	// direct replies, and maxNestedContinuations deeper ones, of which maxContinuationsPerPost to any one post. They take
	// the place of other replies, and are also listed once no room for deeper replies is left.
	maxNestedContinuations  = 100
	maxContinuationsPerPost = 10
	// repliesPerSegment is the mean. A shorter segment is shared more often, and compresses less well.
	repliesPerSegment = 8
)

// threadWalker selects the posts around one anchor, for any version of the thread's format.
type threadWalker struct {
	*Call
	anchor    *cache.Post
	anchorURI string
	gate      *hydrate.Gate // Of the anchor's thread, whichever root a reply names.
	replyPage threadPage
	// nestedReplyBudget is the number of deeper replies that may still be examined.
	nestedReplyBudget int
	// continuationBudget is the same for the deeper replies of authors to their own posts.
	continuationBudget int
}

func newThreadWalker(c *Call, anchor *hydrate.Post, replyPage threadPage) threadWalker {
	walker := threadWalker{Call: c, anchor: anchor.Content, anchorURI: anchor.URI, replyPage: replyPage, nestedReplyBudget: max(replyPage.limit, minNestedReplies), continuationBudget: maxNestedContinuations}
	if anchor.State == hydrate.PostVisible {
		walker.gate = c.FindThreadgate(anchor)
		anchor.SetThreadgate(walker.gate)
		c.NoteUnknownThreadgates(anchor)
	}
	return walker
}

// addToThread returns a post that a chain of parents connects with the anchor, and that therefore has the anchor's gate.
func (t *threadWalker) addToThread(post hydrate.Post) hydrate.Post {
	post.SetThreadgate(t.gate)
	return post
}

// resolveAnchor returns the post that the parameter name requests, unless it is missed.
func (c *Call) resolveAnchor(name string, depth int) (hydrate.Post, error) {
	uri, err := c.requireURI(name)
	if err != nil || uri == "" {
		return hydrate.Post{State: hydrate.PostNotFound, URI: c.Params.Get(name)}, err
	}
	anchor := c.ResolveURI(uri)
	if anchor.State == hydrate.PostUnavailable {
		return anchor, xrpc.Unavailable("this view cannot evaluate the lists that the author of %s blocks", uri)
	}
	if anchor.State != hydrate.PostMissed {
		return anchor, nil
	}
	if depth > 0 {
		c.Reader.List(bsky.IndexReplies, uri) // The same fill loads them.
	}
	if depth > 1 {
		c.Reader.List(bsky.IndexNestedReplies, uri)
	}
	return anchor, errMissed
}

// listAncestors returns up to height posts, the parent first. Only the last can be other than visible.
// It stops before an unavailable post, and at a cycle, which updating a post can create.
func (t *threadWalker) listAncestors(post hydrate.Post, height int) (ancestors []hydrate.Post) {
	for len(ancestors) < height && post.State == hydrate.PostVisible && post.ParentLink() != nil {
		post = t.HideIfBlockedFrom(t.HideIfRefused(t.addToThread(t.ResolveLink(post.ParentLink()))), &post)
		if post.State == hydrate.PostUnavailable || post.URI == t.anchorURI || slices.ContainsFunc(ancestors, func(other hydrate.Post) bool { return other.URI == post.URI }) {
			break
		}
		if post.State == hydrate.PostMissed {
			t.ResolveLink(&t.anchor.Links.Root) // The same fill loads the last ancestor.
		}
		ancestors = append(ancestors, post)
	}
	return ancestors
}

// visitReplies passes one page of the replies to post that the viewer may see, newest first, to visit,
// which reports whether the reply counts toward the page. A reply across a block by either author is passed as blocked.
// last is the last item examined if more follow.
// isListed is false if the response has no room for them.
func (t *threadWalker) visitReplies(post *hydrate.Post, visit func(hydrate.Post) bool) (last *cache.Item, isListed bool) {
	replyPage, replyCount, isNested := t.replyPage.page, int(post.Content.Counts[bsky.IndexReplies]), post.URI != t.anchorURI
	if post.Content.LacksCounts {
		t.Reader.FailForPartialCell()
	}
	t.Reader.NoteUseOfList(bsky.IndexReplies, post.URI)
	if replyCount == 0 || !isNested && !t.replyPage.hasDirect {
		return nil, true
	}
	var continuations []*cache.Item
	switch {
	case isNested && t.isPageFull():
		return nil, false
	case isNested:
		replyPage = page{limit: min(maxRepliesPerPost, t.nestedReplyBudget, replyCount)}
		if replyCount > replyPage.limit {
			continuations = t.listContinuations(post, min(maxContinuationsPerPost, t.continuationBudget))
		}
		t.nestedReplyBudget, t.continuationBudget = t.nestedReplyBudget-replyPage.limit, t.continuationBudget-len(continuations)
	case replyPage.after.IsZero() && replyCount > replyPage.limit:
		if continuations = t.listContinuations(post, replyPage.limit/2); len(continuations) > 0 {
			t.replyPage.lastContinuation = continuations[len(continuations)-1].Position()
		}
	}
	replyPage.limit -= len(continuations)
	visitItem := func(item *cache.Item) bool {
		reply := t.addToThread(t.ResolvePost(item.Post()))
		isShown := reply.State == hydrate.PostVisible && reply.URI != t.anchorURI && !t.ViolatesGate(t.gate, reply.URI) && visit(t.HideIfBlockedFrom(reply, post))
		// Hidden replies count toward a nested page, which bounds the work of the whole thread.
		return isShown || reply.State == hydrate.PostMissed || isNested
	}
	isListed = replyPage.limit > 0 || len(continuations) > 0
	if replyPage.limit > 0 {
		var merger cache.Merger
		merger.Reset(t.Reader, replyPage.after)
		merger.AddList(t.Reader.List(bsky.IndexReplies, post.URI))
		last = t.VisitItems(&merger, replyPage.limit, func(item *cache.Item) bool {
			if len(continuations) > 0 && continuations[0].URI() == item.URI() {
				continuations = continuations[1:]
				visitItem(item)
				return false
			}
			return (isNested || !t.replyPage.hasServed(item, post.Author.Account.DID)) && visitItem(item)
		})
	}
	var lastContinuation viewstate.Position
	for _, item := range continuations {
		if t.isPageFull() {
			if !isNested {
				t.replyPage.lastContinuation = lastContinuation // Later pages have the others.
			}
			break
		}
		visitItem(item)
		lastContinuation = item.Position()
	}
	return last, isListed
}

// listContinuations returns the newest replies to a visible post by its own author.
func (t *threadWalker) listContinuations(post *hydrate.Post, limit int) []*cache.Item {
	if limit == 0 {
		return nil
	}
	return t.listNewest(t.Reader.List(bsky.IndexContinuations, bsky.GetContinuationKey(post.URI)), limit)
}

// separateReply ends a segment after the anchor, whose counts change most often, and before some of its
// replies. Those are chosen by their own hash, so a new reply does not move the other boundaries.
func (t *threadWalker) separateReply(parent, reply *hydrate.Post) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	if parent.URI == t.anchorURI && (len(t.SegmentEnds) == 0 || uint64(reply.Content.SortTime)*oddMultiplier < math.MaxUint64/repliesPerSegment) {
		t.EndSegment()
	}
}
