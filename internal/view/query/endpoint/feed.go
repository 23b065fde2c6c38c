package endpoint

import (
	"cmp"
	"net/http"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

func getTimeline(c *Call) error {
	_, algorithmErr := c.Params.getChoice("algorithm", "reverse-chronological")
	merger, limit, err := c.StartMerge()
	if err := cmp.Or(err, algorithmErr); err != nil {
		return err
	}
	if err := c.AddTimeline(merger); err != nil {
		return err
	}
	return c.appendMergedFeed(merger, limit)
}

// appendMergedFeed appends a page of a timeline or a list feed. A page that reaches the parameter "since", which is the
// "startCursor" of an earlier response, ends before it and has it as its cursor.
func (c *Call) appendMergedFeed(merger *cache.Merger, limit int) error {
	since, err := parseCursor(c.Params.Get("since"))
	if err != nil {
		return xrpc.InvalidRequest("parameter \"since\" is %.128q, expected the startCursor of an earlier response", c.Params.Get("since"))
	}
	var first *cache.Item
	isEnd := func(item *cache.Item) bool { return !since.IsZero() && item.Position().Compare(since) >= 0 }
	c.Append(`{"feed":[`)
	last := c.visitItemsUntil(merger, limit, isEnd, func(item *cache.Item) bool {
		first = cmp.Or(first, item)
		return c.AppendFeedItem(item)
	})
	if c.Append("]"); first != nil {
		c.appendPosition(`,"startCursor":`, first.Position())
	}
	if last == nil && !since.IsZero() {
		c.appendPosition(`,"cursor":`, since)
	}
	c.closeResponse(last)
	return nil
}

// AddTimeline adds the author feeds of the viewer and of the accounts that the viewer follows.
func (c *Call) AddTimeline(merger *cache.Merger) error {
	omitsUnknownFeed, err := merger.AddTimeline(c.Viewer(), c.ViewerFollows())
	if err != nil {
		return xrpc.InvalidRequest("%s follows more than %d accounts, the limit for a timeline", c.Viewer(), cache.MaxFollows)
	}
	c.OmitsRecords = c.OmitsRecords || omitsUnknownFeed
	return nil
}

// feedFilter selects the items of an author feed.
type feedFilter struct {
	index              viewstate.IndexID
	excluded, required bsky.FeedFlags
	// requiresOwnThread omits a reply with an ancestor by another account, which its flags do not show.
	requiresOwnThread bool
}

var feedFilters = map[string]feedFilter{
	"posts_with_replies":       {index: bsky.IndexAuthorFeed},
	"posts_and_replies_only":   {index: bsky.IndexAuthorFeed, excluded: bsky.FeedRepost},
	"posts_no_replies":         {index: bsky.IndexAuthorFeed, excluded: bsky.FeedReply},
	"posts_and_author_threads": {index: bsky.IndexAuthorFeed, excluded: bsky.FeedReplyToOther, requiresOwnThread: true},
	"posts_with_media":         {index: bsky.IndexMediaFeed},
	"posts_with_video":         {index: bsky.IndexMediaFeed, required: bsky.FeedVideo},
}

// feedFilterNames starts with the default.
var feedFilterNames = []string{"posts_with_replies", "posts_and_replies_only", "posts_no_replies", "posts_and_author_threads", "posts_with_media", "posts_with_video"}

func getAuthorFeed(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	filterName, filterErr := c.Params.getChoice("filter", feedFilterNames...)
	includePins, pinsErr := c.Params.getBoolean("includePins", false)
	if err := cmp.Or(filterErr, pinsErr); err != nil {
		return err
	}
	filter := feedFilters[filterName]
	actor, err := c.requireUnblockedActor(func(did ids.DID) { c.Reader.List(filter.index, string(did)) })
	if err != nil {
		return err
	}
	merger.AddList(c.Reader.List(filter.index, string(actor.Account.DID)))
	c.Append(`{"feed":[`)
	pinnedURI := ""
	if includePins {
		pinnedURI = c.appendPinnedPost(actor)
	}
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		isSelected := item.Flags&filter.excluded == 0 && item.Flags&filter.required == filter.required
		if isSelected && filter.requiresOwnThread && item.Flags&bsky.FeedReply != 0 {
			isSelected = c.isInOwnThread(item)
		}
		return isSelected && (pinnedURI == "" || item.URI() != pinnedURI) && c.AppendFeedItem(item)
	})
	return nil
}

// maxOwnThreadAncestors is the number of consecutive ancestors by a reply's author that make it part of a thread of their own.
const maxOwnThreadAncestors = 25

// isInOwnThread reports whether the author of a reply also wrote its ancestors. That is unknown, and so false, above one
// that is gone. A miss counts as true.
func (c *Call) isInOwnThread(item *cache.Item) bool {
	post := c.ResolvePost(item.Post())
	for range maxOwnThreadAncestors {
		if post.State != hydrate.PostVisible {
			return post.State == hydrate.PostMissed
		}
		link := post.ParentLink()
		if link == nil {
			break
		}
		if getAuthor(link.URI) != item.Source() {
			return false
		}
		post = c.ResolveLink(link)
	}
	return post.State == hydrate.PostVisible || post.State == hydrate.PostMissed
}

// appendPinnedPost puts the actor's own pinned post before the first page, and returns its URI, so
// that no page repeats it.
func (c *Call) appendPinnedPost(actor *cache.Actor) string {
	uri, _ := render.GetPinnedPost(actor.ProfileRecord())
	if author, _ := bsky.SplitURI(uri); author != actor.Account.DID {
		return ""
	}
	if c.Params.Get("cursor") != "" {
		return uri
	}
	if post := c.ResolveURI(uri); post.State == hydrate.PostVisible {
		c.OpenFeedViewPost(&post)
		c.Append(`,"reason":{"$type":"app.bsky.feed.defs#reasonPin"}}`)
	}
	return uri
}

func (c *Call) requireUnblockedActor(requestCells func(ids.DID)) (*cache.Actor, error) {
	actor, err := c.requireActor(requestCells)
	if err != nil {
		return nil, err
	}
	switch isBlockedBy, isKnown := c.IsBlockedBy(actor); {
	case c.IsBlocking(actor):
		return nil, xrpc.NewError(http.StatusBadRequest, "BlockedActor", "the viewer blocks %s", actor.Account.DID)
	case !isKnown:
		return nil, xrpc.Unavailable("this view cannot evaluate the lists that %s blocks", actor.Account.DID)
	case isBlockedBy:
		return nil, xrpc.NewError(http.StatusBadRequest, "BlockedByActor", "%s blocks the viewer", actor.Account.DID)
	}
	return actor, nil
}

func getActorLikes(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	actor, err := c.requireActor(func(ids.DID) {})
	if err != nil {
		return err
	}
	if actor.Account.DID != c.Viewer() {
		return xrpc.InvalidRequest("parameter \"actor\" is %s, but an account can list only its own likes", actor.Account.DID)
	}
	merger.AddList(c.Reader.SourceList(bsky.IndexLikes, actor.Account.DID))
	c.Append(`{"feed":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool { return c.AppendFeedPost(item.Value()) })
	return nil
}

// AppendFeedPost is AppendFeedItem for the post at uri, which must be accepted by bsky.IsRecordURI.
func (c *Call) AppendFeedPost(uri string) bool {
	post := c.ResolveURI(uri)
	if post.State != hydrate.PostVisible {
		return post.State == hydrate.PostMissed
	}
	c.OpenFeedViewPost(&post)
	c.Append("}")
	return true
}
