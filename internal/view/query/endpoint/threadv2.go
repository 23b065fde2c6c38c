package endpoint

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

const (
	// maxFlatReplies is the largest page of direct replies, and also the default, because standard
	// clients request only the first.
	maxFlatReplies   = 100
	maxFlatAncestors = 80
)

// flatThreadWriter appends the items of a thread in the format of getPostThreadV2: in display order, with depths.
type flatThreadWriter struct {
	threadWalker
	maxDepth, branchingFactor int
	order                     string
	rootAuthor                ids.DID
	// hasHiddenReplies reports that the page omits direct replies that getPostThreadOtherV2 lists.
	hasHiddenReplies bool
}

// flatItem is a post with its position in the thread.
type flatItem struct {
	hydrate.Post
	depth int
	// shownReplyCount is negative for an item whose omitted replies are not reported.
	shownReplyCount int
	// readableReplyCount is the number of replies that a request for this post would list, if hasReadableCount.
	readableReplyCount int
	hasReadableCount   bool
	// isAuthorThread means that the root's author wrote this post and all of its ancestors.
	isAuthorThread           bool
	hasMoreParents, isHidden bool
}

func getPostThreadV2(c *Call) error {
	maxDepth, depthErr := c.Params.getInteger("below", 6, 0, 20)
	branchingFactor, branchingErr := c.Params.getInteger("branchingFactor", 10, 0, maxRepliesPerPost)
	hasAncestors, aboveErr := c.Params.getBoolean("above", true)
	replyPage, pageErr := c.parseThreadPage(maxFlatReplies, maxFlatReplies)
	order, orderErr := c.Params.getChoice("sort", "oldest", "newest", "top")
	if err := cmp.Or(depthErr, branchingErr, aboveErr, pageErr, orderErr); err != nil {
		return err
	}
	anchor, err := c.resolveAnchor("anchor", maxDepth)
	if err != nil {
		return err
	}
	return c.fitPage(func(divisor int) error {
		reduced := replyPage
		reduced.limit, reduced.nested.limit = max(1, replyPage.limit/divisor), max(1, replyPage.nested.limit/divisor/divisor)
		t := flatThreadWriter{threadWalker: newThreadWalker(c, &anchor, reduced), maxDepth: maxDepth, branchingFactor: branchingFactor, order: order}
		t.nestedReplyBudget /= divisor
		height := 0
		if hasAncestors {
			height = max(1, maxFlatAncestors/divisor)
		}
		t.appendThread(anchor, height)
		return nil
	})
}

// appendThread appends the response, with up to height ancestors.
func (t *flatThreadWriter) appendThread(anchor hydrate.Post, height int) {
	item := flatItem{Post: anchor}
	t.Append(`{"thread":[`)
	if anchor.State == hydrate.PostVisible {
		t.rootAuthor, _ = bsky.SplitURI(anchor.RootURI())
		if item.isAuthorThread = t.isByRootAuthor(&anchor); t.ViolatesThreadgate(&anchor) {
			t.maxDepth = 0
		} else if height > 0 {
			item.isAuthorThread = t.appendAncestors(anchor, height) && item.isAuthorThread
		}
	}
	last := t.appendSubtree(item)
	lastNested := t.appendDetached(&anchor)
	t.AppendBool(`],"hasOtherReplies":`, t.hasHiddenReplies)
	t.AppendThreadgate(t.gate)
	t.closeThread(&t.replyPage, last, lastNested)
}

// getPostThreadOtherV2 lists the direct replies that the thread's author has hidden.
func getPostThreadOtherV2(c *Call) error {
	replyPage, err := c.parseThreadPage(maxFlatReplies, maxFlatReplies)
	if err != nil {
		return err
	}
	anchor, err := c.resolveAnchor("anchor", 1)
	if err != nil {
		return err
	}
	var last *cache.Item
	c.Append(`{"thread":[`)
	if anchor.State == hydrate.PostVisible && c.FindThreadgate(&anchor) != nil {
		t := flatThreadWriter{threadWalker: newThreadWalker(c, &anchor, replyPage)}
		last, _ = t.visitReplies(&anchor, func(reply hydrate.Post) bool {
			isListed := t.isHidden(&reply) && t.isShown(&reply)
			if isListed {
				t.appendItem(&flatItem{Post: reply, depth: 1, shownReplyCount: -1, isHidden: true})
			}
			return isListed
		})
		replyPage = t.replyPage
	}
	c.Append("]")
	c.closeThread(&replyPage, last, nil)
	return nil
}

func (t *flatThreadWriter) isByRootAuthor(post *hydrate.Post) bool {
	return post.State == hydrate.PostVisible && post.Author.Account.DID == t.rootAuthor
}

func (t *flatThreadWriter) isShown(post *hydrate.Post) bool {
	return post.State == hydrate.PostVisible && (t.Viewer() != "" || !post.Author.Profile.RequiresViewer)
}

// isHidden is false for the viewer's own replies.
func (t *flatThreadWriter) isHidden(reply *hydrate.Post) bool {
	return t.IsHiddenReply(reply) && reply.Author.Account.DID != t.Viewer()
}

