package endpoint

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// groupKey is equal for the notifications of a page that form one group.
type groupKey struct {
	// kind names a definition in the method's lexicon.
	kind string
	// These are URIs, or empty if the kind has none.
	post, parent, viaRepost, generator, starterPack string
	// record is the URI of a notification that is never grouped.
	record string
	isRead bool
}

type notificationGroup struct {
	groupKey
	newest *cache.Item
	actors []*cache.Actor
}

// classifyNotification returns false if the requested feed does not have the notification.
func (c *Call) classifyNotification(item *cache.Item, author *cache.Actor, record *cache.Record) (key groupKey, isListed bool) {
	reason, feed := c.getNotificationReason(item), c.Params.Get("feed")
	post, isPost := bsky.ParsePost(record.Record)
	subject := bsky.ParseSubjectURI(record.Record)
	switch {
	case isPost:
		key = groupKey{kind: reason + "Notification", post: item.URI(), parent: post.Parent}
	case feed == "followers":
		key = groupKey{kind: reason + "Group", record: item.URI()}
	case reason == bsky.ReasonStarterPackJoined:
		key = groupKey{kind: "starterPackJoinedNotification", starterPack: bsky.ParseJoinedPackURI(record.Value), record: item.URI()}
	case reason == bsky.ReasonLikeViaRepost:
		key = groupKey{kind: "likeViaRepostGroup", post: subject, viaRepost: bsky.ParseViaURI(record.Record)}
	case reason == bsky.ReasonRepostViaRepost:
		key = groupKey{kind: "repostViaRepostGroup", post: subject, viaRepost: bsky.ParseViaURI(record.Record)}
	case bsky.GetCollection(subject) == bsky.GeneratorCollection:
		key = groupKey{kind: "generatorLikeGroup", generator: subject}
	case bsky.GetCollection(subject) == bsky.LabelerCollection: // The lexicon has no kind for it.
		return key, false
	default:
		key = groupKey{kind: reason + "Group", post: subject}
	}
	switch feed {
	case "people-i-follow":
		return key, c.IsFollowing(author)
	case "conversations":
		return key, isPost
	case "followers":
		return key, reason == bsky.ReasonFollow
	}
	return key, feed != "activity" // That feed has only subscribed posts.
}

func getGroupedNotifications(c *Call) error {
	_, feedErr := c.Params.getChoice("feed", "all", "people-i-follow", "conversations", "followers", "activity")
	page, err := c.parsePage(30, 50)
	if err := cmp.Or(err, feedErr); err != nil {
		return err
	}
	return c.fitPage(func(divisor int) error { return c.appendGroupedNotifications(page.after, max(1, page.limit/divisor)) })
}

func (c *Call) appendGroupedNotifications(after viewstate.Position, limit int) error {
	start, merger := len(c.Body), c.startMerger(after)
	state, err := c.openNotifications(merger)
	if err != nil {
		return err
	}
	var groups []notificationGroup
	// relatedViews has one view of each post, so the page ends before a notification that needs another view of one.
	isSeparated, listedCount, compatibleCount := make(map[string]bool), 0, limit
	last := c.VisitItems(merger, limit, func(item *cache.Item) bool {
		author, record := c.Reader.Source(item), c.Reader.Record(item.URI())
		if isNotifying := c.isNotifying(item); !isNotifying || author == nil || record == nil {
			return isNotifying
		}
		key, isListed := c.classifyNotification(item, author, record)
		if !isListed {
			return false
		}
		if key.isRead = state.isRead(item); !c.addRelatedPosts(isSeparated, key) {
			compatibleCount = min(compatibleCount, listedCount)
		}
		listedCount++
		if index := slices.IndexFunc(groups, func(group notificationGroup) bool { return group.groupKey == key }); index >= 0 {
			groups[index].actors = append(groups[index].actors, author)
		} else {
			groups = append(groups, notificationGroup{key, item, []*cache.Actor{author}})
		}
		return true
	})
	if compatibleCount < limit && !c.Reader.HasMissed() {
		c.Body = c.Body[:start]
		return c.appendGroupedNotifications(after, compatibleCount)
	}
	c.Append(`"groups":[`)
	for index := range groups {
		c.appendGroup(&groups[index])
	}
	c.Append(`],"relatedViews":[`)
	c.appendRelatedViews(groups, isSeparated)
	c.Append("]")
	c.closeResponse(last)
	return nil
}

