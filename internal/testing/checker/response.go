package checker

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/history"
)

// object is a JSON object. Its accessors return zero values for absent members.
type object map[string]any

func (o object) getText(name string) string {
	text, _ := o[name].(string)
	return text
}

func (o object) getObject(name string) object {
	member, _ := o[name].(map[string]any)
	return member
}

func (o object) getObjects(name string) (objects []object) {
	elements, _ := o[name].([]any)
	for _, element := range elements {
		member, _ := element.(map[string]any)
		objects = append(objects, member)
	}
	return objects
}

// visitViews calls visit for each object in value, except inside users' records.
func visitViews(value any, visit func(object)) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			visitViews(element, visit)
		}
	case map[string]any:
		visit(value)
		for _, name := range slices.Sorted(maps.Keys(value)) {
			if isUserRecord := value["cid"] != nil && (name == "record" || name == "value"); !isUserRecord {
				visitViews(value[name], visit)
			}
		}
	}
}

// response is one view read that is being checked.
type response struct {
	*checker
	read      *history.Read
	query     url.Values
	body      object
	revisions map[string]string // The revision that the response reports for each DID.
}

func (c *checker) checkViewRead(read *history.Read) {
	method, query := parseRequest(read)
	r := &response{checker: c, read: read, query: query, revisions: parseRevisions(read.ResponseHeaders["Mumble-Repo-Rev"])}
	decoder := json.NewDecoder(bytes.NewReader(read.Body))
	decoder.UseNumber()
	if decoder.Decode(&r.body) != nil || read.Status >= http.StatusInternalServerError {
		return // A view may be unavailable during a failure.
	}
	c.report.Checked.ViewReads++
	r.checkMinimumRevisions()
	if read.Status != http.StatusOK {
		r.checkError()
		return
	}
	r.collectRevisions()
	visitViews(map[string]any(r.body), r.checkView)
	r.checkMethod(method)
}

func parseRevisions(header string) map[string]string {
	revisions := make(map[string]string)
	for pair := range strings.SplitSeq(header, ",") {
		if did, rev, found := strings.Cut(strings.TrimSpace(pair), "="); found {
			revisions[did] = rev
		}
	}
	return revisions
}

// reportViolation records a violation whose evidence is this read and the given events.
func (r *response) reportViolation(rule Rule, did string, evidence []any, format string, args ...any) {
	r.addViolation(rule, did, append(evidence, history.Event{ViewRead: omitBody(r.read)}), format, args...)
}

func (r *response) checkMinimumRevisions() {
	if r.read.Status == http.StatusPreconditionFailed && r.body.getText("error") != "NotYet" {
		r.reportViolation(ruleMinimumRevision, "", nil, "status 412 has error=%q", r.body.getText("error"))
	}
	if r.read.Status != http.StatusOK {
		return
	}
	for did, minimum := range parseRevisions(r.read.RequestHeaders["Mumble-Min-Rev"]) {
		if r.revisions[did] < minimum {
			r.reportViolation(ruleMinimumRevision, did, nil, "the request asked for %s, and the response reports %q", minimum, r.revisions[did])
		}
		// A former host's higher revision must not satisfy a revision of the new host.
		if a := r.accounts[did]; a != nil && a.orphaned[r.revisions[did]] && a.isAfterIdentityChange(a.findReceipt(minimum)) {
			r.reportViolation(ruleMinimumRevision, did, nil, "revision %s of a former host was accepted for %s of the current one", r.revisions[did], minimum)
		}
	}
}

func (a *account) isAfterIdentityChange(write *history.Write) bool {
	return write != nil && len(a.identityChanges) > 0 && !slices.ContainsFunc(a.identityChanges, func(change *history.DirectoryOperation) bool {
		return change.Received >= write.Sent
	})
}

func (r *response) collectRevisions() {
	add := func(did, rev string) {
		if did == "" || rev == "" {
			return
		}
		if other := r.revisions[did]; other != "" && other != rev {
			r.reportViolation(ruleMixedRevisions, did, nil, "the response reports both %s and %s", other, rev)
		}
		r.revisions[did] = rev
	}
	add(r.read.Viewer, r.read.ResponseHeaders["Atproto-Repo-Rev"])
	add(r.query.Get("did"), r.body.getText("rev"))
	visitViews(map[string]any(r.body), func(view object) {
		did, _ := splitURI(view.getText("uri"))
		add(did+view.getText("did"), view.getText("repoRev"))
	})
	for _, did := range slices.Sorted(maps.Keys(r.revisions)) {
		if a := r.accounts[did]; a != nil {
			r.checkRevision(a, r.revisions[did])
		}
	}
}

// checkRevision checks that rev is one that the account's current host issued.
func (r *response) checkRevision(a *account, rev string) {
	write := a.findReceipt(rev)
	precedesWrites := len(a.acknowledged) == 0 || rev < a.acknowledged[0].Receipt.Rev // The commit that creates a repository.
	switch {
	case a.forbidden[rev] != nil:
		r.reportViolation(ruleSupersededData, a.did, []any{history.Event{Issued: a.forbidden[rev]}}, "the response reflects revision %s", rev)
	case a.orphaned[rev]:
	case write == nil && !precedesWrites && !a.hasUnrecordedCommits:
		r.reportViolation(ruleUnsignedData, a.did, nil, "no write produced revision %s", rev)
	default:
		key := nodeAndDID{r.read.Node, a.did}
		r.reportedRevisions[key] = append(r.reportedRevisions[key], observation{r.read.Interval, r.read.Node, rev})
	}
}

// findModel returns the sampled account with its reported revision, or nil if
// the model does not know the repository's content at that revision.
func (r *response) findModel(did string) (*account, string) {
	a, rev := r.accounts[did], r.revisions[did]
	if a == nil || !r.isModeled(a, rev) {
		return nil, ""
	}
	return a, rev
}

func splitURI(uri string) (did, path string) {
	did, path, _ = strings.Cut(strings.TrimPrefix(uri, "at://"), "/")
	return did, path
}
