package checker

import (
	"maps"
	"slices"
	"strings"
)

// checkError checks an error that says that an account is inactive, or that an account or a post does not exist.
func (r *response) checkError() {
	switch name := r.body.getText("error"); {
	case name == "AccountDeactivated" || name == "AccountTakedown":
		r.checkReportedStatus(r.query.Get("actor"), false)
	case name == "RepoNotFound":
		r.checkAccountNotFound(r.query.Get("did"))
	case strings.HasPrefix(r.body.getText("message"), "Profile not found"):
		r.checkAccountNotFound(r.query.Get("actor"))
	case name == "NotFound":
		r.checkAbsent(r.query.Get("uri"))
	}
}

// checkAccountNotFound accepts the error only for an inactive account, or from a node that has not reported the account yet.
func (r *response) checkAccountNotFound(did string) {
	isEarlier := func(report observation) bool { return report.Received < r.read.Sent-r.getTolerance() }
	if r.revisions[did] != "" || slices.ContainsFunc(r.reportedRevisions[nodeAndDID{r.read.Node, did}], isEarlier) {
		r.checkReportedStatus(did, false)
	}
}

// checkRequestedProfiles checks the omitted accounts whose revisions the response reports.
func (r *response) checkRequestedProfiles() {
	shown := listDIDs(r.body.getObjects("profiles"))
	for _, did := range r.query["actors"] {
		if r.revisions[did] != "" && !slices.Contains(shown, did) {
			r.checkReportedStatus(did, false)
		}
	}
}

func listDIDs(profiles []object) (dids []string) {
	for _, profile := range profiles {
		dids = append(dids, profile.getText("did"))
	}
	return dids
}

// checkSources checks a page of the accounts that have a record in collection about subject. If the page
// is the whole list, it must have each such account whose revision the response reports.
func (r *response) checkSources(shown []string, collection, subject string) {
	for _, did := range shown {
		r.checkReference(did, collection, subject)
	}
	if r.query.Get("cursor") != "" || r.body.getText("cursor") != "" || r.query.Get("cid") != "" {
		return
	}
	for _, did := range slices.Sorted(maps.Keys(r.revisions)) {
		if a, rev := r.findModel(did); a != nil && !slices.Contains(shown, did) && !r.mayHaveBlock(did) {
			r.checkReferenceAbsent(a, rev, edge{collection, subject})
		}
	}
}

// checkFollows checks a page of the accounts that did follows, which is in descending order of the records' paths.
func (r *response) checkFollows(shown []string, did string) {
	for _, subject := range shown {
		r.checkReference(did, followCollection, subject)
	}
	a, rev := r.findModel(did)
	if a == nil {
		return
	}
	listPaths := func(subject string) []string { return a.byEdge[edge{followCollection, subject}] }
	hasPrevious, hasNext := r.query.Get("cursor") != "", r.body.getText("cursor") != ""
	if (hasPrevious || hasNext) && (len(shown) == 0 || len(listPaths(anyCID)) > 0) {
		return // The range of paths that the page covers is unknown.
	}
	// Any duplicate of a follow may be the listed one, so all of them must be between the page's ends.
	isListedBefore := func(first, second string) bool {
		firstPaths, secondPaths := listPaths(first), listPaths(second)
		return len(firstPaths) > 0 && len(secondPaths) > 0 && slices.Min(firstPaths) > slices.Max(secondPaths)
	}
	for _, path := range a.byCollection[followCollection] {
		subject := a.paths[path].describe().subject
		isCovered := (!hasPrevious || isListedBefore(shown[0], subject)) && (!hasNext || isListedBefore(subject, shown[len(shown)-1]))
		if isCovered && subject != anyCID && !slices.Contains(shown, subject) && (did == r.read.Viewer || !r.mayHaveBlock(subject)) {
			r.checkReferenceAbsent(a, rev, edge{followCollection, subject})
		}
	}
}

// checkReferenceAbsent checks a follow, like or repost that a list omits.
func (r *response) checkReferenceAbsent(a *account, rev string, omitted edge) {
	if path := a.findReference(omitted.collection, omitted.subject, rev); path != "" && !r.mayBeHidden(a) {
		r.reportViolation(ruleWrongContent, a.did, a.describePath(path), "the list omits %s, whose subject is %s, at %s", path, omitted.subject, rev)
	}
}
