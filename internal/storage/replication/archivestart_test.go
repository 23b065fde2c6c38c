package replication_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

// forEachSize runs test for a standalone member and for groups.
func forEachSize(t *testing.T, memberCounts []int, test func(t *testing.T, memberCount int)) {
	t.Parallel()
	for _, memberCount := range memberCounts {
		t.Run(fmt.Sprintf("members=%d", memberCount), func(t *testing.T) {
			t.Parallel()
			test(t, memberCount)
		})
	}
}

func TestRebootWithTheArchivesEndIsCurrent(t *testing.T) {
	forEachSize(t, []int{0, 1, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.commitArchived("a=1")
		service.setFault(outage)
		service.commit("a=2")
		for _, member := range service.members {
			member.cutPower()
		}
		service.start(service.members...)
		requireList(t, service.Members[0], "a", "12")
		service.requireRestoreCount(0)
		if incarnation := service.Members[0].Service.Incarnation(); incarnation != 1 {
			t.Fatalf("Incarnation() = %d, expected 1", incarnation)
		}
	})
}

func TestSoleVoterRestoresItself(t *testing.T) {
	forEachSize(t, []int{0, 1}, func(t *testing.T, memberCount int) {
		service, published := startArchivedService(t, memberCount), eventHistory{}
		member, expected := service.members[0], "0"
		service.commitArchived("a=0")
		firstDisk := member.copyDisk()
		for round := 1; round <= 4; round++ {
			oldDisk := member.copyDisk()
			service.commitArchived(fmt.Sprintf("a=%d", round))
			service.waitUntilArchived()
			service.setFault(outage)
			service.commit(fmt.Sprintf("lost=%d", round))
			published.record(t, member.listInstance)
			switch member.crash(100); round {
			case 1:
				member.mountDisk(oldDisk)
			case 4:
				member.mountDisk(firstDisk)
			default:
				member.loseDisk()
			}
			service.start(member)
			expected += fmt.Sprint(round)
			requireList(t, member.listInstance, "a", expected)
			requireList(t, member.listInstance, "lost", "")
			service.commit("b=after")
			published.record(t, member.listInstance)
			service.requireRestoreCount(int64(round))
			if !member.Service.IsRestoredFromArchive() || member.Service.Incarnation() != uint64(1+round) {
				t.Fatalf("Incarnation() = %d and GetRestoration() = %+v after %d restores", member.Service.Incarnation(), member.Service.GetRestoration(), round)
			}
		}
	})
}

func TestSingleNodeOnTheDiskOfItsFormerMachineCatchesUp(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commit("a=1")
	stopMembers(t, member.listInstance)
	formerMachine := member.Config
	member.mountDisk(member.copyDisk())
	member.Config.WitnessDir = t.TempDir() + "/witness"
	service.start(member)
	service.commit("a=2")
	stopMembers(t, member.listInstance)
	service.requireRestoreCount(0)
	member.Config = formerMachine
	service.start(member)
	requireList(t, member.listInstance, "a", "12")
	service.requireRestoreCount(1)
}

func TestEmptyDiskWaitsForTheLeaseOfARunningService(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	service.commit("a=1")
	holder, contender := service.members[0], service.addMember()
	contender.Start()
	contender.requireWaiting("lease")
	appendValue(t, holder.listInstance, "a=2")
	stopMembers(t, holder.listInstance)
	contender.waitUntilCurrent()
	requireList(t, contender.listInstance, "a", "12")
}

func TestSoleVoterThatLostItsLeaseStopsForGood(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	service.commitArchived("a=1")
	former, successor := service.members[0], service.addMember()
	former.store.SetFault(outage)
	service.start(successor)
	if _, err := former.Service.ProposeArchived([]byte("a=2"), nil).Wait(t.Context()); err == nil {
		t.Fatal("the former member acknowledged an archived change")
	}
	former.store.SetFault(objectstoretest.Fault{})
	requireExit(t, former.listInstance, "has been replaced")
	appendValue(t, successor.listInstance, "a=3")
	stopMembers(t, successor.listInstance)
	if err := former.TryStart(); err == nil {
		t.Fatal("the former member started again")
	}
	successor.loseDisk()
	service.start(successor)
	requireList(t, successor.listInstance, "a", "13")
}

