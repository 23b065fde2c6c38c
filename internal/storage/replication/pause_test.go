package replication_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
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

func TestFormerServiceThatWasPausedDuringACommitDoesNotAcknowledgeIt(t *testing.T) {
	for _, phase := range []string{"apply", "response", "suspended apply"} {
		t.Run(phase, func(t *testing.T) {
			t.Parallel()
			service := newArchivedService(t, 0)
			former, open := service.members[0], service.members[0].Open
			var isArmed atomic.Bool
			paused, resumed := make(chan struct{}), make(chan struct{})
			resume := sync.OnceFunc(func() { close(resumed) })
			defer resume()
			former.Open = func(node *daemon.Node) (*listService, error) {
				opened, err := open(node)
				hook, simulatePause := &opened.beforeApply, (*replication.Group).SimulatePause
				if phase == "response" {
					hook = &opened.beforeResponse
				} else if phase == "suspended apply" {
					simulatePause = (*replication.Group).SimulateSuspension
				}
				*hook = func() {
					if isArmed.Swap(false) {
						close(paused)
						<-resumed
						simulatePause(opened.Group)
						former.store.SetFault(objectstoretest.Fault{})
					}
				}
				return opened, err
			}
			service.start(former)
			service.commitArchived("a=1")
			service.waitUntilArchived()
			service.setFault(outage) // A paused process reads no record.
			lastSeq, result := former.Service.Events().LastSeq(), make(chan error, 1)
			isArmed.Store(true)
			go func() { result <- former.Client().Procedure(t.Context(), "test.append", "a=2", nil) }()
			<-paused
			_, err := service.restoreArchive(service.addStandalone(), time.Time{})
			requireNoError(t, err)
			resume()
			if <-result == nil {
				t.Error("the former service acknowledged the commit")
			}
			if seq := former.Service.Events().LastSeq(); phase != "response" && seq != lastSeq {
				t.Errorf("the former service published seq=%d after the restore", seq)
			}
			requireExit(t, former.listInstance, "has been replaced")
		})
	}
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
		service.crash()
		for _, member := range service.members {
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