// appendAncestors reports whether the root's author wrote all of them.
func (t *flatThreadWriter) appendAncestors(anchor hydrate.Post, height int) (isAuthorThread bool) {
	ancestors, isAuthorThread := t.listAncestors(anchor, height), true
	for index, ancestor := range slices.Backward(ancestors) {
		if index > 0 && t.isPageFull() {
			continue
		}
		isAuthorThread = isAuthorThread && t.isByRootAuthor(&ancestor)
		hasMoreParents := index == len(ancestors)-1 && ancestor.State == hydrate.PostVisible && ancestor.ParentLink() != nil
		t.appendItem(&flatItem{Post: ancestor, depth: -1 - index, shownReplyCount: -1, isAuthorThread: isAuthorThread, hasMoreParents: hasMoreParents})
	}
	return isAuthorThread
}

// appendSubtree appends item and its replies. It returns the last reply examined if more follow.
func (t *flatThreadWriter) appendSubtree(item flatItem) (last *cache.Item) {
	var replies []hydrate.Post
	if item.depth < t.maxDepth && t.isShown(&item.Post) {
		replies, last = t.selectReplies(&item)
	}
	if item.shownReplyCount = len(replies); item.depth == 0 && last == nil {
		item.shownReplyCount = -1
	}
	t.appendItem(&item)
	for index, reply := range replies {
		// The cursor covers the first direct reply even of the smallest page.
		if t.reserveBody(); t.isPageFull() && (index > 0 || item.depth > 0) {
			break
		}
		t.separateReply(&item.Post, &reply)
		t.appendSubtree(flatItem{Post: reply, depth: item.depth + 1, isAuthorThread: item.isAuthorThread && t.isByRootAuthor(&reply)})
	}
	return last
}

// selectReplies returns a page of the newest replies to item, in display order.
func (t *flatThreadWriter) selectReplies(item *flatItem) (replies []hydrate.Post, last *cache.Item) {
	item.hasReadableCount = item.depth > 0 && !t.isPageFull() && int(item.Content.Counts[bsky.IndexReplies]) <= min(maxRepliesPerPost, t.nestedReplyBudget)
	last, _ = t.visitReplies(&item.Post, func(reply hydrate.Post) bool {
		if !t.isShown(&reply) {
			return true
		}
		if item.readableReplyCount++; t.isHidden(&reply) {
			t.hasHiddenReplies = t.hasHiddenReplies || item.depth == 0
		} else {
			replies = append(replies, reply)
		}
		return true
	})
	return t.sortReplies(replies, item.depth), last
}

// sortReplies takes replies newest first, and returns those that are shown below a post at parentDepth.
func (t *flatThreadWriter) sortReplies(replies []hydrate.Post, parentDepth int) []hydrate.Post {
	switch t.order {
	case "oldest":
		slices.Reverse(replies)
	case "top":
		slices.SortStableFunc(replies, func(a, b hydrate.Post) int {
			return cmp.Compare(b.Content.Counts[bsky.IndexLikes], a.Content.Counts[bsky.IndexLikes])
		})
	}
	slices.SortStableFunc(replies, func(a, b hydrate.Post) int { return cmp.Compare(t.getRank(&a), t.getRank(&b)) })
	if parentDepth > 0 {
		replies = replies[:min(len(replies), t.branchingFactor)]
	}
	return replies
}

// getRank puts the replies of the root's author first, then the viewer's, then those of followed accounts.
func (t *flatThreadWriter) getRank(reply *hydrate.Post) int {
	return slices.Index([]bool{t.isByRootAuthor(reply), reply.Author.Account.DID == t.Viewer(), t.IsFollowing(reply.Author), true}, true)
}

func (t *flatThreadWriter) appendItem(item *flatItem) {
	t.AppendSeparator()
	t.AppendString(`{"uri":`, item.URI)
	t.AppendInt(`,"depth":`, int64(item.depth))
	t.Append(`,"value":{"$type":"app.bsky.unspecced.defs#threadItem`)
	switch {
	case item.State == hydrate.PostBlocked:
		t.Append(`Blocked"`)
		t.AppendBlockedAuthor(item.Author)
	case item.State != hydrate.PostVisible:
		t.Append(`NotFound"`)
	case !t.isShown(&item.Post):
		t.Append(`NoUnauthenticated"`)
	default:
		omittedCount := int64(0)
		if replyCount, _ := t.CountReplies(&item.Post); item.Content.LacksCounts {
			t.Reader.FailForPartialCell() // The lexicon requires moreReplies.
		} else if item.hasReadableCount {
			omittedCount = int64(item.readableReplyCount - item.shownReplyCount)
		} else if item.shownReplyCount >= 0 {
			omittedCount = max(replyCount-int64(item.shownReplyCount), 0)
		}
		t.AppendInt(`Post","moreReplies":`, omittedCount)
		t.AppendBool(`,"moreParents":`, item.hasMoreParents)
		t.AppendBool(`,"opThread":`, item.isAuthorThread)
		t.AppendBool(`,"hiddenByThreadgate":`, item.isHidden)
		t.Append(`,"mutedByViewer":false,"post":`)
		t.AppendPostView(&item.Post)
	}
	t.Append("}}")
}
