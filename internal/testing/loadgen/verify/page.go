package verify

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

// ClockTolerance is how far a view's sort time of a new record may precede its createdAt: a view sorts by the
// earlier of that and its own clock.
const ClockTolerance = time.Second

type profileView struct {
	DID string
}

type postView struct {
	URI    string
	Record struct {
		Text  string
		Embed *struct{}
	}
}

// FeedItem is one entry of a timeline or an author feed.
type FeedItem struct {
	Post   postView
	Reason *struct{ URI string } // Set for a repost.
}

// getURI returns the record that put the item in the feed.
func (f FeedItem) getURI() string {
	if f.Reason != nil {
		return f.Reason.URI
	}
	return f.Post.URI
}

// GetTime returns the createdAt of the post or repost, which the load generator also encodes in the record key.
func (f FeedItem) GetTime() time.Time { return getCreationTime(f.getURI()) }

func getCreationTime(uri string) time.Time {
	key, _ := ids.ParseTID(uri[strings.LastIndexByte(uri, '/')+1:])
	return key.Time()
}

// page has the top-level fields of every read endpoint.
type page struct {
	profileView
	Cursor        string
	Feed          []FeedItem
	Posts         []postView
	Thread        struct{ Post postView }
	Likes         []struct{ Actor profileView }
	RepostedBy    []profileView
	Follows       []profileView
	Followers     []profileView
	Profiles      []profileView
	Actors        []actorView
	Notifications []notification
	Count         int
}

func (p *page) listItems() []string {
	var items []string
	for _, item := range p.Feed {
		items = append(items, item.getURI())
	}
	for _, post := range p.Posts {
		items = append(items, post.URI)
	}
	for _, item := range p.Notifications {
		items = append(items, item.URI)
	}
	for _, actor := range p.Actors {
		items = append(items, actor.DID)
	}
	for _, like := range p.Likes {
		items = append(items, like.Actor.DID)
	}
	for _, profile := range slices.Concat(p.RepostedBy, p.Follows, p.Followers) {
		items = append(items, profile.DID)
	}
	return items
}

func (c *Checker) checkPage(request *Request, page *page, shown revisions) error {
	isFirstPage := request.seen == nil
	if err := request.checkPaging(page); err != nil {
		return err
	}
	subjectDID := c.model.DID(request.Subject)
	isStable := c.isStable(request, request.Subject)
	switch request.NSID {
	case "app.bsky.feed.getTimeline", "app.bsky.feed.getAuthorFeed":
		return c.checkFeed(request, page, shown, isFirstPage)
	case "app.bsky.feed.getPostThread":
		if uri := page.Thread.Post.URI; (uri != "" || request.Public) && uri != c.model.URI(request.Subject, request.Post) {
			return fmt.Errorf("the thread is anchored at %q", uri)
		}
	case "app.bsky.feed.getPosts":
		uri := c.model.URI(request.Subject, request.Post)
		if request.Public && isStable && request.Post.IsBulk() && !slices.Contains(page.listItems(), uri) {
			return fmt.Errorf("%s is missing", uri)
		}
	case "app.bsky.actor.getProfile":
		if page.DID != subjectDID {
			return fmt.Errorf("the profile is that of %q", page.DID)
		}
	case "app.bsky.actor.getProfiles":
		if isStable && !slices.Contains(page.Profiles, profileView{subjectDID}) {
			return fmt.Errorf("the profile of %s is missing", subjectDID)
		}
	case "app.bsky.graph.getFollows":
		return c.checkFollows(request.Subject, page.Follows, shown)
	case "app.bsky.graph.getFollowers":
		return c.checkFollowers(request.Subject, page.Followers, shown)
	case "app.bsky.feed.getFeed":
		return c.checkAppFeed(request, page, shown, isFirstPage)
	case "app.bsky.feed.searchPosts":
		return c.checkPostSearch(request, page)
	case "app.bsky.actor.searchActors", "app.bsky.actor.searchActorsTypeahead":
		return c.checkActorSearch(request, page, isFirstPage)
	case "app.bsky.notification.listNotifications":
		return c.checkNotifications(request, page)
	case "app.bsky.notification.getUnreadCount":
		if request.ItemCount = page.Count; page.Count < 0 || page.Count > maxUnreadCount {
			return fmt.Errorf("the unread count is %d, expected 0 to %d", page.Count, maxUnreadCount)
		}
	}
	return nil
}

func (c *Checker) isStable(request *Request, id population.ID) bool {
	return !request.MayOmit && (!c.model.IsVolatile(id) || request.MustShow != nil && request.MustShow(id))
}

