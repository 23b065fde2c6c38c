package endpoint

import (
	"strings"

	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

// threadWriter appends the threadViewPost of one anchor post.
type threadWriter struct{ threadWalker }

func getPostThread(c *Call) error {
	depth, err := c.Params.getInteger("depth", 6, 0, maxThreadDistance)
	if err != nil {
		return err
	}
	parentHeight, err := c.Params.getInteger("parentHeight", 80, 0, maxThreadDistance)
	if err != nil {
		return err
	}
	replyPage, err := c.parseThreadPage(defaultPageLength, maxDirectReplies)
	if err != nil {
		return err
	}
	anchor, err := c.resolveAnchor("uri", depth)
	if err != nil {
		return err
	}
	c.Append(`{"thread":`)
	var last, lastNested *cache.Item
	switch anchor.State {
	case hydrate.PostNotFound:
		return newPostNotFoundError(anchor.URI)
	case hydrate.PostBlocked:
		c.AppendHiddenPost(&anchor)
	case hydrate.PostVisible:
		thread := threadWriter{newThreadWalker(c, &anchor, replyPage)}
		thread.openPost(&anchor)
		if !c.ViolatesThreadgate(&anchor) {
			thread.appendAncestors(anchor, parentHeight)
			last = thread.appendReplies(&anchor, depth)
			lastNested = thread.appendDetached(&anchor, depth)
		}
		c.Append("}")
		c.AppendThreadgate(thread.gate)
		replyPage = thread.replyPage
	}
	c.closeThread(&replyPage, last, lastNested)
	return nil
}

// openPost appends a threadViewPost without its closing brace.
func (t *threadWriter) openPost(post *hydrate.Post) {
	t.Append(`{"$type":"app.bsky.feed.defs#threadViewPost","post":`)
	t.AppendPostView(post)
}

func (t *threadWriter) appendAncestors(anchor hydrate.Post, height int) {
	openCount := 0
	for _, ancestor := range t.listAncestors(anchor, height) {
		if t.isPageFull() {
			break
		}
		t.Append(`,"parent":`)
		if ancestor.State != hydrate.PostVisible {
			t.AppendHiddenPost(&ancestor)
			break
		}
		t.openPost(&ancestor)
		openCount++
	}
	t.Append(strings.Repeat("}", openCount))
}

// appendReplies appends one page of the replies to post, newest first, each with its own replies to
// a total of depth levels. It returns the last item examined if more follow.
func (t *threadWriter) appendReplies(post *hydrate.Post, depth int) (last *cache.Item) {
	if depth == 0 {
		return nil
	}
	start := len(t.Body)
	t.Append(`,"replies":[`)
	last, isListed := t.visitReplies(post, func(reply hydrate.Post) bool {
		t.AppendSeparator()
		if t.separateReply(post, &reply); reply.State == hydrate.PostBlocked { // The placeholder keeps the length of replyCount.
			t.AppendHiddenPost(&reply)
			return true
		}
		t.openPost(&reply)
		t.appendReplies(&reply, depth-1)
		t.Append("}")
		return true
	})
	if t.Append("]"); !isListed {
		t.Body = t.Body[:start]
	}
	return last
}
