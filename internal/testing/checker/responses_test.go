package checker_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/knownissue"
)

// editResponses passes the body of each successful read of method to edit.
func (r *recording) editResponses(method string, edit func(read *history.Read, body map[string]any)) {
	for _, event := range r.events {
		for _, read := range []*history.Read{event.HostRead, event.ViewRead} {
			var body map[string]any
			if read != nil && read.Status == http.StatusOK && strings.Contains(read.URI, "."+method+"?") && json.Unmarshal(read.Body, &body) == nil {
				edit(read, body)
				read.Body, _ = json.Marshal(body)
			}
		}
	}
}

func TestKnownIssueCheckerAcceptsOmissions(t *testing.T) {
	lines := recordHistory(t, "../../../workloads/quick.yaml")
	var violation error
	for name, plantBug := range map[string]func(*recording){
		"an omitted follow": func(r *recording) {
			r.editResponses("getFollows", func(_ *history.Read, body map[string]any) { body["follows"] = []any{} })
		},
		"an active account that is not found": func(r *recording) {
			r.editResponses("getAuthorFeed", func(read *history.Read, body map[string]any) {
				clear(body)
				read.Status, body["error"], body["message"] = http.StatusBadRequest, "InvalidRequest", "Profile not found"
			})
		},
	} {
		if len(checkWithBug(t, lines, plantBug).Violations) == 0 {
			violation = errors.Join(violation, fmt.Errorf("the checker accepts %s", name))
		}
	}
	knownissue.ExpectFailure(t, violation)
}
