package independent

import (
	"fmt"
	"net/http"
	"strings"
)

const (
	ruleTraceable   = "P2 every reported revision is a signed commit"
	ruleExact       = "P3 a response is exact at its revision"
	ruleOneRevision = "P3 one revision per repository in a response"
	ruleMonotonic   = "P3 a query node's revision never decreases"
	ruleMinRev      = "P4 minimum revision or NotYet"
	ruleHeaders     = "P4 responses report their revision and identity age"
	ruleCounts      = "converged counts equal their lists"
)

// viewResponse is a response with the commit at which it reflects each repository.
type viewResponse struct {
	*Entry
	body    object
	commits map[string]*commit
}

func (c *checker) checkViewReads() {
	finalReads := map[[3]string]viewResponse{}
	for _, entry := range c.entries[kindViewRead] {
		response := viewResponse{entry, decodeObject(entry.Body), map[string]*commit{}}
		if entry.Final {
			finalReads[[3]string{entry.Node, entry.Method, entry.DID}] = response
		}
		isNotFound := response.body.getText("error") == "NotFound"
		if entry.Status == http.StatusPreconditionFailed {
			c.checkNotYet(response)
		} else if entry.Status == http.StatusOK || isNotFound {
			c.collectRevisions(response)
			c.checkContent(response)
		}
	}
	for _, response := range finalReads {
		c.checkConvergedResponse(response)
	}
}

func (c *checker) checkNotYet(response viewResponse) {
	_, isRequested := response.MinRevs[response.body.getText("did")]
	if response.body.getText("error") != "NotYet" || response.Headers["Retry-After"] == "" || !isRequested {
		c.reportViolation(ruleMinRev, "status 412 lacks NotYet, Retry-After or a requested DID", response.Entry)
	}
}

func (c *checker) collectRevisions(response viewResponse) {
	reported := map[string]string{}
	for pair := range strings.SplitSeq(response.Headers["Mumble-Repo-Rev"], ",") {
		if did, rev, isPair := strings.Cut(strings.TrimSpace(pair), "="); isPair {
			reported[did] = rev
			c.addRevision(response, did, rev)
		}
	}
	if rev := response.Headers["Atproto-Repo-Rev"]; rev != "" {
		c.addRevision(response, response.DID, rev)
	}
	// Between an epoch change and its first verified head, a repository has no revision.
	// Only its status, and other accounts' likes and reposts of its posts, can be read then.
	hasNoContent := response.Method == methodLikes || response.Method == methodRepostedBy || (response.body["syncState"] == "awaitingHost" && response.body["rev"] == nil)
	isAwaitingHead := hasNoContent && !response.Final && c.mayBeWithheld(response.DID)
	needsRevision := response.Status == http.StatusOK && response.Method != methodPosts && !isAwaitingHead
	if response.Headers["Mumble-Identity-Age-Ms"] == "" || (needsRevision && reported[response.DID] == "") {
		c.reportViolation(ruleHeaders, "a header is missing", response.Entry)
	}
	for did, minimum := range response.MinRevs {
		if reported[did] < minimum {
			c.reportViolation(ruleMinRev, fmt.Sprintf("%s is reported at %q", did, reported[did]), response.Entry)
		}
	}
	c.checkItems(response, map[string]any(response.body))
	for did, link := range response.commits {
		c.observe(register{ruleMonotonic, response.Node, did}, observation{entry: response.Entry, first: link.index, last: link.index})
	}
}

// addRevision returns the commit, or nil after reporting that there is none.
func (c *checker) addRevision(response viewResponse, did, rev string) *commit {
	link := c.findCommit(did, rev)
	if link == nil {
		c.reportViolation(ruleTraceable, fmt.Sprintf("no host published %s at %q", did, rev), response.Entry)
		return nil
	}
	if other := response.commits[did]; other != nil && other != link {
		c.reportViolation(ruleOneRevision, fmt.Sprintf("%s is at %s and at %s", did, other.Rev, rev), response.Entry)
	}
	response.commits[did] = link
	return link
}

