//go:build linux

package reference

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/client"
)

const absentDID = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"

// getViewSides returns Mumble's view and the reference AppView.
func (n *network) getViewSides() [2]side {
	return [2]side{{anonymousURL: n.view.URL}, {anonymousURL: n.referenceViewURL, proxy: n.servicesDID + "#bsky_appview"}}
}

func TestViewsAgree(t *testing.T) {
	t.Parallel()
	start := time.Now()
	d := seedNetwork(startNetwork(t))
	t.Logf("seeded %d posts and %d likes, reposts and follows after %v", len(d.posts), len(d.reactions), time.Since(start))
	var names []string
	for index, next := range d.posts {
		names = append(names, next.URI, fmt.Sprintf("%s/post%d", next.author.name, index))
	}
	for _, next := range d.accounts {
		names = append(names, next.did, next.name)
	}
	result, sides := newReport(d.listViewRules(), strings.NewReplacer(append(names, "app.bsky.", "")...)), d.getViewSides()
	var group errgroup.Group
	group.SetLimit(4)
	// The viewers are anonymous, a blocker, a list's blocker, one with mutes, and one who is blocked.
	for _, viewer := range []*account{nil, d.accounts[0], d.accounts[1], d.accounts[mutingAccount], d.accounts[3]} {
		for _, next := range d.listViewRequests(viewer) {
			group.Go(func() error {
				result.compare(next, sides[0].fetch(next), sides[1].fetch(next))
				return nil
			})
		}
	}
	requireNoError(t, group.Wait())
	result.check(t)
}

// requestList collects the requests of one caller.
type requestList struct {
	caller   *account
	requests []request
}

func newParams(pairs ...string) url.Values {
	params := url.Values{}
	for pair := range slices.Chunk(pairs, 2) {
		params.Add(pair[0], pair[1])
	}
	return params
}

func (l *requestList) add(method, pagedField string, pairs ...string) {
	l.requests = append(l.requests, request{caller: l.caller, method: "app.bsky." + method, params: newParams(pairs...), pagedField: pagedField})
}

func (d *dataset) listViewRequests(viewer *account) []request {
	l := &requestList{caller: viewer}
	d.addViewerRequests(l)
	d.addAccountRequests(l)
	d.addPostRequests(l)
	d.addListRequests(l)
	if viewer == nil || viewer == d.accounts[0] {
		d.addSearchRequests(l)
	}
	if viewer == d.accounts[3] {
		d.addInvalidRequests(l)
	}
	return l.requests
}

func (d *dataset) addViewerRequests(l *requestList) {
	l.add("feed.getTimeline", "feed", "limit", "37")
	l.add("feed.getActorLikes", "feed", "actor", cmp.Or(l.caller, d.accounts[0]).did, "limit", "7")
	l.add("notification.listNotifications", "notifications", "limit", "23")
	l.add("notification.listNotifications", "notifications", "reasons", "quote", "reasons", "follow")
	l.add("notification.getUnreadCount", "")
	l.add("graph.getBlocks", "blocks", "limit", "1")
	l.add("graph.getListBlocks", "lists", "limit", "1")
	l.add("graph.getListMutes", "lists", "limit", "1")
	l.add("unspecced.getConfig", "")
	if l.caller == nil {
		return
	}
	l.add("notification.getPreferences", "")
	l.add("graph.getMutes", "mutes", "limit", "1")
	l.add("bookmark.getBookmarks", "bookmarks", "limit", "5")
	l.add("draft.getDrafts", "drafts", "limit", "5")
	l.requests[len(l.requests)-1].normalize = func(response object) {
		drafts, _ := response["drafts"].([]any)
		for index, draft := range drafts { // Each side assigns its own ID and times.
			drafts[index] = getField(draft, "draft")
		}
	}
	l.add("notification.getGroupedNotifications", "groups", "limit", "50")
	l.requests[len(l.requests)-1].normalize = flattenGroups
}

