package host_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/knownissue"
)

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
