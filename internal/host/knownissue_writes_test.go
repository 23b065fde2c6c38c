package host_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/knownissue"
)

// Two tabs of one session write the list back without a swapVersion. One tab that replaces its own change sends the same bytes.
func TestKnownIssueUnconditionalPutPreferencesUndoesAChangeOfTheSameSession(t *testing.T) {
	f := newFixture(t)
	stored, _ := f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)["preferences"].([]any)
	for _, name := range []string{"first", "second"} {
		f.check(f.call(f.alice.Client, "app.bsky.actor.putPreferences", object{"preferences": append(stored, object{"$type": "app.bsky.actor.defs#" + name})}))
	}
	var violation error
	if actual := fmt.Sprint(f.query(f.alice.Client, "app.bsky.actor.getPreferences", nil)); !strings.Contains(actual, "#first") {
		violation = fmt.Errorf("the preferences %s lack the first change", actual)
	}
	knownissue.ExpectFailure(t, violation)
}

// A proxy has held the client's first attempt. On arrival it equals a deliberate recreation.
func TestKnownIssueDelayedWriteWithoutARequestIDUndoesADelete(t *testing.T) {
	f := newFixture(t)
	for _, method := range []string{"createRecord", "deleteRecord", "createRecord"} {
		f.writeItem(f.alice, method, "key", "text")
	}
	var violation error
	if _, records := f.verifyExport(f.alice); len(records) != 0 {
		violation = errors.New("the deleted record exists again")
	}
	knownissue.ExpectFailure(t, violation)
}

// startArrival cuts the old host off from the updates, which it cannot tell from an outage of the directory.
func TestKnownIssueOldHostWithoutTheDirectoryAcknowledgesAWriteAfterAMove(t *testing.T) {
	a := startArrival(t)
	a.publishOwnMove()
	var violation error
	if err := a.tryPost(a.source); !xrpc.HasErrorName(err, "AccountMigrated") {
		a.check(err)
		violation = errors.New("the old host acknowledged a post after the publication of the move")
	}
	knownissue.ExpectFailure(t, violation)
}
