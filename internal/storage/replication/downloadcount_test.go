package replication_test

import "testing"

// A count above zero would keep a later leadership from offering that member a snapshot again.
func TestDownloadThatEndsWhileRaftIsSuspendedIsNotCounted(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	service.commit("a=1")
	before, after, err := service.Members[0].Service.CountDownloadsAfterSuspension(service.Members[1].URL)
	if requireNoError(t, err); before < 1 || after != before-1 {
		t.Fatalf("the count went from %d to %d, expected one less", before, after)
	}
}
