//go:build knownissues

package browser

import (
	"encoding/json"
	"errors"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
)

// TestWebClientKnownIssues has one subtest for each outcome that known-issues.js prints.
func TestWebClientKnownIssues(t *testing.T) {
	output, outcomeCount := runScenario(t, "known-issues.js"), 0
	for line := range strings.Lines(output) {
		_, encoded, isOutcome := strings.Cut(line, "outcome=")
		if !isOutcome {
			continue
		}
		var outcome struct{ Name, Violation, SetupError string }
		decoded, err := url.PathUnescape(encoded)
		if err = errors.Join(err, json.Unmarshal([]byte(decoded), &outcome)); err != nil {
			t.Fatalf("parse %q: %v", line, err)
		}
		outcomeCount++
		t.Run(outcome.Name, func(t *testing.T) {
			if outcome.SetupError != "" {
				t.Fatalf("set-up failed: %s", outcome.SetupError)
			}
			var violation error
			if outcome.Violation != "" {
				violation = errors.New(outcome.Violation)
			}
			knownissue.ExpectFailure(t, violation)
		})
	}
	if outcomeCount == 0 {
		t.Fatalf("the output has no outcome: %s", output)
	}
}
