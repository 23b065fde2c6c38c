package replication_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// earlyReadStore answers the first read of each key as if it had preceded the registration.
type earlyReadStore struct {
	objectstore.Store
	readKeys sync.Map
}

func (s *earlyReadStore) Read(ctx context.Context, key string) ([]byte, objectstore.Version, error) {
	if _, wasRead := s.readKeys.LoadOrStore(key, true); !wasRead {
		return objectstoretest.NewMemory().Read(ctx, key)
	}
	return s.Store.Read(ctx, key)
}

func TestMemberStartsIfItsPeersRegisterAfterItsReadOfTheArchive(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	service.commitArchived("a=1")
	late := service.members[2]
	requireNoError(t, late.Stop())
	late.loseDisk()
	late.Config.Archive = archivetest.OpenLocation(&earlyReadStore{Store: late.store})
	service.start(late)
	requireList(t, late.listInstance, "a", "1")
}

func TestEmptyMemberThatHasPolledAFormerDiskJoinsTheRestoredGroup(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	service.commitArchived("a=1")
	service.cutPower()
	founder, stopped, waiting := service.members[0], service.members[1], service.members[2]
	stopped.loseDisk()
	waiting.loseDisk()
	founder.Start()
	waiting.Start()
	waitForUnreadiness(t, waiting.listInstance, "waiting for ["+stopped.URL+"]") // The founder has answered its poll.
	founder.cutPower()
	founder.loseDisk()
	_, err := service.restoreArchive(founder, time.Time{})
	requireNoError(t, err)
	waitForUnreadiness(t, waiting.listInstance, "no member has formed a group")
	service.start(founder, stopped)
	waiting.waitUntilCurrent()
	requireList(t, waiting.listInstance, "a", "1")
}

// The upload arrives after the start has read the end of the log: either before its first segment, or after it.
func TestDelayedUploadDoesNotStopAServiceOnOldDisks(t *testing.T) {
	for _, isUploadFirst := range []bool{true, false} {
		t.Run(fmt.Sprintf("isUploadFirst=%t", isUploadFirst), func(t *testing.T) {
			forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
				service := startArchivedService(t, memberCount)
				service.commitArchived("a=1")
				service.waitUntilArchived()
				requireSameEvents(t, service.Members)
				earlierKeys, oldDisks := service.listObjects("/log/"), service.copyDisks()
				service.commitArchived("a=2")
				service.cutPower()
				delayedKeys := service.listObjects("/log/")[len(earlierKeys):]
				delayed, _, err := service.store.Read(t.Context(), delayedKeys[0])
				requireNoError(t, err)
				for _, key := range delayedKeys {
					requireNoError(t, service.store.Delete(t.Context(), key))
				}
				deliverUpload := sync.OnceValue(func() error { return service.store.Swap(t.Context(), delayedKeys[0], "", delayed) })
				for index, member := range service.members {
					member.mountDisk(oldDisks[index])
					member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
						if isUploadFirst && request.IsWrite() && strings.Contains(request.Key, "/log/") {
							_ = deliverUpload() // It is checked below.
						}
						return objectstoretest.Fault{}
					})
				}
				service.start(service.members...)
				expected := "13"
				if err := deliverUpload(); isUploadFirst != (err == nil) {
					t.Fatalf("the delayed upload has the error %v", err)
				} else if isUploadFirst {
					expected = "123"
				}
				service.commitArchived("a=3")
				requireList(t, service.Members[0], "a", expected)

				service.cutPower()
				for _, member := range service.members {
					member.loseDisk()
				}
				_, err = service.restoreArchive(service.members[0], time.Time{})
				requireNoError(t, err)
				service.start(service.members...)
				requireList(t, service.Members[0], "a", expected)
			})
		})
	}
}
