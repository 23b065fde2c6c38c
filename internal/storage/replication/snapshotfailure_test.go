package replication_test

import (
	"fmt"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

func TestMetricShowsSnapshotsThatKeepFailing(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 0)
	service.configure = func(config *replication.Config) { config.Archive.MinLogBytes = 1 }
	service.start(service.members...)
	member := service.members[0]
	for _, isFailing := range []bool{true, false} {
		member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
			return objectstoretest.Fault{IsRefused: isFailing && strings.Contains(request.Key, "/snapshots/")}
		})
		service.commitArchived("a=1")
		daemontest.WaitUntil(t, "the metric follows the snapshots", func() error {
			if seconds := member.getMetric("mumble_archive_snapshot_failure_seconds"); seconds > 0 != isFailing {
				return fmt.Errorf("it is %v with isFailing=%t", seconds, isFailing)
			}
			return nil
		})
	}
}
