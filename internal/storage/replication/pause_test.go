package replication_test

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func TestFormerServiceThatWasPausedAcrossARestoreAnswersNothing(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.commitArchived("a=1")
		formerMembers, leader := service.members, service.getLeader()
		service.setFault(outage) // A paused process reads no record.
		restored := service.addStandalone()
		_, err := service.restoreArchive(restored, time.Time{})
		requireNoError(t, err)
		service.start(restored)
		appendValue(t, restored.listInstance, "a=2")
		for _, former := range formerMembers {
			former.Service.SimulatePause()
			former.store.SetFault(objectstoretest.Fault{Delay: testPollInterval / 5})
		}
		proposal := leader.Service.Propose([]byte("b=1"), nil)
		for _, former := range formerMembers {
			if former.Service.ReadBarrier(t.Context()) == nil {
				t.Error("a former member passed a read barrier")
			}
		}
		if _, err := proposal.Wait(t.Context()); err == nil {
			t.Error("the former leader acknowledged a commit")
		}
		for _, former := range formerMembers {
			requireExit(t, former.listInstance, "has been replaced")
		}
	})
}

func TestPausedServiceResumesWithOrWithoutItsArchive(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member, expected := service.members[0], ""
	for _, fault := range []objectstoretest.Fault{{}, outage, {Delay: time.Hour}} {
		service.setFault(fault)
		member.Service.SimulatePause()
		appendValue(t, member.listInstance, "a=1")
		expected += "1"
		requireList(t, member.listInstance, "a", expected)
	}
}

func TestCurrentDiskRestartsWhileTheArchiveRefusesWrites(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.commitArchived("a=1")
		for _, member := range service.members {
			member.crash(100)
			member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
				return objectstoretest.Fault{IsRefused: request.IsWrite()}
			})
		}
		service.start(service.members...)
		service.commit("a=2")
		service.setFault(objectstoretest.Fault{})
		service.commitArchived("a=3")
		requireList(t, service.Members[0], "a", "123")
		service.requireRestoreCount(0)
	})
}