func TestDiskWithEntriesThatARestoreAbandonedIsRefused(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.setFault(outage)
	service.commit("a=abandoned")
	member.cutPower()
	abandoned := member.disk
	member.loseDisk()
	service.start(member)
	service.commit("a=1")
	stopMembers(t, member.listInstance)
	current := member.disk
	member.mountDisk(abandoned)
	member.Start()
	requireExit(t, member.listInstance, "abandoned")
	member.mountDisk(current)
	service.start(member)
	requireList(t, member.listInstance, "a", "1")
	service.requireRestoreCount(1)
}

func TestOldDisksAtTheArchivesEndReuseNoSequenceNumber(t *testing.T) {
	for _, isRelayAhead := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRelayAhead=%t", isRelayAhead), func(t *testing.T) {
			forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
				service, published := startArchivedService(t, memberCount), eventHistory{}
				service.commitArchived("a=1")
				service.waitUntilArchived()
				requireSameEvents(t, service.Members)
				service.setFault(outage)
				var oldDisks []*vfs.MemFS
				for _, member := range service.members {
					oldDisks = append(oldDisks, member.copyDisk())
				}
				service.commit("a=lost")
				leader := service.getLeader()
				published.record(t, leader.listInstance)
				lostSeq := leader.Service.Events().LastSeq()
				service.cutPower()
				for index, member := range service.members {
					member.mountDisk(oldDisks[index])
					open := member.Open
					member.Open = func(node *daemon.Node) (*listService, error) {
						opened, err := open(node)
						opened.SetDiskCheck(func(context.Context) bool { return isRelayAhead && opened.GetNextSeq() <= lostSeq })
						return opened, err
					}
				}
				service.start(service.members...)
				service.commit("a=2")
				leader = service.getLeader()
				published.record(t, leader.listInstance)
				requireList(t, leader.listInstance, "a", "12")
				if isRestored := service.restoreCount.Load() > 0; isRestored != isRelayAhead || leader.Service.IsRestoredFromArchive() != isRelayAhead {
					t.Errorf("the role was told of a restore: %t, with %+v", isRestored, leader.Service.GetRestoration())
				}
				if group := leader.Service; !group.IsSkippedSeq(lostSeq) || group.IsSkippedSeq(lostSeq-1) || group.IsSkippedSeq(group.Events().LastSeq()) {
					t.Error("IsSkippedSeq does not tell the lost event from the others")
				}
			})
		})
	}
}

func TestOldDisksAtTheArchivesEndAreRestoredIfTheirWitnessesSurvive(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.commitArchived("a=1")
		service.waitUntilArchived()
		requireSameEvents(t, service.Members)
		service.setFault(outage)
		var oldDisks []*vfs.MemFS
		for _, member := range service.members {
			oldDisks = append(oldDisks, member.copyDisk())
		}
		service.commit("a=lost")
		requireSameEvents(t, service.Members)
		for index, member := range service.members {
			requireNoError(t, member.Stop())
			member.mountDisk(oldDisks[index])
		}
		service.setFault(objectstoretest.Fault{})
		service.start(service.members...)
		service.commit("a=2")
		requireList(t, service.Members[0], "a", "12")
		if service.restoreCount.Load() == 0 {
			t.Error("the role was not told of a restore")
		}
	})
}

func TestOnlyProvenDisksStartWithoutTheArchive(t *testing.T) {
	for _, fault := range []objectstoretest.Fault{outage, {Delay: time.Hour}} {
		t.Run(fmt.Sprintf("%+v", fault), func(t *testing.T) {
			forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
				service := startArchivedService(t, memberCount)
				service.setFault(fault)
				service.commit("a=1")
				for _, member := range service.members {
					stopMembers(t, member.listInstance)
				}
				service.start(service.members...)
				service.commit("a=2")
				for _, member := range service.members {
					member.cutPower()
				}
				for _, member := range service.members {
					member.store.SetFault(outage)
					member.Start()
				}
				service.members[0].requireWaiting("only the archive")
				service.setFault(objectstoretest.Fault{})
				service.members[0].waitUntilCurrent()
				requireList(t, service.Members[0], "a", "12")
				service.requireRestoreCount(0)
			})
		})
	}
}

