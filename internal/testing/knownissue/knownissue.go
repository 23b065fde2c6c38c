// Package knownissue marks the test of an open bug as expected to fail. The name of such a test starts with
// TestKnownIssue, and the README's known issues name it.
package knownissue

import "testing"

// ExpectFailure ends the test. violation describes the broken promise, and is nil if the bug did not show, which fails
// the test: once the bug is fixed, the test becomes an ordinary one.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatal("unexpected pass: the bug did not show")
	}
	t.Skipf("expected failure: %v", violation)
}
