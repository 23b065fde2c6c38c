package checker

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/history"
)

// checkFinalState compares the host's last export with the writes, and each view with that export.
func (c *checker) checkFinalState(a *account) {
	if a.finalExport == nil {
		return
	}
	c.checkFinalStatus(a)
	if a.export != nil {
		c.checkExport(a)
	}
	unlisted := maps.Clone(c.viewServices)
	for _, listing := range a.finalListings {
		delete(unlisted, listing.Node)
		c.checkListing(a, listing)
	}
	if len(unlisted) > 0 {
		c.addViolation(ruleIncompleteHistory, a.did, nil, "the history lacks the final listing of %v", slices.Sorted(maps.Keys(unlisted)))
	}
}

func (c *checker) checkExport(a *account) {
	rev := a.export.Commit.Rev
	if count := len(a.acknowledged); count > 0 && a.acknowledged[count-1].Receipt.Rev > rev {
		c.addViolation(ruleLostWrite, a.did, []any{describeWrite(a.acknowledged[count-1])}, "the final export has the older revision %s", rev)
	}
	for _, path := range a.listPaths(a.export.Records) {
		if link := a.export.Records[path]; !a.mayHold(path, rev, link) {
			c.addViolation(ruleLostWrite, a.did, a.describePath(path), "the final export at %s has cid=%q for %s", rev, link, path)
		}
	}
}

func (c *checker) checkListing(a *account, listing *history.FinalListing) {
	c.report.Checked.FinalListings++
	var status struct {
		Rev, Data, SyncState string
		Active               bool
		Collections          []string
	}
	selected := c.selectedCollections[listing.Node]
	if listing.IsUntracked && len(selected) > 0 {
		if a.export != nil && len(selectRecords(a.export.Records, selected)) > 0 {
			c.addViolation(ruleNoConvergence, a.did, nil, "%s does not track the account, which has records in %v", listing.Node, selected)
		}
		return
	}
	_ = json.Unmarshal(listing.Status, &status) // An error body leaves the account inactive.
	evidence := []any{map[string]any{"view": listing.Node, "getRepoStatus": listing.Status}}
	if status.Active != a.finalExport.Active {
		c.addViolation(ruleNoConvergence, a.did, evidence, "%s ends with active=%t, and the host with active=%t", listing.Node, status.Active, a.finalExport.Active)
	}
	if a.export == nil || !status.Active {
		return
	}
	head := a.export.Commit
	if status.Rev != head.Rev || listing.Rev != head.Rev || status.Data != head.Data.String() || status.SyncState != "synchronized" {
		c.addViolation(ruleNoConvergence, a.did, evidence, "%s does not end synchronized at the host's rev=%s and data=%s", listing.Node, head.Rev, head.Data)
		return
	}
	unlisted := maps.Clone(a.export.Records)
	if len(selected) > 0 { // The view names the collections that it stores besides.
		unlisted = selectRecords(unlisted, slices.Concat(selected, status.Collections))
	}
	for _, listed := range listing.Records {
		if expected := unlisted[listed.Path]; expected != listed.CID {
			c.addViolation(ruleWrongContent, a.did, a.describePath(listed.Path), "%s lists %s with cid=%s at %s; the export has %q", listing.Node, listed.Path, listed.CID, head.Rev, expected)
		}
		delete(unlisted, listed.Path)
	}
	for _, path := range slices.Sorted(maps.Keys(unlisted)) {
		c.addViolation(ruleWrongContent, a.did, a.describePath(path), "%s lacks %s at %s", listing.Node, path, head.Rev)
	}
}

// selectRecords returns the CIDs, by path, of the records in collections.
func selectRecords(records map[string]string, collections []string) map[string]string {
	selected := maps.Clone(records)
	maps.DeleteFunc(selected, func(path, _ string) bool {
		collection, _, _ := strings.Cut(path, "/")
		return !slices.Contains(collections, collection)
	})
	return selected
}
