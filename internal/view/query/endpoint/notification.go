package endpoint

import (
	"cmp"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxUnreadCount is the number of unread notifications after which getUnreadCount ends with a cursor.
const maxUnreadCount = 1000

// addNotificationLists adds every list whose entries can notify the viewer.
func (c *Call) addNotificationLists(merger *cache.Merger) {
	merger.AddList(c.Reader.List(bsky.IndexFollows, string(c.Viewer())))
	merger.AddList(c.Reader.List(bsky.IndexNotifications, string(c.Viewer())))
}

// getNotificationReason returns "" if item is a detached quote, and has no other reason.
func (c *Call) getNotificationReason(item *cache.Item) string {
	switch bsky.GetCollection(item.URI()) {
	case bsky.LikeCollection:
		return cmp.Or(item.Value(), bsky.ReasonLike)
	case bsky.RepostCollection:
		return cmp.Or(item.Value(), bsky.ReasonRepost)
	case bsky.FollowCollection:
		return bsky.ReasonFollow
	}
	if item.Value() != bsky.ReasonQuote || !c.isDetachedQuote(item) {
		return item.Value()
	}
	record := c.Reader.Record(item.URI())
	if record == nil { // A miss.
		return bsky.ReasonQuote
	}
	return bsky.FindReasonWithoutQuote(record.Record, c.Viewer())
}

func (c *Call) isDetachedQuote(item *cache.Item) bool {
	post := c.ResolvePost(item.Post())
	if post.State != hydrate.PostVisible {
		return false
	}
	quote := &post.Content.Links.Quote
	return bsky.IsPostURI(quote.URI) && c.IsDetached(&post, &hydrate.Post{URI: quote.URI, Author: c.Reader.LinkAuthor(quote)})
}

// isNotifying reports whether the viewer is told of item. A miss counts as true.
func (c *Call) isNotifying(item *cache.Item) bool {
	author := c.Reader.Source(item)
	if author != nil && (!c.IsShown(author) || c.Labels.IsRedacted(item.URI()) || author.Account.DID == c.Viewer() || c.HasBlock(author)) {
		return false
	}
	switch reason := c.getNotificationReason(item); reason {
	case "":
		return false
	case bsky.ReasonLike, bsky.ReasonLikeViaRepost:
		return c.isListedReaction(item, bsky.IndexLikes)
	case bsky.ReasonRepost, bsky.ReasonRepostViaRepost:
		return c.isListedReaction(item, bsky.IndexReposts)
	case bsky.ReasonReply, bsky.ReasonQuote, bsky.ReasonMention:
		return !c.isGated(item, reason)
	case bsky.ReasonStarterPackJoined:
		return author == nil || c.FindRecordOf(bsky.StarterPackCollection, bsky.ParseJoinedPackURI(author.ProfileRecord())) != nil || c.Reader.HasMissed()
	}
	return true
}

// isListedReaction reports whether a like or a repost is of a record that exists, and is no duplicate in index. A miss counts as true.
func (c *Call) isListedReaction(item *cache.Item, index viewstate.IndexID) bool {
	record := c.Reader.GetItemRecord(item)
	if record == nil {
		return true
	}
	uri := record.Subject
	if uri == "" {
		return false
	}
	var hasSubject bool
	if collection := bsky.GetCollection(uri); collection == bsky.PostCollection {
		hasSubject = c.ResolveURI(uri).State == hydrate.PostVisible
	} else {
		hasSubject = c.FindRecordOf(collection, uri) != nil
	}
	isListed, isViaValid := c.Reader.HasEntry(index, uri, item.Source(), record.Path), item.Value() == "" || c.isRepostOf(bsky.ParseViaURI(record.Record), uri)
	return c.Reader.HasMissed() || hasSubject && isListed && isViaValid
}

// isRepostOf reports whether the record at repostURI, which may be empty, exists and has the subject postURI.
func (c *Call) isRepostOf(repostURI, postURI string) bool {
	if repostURI == "" {
		return false
	}
	repost := c.Reader.Record(repostURI)
	return repost != nil && repost.Found && bsky.ParseSubjectURI(repost.Record) == postURI
}

// isGated reports whether item is a post that a threadgate refuses, or that the viewer has hidden.
func (c *Call) isGated(item *cache.Item, reason string) bool {
	post := c.ResolvePost(item.Post())
	if post.State != hydrate.PostVisible {
		return false
	}
	if isRefused := c.ViolatesThreadgate(&post); isRefused || reason != bsky.ReasonReply {
		return isRefused
	}
	return getAuthor(post.RootURI()) == c.Viewer() && (c.IsHiddenReply(&post) || c.hasExcludedParent(&post))
}

// hasExcludedParent reports whether a reply in the viewer's thread answers another account's post that the viewer's
// thread does not show: one that is blocked, hidden, refused, or in another thread.
func (c *Call) hasExcludedParent(reply *hydrate.Post) bool {
	link := reply.ParentLink()
	if link == nil || getAuthor(link.URI) == c.Viewer() {
		return false
	}
	parent := c.ResolveLink(link)
	if parent.State != hydrate.PostVisible {
		return parent.State == hydrate.PostBlocked
	}
	return parent.RootURI() != reply.RootURI() || c.IsHiddenReply(&parent) || c.ViolatesThreadgate(&parent)
}

func getAuthor(uri string) ids.DID {
	did, _ := bsky.SplitURI(uri)
	return did
}

// openNotifications adds the lists of notifications to merger, and starts the response with "seenAt" and "seenSet".
func (c *Call) openNotifications(merger *cache.Merger) (state readState, err error) {
	if state, err = c.parseReadState(); err != nil {
		return state, err
	}
	c.addNotificationLists(merger)
	if c.Append("{"); state.seenAt >= 0 {
		c.Body = append(render.AppendDatetime(append(c.Body, `"seenAt":`...), state.seenAt), ',')
	}
	c.appendSeenSet(state)
	return state, nil
}

func listNotifications(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	state, err := c.openNotifications(merger)
	if err != nil {
		return err
	}
	reasons := make(map[string]bool)
	for reason := range c.Params.listValues("reasons") {
		reasons[reason] = true
	}
	c.Append(`"notifications":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		reason := c.getNotificationReason(item)
		return (len(reasons) == 0 || reasons[reason]) && c.appendNotification(item, reason, state.isRead(item))
	})
	return nil
}

func (c *Call) appendNotification(item *cache.Item, reason string, isRead bool) bool {
	author := c.Reader.Source(item)
	members, subject := c.describeNotification(item, reason)
	if isNotifying := c.isNotifying(item); !isNotifying || author == nil || members == "" {
		return isNotifying
	}
	c.AppendSeparator()
	c.Append("{")
	c.Append(members)
	c.MergeLabels(len(c.Body)-len(members), item.URI())
	c.AppendIdentifier(`,"reason":`, reason)
	if subject != "" {
		c.AppendIdentifier(`,"reasonSubject":`, subject)
	}
	if collection := bsky.GetCollection(item.URI()); subject != "" && (collection == bsky.LikeCollection || collection == bsky.RepostCollection) {
		if record := c.Reader.Record(item.URI()); record != nil && bsky.GetCollection(record.Subject) == bsky.PostCollection {
			c.appendThreadRoot(record.Subject)
		}
	}
	c.AppendBool(`,"isRead":`, isRead)
	c.Append(`,"author":`)
	c.AppendProfile(author)
	c.Append("}")
	return true
}

// describeNotification returns the members that come from the record of item, or "" on a miss, and its reasonSubject.
func (c *Call) describeNotification(item *cache.Item, reason string) (members, subject string) {
	if bsky.GetCollection(item.URI()) == bsky.PostCollection {
		if post := c.Reader.PartialPost(item.Post()); post == nil {
			return "", ""
		} else if links := cmp.Or(post.Links, &noLinks); post.Found {
			return post.Fields, c.selectPostSubject(reason, links.Parent.URI, links.Root.URI, links.Quote.URI)
		}
	}
	record := c.Reader.Record(item.URI())
	if record == nil {
		return "", ""
	}
	if members = record.Members; members == "" {
		members = string(render.AppendRecordMembers(nil, &record.Record))
	}
	switch reason {
	case bsky.ReasonReply, bsky.ReasonQuote, bsky.ReasonMention:
		post, _ := bsky.ParsePost(record.Record)
		return members, c.selectPostSubject(reason, post.Parent, post.Root, post.Quote)
	case bsky.ReasonLikeViaRepost, bsky.ReasonRepostViaRepost:
		return members, bsky.ParseViaURI(record.Record)
	case bsky.ReasonStarterPackJoined:
		return members, bsky.ParseJoinedPackURI(record.Value)
	}
	return members, record.Subject
}

var noLinks cache.Links

// appendThreadRoot appends an extension, by which a host applies thread mutes to likes and reposts.
func (c *Call) appendThreadRoot(uri string) {
	if post := c.ResolveURI(uri); post.State == hydrate.PostVisible {
		c.AppendIdentifier(`,"threadRoot":`, post.RootURI())
	}
}

func (c *Call) selectPostSubject(reason, parent, root, quote string) string {
	switch {
	case reason == bsky.ReasonQuote:
		return quote
	case reason != bsky.ReasonReply:
		return ""
	case getAuthor(parent) != c.Viewer():
		return root
	}
	return parent
}

// getUnreadCount ends at maxUnreadCount, or like a page. The response is then marked, and its extension "cursor" continues the count.
func getUnreadCount(c *Call) error {
	state, stateErr := c.parseReadState()
	after, cursorErr := parseCursor(c.Params.Get("cursor"))
	if err := cmp.Or(stateErr, cursorErr); err != nil {
		return err
	}
	merger := c.startMerger(after)
	c.addNotificationLists(merger)
	unreadCount := int64(0)
	isAllRead := func(item *cache.Item) bool { return item.SortTime <= state.seen.AllSeenUntil }
	last := c.visitItemsUntil(merger, maxUnreadCount, isAllRead, func(item *cache.Item) bool {
		isUnread := !state.isRead(item) && c.isNotifying(item)
		if isUnread {
			unreadCount++
		}
		return isUnread
	})
	c.HasPartialTotals = c.HasPartialTotals || last != nil
	c.AppendInt(`{"count":`, unreadCount)
	c.closeResponse(last)
	return nil
}
