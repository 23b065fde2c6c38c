package checker

import (
	"slices"
	"strings"
	"time"
)

// checkMethod checks what only the request tells: which lists the body holds, and what it must not omit.
func (r *response) checkMethod(method string) {
	switch method {
	case "app.bsky.feed.getTimeline":
		r.checkTimeline()
	case "app.bsky.feed.getAuthorFeed":
		if page := r.parseFeed(); r.query.Get("filter") == "" && r.query.Get("includePins") == "" {
			r.checkNoPostSkipped(page, r.query.Get("actor"))
		}
	case "app.bsky.feed.getPosts":
		r.checkRequestedPosts()
	case "app.bsky.actor.getProfiles":
		r.checkRequestedProfiles()
	case "app.bsky.feed.getLikes":
		var actors []object
		for _, like := range r.body.getObjects("likes") {
			actors = append(actors, like.getObject("actor"))
		}
		r.checkSources(listDIDs(actors), likeCollection, r.body.getText("uri"))
	case "app.bsky.feed.getRepostedBy":
		r.checkSources(listDIDs(r.body.getObjects("repostedBy")), repostCollection, r.body.getText("uri"))
	case "app.bsky.graph.getFollowers":
		r.checkSources(listDIDs(r.body.getObjects("followers")), followCollection, r.body.getObject("subject").getText("did"))
	case "app.bsky.graph.getFollows":
		r.checkFollows(listDIDs(r.body.getObjects("follows")), r.body.getObject("subject").getText("did"))
	case "social.mumble.view.getRepoStatus":
		if isActive, isStated := r.body["active"].(bool); isStated {
			r.checkReportedStatus(r.query.Get("did"), isActive)
		}
	case "social.mumble.view.listRecords":
		for _, listed := range r.body.getObjects("records") {
			r.checkRecord(r.query.Get("did"), listed.getText("path"), listed.getText("cid"))
		}
	}
}

// checkRequestedPosts checks omissions only where no block can explain them.
func (r *response) checkRequestedPosts() {
	posts := r.body.getObjects("posts")
	for _, uri := range r.query["uris"] {
		did, _ := splitURI(uri)
		isShown := slices.ContainsFunc(posts, func(post object) bool { return post.getText("uri") == uri })
		if !isShown && !r.mayHaveBlock(did) {
			r.checkAbsent(uri)
		}
	}
}

// mayHaveBlock reports whether a block may exist between the viewer and did.
func (r *response) mayHaveBlock(did string) bool {
	mayBlock := func(source, subject string) bool {
		a := r.accounts[source]
		return a == nil || len(a.byEdge[edge{blockCollection, subject}])+len(a.byEdge[edge{blockCollection, anyCID}]) > 0
	}
	return r.read.Viewer != "" && (mayBlock(r.read.Viewer, did) || mayBlock(did, r.read.Viewer))
}

// feedPage is the period that a page covers, and its items.
type feedPage struct {
	oldest, newest time.Time       // Exclusive. Zero if the page reaches that end of the feed.
	posts          map[string]bool // URIs of the items that are not reposts.
	sources        []string        // The DIDs whose posts and reposts are the items.
}

func (r *response) parseFeed() feedPage {
	page, seen := feedPage{posts: make(map[string]bool)}, make(map[string]bool)
	var times []time.Time
	for _, item := range r.body.getObjects("feed") {
		post, reason := item.getObject("post"), item.getObject("reason")
		source, sortTime := post.getObject("author").getText("did"), post.getText("indexedAt")
		if reason["by"] != nil {
			source, sortTime = reason.getObject("by").getText("did"), reason.getText("indexedAt")
		} else {
			page.posts[post.getText("uri")] = true
		}
		key := post.getText("uri") + " " + reason.getText("uri")
		if seen[key] {
			r.reportViolation(ruleIncompleteFeed, source, nil, "the page repeats %s", strings.TrimSpace(key))
		}
		seen[key] = true
		parsed, _ := time.Parse(time.RFC3339Nano, sortTime)
		times, page.sources = append(times, parsed), append(page.sources, source)
	}
	slices.Sort(page.sources)
	page.sources = slices.Compact(page.sources)
	// Times in responses are truncated to milliseconds, and a view's clock may lower a sort time.
	margin := time.Millisecond + r.options.ClockTolerance
	hasNext, hasPrevious := r.body.getText("cursor") != "", r.query.Get("cursor") != ""
	if len(times) == 0 && (hasNext || hasPrevious) {
		page.newest = time.Unix(0, 0) // The page covers no period.
		return page
	}
	if hasNext {
		page.oldest = times[len(times)-1].Add(margin)
	}
	if hasPrevious {
		page.newest = times[0].Add(-margin)
	}
	return page
}

func (r *response) checkTimeline() {
	page := r.parseFeed()
	for _, source := range page.sources {
		if source != r.read.Viewer {
			r.checkReference(r.read.Viewer, followCollection, source)
			r.checkNoPostSkipped(page, source)
		}
	}
	r.checkNoPostSkipped(page, r.read.Viewer)
	viewer, rev := r.findModel(r.read.Viewer)
	if viewer == nil || r.mayBeHidden(viewer) {
		return
	}
	// A followed author without an item is checked too, if the response reports its revision.
	for did := range r.revisions {
		if !slices.Contains(page.sources, did) && viewer.findReference(followCollection, did, rev) != "" && !r.mayHaveBlock(did) {
			r.checkNoPostSkipped(page, did)
		}
	}
}

// checkNoPostSkipped checks that the page has every post of the author from the period that it covers.
func (r *response) checkNoPostSkipped(page feedPage, author string) {
	a, rev := r.findModel(author)
	if a == nil || r.mayBeHidden(a) {
		return
	}
	for _, path := range a.byCollection[postCollection] {
		createdAt := a.paths[path].describe().createdAt
		isCovered := createdAt.After(page.oldest) && (page.newest.IsZero() || createdAt.Before(page.newest))
		if isCovered && !page.posts["at://"+author+"/"+path] && a.mustExist(path, rev) {
			r.reportViolation(ruleIncompleteFeed, author, a.describePath(path), "the page skips %s, which exists at %s", path, rev)
		}
	}
}
