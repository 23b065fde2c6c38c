package independent

import (
	"fmt"
	"net/http"
	"strings"
)

const rulePaging = "P3 paging neither repeats nor skips"

func (c *checker) checkTraversals() {
	traversals, finalPages := map[int64][]viewResponse{}, map[[3]string]viewResponse{}
	for _, entry := range c.entries[kindPage] {
		page := viewResponse{entry, decodeObject(entry.Body), map[string]*commit{}}
		if entry.Final {
			finalPages[[3]string{entry.Node, entry.Method, entry.DID}] = page
		}
		if entry.Status == http.StatusOK {
			c.collectRevisions(page)
			traversals[entry.Traversal] = append(traversals[entry.Traversal], page)
		}
	}
	for _, page := range finalPages {
		c.expectEqual(page, ruleConvergence, "status and cursor of the last page", []any{page.Status, page.body["cursor"]}, []any{http.StatusOK, nil})
	}
	for _, pages := range traversals {
		c.checkTraversal(pages)
	}
}

// listPageURIs returns the items of a page. It checks those of a record listing, which are not posts.
func (c *checker) listPageURIs(page viewResponse) (uris []string) {
	for _, item := range append(page.body.getList("feed"), page.body.getObject("thread").getList("replies")...) {
		uris = append(uris, item.getObject("post").getText("uri"))
	}
	for _, record := range page.body.getList("records") {
		path := record.getText("path")
		if link := page.commits[page.DID]; link != nil {
			c.expectEqual(page, ruleExact, "the CID of "+path, record["cid"], link.records[path])
		}
		uris = append(uris, "at://"+page.DID+"/"+path)
	}
	return uris
}

// checkTraversal requires each item once that existed at every revision from the first page to the
// last. An item that was deleted and created again meanwhile has a new position.
func (c *checker) checkTraversal(pages []viewResponse) {
	first, last := pages[0], pages[len(pages)-1]
	itemCounts := map[string]int{}
	for _, page := range pages {
		for _, uri := range c.listPageURIs(page) {
			itemCounts[uri]++
		}
	}
	isComplete := last.body["cursor"] == nil
	for did, start := range first.commits {
		end := last.commits[did]
		if end == nil || end.index < start.index || (did != first.DID && (first.Method == methodRecords || first.Method == methodAuthorFeed)) {
			continue
		}
		for path := range listLastingPaths(c.repositories[did].chain[start.index : end.index+1]) {
			isPost := strings.HasPrefix(path, postCollection+"/")
			if (!isPost && first.Method != methodRecords) || (first.Method == methodThread && path == formatPath(postCollection, 0)) {
				continue
			}
			c.Counts["paged items compared"]++
			if count := itemCounts["at://"+did+"/"+path]; count > 1 || (count == 0 && isComplete) {
				c.reportViolation(rulePaging, fmt.Sprintf("%s of %s occurs %d times in %d pages", path, did, count, len(pages)), first.Entry, last.Entry)
				return
			}
		}
	}
	if isComplete && len(pages) > 1 {
		c.Counts["complete traversals of several pages"]++
	}
}

// listLastingPaths returns the paths that exist after each of commits.
func listLastingPaths(commits []*commit) map[string]bool {
	paths := map[string]bool{}
	for path := range commits[0].records {
		paths[path] = true
	}
	for _, link := range commits[1:] {
		for _, operation := range link.operations {
			if operation.CID == "" {
				delete(paths, operation.Path)
			}
		}
	}
	return paths
}
