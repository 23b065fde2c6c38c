package host_test

import (
	"testing"
)

// A proxy has held the client's first attempt. On arrival it equals a deliberate recreation.
func TestDelayedWriteWithoutARequestIDUndoesADelete(t *testing.T) {
	f := newFixture(t)
	for _, method := range []string{"createRecord", "deleteRecord", "createRecord"} {
		f.writeItem(f.alice, method, "key", "text")
	}
	if _, records := f.verifyExport(f.alice); len(records) != 1 {
		t.Errorf("the repository has %d records, expected the recreated one", len(records))
	}
}

// startArrival cuts the old host off from the updates, which it cannot tell from an outage of the directory.
func TestOldHostWithoutTheDirectoryAcknowledgesAWriteAfterAMove(t *testing.T) {
	a := startArrival(t)
	a.publishOwnMove()
	a.check(a.tryPost(a.source))
}
