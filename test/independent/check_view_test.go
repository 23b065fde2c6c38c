package independent

import (
	"net/http"
	"testing"
)

func TestCheckerRequiresARevisionOnceANodeHasReportedOne(t *testing.T) {
	const did = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	newRead := func(node, method string, start int64, revisions string) *Entry {
		return &Entry{
			Kind: kindViewRead, Method: method, Node: node, DID: did, Start: start, End: start + 1, Status: http.StatusOK,
			Headers: map[string]string{"Mumble-Identity-Age-Ms": "1", "Mumble-Repo-Rev": revisions}, Body: []byte("{}"),
		}
	}
	for name, testCase := range map[string]struct {
		read           *Entry
		violationCount int
	}{
		"reposts before the first revision": {newRead("view-0", methodRepostedBy, 5, ""), 0},
		"reposts after the first revision":  {newRead("view-0", methodRepostedBy, 15, ""), 1},
		"reposts of a node without any":     {newRead("view-1", methodRepostedBy, 5, ""), 1},
		"profile before the first revision": {newRead("view-0", methodProfile, 5, ""), 1},
	} {
		report := Check([]*Entry{newRead("view-0", methodRepostedBy, 10, did+"=3l2222222222a"), testCase.read})
		if actual := report.Violations[ruleHeaders]; actual != testCase.violationCount {
			t.Errorf("%s: %d violations of %q, expected %d", name, actual, ruleHeaders, testCase.violationCount)
		}
	}
}
