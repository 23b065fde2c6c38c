package replication_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

func (s *archivedService) copyDisks() (disks []*vfs.MemFS) {
	for _, member := range s.members {
		disks = append(disks, member.copyDisk())
	}
	return disks
}

func (s *archivedService) mountDisks(disks []*vfs.MemFS) {
	for index, member := range s.members {
		member.mountDisk(disks[index])
	}
}

// waitUntilRecorded waits until the record names a process of each member, which its shutdown can then mark.
func (s *archivedService) waitUntilRecorded() {
	s.t.Helper()
	daemontest.WaitUntil(s.t, "the record lists every member", func() error {
		if runs := s.readManifest().Runs; len(runs) != len(s.members) {
			return fmt.Errorf("runs = %v", runs)
		}
		return nil
	})
}

// The restart does not reach the archive, so the record still has the shutdown that the copies match.
func TestCopiesOfAStoppedServiceReuseNoSequenceNumber(t *testing.T) {
	forEachSize(t, []int{0, 1, 3}, func(t *testing.T, memberCount int) {
		service, published := startArchivedService(t, memberCount), eventHistory{}
		service.commitArchived("a=1")
		service.waitUntilArchived()
		service.waitUntilRecorded()
		requireSameEvents(t, service.Members)
		stopMembers(t, service.Members...)
		copies := service.copyDisks()
		service.setFault(outage)
		service.start(service.members...)
		service.commit("a=lost")
		published.record(t, service.getLeader().listInstance)
		lostSeq := service.getLeader().Service.Events().LastSeq()
		service.cutPower()
		service.mountDisks(copies)
		service.start(service.members...)
		service.commit("a=2")
		leader := service.getLeader()
		if published.record(t, leader.listInstance); !leader.Service.IsSkippedSeq(lostSeq) {
			t.Errorf("IsSkippedSeq(%d) is false, so the role does not look for the lost event", lostSeq)
		}
	})
}

func TestCopyOfAStoppedMemberDoesNotVoteWithoutTheOthers(t *testing.T) {
	for _, isLaggingDownFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("isLaggingDownFirst=%t", isLaggingDownFirst), func(t *testing.T) {
			t.Parallel()
			service := startArchivedService(t, 3)
			current, lagging, copied := service.members[0], service.members[1], service.members[2]
			service.commitArchived("a=1")
			service.waitUntilRecorded()
			requireSameEvents(t, service.Members)
			stopMembers(t, copied.listInstance)
			stoppedDisk := copied.copyDisk()
			service.setFault(outage)
			if isLaggingDownFirst { // Nothing that the copy could reach would know of this restart.
				stopMembers(t, lagging.listInstance)
				copied.Start()
				copied.requireWaiting("restart must be recorded")
				service.start(lagging)
				copied.waitUntilCurrent()
			} else {
				service.start(copied)
			}
			stopMembers(t, lagging.listInstance)
			service.commit("a=2")
			stopMembers(t, current.listInstance, copied.listInstance)
			copied.mountDisk(stoppedDisk)
			copied.SimulateReboot()
			service.setFault(objectstoretest.Fault{})
			lagging.Start()
			copied.Start()
			copied.requireWaiting("waiting for")
			service.start(current)
			copied.waitUntilCurrent()
			requireList(t, copied.listInstance, "a", "12")
		})
	}
}

// Without an archive, the rolled-back service writes other entries with the IDs of the archived ones.
func TestRepeatedUpgradeIsRefusedWithAdviceThatLosesNothing(t *testing.T) {
	for _, commitCount := range []int{1, 20} {
		t.Run(fmt.Sprintf("commitCount=%d", commitCount), func(t *testing.T) {
			forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
				service := newArchivedService(t, memberCount)
				firstArchive := service.members[0].Config.Archive
				selectArchive := func(location *archive.Location) {
					for _, member := range service.members {
						member.Config.Archive = location
					}
				}
				upgrade := func(location *archive.Location) {
					selectArchive(location)
					service.start(service.members...)
					daemontest.WaitUntil(t, "the service has registered", func() error {
						_, err := service.openLog(location).ReadManifest(t.Context())
						return err
					})
				}
				selectArchive(nil)
				service.start(service.members...)
				service.commit("a=0")
				requireSameEvents(t, service.Members)
				stopMembers(t, service.Members...)
				copies := service.copyDisks()
				upgrade(firstArchive)
				service.commitArchived("a=abandoned")
				stopMembers(t, service.Members...)

				service.mountDisks(copies)
				selectArchive(nil)
				service.start(service.members...)
				for range commitCount {
					service.commit("a=1")
				}
				stopMembers(t, service.Members...)
				selectArchive(firstArchive)
				for _, member := range service.members {
					member.Start()
				}
				exited := service.waitForExit()
				requireExit(t, exited.listInstance, "with an unused --archive location")
				for _, member := range service.members {
					_ = member.Stop() // It may have exited with the same error.
				}
				upgrade(archivetest.NewLocation())
				requireList(t, service.Members[0], "a", "0"+strings.Repeat("1", commitCount))
			})
		})
	}
}

