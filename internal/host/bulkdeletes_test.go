package host_test

import "testing"

func TestOrdinaryDeleteSucceedsWhilePurgesHoldTheirShareOfConnections(t *testing.T) {
	f := newFixture(t)
	f.writeItem(f.alice, "createRecord", "key", "text")
	bulkRequests := f.host.Node.GetBulkRequests()
	for bulkRequests.TryBegin(true) {
	}
	f.check(f.call(f.alice.Client, "com.atproto.repo.deleteRecord", newItemWrite(f.alice, "key", "")))
	if bulkRequests.End(); !bulkRequests.TryBegin(true) {
		t.Error("the delete is still counted after its response")
	}
}
