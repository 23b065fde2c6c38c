package checker

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/checker/independent"
	"mumble.social/mumble/internal/testing/history"
)

// checkView checks one object of a response, wherever it is nested.
func (r *response) checkView(view object) {
	switch {
	case view["cid"] != nil && view["author"] != nil:
		r.checkPost(view)
	case view["notFound"] == true:
		r.checkAbsent(view.getText("uri"))
	case view["did"] != nil && view["handle"] != nil:
		r.checkProfile(view)
	}
	if reason := view.getObject("reason"); strings.HasSuffix(reason.getText("$type"), "#reasonRepost") {
		r.checkReference(reason.getObject("by").getText("did"), repostCollection, view.getObject("post").getText("uri"))
	}
}

func (r *response) checkPost(post object) {
	uri, link := post.getText("uri"), post.getText("cid")
	did, path := splitURI(uri)
	value := post["record"]
	if value == nil {
		value = post["value"] // An embedded record.
	}
	encoded, _ := json.Marshal(value)
	if computed, err := independent.HashRecord(encoded); computed != link {
		r.reportViolation(ruleUnsignedData, did, nil, "the record shown for %s hashes to %q, not to its cid=%s (error: %v)", uri, computed, link, err)
	}
	if post.getText("repoRev") == "" {
		r.reportViolation(ruleWrongContent, did, nil, "the view of %s has no repoRev", uri)
	}
	r.checkRecord(did, path, link)
	r.checkReportedStatus(did, true)
	r.checkViewerState(post, "like", likeCollection, uri)
	r.checkViewerState(post, "repost", repostCollection, uri)
}

// checkRecord checks a record that the response shows.
func (r *response) checkRecord(did, path, link string) {
	if a := r.accounts[did]; a != nil {
		if issued := cmp.Or(a.forbidden[path], a.forbidden[link]); issued != nil {
			r.reportViolation(ruleSupersededData, did, []any{history.Event{Issued: issued}}, "the response shows %s", path)
			return
		}
	}
	a, rev := r.findModel(did)
	if a == nil {
		return
	}
	r.report.Checked.Records++
	switch {
	case a.mayHold(path, rev, link):
	case a.paths[path] == nil:
		r.reportViolation(ruleUnsignedData, did, nil, "the response shows %s at %s, which the current host never wrote", path, rev)
	default:
		r.reportViolation(ruleWrongContent, did, a.describePath(path), "the response shows %s with cid=%s at %s", path, link, rev)
	}
}

// checkAbsent checks a record that the response omits or calls not found.
func (r *response) checkAbsent(uri string) {
	did, path := splitURI(uri)
	a, rev := r.findModel(did)
	if a == nil || r.mayBeHidden(a) {
		return
	}
	r.report.Checked.Records++
	if a.mustExist(path, rev) {
		r.reportViolation(ruleWrongContent, did, a.describePath(path), "the response lacks %s at %s", path, rev)
	}
}

// mayBeHidden reports whether the account may be inactive or withheld in this response.
func (r *response) mayBeHidden(a *account) bool {
	return r.mayHide(a, r.revisions[a.did], r.read.Received)
}

// checkReference checks that did has the follow, like or repost that the response attributes to it.
func (r *response) checkReference(did, collection, subject string) {
	a, rev := r.findModel(did)
	if a == nil {
		return
	}
	r.report.Checked.Records++
	if !a.mayReferTo(collection, subject, rev) {
		var evidence []any
		for _, path := range a.byEdge[edge{collection, subject}] {
			evidence = append(evidence, a.describePath(path)...)
		}
		r.reportViolation(ruleWrongContent, did, evidence, "the response shows a %s of %s, which the repository lacks at %s", collection, subject, rev)
	}
}

// checkViewerState checks that view.viewer[field] is set exactly if the viewer has such a record.
func (r *response) checkViewerState(view object, field, collection, subject string) {
	state := view.getObject("viewer")
	viewer, rev := r.findModel(r.read.Viewer)
	if viewer == nil || state == nil {
		return
	}
	if uri := state.getText(field); uri != "" {
		if _, path := splitURI(uri); !viewer.mayExist(path, rev) {
			r.reportViolation(ruleWrongContent, viewer.did, viewer.describePath(path), "viewer.%s of %s is %s, which is absent at %s", field, subject, uri, rev)
		}
		r.checkReference(viewer.did, collection, subject)
	} else if path := viewer.findReference(collection, subject, rev); path != "" && !r.mayBeHidden(viewer) {
		r.reportViolation(ruleWrongContent, viewer.did, viewer.describePath(path), "viewer.%s of %s is absent at %s", field, subject, rev)
	}
}

func (r *response) checkProfile(profile object) {
	did := profile.getText("did")
	if did != r.read.Viewer {
		r.checkViewerState(profile, "following", followCollection, did)
		r.checkViewerState(profile, "blocking", blockCollection, did)
	}
	if a, rev := r.findModel(did); a != nil && !r.mayBeHidden(a) {
		r.checkCount(a, rev, profile, "postsCount", postCollection)
		r.checkCount(a, rev, profile, "followsCount", followCollection)
		r.checkDisplayName(a, rev, profile.getText("displayName"))
	}
}

func (r *response) checkDisplayName(a *account, rev, name string) {
	if name != "" && !slices.ContainsFunc(a.listValues(profilePath, rev), func(value record) bool { return value.displayName == name || value.cid == anyCID }) {
		r.reportViolation(ruleWrongContent, a.did, a.describePath(profilePath), "the response shows displayName=%q at %s", name, rev)
	}
}

// checkCount counts records with the same subject once.
func (r *response) checkCount(a *account, rev string, profile object, field, collection string) {
	number, isPresent := profile[field].(json.Number)
	if !isPresent {
		return
	}
	certain, possible := make(map[string]bool), make(map[string]bool)
	for _, path := range a.byCollection[collection] {
		key := a.paths[path].describe().subject
		if key == "" || key == anyCID {
			key = path
		}
		if a.mustExist(path, rev) {
			certain[key] = true
		}
		if a.mayExist(path, rev) {
			possible[key] = true
		}
	}
	if count, _ := number.Int64(); count < int64(len(certain)) || count > int64(len(possible)) {
		r.reportViolation(ruleWrongContent, a.did, nil, "%s is %d at %s, expected %d to %d", field, count, rev, len(certain), len(possible))
	}
}
