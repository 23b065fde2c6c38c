package replication_test

import (
	"bytes"
	"fmt"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestStartAfterACrashNoticesAnOldCopyOfTheArchive(t *testing.T) {
	for _, isOld := range []bool{false, true} {
		t.Run(fmt.Sprint("isOld=", isOld), func(t *testing.T) {
			t.Parallel()
			service := startArchivedService(t, 0)
			member, copied := service.members[0], objectstoretest.NewMemory()
			service.commitArchived("a=1")
			service.waitUntilArchived()
			for info := range service.store.List(t.Context(), "", "") {
				if content, _, err := service.store.Read(t.Context(), info.Key); err == nil { // A probe can be deleted meanwhile.
					requireNoError(t, copied.Upload(t.Context(), info.Key, bytes.NewReader(content)))
				}
			}
			service.commitArchived("a=2")
			service.setFault(outage)
			service.commit("a=3") // No archive has it.
			service.crash()
			if isOld {
				service.store, member.store = copied, objectstoretest.NewFaulty(copied)
				member.Config.Archive = archivetest.OpenLocation(member.store)
			}
			service.start(member)
			if actual := service.readManifest().IsReplacement; actual != isOld {
				t.Errorf("IsReplacement = %t, expected %t", actual, isOld)
			}
		})
	}
}