// checkPaging checks the page size, and that no item repeats. An account may rightly reappear on a later page once
// the first of its duplicate likes or follows is deleted, so across pages only posts and reposts are compared.
func (r *Request) checkPaging(page *page) error {
	if r.NSID == "app.bsky.feed.getPosts" {
		return nil // The request may repeat a URI.
	}
	items := page.listItems()
	if r.ItemCount = len(items); r.Limit > 0 && len(items) > r.Limit {
		return fmt.Errorf("the page has %d items, above the limit %d", len(items), r.Limit)
	}
	if r.seen == nil || len(page.Feed) == 0 && page.Posts == nil {
		r.seen = map[string]bool{}
	}
	for _, item := range items {
		if r.seen[item] {
			return fmt.Errorf("%s is listed twice", item)
		}
		r.seen[item] = true
	}
	return nil
}

func (c *Checker) checkFollows(id population.ID, listed []profileView, shown revisions) error {
	if !c.model.IsComplete(id) {
		return nil
	}
	follows := c.model.GetFollows(id, shown[id])
	for _, profile := range listed {
		if subject, _ := c.model.FindDID(profile.DID); follows[subject] == population.Absent {
			return fmt.Errorf("%s does not follow %s at revision %v", c.model.DID(id), profile.DID, shown[id])
		}
	}
	return nil
}

func (c *Checker) checkFollowers(subject population.ID, listed []profileView, shown revisions) error {
	for _, profile := range listed {
		follower, _ := c.model.FindDID(profile.DID)
		if err := c.checkFollows(follower, []profileView{{c.model.DID(subject)}}, shown); err != nil {
			return err
		}
	}
	return nil
}

// isTimeline reports whether a feed has the posts of the subject's follows, and not only its own.
func (r *Request) isTimeline() bool { return r.NSID != "app.bsky.feed.getAuthorFeed" }

// checkFeed checks that the items belong in the feed and are in order, and that none is missing between them.
func (c *Checker) checkFeed(request *Request, page *page, shown revisions, isFirstPage bool) error {
	sources := map[population.ID]population.Presence{}
	isTimeline := request.isTimeline()
	if isTimeline {
		sources = c.model.GetFollows(request.Subject, shown[request.Subject])
	}
	sources[request.Subject] = population.Present

	for _, item := range page.Feed {
		source, key, valid := c.model.ParseURI(item.getURI())
		if !valid || c.model.GetPresence(source, key, shown[source]) == population.Absent {
			return fmt.Errorf("%q is in the feed, but not in its repository at revision %v", item.getURI(), shown[source])
		}
		if sources[source] == population.Absent && (!isTimeline || c.model.IsComplete(request.Subject)) {
			return fmt.Errorf("%s does not belong in the feed of %s", item.getURI(), c.model.DID(request.Subject))
		}
	}
	if err := checkNewestFirst(page.listItems()); err != nil {
		return err
	}
	if len(page.Feed) == 0 && (!isFirstPage || page.Cursor != "") {
		return nil
	}
	after, before := time.Time{}, time.Now().Add(time.Hour)
	if page.Cursor != "" {
		after = page.Feed[len(page.Feed)-1].GetTime()
		after = after.Add(getTolerance(after))
	}
	if !isFirstPage {
		before = page.Feed[0].GetTime()
		before = before.Add(-getTolerance(before))
	}
	return c.checkCompleteness(request, shown, after, before)
}

// getTolerance returns the possible difference between a record's createdAt and its sort time.
func getTolerance(createdAt time.Time) time.Duration {
	if time.Since(createdAt) > 24*time.Hour {
		return 0
	}
	return ClockTolerance
}

// checkCompleteness checks that a feed has every top-level post of its sources between two times. No block can hide
// those of the bulk-loaded follows. A source that the response does not show is checked at its loaded revision, for
// its bulk-loaded posts, which are never deleted.
func (c *Checker) checkCompleteness(request *Request, shown revisions, after, before time.Time) error {
	sources := []population.ID{request.Subject}
	if request.isTimeline() {
		sources = append(sources, c.model.ListFollows(request.Subject)...)
	} else if !request.Public && len(request.seen) == 0 {
		return nil
	}
	for _, source := range sources {
		if !c.isStable(request, source) {
			continue
		}
		for _, key := range c.model.ListPresent(source, population.Post, shown[source], after, before) {
			if uri := c.model.URI(source, key); !request.seen[uri] {
				return fmt.Errorf("%s is missing from the feed at revision %v", uri, shown[source])
			}
		}
	}
	return nil
}