// waitForExit fails if a member serves instead.
func (s *archivedService) waitForExit() (exited *archivedMember) {
	s.t.Helper()
	daemontest.WaitUntil(s.t, "a member has exited", func() error {
		for _, exited = range s.members {
			select {
			case <-exited.Exited():
				return nil
			default:
			}
			if exited.Service.Ready() == nil {
				s.t.Fatalf("%s serves", exited.URL)
			}
		}
		return fmt.Errorf("all %d members run", len(s.members))
	})
	return exited
}

// --trust-disk starts the copy in an outage, so it writes entries at the indexes of archived ones.
func TestTrustedCopyDoesNotExtendAnotherHistory(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commitArchived("a=1")
	stopMembers(t, member.listInstance)
	oldDisk := member.copyDisk()
	service.start(member)
	service.commitArchived("a=2")
	member.cutPower()
	member.mountDisk(oldDisk)
	service.configure = func(config *replication.Config) { config.TrustDisk = true }
	service.setFault(outage)
	service.start(member)
	for range 10 {
		service.commit("a=x")
	}
	stopMembers(t, member.listInstance)
	service.setFault(objectstoretest.Fault{})
	member.Start()
	requireExit(t, service.waitForExit().listInstance, "abandoned")
}

// The disk and the archive both end before the entry that has released the acknowledged command.
func TestOldDiskIsCurrentOnlyWithItsArchivedCommands(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commitArchived("a=1")
	service.waitUntilArchived()
	var oldDisk atomic.Pointer[vfs.MemFS]
	member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		isUpload := request.IsWrite() && strings.Contains(request.Key, "/log/")
		return objectstoretest.Fault{IsRefused: isUpload && !oldDisk.CompareAndSwap(nil, member.copyDisk())}
	})
	service.commitArchived("a=2")
	member.cutPower()
	member.mountDisk(oldDisk.Load())
	var wasCurrentEarly atomic.Bool
	open := member.Open
	member.Open = func(node *daemon.Node) (*listService, error) {
		opened, err := open(node)
		opened.beforeApply = func() { // The command of a=1 can be applied again, before the check.
			wasCurrentEarly.Store(opened.Continuity() == replication.StateCurrent)
		}
		return opened, err
	}
	service.start(member)
	if requireList(t, member.listInstance, "a", "12"); wasCurrentEarly.Load() {
		t.Error("Continuity() was StateCurrent before the acknowledged command was applied")
	}
}

// The former process has lost its path to the archive, and gets it back before the copy's first upload.
func TestReplacedProcessDoesNotUploadBeyondTheFenceOfACopy(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	service.commitArchived("a=1")
	service.waitUntilArchived()
	former, successor := service.members[0], service.addMember()
	former.store.SetFault(outage)
	successor.mountDisk(former.copyDisk())
	appendValue(t, former.listInstance, "a=lost")
	successor.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		return objectstoretest.Fault{IsRefused: request.IsWrite() && strings.Contains(request.Key, "/log/") && successor.Service.GetTerm() > 0}
	})
	successor.Start()
	daemontest.WaitUntil(t, "the copy leads", func() error {
		if !successor.Service.IsLeader() {
			return errors.New("it does not")
		}
		return nil
	})
	former.store.SetFault(objectstoretest.Fault{})
	requireExit(t, former.listInstance, "has been replaced")
	successor.store.SetFault(objectstoretest.Fault{})
	successor.waitUntilCurrent()
	requireList(t, successor.listInstance, "a", "1")
}

func TestRebootedMajorityGivesUpASilentMemberOnlyIfTheArchiveHasEverything(t *testing.T) {
	for _, waitsForArchive := range []bool{false, true} {
		t.Run(fmt.Sprintf("waitsForArchive=%t", waitsForArchive), func(t *testing.T) {
			t.Parallel()
			service := newArchivedService(t, 3)
			service.configure = func(config *replication.Config) {
				config.WaitsForArchive, config.DeadMemberTimeout = waitsForArchive, testDeadMemberTimeout
			}
			service.start(service.members...)
			lagging, current, silent := service.members[0], service.members[1], service.members[2]
			service.commitArchived("a=1")
			requireSameEvents(t, service.Members)
			lagging.cutPower()
			service.commitArchived("a=2")
			service.cutPower()
			lagging.Start()
			current.Start()
			if !waitsForArchive {
				for range 2 { // Together they exceed the timeout.
					current.requireWaiting("waiting for")
				}
				return
			}
			lagging.waitUntilCurrent()
			service.commitArchived("a=3")
			service.start(silent)
			requireList(t, silent.listInstance, "a", "123")
			service.requireRestoreCount(0)
		})
	}
}