func TestWrongArchiveIsRefused(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commit("a=1")
	stopMembers(t, member.listInstance)
	otherKey, err := archive.NewKey("another key, which is long enough to be one")
	requireNoError(t, err)
	other := newArchivedService(t, 0)
	other.Members[0].Config.PublicURL = service.URL
	other.start(other.members...)
	own := member.Config.Archive
	for reason, location := range map[string]*archive.Location{
		"pass its --archive":        nil,
		"no record of this service": archivetest.NewLocation(),
		"another key":               archive.NewLocation(service.store, otherKey),
		"holds another service":     archivetest.OpenLocation(other.store),
	} {
		member.Config.Archive = location
		member.Start()
		requireExit(t, member.listInstance, reason)
	}
	member.Config.Archive = own
	service.start(member)
	requireList(t, member.listInstance, "a", "1")
	service.requireRestoreCount(0)
}

func TestNewServiceFlagReplacesALostArchive(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commit("a=1")
	member.cutPower()
	member.Config.Archive, member.Config.IsNewService = archivetest.NewLocation(), true
	service.start(member)
	service.commitArchived("a=2")
	stopMembers(t, member.listInstance)
	member.loseDisk()
	service.start(member)
	requireList(t, member.listInstance, "a", "12")
}

func TestEmptyGroupDoesNotCreateASecondService(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	service.commitArchived("a=1")
	for _, member := range service.members {
		member.cutPower()
		member.loseDisk()
	}
	for _, member := range service.members {
		member.Start()
	}
	service.members[0].requireWaiting("mumble restore")
	stopMembers(t, service.Members[1])
	_, err := service.restoreArchive(service.members[1], time.Time{})
	requireNoError(t, err)
	service.start(service.members[1])
	for _, member := range service.members {
		member.waitUntilCurrent()
		requireList(t, member.listInstance, "a", "1")
	}
	service.requireRestoreCount(1)
}

// startGrownService returns a group of three with the list "12", whose first member's flags name only itself.
func startGrownService(t *testing.T) (_ *archivedService, rollBack func()) {
	service := newArchivedService(t, 1)
	first := service.members[0]
	service.configure = func(config *replication.Config) {
		if config.MemberURL == first.URL {
			config.Members = []string{first.URL}
		}
	}
	service.start(first)
	service.commit("a=1")
	oldDisk := first.copyDisk()
	for range 2 {
		added := service.addMember()
		added.Start()
		client := first.Client()
		client.Token = readAdminToken(t, first.listInstance)
		requireNoError(t, client.Procedure(t.Context(), replication.AddMemberNSID, replication.MemberRequest{URL: added.URL}, nil))
	}
	service.commit("a=2")
	return service, func() { first.mountDisk(oldDisk) }
}

func TestFirstMemberWaitsForItsGrownGroup(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			service, rollBack := startGrownService(t)
			first := service.members[0]
			for _, member := range service.members {
				member.cutPower()
			}
			if rollBack(); disk == "empty" {
				first.loseDisk()
			}
			first.Start()
			first.requireWaiting("waiting for")
			service.start(service.members[1:]...)
			requireList(t, first.listInstance, "a", "12")
		})
	}
}

func TestLostMajorityReusesNoSequenceNumber(t *testing.T) {
	for _, isArchiveDown := range []bool{false, true} {
		for _, isSurvivorRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("outage=%t,restart=%t", isArchiveDown, isSurvivorRestarted), func(t *testing.T) {
				t.Parallel()
				service, network, published := newArchivedService(t, 3), newFaultyNetwork(), eventHistory{}
				for _, member := range service.members {
					member.Config.Dial = network.newDialer(member.Config.Listen)
				}
				service.start(service.members...)
				service.commitArchived("a=1")
				service.waitUntilArchived()
				survivor, expected := service.getLeader(), "12"
				if isArchiveDown {
					service.setFault(outage)
					expected = "1"
				}
				network.setDisconnected(survivor.Config.Listen, true)
				survivor.Service.Propose([]byte("a=unacknowledged"), nil)
				waitForUnreadiness(t, survivor.listInstance, "no leader")
				service.commit("a=2")
				if published.record(t, service.getLeader().listInstance); !isArchiveDown {
					service.waitUntilArchived()
				}
				var lost []*archivedMember
				for _, member := range service.members {
					if member != survivor {
						member.cutPower()
						member.loseDisk()
						lost = append(lost, member)
					}
				}
				if isSurvivorRestarted {
					survivor.cutPower()
					survivor.Start()
				}
				service.setFault(objectstoretest.Fault{})
				network.setDisconnected(survivor.Config.Listen, false)
				service.start(lost...)
				service.commit("a=3")
				for _, member := range service.members {
					requireList(t, member.listInstance, "a", expected+"3")
					published.record(t, member.listInstance)
				}
				service.requireRestoreCount(1)
			})
		}
	}
}