// checkItems checks every post and profile at any depth of a response.
func (c *checker) checkItems(response viewResponse, value any) {
	switch value := value.(type) {
	case []any:
		for _, child := range value {
			c.checkItems(response, child)
		}
	case map[string]any:
		if item := object(value); item["author"] != nil && item["cid"] != nil {
			c.checkPost(response, item)
		} else if item["handle"] != nil && item["repoRev"] != nil {
			c.checkProfile(response, item)
		}
		for _, child := range value {
			c.checkItems(response, child)
		}
	}
}

func (c *checker) checkPost(response viewResponse, post object) {
	did, path := splitURI(post.getText("uri"))
	rev, content := post.getText("repoRev"), post.getObject("record")
	if content == nil { // A quoted post.
		rev, content = post.getObject("author").getText("repoRev"), post.getObject("value")
	}
	c.Counts["posts compared"]++
	if link := c.addRevision(response, did, rev); link != nil {
		if expected := link.records[path]; post.getText("cid") != expected || content.getText("text") != c.records[expected].getText("text") {
			c.reportViolation(ruleExact, fmt.Sprintf("%s at %s is %s; expected %q", post["uri"], rev, post["cid"], expected), response.Entry)
		}
	}
}

func (c *checker) checkProfile(response viewResponse, profile object) {
	link := c.addRevision(response, profile.getText("did"), profile.getText("repoRev"))
	if link == nil {
		return
	}
	if expected := c.records[link.records[profilePath]].getText("displayName"); profile.getText("displayName") != expected {
		c.reportViolation(ruleExact, fmt.Sprintf("profile %v; expected displayName %q", profile, expected), response.Entry)
	}
}

// listSubjects returns what a repository follows, blocks, likes or reposts at a commit.
func (c *checker) listSubjects(link *commit, collection string) map[string]bool {
	subjects := map[string]bool{}
	for _, recordCID := range selectCollection(link.records, collection) {
		record := c.records[recordCID]
		subjects[record.getText("subject")+record.getObject("subject").getText("uri")] = true
	}
	return subjects
}

// mayBeWithheld reports whether an account ever changed its epoch, which hides it until its new head is verified.
func (c *checker) mayBeWithheld(did string) bool {
	log := c.identities[did]
	return len(log) > 0 && log[0].signingKey != log[len(log)-1].signingKey
}

func (c *checker) expectEqual(response viewResponse, rule, name string, actual, expected any) {
	if actualText, expectedText := fmt.Sprint(actual), fmt.Sprint(expected); actualText != expectedText {
		c.reportViolation(rule, fmt.Sprintf("%s is %s; expected %s", name, actualText, expectedText), response.Entry)
	}
}

// checkContent requires that a response lacks nothing at the reported revisions.
func (c *checker) checkContent(response viewResponse) {
	link, body := response.commits[response.DID], response.body
	if link == nil {
		return
	}
	if response.Status != http.StatusOK {
		if link.records[formatPath(postCollection, 0)] != "" && (response.Final || !c.mayBeWithheld(response.DID)) {
			c.reportViolation(ruleExact, "the post exists at the reported revision", response.Entry)
		}
		return
	}
	switch response.Method {
	case methodRepoStatus:
		c.expectEqual(response, ruleExact, "head", []any{body["rev"], body["commit"], body["data"]}, []any{link.Rev, link.cid, link.Data})
	case methodRecords:
		c.expectEqual(response, ruleExact, "revision and MST root", []any{body["rev"], computeListedRoot(body)}, []any{link.Rev, link.Data})
	case methodProfile:
		c.expectEqual(response, ruleExact, "postsCount", body["postsCount"], len(selectCollection(link.records, postCollection)))
		c.expectEqual(response, ruleExact, "followsCount", body["followsCount"], len(c.listSubjects(link, followCollection)))
	case methodFollows:
		c.expectEqual(response, ruleExact, "follows", c.collectActors(response, "follows"), c.listSubjects(link, followCollection))
	case methodFollowers:
		c.checkBacklinks(response, "followers", followCollection, response.DID)
	case methodLikes:
		c.checkBacklinks(response, "likes", likeCollection, formatPostURI(response.DID, 0))
	case methodRepostedBy:
		c.checkBacklinks(response, "repostedBy", repostCollection, formatPostURI(response.DID, 0))
	case methodBlocks:
		c.expectEqual(response, ruleExact, "blocks", c.collectActors(response, "blocks"), c.listSubjects(link, blockCollection))
	case methodAuthorFeed, methodPosts:
		c.checkFeed(response, map[string]bool{response.DID: true})
	case methodTimeline:
		authors := c.listSubjects(link, followCollection)
		authors[response.DID] = true
		c.checkFeed(response, authors)
	}
}

