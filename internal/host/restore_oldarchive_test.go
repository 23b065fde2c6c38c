package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestRestoreFromAnOldCopyOfTheArchiveRevivesNoPassword(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		t.Run(fmt.Sprintf("isOld=%t", isOld), func(t *testing.T) {
			var clockOffset atomic.Int64
			f := newRestoreFixture(t, 1, withArchive, func(f *restoreFixture) {
				f.cluster.Members[0].Config.Now = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }
			})
			if isOld {
				clockOffset.Store(int64(-10 * time.Minute))
			}
			bob, _ := f.signUpWithKey("bob")
			f.waitUntilArchived()
			copied := f.copyArchive()
			f.post(bob)
			clockOffset.Store(0)
			f.post(bob)
			f.waitForRelayCursor()
			f.loseMachines()
			f.store, f.storePath = copied, objectstoretest.NewFaulty(copied)
			f.host.Config.Archive = archivetest.OpenLocation(f.storePath)
			f.restoreArchive(f.host.Config.DataDir, time.Time{})
			f.cluster.Start()
			f.expectRecordCount(bob, 2)
			if err := f.trySignIn(bob, testPassword); (err != nil) != isOld {
				t.Errorf("signing in gave the error %v", err)
			}
		})
	}
}
