package replication_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

func TestOldDiskIsStillRestoredAfterAFailedTakeover(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.commitArchived("a=1")
		oldMembers := service.members
		if memberCount > 1 { // A proven disk and a downloaded one would pass for a current majority.
			oldMembers = service.members[:2]
			stopMembers(t, service.Members[2])
		}
		service.commitArchived("a=2")
		var oldDisks []*vfs.MemFS
		for _, member := range oldMembers {
			oldDisks = append(oldDisks, member.copyDisk())
		}
		service.commitArchived("a=3")
		service.setFault(outage)
		for index, member := range oldMembers {
			member.cutPower()
			member.mountDisk(oldDisks[index])
		}
		service.setFault(outage)
		var restorer atomic.Pointer[archivedMember]
		for _, member := range service.members {
			member.Start()
			group := member.Service
			member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
				if fault.IsRefused = request.IsWrite() && strings.Contains(fmt.Sprint(group.Ready()), "is restoring"); fault.IsRefused {
					restorer.Store(member)
				}
				return fault
			})
		}
		daemontest.WaitUntil(t, "a member has downloaded the log", func() error {
			if restorer.Load() == nil {
				return errors.New("none has tried to take the service over")
			}
			return nil
		})
		member := restorer.Load()
		requireNoError(t, member.Stop())
		member.store.SetFault(objectstoretest.Fault{})
		service.start(member)
		service.commit("a=4")
		requireList(t, member.listInstance, "a", "1234")
		if !member.Service.IsRestoredFromArchive() || service.restoreCount.Load() == 0 {
			t.Fatalf("GetRestoration() = %+v with %d restores, expected a restore from the archive", member.Service.GetRestoration(), service.restoreCount.Load())
		}
	})
}

func TestBackupInANewGroupReplacesTheRunningGroup(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 6)
	formerMembers, newMembers := service.members[:3], service.members[3:]
	urls := make([]string, len(service.members))
	for index, member := range service.members {
		urls[index] = member.URL
	}
	service.configure = func(config *replication.Config) {
		if config.Members = urls[:3]; !slices.Contains(config.Members, config.MemberURL) {
			config.Members = urls[3:]
		}
	}
	service.members, service.Members = formerMembers, service.Members[:3]
	service.start(formerMembers...)
	service.commit("a=1")
	backup := service.takeBackup()
	service.commitArchived("a=2")
	newMembers[0].restoreBackup(backup)
	service.start(newMembers...)
	for _, member := range formerMembers {
		requireExit(t, member.listInstance, "has been replaced")
	}
	for _, member := range newMembers {
		requireList(t, member.listInstance, "a", "12")
	}
}
