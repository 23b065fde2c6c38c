package independent

import (
	"fmt"
	"maps"
)

// findKnownCommit returns the commit at which a response reflects a repository, or nil if the response does not tell.
func (c *checker) findKnownCommit(response viewResponse, did string) *commit {
	if repository := c.repositories[did]; response.commits[did] == nil && response.Final && repository != nil {
		return repository.chain[len(repository.chain)-1]
	}
	return response.commits[did]
}

// isBlocked reports whether the response has a viewer who blocks did, or whom did blocks at a known commit.
func (c *checker) isBlocked(response viewResponse, did string) bool {
	hasBlock := func(source, subject string) bool {
		link := c.findKnownCommit(response, source)
		return link != nil && c.listSubjects(link, blockCollection)[subject]
	}
	return response.Method == methodTimeline && did != response.DID && (hasBlock(response.DID, did) || hasBlock(did, response.DID))
}

// checkFeed requires exactly the posts and reposts of the authors. A withheld or blocked author is absent as a whole.
func (c *checker) checkFeed(response viewResponse, authors map[string]bool) {
	shown := map[string]map[string]string{} // By author and path: the CID of a post, or the subject of a repost.
	addItem := func(uri, content string) {
		did, path := splitURI(uri)
		if shown[did] == nil {
			shown[did] = map[string]string{}
		}
		if !authors[did] || shown[did][path] != "" {
			c.reportViolation(ruleExact, uri+" is repeated or does not belong in the feed", response.Entry)
		}
		shown[did][path] = content
	}
	for _, post := range response.body.getList("posts") {
		addItem(post.getText("uri"), post.getText("cid"))
	}
	for _, item := range response.body.getList("feed") {
		if post, reason := item.getObject("post"), item.getObject("reason"); reason != nil {
			c.Counts["reposts compared"]++
			addItem(reason.getText("uri"), post.getText("uri"))
		} else {
			addItem(post.getText("uri"), post.getText("cid"))
		}
	}
	for did := range authors {
		link := c.findKnownCommit(response, did)
		if link == nil || (shown[did] == nil && !response.Final && c.mayBeWithheld(did)) {
			continue
		}
		if expected := c.listFeedItems(response, link, shown[did]); !maps.Equal(shown[did], expected) {
			c.reportViolation(ruleExact, fmt.Sprintf("the items of %s at %s are %v; expected %v", did, link.Rev, shown[did], expected), response.Entry)
		}
	}
}

// listFeedItems returns what a feed must show of a repository. It takes from shown whether a repost
// belongs there, if the response does not tell the state of the reposted post.
func (c *checker) listFeedItems(response viewResponse, link *commit, shown map[string]string) map[string]string {
	if c.isBlocked(response, link.DID) {
		c.Counts["blocked authors compared"]++
		return nil
	}
	items := selectCollection(link.records, postCollection)
	if response.Method == methodPosts {
		return items
	}
	for path, recordCID := range selectCollection(link.records, repostCollection) {
		uri := c.records[recordCID].getObject("subject").getText("uri")
		author, postPath := splitURI(uri)
		authorCommit := c.findKnownCommit(response, author)
		isUnknown := authorCommit == nil || (!response.Final && c.mayBeWithheld(author))
		if shown[path] == "" && isUnknown {
			continue
		}
		if authorCommit != nil && authorCommit.records[postPath] != "" && !c.isBlocked(response, author) {
			items[path] = uri
		}
	}
	return items
}
