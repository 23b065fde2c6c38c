package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestRestoreNoticesThatTheLastSegmentsAreMissing(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		t.Run(fmt.Sprintf("isCrash=%t", isCrash), func(t *testing.T) {
			t.Parallel()
			service := startArchivedService(t, 0)
			member := service.members[0]
			service.commitArchived("a=1")
			service.waitUntilArchived()
			keptCount := len(service.listObjects("/log/"))
			service.commitArchived("a=2")
			if isCrash {
				daemontest.WaitUntil(t, "the archive is up to date", func() error {
					if lag := member.getMetric("mumble_archive_lag_seconds"); lag > 0 {
						return fmt.Errorf("the lag is %v s", lag)
					}
					return nil
				})
				member.cutPower()
			} else {
				stopMembers(t, member.listInstance)
			}
			for _, key := range service.listObjects("/log/")[keptCount:] {
				requireNoError(t, service.store.Delete(t.Context(), key))
			}
			member.loseDisk()
			if _, err := service.restoreArchive(member, time.Time{}); !errors.Is(err, archive.ErrDamaged) {
				t.Fatalf("the restore failed with %v, expected %v", err, archive.ErrDamaged)
			}
			member.Start()
			requireExit(t, member.listInstance, "mumble restore")
		})
	}
}
