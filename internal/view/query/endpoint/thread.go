package endpoint

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

const (
	// maxDirectReplies is the largest page of replies to the requested post. The standard method
	// has no paging; the "limit" and "cursor" parameters are an extension.
	maxDirectReplies = 1000
	// maxNestedReplies is the total number of deeper replies in one response, and
	// maxRepliesPerPost the number for any one post. Requesting that post lists the rest.
	maxNestedReplies  = 1000
	maxRepliesPerPost = 100
	maxThreadDistance = 1000
)

// threadWriter appends the threadViewPost of one anchor post.
type threadWriter struct {
	*Call
	anchor           *cache.Post
	postCount        int
	nestedReplyCount int
}

func getPostThread(c *Call) error {
	depth, err := c.Params.getInteger("depth", 6, 0, maxThreadDistance)
	if err != nil {
		return err
	}
	parentHeight, err := c.Params.getInteger("parentHeight", 80, 0, maxThreadDistance)
	if err != nil {
		return err
	}
	replyPage, err := c.parsePage(maxDirectReplies, maxDirectReplies)
	if err != nil {
		return err
	}
	uri, err := c.requireURI("uri")
	if err != nil {
		return err
	}
	if uri == "" {
		return newPostNotFoundError(c.Params.Get("uri"))
	}
	c.Append(`{"thread":`)
	var last *cache.Item
	switch anchor := c.ResolveURI(uri); anchor.State {
	case hydrate.PostMissed:
		if depth > 0 {
			c.Reader.List(bsky.IndexReplies, uri) // The same fill loads them.
		}
		return errMissed
	case hydrate.PostNotFound:
		return newPostNotFoundError(uri)
	case hydrate.PostBlocked:
		c.AppendHiddenPost(&anchor)
	case hydrate.PostVisible:
		thread := threadWriter{Call: c, anchor: anchor.Content}
		thread.openPost(&anchor)
		if !c.ViolatesThreadgate(&anchor) {
			thread.appendAncestors(anchor, parentHeight)
			last = thread.appendReplies(&anchor, replyPage, depth)
		}
		c.Append("}")
	}
	c.closeResponse(last)
	return nil
}

// openPost appends a threadViewPost without its closing brace.
func (t *threadWriter) openPost(post *hydrate.Post) {
	t.postCount++
	t.Append(`{"$type":"app.bsky.feed.defs#threadViewPost","post":`)
	t.AppendPostView(post)
}

// mustStop reports whether the assembly is about to be repeated as a long read.
func (t *threadWriter) mustStop() bool {
	return t.postCount > longReadItems && !t.Reader.RequireLongRead()
}

// appendAncestors stops at a cycle, which updating a post can create.
func (t *threadWriter) appendAncestors(post hydrate.Post, height int) {
	visited := []*cache.Post{post.Content}
	for len(visited) <= height && post.ParentLink() != nil && len(t.Body) <= maxPageBytes && !t.mustStop() {
		post = t.ResolveLink(post.ParentLink())
		if slices.Contains(visited, post.Content) {
			break
		}
		if post.State == hydrate.PostMissed {
			t.ResolveLink(&t.anchor.Links.Root) // The same fill loads the last ancestor.
		}
		t.Append(`,"parent":`)
		if post.State != hydrate.PostVisible {
			t.AppendHiddenPost(&post)
			break
		}
		t.openPost(&post)
		visited = append(visited, post.Content)
	}
	t.Append(strings.Repeat("}", len(visited)-1))
}

// appendReplies appends one page of the replies to post, newest first, each with its own replies to
// a total of depth levels. It returns the last item examined if more follow.
func (t *threadWriter) appendReplies(post *hydrate.Post, replyPage page, depth int) (last *cache.Item) {
	switch {
	case depth == 0:
		return nil
	case post.Content.Counts[bsky.IndexReplies] == 0:
		t.Append(`,"replies":[]`)
		return nil
	case replyPage.limit == 0:
		return nil
	}
	var merger cache.Merger
	merger.Reset(t.Reader, replyPage.after)
	merger.AddList(t.Reader.List(bsky.IndexReplies, post.URI))
	isNested := post.Content != t.anchor
	if isNested {
		t.nestedReplyCount += min(replyPage.limit, int(post.Content.Counts[bsky.IndexReplies]))
	}
	t.Append(`,"replies":[`)
	last = t.VisitItems(&merger, replyPage.limit, func(item *cache.Item) bool {
		if t.mustStop() {
			return true
		}
		reply := t.ResolvePost(item.Post())
		if reply.State != hydrate.PostVisible || reply.Content == t.anchor || t.ViolatesThreadgate(&reply) {
			// Hidden replies count toward a nested page, which bounds the work of the whole thread.
			return reply.State == hydrate.PostMissed || isNested
		}
		t.AppendSeparator()
		t.openPost(&reply)
		t.appendReplies(&reply, t.getNestedPage(), depth-1)
		t.Append("}")
		return true
	})
	t.Append("]")
	return last
}

func (t *threadWriter) getNestedPage() page {
	if len(t.Body) > maxPageBytes {
		return page{}
	}
	return page{limit: min(maxRepliesPerPost, maxNestedReplies-t.nestedReplyCount)}
}