// addRelatedPosts sets, for the URIs of the posts of key, whether a block separates that post from its reply. It returns false
// if isSeparated had the opposite for one, which cannot happen in an empty map.
func (c *Call) addRelatedPosts(isSeparated map[string]bool, key groupKey) (isCompatible bool) {
	isCompatible = !isSeparated[key.post]
	isSeparated[key.post] = false
	if key.parent == "" {
		return isCompatible
	}
	reply, parent := c.ResolveURI(key.post), c.ResolveURI(key.parent)
	hasBlock := c.HideIfBlockedFrom(parent, &reply).State != parent.State
	hadBlock, isPresent := isSeparated[key.parent]
	isSeparated[key.parent] = hasBlock
	return isCompatible && (!isPresent || hadBlock == hasBlock)
}

func (c *Call) appendGroup(group *notificationGroup) {
	c.AppendSeparator()
	c.AppendIdentifier(`{"id":`, strconv.FormatUint(xxhash.Sum64String(group.newest.URI()), 36))
	c.AppendInt(`,"count":`, int64(len(group.actors)))
	c.AppendBool(`,"isRead":`, group.isRead)
	c.Body = render.AppendDatetime(append(c.Body, `,"indexedAt":`...), group.newest.SortTime)
	c.AppendIdentifier(`,"kind":{"$type":`, "app.bsky.notification.getGroupedNotifications#"+group.kind)
	for _, member := range [...][2]string{{`,"post":`, group.post}, {`,"parent":`, group.parent}, {`,"viaRepost":`, group.viaRepost}, {`,"generator":`, group.generator}} {
		if prefix, uri := member[0], member[1]; uri != "" {
			c.AppendIdentifier(prefix, uri)
		}
	}
	if group.starterPack != "" {
		c.AppendIdentifier(`,"starterPack":`, group.starterPack)
		c.AppendIdentifier(`,"actor":`, string(group.newest.Source()))
	} else if group.post != group.newest.URI() {
		c.Append(`,"items":[`)
		for _, actor := range group.actors {
			c.AppendSeparator()
			c.AppendIdentifier(`{"actor":`, string(actor.Account.DID))
			c.Append("}")
		}
		c.Append("]")
	}
	c.Append("}}")
}

func (c *Call) appendRelatedViews(groups []notificationGroup, isSeparated map[string]bool) {
	isAppended := map[string]bool{"": true}
	for _, group := range groups {
		for _, actor := range group.actors {
			if did := string(actor.Account.DID); !isAppended[did] {
				isAppended[did] = true
				c.AppendSeparator()
				c.AppendProfileBasic(actor)
				c.Body = append(c.Body[:len(c.Body)-1], `,"$type":"app.bsky.actor.defs#profileViewBasic"}`...)
			}
		}
		if uri := cmp.Or(group.generator, group.starterPack); !isAppended[uri] {
			isAppended[uri] = true
			c.AppendRecordViewOf(bsky.GetCollection(uri), uri)
		}
		for _, uri := range [...]string{group.post, group.parent} {
			if isAppended[uri] || c.isPageFull() {
				continue
			}
			isAppended[uri] = true
			post := c.ResolveURI(uri)
			if isSeparated[uri] {
				post.State = hydrate.PostBlocked
			}
			if post = c.HideIfRefused(post); post.State != hydrate.PostUnavailable {
				c.AppendSeparator()
				c.AppendPostOrPlaceholder(&post)
			}
		}
	}
}