// Only one disk is lost, so the unarchived write must survive, although the group cannot tell the lagging disk from an old one.
func TestPowerLossWithAnEmptyAndALaggingDiskKeepsEveryWrite(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	service.members[2].cutPower()
	service.commitArchived("a=1")
	service.setFault(outage)
	service.commit("a=2")
	leader := service.getLeader()
	for _, member := range service.members[:2] {
		member.cutPower()
	}
	leader.loseDisk()
	service.setFault(objectstoretest.Fault{})
	service.start(service.members...)
	requireList(t, leader.listInstance, "a", "12")
}

func TestGroupWithOnlyOldDisksCatchesUp(t *testing.T) {
	t.Parallel()
	service, published := newArchivedService(t, 3), eventHistory{}
	service.configure = func(config *replication.Config) { config.Archive.MinLogBytes = 1 }
	service.start(service.members...)
	service.commit("a=1")
	var rollBacks []func()
	for _, member := range service.members {
		oldDisk := member.copyDisk()
		rollBacks = append(rollBacks, func() { member.mountDisk(oldDisk) })
	}
	service.commitArchived("a=2")
	service.waitForSnapshot()
	service.commitArchived("a=3")
	published.record(t, service.getLeader().listInstance)
	for index, member := range service.members {
		member.cutPower()
		rollBacks[index]()
	}
	service.start(service.members...)
	service.commit("a=4")
	for _, member := range service.members {
		requireList(t, member.listInstance, "a", "1234")
		published.record(t, member.listInstance)
	}
	service.requireRestoreCount(1)
}

func TestLostMajorityDoesNotWaitForARemovedMember(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 4)
	lost, survivor, removed := service.members[:2], service.members[2], service.members[3]
	service.commit("a=1")
	requireSameEvents(t, service.Members)
	stopMembers(t, survivor.listInstance)
	service.commit("a=2")
	client := lost[0].Client()
	client.Token = readAdminToken(t, lost[0].listInstance)
	requireNoError(t, client.Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	for _, member := range []*archivedMember{removed, lost[0], lost[1]} {
		member.cutPower()
		member.loseDisk()
	}
	service.start(service.members[:3]...)
	requireList(t, lost[0].listInstance, "a", "12")
}

func TestRebootAfterARecordedShutdownNeedsOnlyAMajority(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	rebooted := service.members[1]
	service.members[2].cutPower()
	service.commit("a=1")
	stopMembers(t, rebooted.listInstance)
	rebooted.SimulateReboot()
	stoppedDisk := rebooted.copyDisk()
	service.start(rebooted)
	service.commit("a=2")
	service.requireRestoreCount(0)

	// The record proves that shutdown only once.
	stopMembers(t, rebooted.listInstance)
	rebooted.SimulateReboot()
	rebooted.mountDisk(stoppedDisk)
	rebooted.Start()
	rebooted.requireWaiting("waiting for")
}

func TestStandaloneServiceBecomesAGroup(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 3)
	founder := service.members[0]
	service.configure = func(config *replication.Config) { config.Members = nil }
	service.start(founder)
	appendValue(t, founder.listInstance, "a=1")
	stopMembers(t, founder.listInstance)
	standaloneDisk := founder.copyDisk()
	service.configure = func(*replication.Config) {}
	service.start(service.members...)
	service.commitArchived("a=2")
	requireList(t, service.Members[2], "a", "12")
	service.requireRestoreCount(0)
	stopMembers(t, service.Members...)
	service.configure = func(config *replication.Config) { config.Members = nil }
	founder.mountDisk(standaloneDisk)
	founder.Start()
	requireExit(t, founder.listInstance, "became the group")
	founder.loseDisk()
	founder.Start()
	requireExit(t, founder.listInstance, "pass --member")
}

func readAdminToken(t *testing.T, member *listInstance) string {
	token, err := durable.ReadFile(member.Config.FS, member.Config.FS.PathJoin(member.Config.DataDir, daemon.AdminTokenFileName))
	requireNoError(t, err)
	return strings.TrimSpace(string(token))
}
