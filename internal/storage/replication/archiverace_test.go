package replication_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/testing/knownissue"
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

func TestKnownIssueDelayedUploadStopsAGroupOnOldDisks(t *testing.T) {
	service := startArchivedService(t, 3)
	service.commitArchived("a=1")
	service.waitUntilArchived()
	earlierKeys, oldDisks, delayedSegments := service.listObjects("/log/"), []*vfs.MemFS{}, map[string][]byte{}
	for _, member := range service.members {
		oldDisks = append(oldDisks, member.copyDisk())
	}
	service.commitArchived("a=2")
	service.cutPower()
	for _, key := range service.listObjects("/log/") {
		if !slices.Contains(earlierKeys, key) {
			data, _, err := service.store.Read(t.Context(), key)
			requireNoError(t, errors.Join(err, service.store.Delete(t.Context(), key)))
			delayedSegments[key] = data
		}
	}
	var hasRefusedUpload atomic.Bool
	for index, member := range service.members {
		member.mountDisk(oldDisks[index])
		member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
			isUpload := request.IsWrite() && strings.Contains(request.Key, "/log/")
			hasRefusedUpload.CompareAndSwap(false, isUpload)
			return objectstoretest.Fault{IsRefused: isUpload}
		})
		member.Start()
	}
	daemontest.WaitUntil(t, "a leader has committed an entry of its term", func() error {
		if !hasRefusedUpload.Load() {
			return errors.New("no member has uploaded a segment")
		}
		return nil
	})
	first := service.members[0]
	for key, data := range delayedSegments {
		requireNoError(t, service.store.Swap(t.Context(), key, "", data))
	}
	service.setFault(objectstoretest.Fault{})
	var violation error
	daemontest.WaitUntil(t, "a member has exited, or the group has recovered", func() error {
		for _, member := range service.members {
			select {
			case <-member.Exited():
				violation = fmt.Errorf("%s has exited: %w", member.URL, member.Stop())
				return nil
			default:
			}
		}
		if first.Service.Continuity() != replication.StateCurrent {
			return errors.New("the group has not recovered")
		}
		return first.Service.Ready()
	})
	if violation != nil { // The workaround.
		if !errors.Is(violation, logarchive.ErrBehind) {
			t.Fatalf("%v, expected ErrBehind", violation)
		}
		for _, member := range service.members {
			_ = member.Stop() // Each later leader exits with the same error.
			member.loseDisk()
		}
		_, err := service.restoreArchive(first, time.Time{})
		requireNoError(t, err)
		service.start(service.members...)
		requireList(t, first.listInstance, "a", "12")
	}
	knownissue.ExpectFailure(t, violation)
}