// computeListedRoot returns the MST root of a view's record listing.
func computeListedRoot(listing object) string {
	records := map[string]string{}
	for _, record := range listing.getList("records") {
		records[record.getText("path")] = record.getText("cid")
	}
	return computeRoot(records)
}

func (c *checker) collectActors(response viewResponse, field string) map[string]bool {
	actors := map[string]bool{}
	for _, item := range response.body.getList(field) {
		did := item.getText("did") + item.getObject("actor").getText("did")
		if actors[did] {
			c.reportViolation(ruleExact, field+" repeats "+did, response.Entry)
		}
		actors[did] = true
	}
	return actors
}

// listBlockedAccounts returns the other accounts that did blocks at link. They are not among its followers.
func (c *checker) listBlockedAccounts(link *commit, did string) map[string]bool {
	blocked := c.listSubjects(link, blockCollection)
	delete(blocked, did)
	return blocked
}

// checkBacklinks compares a list of followers, likes or reposts with each repository whose revision is reported.
func (c *checker) checkBacklinks(response viewResponse, field, collection, subject string) {
	actors := c.collectActors(response, field)
	if collection != followCollection && response.commits[response.DID].records[formatPath(postCollection, 0)] == "" && len(actors) == 0 {
		return // The likes and reposts of a deleted post need not be listed.
	}
	var blocked map[string]bool
	if collection == followCollection {
		blocked = c.listBlockedAccounts(response.commits[subject], subject)
	}
	for did, link := range response.commits {
		if actors[did] || response.Final || !(c.mayBeWithheld(did) || c.mayBeWithheld(response.DID)) {
			c.expectEqual(response, ruleExact, "presence in "+field+" of "+did, actors[did], c.listSubjects(link, collection)[subject] && !blocked[did])
		}
	}
}

// checkConvergedResponse compares a final response with the heads of all repositories.
func (c *checker) checkConvergedResponse(response viewResponse) {
	if response.Status != http.StatusOK {
		c.expectEqual(response, ruleConvergence, "error", response.body["error"], "NotFound")
		return
	}
	followers, likes, reposts, replyCount := map[string]bool{}, map[string]bool{}, map[string]bool{}, 0
	postURI, blocked := formatPostURI(response.DID, 0), c.listBlockedAccounts(c.findKnownCommit(response, response.DID), response.DID)
	for did, repository := range c.repositories {
		head := repository.chain[len(repository.chain)-1]
		if link := response.commits[did]; link != nil {
			c.expectEqual(response, ruleConvergence, "the revision of "+did, link.Rev, head.Rev)
		}
		if c.listSubjects(head, followCollection)[response.DID] && !blocked[did] {
			followers[did] = true
		}
		if c.listSubjects(head, likeCollection)[postURI] {
			likes[did] = true
		}
		if c.listSubjects(head, repostCollection)[postURI] {
			reposts[did] = true
		}
		for _, recordCID := range head.records {
			if c.records[recordCID].getObject("reply").getObject("parent").getText("uri") == postURI {
				replyCount++
			}
		}
	}
	c.Counts["final view responses"]++
	switch thread := response.body.getObject("thread"); response.Method {
	case methodProfile:
		c.expectEqual(response, ruleCounts, "followersCount", response.body["followersCount"], len(followers))
	case methodFollowers:
		c.expectEqual(response, ruleCounts, "followers", c.collectActors(response, "followers"), followers)
	case methodLikes, methodRepostedBy:
		field, expected := "likes", likes
		if response.Method == methodRepostedBy {
			field, expected = "repostedBy", reposts
		}
		if link := response.commits[response.DID]; link != nil && link.records[formatPath(postCollection, 0)] != "" {
			c.expectEqual(response, ruleCounts, field, c.collectActors(response, field), expected)
		}
	case methodThread:
		post := thread.getObject("post")
		c.expectEqual(response, ruleCounts, "likeCount, repostCount, replyCount and replies",
			[]any{post["likeCount"], post["repostCount"], post["replyCount"], len(thread.getList("replies"))}, []any{len(likes), len(reposts), replyCount, replyCount})
	}
}