// flattenGroups replaces groups with their notifications, in the form of listNotifications and ordered by key.
// Which notifications share a group is not specified.
func flattenGroups(response object) {
	var notifications []any
	groups, _ := response["groups"].([]any)
	for _, group := range groups {
		_, kind, _ := strings.Cut(getText(group, "kind.$type"), "#")
		subject := cmp.Or(getText(group, "kind.post"), getText(group, "kind.generator"))
		members, isGroup := getField(group, "kind.items").([]any)
		if kind == "followBackNotification" { // Mumble has no such kind.
			kind, members = "followGroup", []any{getField(group, "kind")}
		} else if kind == "starterPackJoinedNotification" {
			subject, members = getText(group, "kind.starterPack"), []any{getField(group, "kind")}
		} else if !isGroup {
			notifications = append(notifications, object{"uri": subject, "reason": strings.TrimSuffix(kind, "Notification"), "parent": getField(group, "kind.parent")})
		}
		for _, member := range members {
			notifications = append(notifications, object{
				"uri": getText(member, "actor") + " " + subject, "reason": kind, "author": object{"did": getText(member, "actor")},
				"record": object{"subject": object{"uri": subject}, "via": object{"uri": getField(group, "kind.viaRepost")}},
			})
		}
	}
	slices.SortFunc(notifications, func(a, b any) int { return cmp.Compare(getItemKey(a), getItemKey(b)) })
	delete(response, "groups")
	delete(response, "relatedViews")
	response["notifications"] = notifications
}

func (d *dataset) addAccountRequests(l *requestList) {
	var actors []string
	for index, subject := range d.accounts {
		if actors = append(actors, "actors", subject.did); index > 11 && index != 22 {
			continue
		}
		l.add("actor.getProfile", "", "actor", subject.did)
		l.add("graph.getFollows", "follows", "actor", subject.did, "limit", "7")
		l.add("graph.getFollowers", "followers", "actor", subject.did, "limit", "9")
		l.add("graph.getKnownFollowers", "followers", "actor", subject.did)
		if index < 5 && index%2 == 1 || index == 9 || index == 22 {
			l.add("feed.getAuthorFeed", "feed", "actor", subject.did, "limit", "40")
		}
		if index > 2 || l.caller != nil && l.caller != d.accounts[mutingAccount] {
			continue
		}
		for _, filter := range []string{"posts_no_replies", "posts_with_media", "posts_with_video", "posts_and_author_threads", "posts_and_replies_only"} {
			l.add("feed.getAuthorFeed", "feed", "actor", subject.handle, "filter", filter, "includePins", "true", "limit", "30")
		}
		l.add("graph.getLists", "lists", "actor", subject.did, "limit", "1")
		l.add("graph.getLists", "lists", "actor", subject.did, "purposes", "modlist")
		l.add("graph.getListsWithMembership", "listsWithMembership", "actor", subject.did, "limit", "1")
		l.add("graph.getStarterPacksWithMembership", "starterPacksWithMembership", "actor", subject.did)
		l.add("graph.getActorStarterPacks", "starterPacks", "actor", subject.did)
		l.add("feed.getActorFeeds", "feeds", "actor", subject.did, "limit", "1")
	}
	l.add("actor.getProfiles", "", append(actors, "actors", d.quiet.did)...)
	l.add("labeler.getServices", "", "dids", d.accounts[8].did, "dids", d.accounts[0].did)
	l.add("labeler.getServices", "", "dids", d.accounts[8].did, "detailed", "true")
}

func (d *dataset) addPostRequests(l *requestList) {
	for batch := range slices.Chunk(d.posts, 25) {
		var uris []string
		for _, next := range batch {
			uris = append(uris, "uris", next.URI)
		}
		l.add("feed.getPosts", "", uris...)
	}
	busiest := d.posts[:8]
	for _, next := range slices.Concat(busiest, d.examples[4:]) {
		if next == d.popular && l.caller != nil {
			continue
		}
		l.add("feed.getPostThread", "", "uri", next.URI, "limit", "1000")
		l.add("unspecced.getPostThreadV2", "", "anchor", next.URI, "sort", "oldest")
		if next.parent == nil {
			l.add("unspecced.getPostThreadOtherV2", "", "anchor", next.URI)
			l.add("feed.getQuotes", "posts", "uri", next.URI, "limit", "3")
		}
	}
	for _, next := range busiest {
		l.add("feed.getPostThread", "", "uri", next.URI, "depth", "1", "parentHeight", "1")
		l.add("unspecced.getPostThreadV2", "", "anchor", next.URI, "sort", "newest", "below", "2", "branchingFactor", "1", "above", "false")
		l.add("unspecced.getPostThreadV2", "", "anchor", next.URI, "sort", "top", "below", "1")
		l.add("feed.getLikes", "likes", "uri", next.URI, "limit", "5")
		l.add("feed.getRepostedBy", "repostedBy", "uri", next.URI, "cid", next.CID, "limit", "3")
	}
}

