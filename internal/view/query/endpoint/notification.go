package endpoint

import (
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// Notifications are merged on read from the lists that other endpoints need anyway, so a like costs
// no index entry for its recipient. See journal/notifications-on-read.md.
const (
	// notifiedPostCount is the number of the viewer's newest posts whose likes and reposts notify.
	notifiedPostCount = 100
	// maxUnreadCount is the largest result of getUnreadCount.
	maxUnreadCount = 1000
)

// addNotificationLists adds every list whose entries can notify the viewer.
func (c *Call) addNotificationLists(merger *cache.Merger) {
	reader, viewer := c.Reader, string(c.Viewer())
	merger.AddList(reader.List(bsky.IndexFollows, viewer))
	merger.AddList(reader.List(bsky.IndexMentions, viewer))
	var posts cache.Merger
	posts.Reset(reader, viewstate.Position{})
	posts.AddList(reader.List(bsky.IndexPosts, viewer))
	c.VisitItems(&posts, notifiedPostCount, func(item *cache.Item) bool {
		post := reader.Post(item.Post())
		for _, index := range [...]viewstate.IndexID{bsky.IndexLikes, bsky.IndexReposts} {
			if post != nil && post.Counts[index] > 0 {
				merger.AddList(reader.List(index, post.URI))
			}
		}
		return true
	})
}

func getNotificationReason(item *cache.Item) string {
	switch bsky.GetCollection(item.URI()) {
	case bsky.LikeCollection:
		return "like"
	case bsky.RepostCollection:
		return "repost"
	case bsky.FollowCollection:
		return "follow"
	}
	return item.Value()
}

// isNotifying reports whether the viewer is told of item. A miss counts as true.
func (c *Call) isNotifying(item *cache.Item) bool {
	author := c.Reader.Source(item)
	return author == nil || (c.IsShown(author) && !c.Labels.IsRedacted(item.URI()) && author.Account.DID != c.Viewer() && !c.HasBlock(author) && !c.isGated(item))
}

// isGated reports whether item is a post that a gate refuses, or that the viewer has hidden.
func (c *Call) isGated(item *cache.Item) bool {
	reason := item.Value()
	if reason != bsky.ReasonReply && reason != bsky.ReasonQuote && reason != bsky.ReasonMention {
		return false
	}
	post := c.ResolvePost(item.Post())
	if post.State != hydrate.PostVisible {
		return false
	}
	if isRefused := c.ViolatesThreadgate(&post); isRefused || reason == bsky.ReasonMention {
		return isRefused
	}
	if reason == bsky.ReasonReply {
		rootAuthor, _ := bsky.SplitURI(post.RootURI())
		return rootAuthor == c.Viewer() && c.IsHiddenReply(&post)
	}
	quote := &post.Content.Links.Quote
	return bsky.IsPostURI(quote.URI) && c.IsDetached(&post, &hydrate.Post{URI: quote.URI, Author: c.Reader.LinkAuthor(quote)})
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
		reason := getNotificationReason(item)
		return (len(reasons) == 0 || reasons[reason]) && c.appendNotification(item, reason, state.isRead(item))
	})
	return nil
}

func (c *Call) appendNotification(item *cache.Item, reason string, isRead bool) bool {
	author, record := c.Reader.Source(item), c.Reader.Record(item.URI())
	if isNotifying := c.isNotifying(item); !isNotifying || author == nil || record == nil {
		return isNotifying
	}
	c.AppendSeparator()
	c.AppendIdentifier(`{"uri":`, item.URI())
	c.AppendIdentifier(`,"cid":`, record.CID.String())
	c.AppendIdentifier(`,"reason":`, reason)
	if subject := getReasonSubject(record.Record, reason); subject != "" {
		c.AppendIdentifier(`,"reasonSubject":`, subject)
		if record.Collection() != bsky.PostCollection {
			c.appendThreadRoot(subject)
		}
	}
	c.AppendBool(`,"isRead":`, isRead)
	c.Body = render.AppendDatetime(append(c.Body, `,"indexedAt":`...), item.SortTime)
	c.Append(`,"author":`)
	c.AppendProfile(author)
	c.Body = render.AppendRecordValue(append(c.Body, `,"record":`...), record.Value)
	labelsStart := len(c.Body)
	c.Body = render.AppendSelfLabels(c.Body, &record.Record)
	c.MergeLabels(labelsStart, item.URI())
	c.Append("}")
	return true
}

// appendThreadRoot appends an extension, by which a host applies thread mutes to likes and reposts.
func (c *Call) appendThreadRoot(uri string) {
	if post := c.ResolveURI(uri); post.State == hydrate.PostVisible {
		c.AppendIdentifier(`,"threadRoot":`, post.RootURI())
	}
}

func getReasonSubject(record viewstate.Record, reason string) string {
	post, _ := bsky.ParsePost(record)
	switch reason {
	case bsky.ReasonReply:
		return post.Parent
	case bsky.ReasonQuote:
		return post.Quote
	case bsky.ReasonMention:
		return ""
	}
	return bsky.ParseSubjectURI(record)
}

func getUnreadCount(c *Call) error {
	state, err := c.parseReadState()
	if err != nil {
		return err
	}
	c.merger.Reset(c.Reader, viewstate.Position{})
	c.addNotificationLists(&c.merger)
	unreadCount := int64(0)
	for scannedCount := 0; unreadCount < maxUnreadCount; scannedCount++ {
		item := c.merger.Next()
		if item == nil || item.SortTime <= state.seen.AllSeenUntil || (scannedCount == longReadItems && !c.Reader.RequireLongRead()) {
			break
		}
		if scannedCount == maxScannedItems {
			c.HasPartialTotals = true
			break
		}
		if !c.Reader.OmitIfLate(item) && !state.isRead(item) && c.isNotifying(item) {
			unreadCount++
		}
	}
	c.AppendInt(`{"count":`, unreadCount)
	c.Append("}")
	return nil
}