func (d *dataset) addListRequests(l *requestList) {
	for _, list := range d.lists {
		l.add("graph.getList", "items", "list", list.URI, "limit", "3")
	}
	if l.caller == d.accounts[0] || l.caller == d.accounts[mutingAccount] {
		l.add("feed.getListFeed", "feed", "list", d.lists[curatedList].URI, "limit", "60")
	}
	l.add("graph.getStarterPack", "", "starterPack", d.packs[0].URI)
	l.add("graph.getStarterPacks", "", "uris", d.packs[0].URI)
	l.add("feed.getFeedGenerator", "", "feed", d.feeds[0].URI)
	l.add("feed.getFeedGenerators", "", "feeds", d.feeds[0].URI, "feeds", d.feeds[1].URI)
	l.add("feed.getLikes", "likes", "uri", d.feeds[0].URI)
	l.add("feed.getFeed", "feed", "feed", d.feeds[0].URI, "limit", "40")
}

func (d *dataset) addSearchRequests(l *requestList) {
	l.add("feed.searchPosts", "posts", "q", "water", "limit", "50")
	l.add("feed.searchPostsV2", "", "query", "water", "limit", "20")
	l.add("actor.searchActors", "actors", "q", "user0")
	l.add("actor.searchActorsTypeahead", "", "q", "user0", "limit", "20")
	l.add("graph.searchStarterPacksV2", "starterPacks", "q", "Coffee")
	l.add("unspecced.getPopularFeedGenerators", "", "query", "coffee")
}

func (d *dataset) addInvalidRequests(l *requestList) {
	for _, method := range []string{"actor.getProfile", "feed.getAuthorFeed", "feed.getActorLikes", "graph.getFollows", "graph.getFollowers", "graph.getLists", "feed.getActorFeeds"} {
		l.add(method, "")
		for _, actor := range []string{"not an actor", absentDID, "absent" + d.hostDomain, d.accounts[9].did, strings.ToUpper(d.accounts[8].handle)} {
			l.add(method, "", "actor", actor, "limit", "100")
		}
	}
	for method, target := range map[string]struct {
		parameter string
		record    client.Ref
	}{
		"feed.getPostThread": {"uri", d.posts[0].Ref}, "unspecced.getPostThreadV2": {"anchor", d.posts[0].Ref}, "feed.getPosts": {"uris", d.posts[0].Ref},
		"feed.getLikes": {"uri", d.posts[0].Ref}, "feed.getQuotes": {"uri", d.posts[0].Ref}, "graph.getList": {"list", d.lists[0]}, "feed.getListFeed": {"list", d.lists[0]},
		"graph.getStarterPack": {"starterPack", d.packs[0]}, "feed.getFeedGenerator": {"feed", d.feeds[0]}, "feed.getFeed": {"feed", d.feeds[0]},
	} {
		l.add(method, "")
		owner := d.findAccount(target.record.URI)
		for _, uri := range []string{"not a URI", target.record.URI + "a", strings.Replace(target.record.URI, owner.did, absentDID, 1)} {
			l.add(method, "", target.parameter, uri)
		}
	}
	for _, pair := range [][]string{{"limit", "0"}, {"limit", "101"}, {"limit", "x"}, {"cursor", "x"}, {"filter", "x"}} {
		l.add("feed.getAuthorFeed", "", append(pair, "actor", d.accounts[20].did)...)
	}
}
