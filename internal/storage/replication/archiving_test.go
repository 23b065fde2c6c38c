package replication_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

// requireRestorable replaces every disk, and requires the list at key after a restore.
func (s *archivedService) requireRestorable(key, expected string) {
	s.t.Helper()
	for _, member := range s.members {
		member.cutPower()
		member.loseDisk()
	}
	_, err := s.restoreArchive(s.members[0], time.Time{})
	requireNoError(s.t, err)
	s.start(s.members...)
	requireList(s.t, s.Members[0], key, expected)
}

// blockSegments holds every upload of a segment until the result is called.
func (s *archivedService) blockSegments() (unblock func()) {
	unblocked := make(chan struct{})
	for _, member := range s.members {
		member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
			if request.IsWrite() && strings.Contains(request.Key, "/log/") {
				select {
				case <-unblocked:
				case <-time.After(testPollInterval):
					fault.IsRefused = true
				}
			}
			return fault
		})
	}
	return func() { close(unblocked) }
}

func TestArchivedCommandIsAppliedOnlyOnceArchived(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := newArchivedService(t, memberCount)
		service.configure = func(config *replication.Config) { config.Archive.PollInterval = 4 * testPollInterval }
		service.start(service.members...)
		unblock := service.blockSegments()
		proposal := service.getLeader().Service.ProposeArchived([]byte("a=archived"), nil)
		service.commit("a=later,")
		if events := requireSameEvents(t, service.Members); len(events) != 1 {
			t.Fatalf("the events are %q, expected only the later command", events)
		}
		unblock()
		if list, err := proposal.Wait(t.Context()); err != nil || list != "later,archived" {
			t.Fatalf("Wait() = %v, %v", list, err)
		}
		// The segment that released the proposal need not contain the later command, which did not wait for the archive.
		if err := service.getLeader().Service.WaitUntilArchived(t.Context()); err != nil {
			t.Fatal(err)
		}
		service.requireRestorable("a", "later,archived")
	})
}

func TestOutageRefusesOnlyArchivedCommands(t *testing.T) {
	for name, fault := range map[string]objectstoretest.Fault{"refused": outage, "slow": {Delay: 8 * testPollInterval}} {
		t.Run(name, func(t *testing.T) {
			forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
				service := startArchivedService(t, memberCount)
				service.setFault(fault)
				// The first can be in flight before the outage is known.
				if _, err := service.getLeader().Service.ProposeArchived([]byte("a=refused"), nil).Wait(t.Context()); !replication.IsArchiveRefusal(err) {
					t.Fatalf("ProposeArchived failed with %v, expected a refusal", err)
				}
				if _, err := service.getLeader().Service.ProposeArchived([]byte("a=refused"), nil).Wait(t.Context()); err != replication.ErrArchiveUnavailable {
					t.Fatalf("ProposeArchived failed with %v, expected %v", err, replication.ErrArchiveUnavailable)
				}
				service.commit("a=1")
				leader := service.getLeader()
				if err := leader.Service.WaitUntilArchived(t.Context()); err != replication.ErrNotArchived {
					t.Fatalf("WaitUntilArchived() = %v, expected %v", err, replication.ErrNotArchived)
				}
				if lag := leader.getMetric("mumble_archive_lag_seconds"); lag < testPollInterval.Seconds() {
					t.Fatalf("the lag is %v s during an outage", lag)
				}
				requireList(t, service.Members[0], "a", "1")
				service.setFault(objectstoretest.Fault{})
				service.commitArchived("a=2")
				daemontest.WaitUntil(t, "the lag ends", func() error {
					if lag := leader.getMetric("mumble_archive_lag_seconds"); lag > 0 {
						return fmt.Errorf("it is %v s", lag)
					}
					return nil
				})
				service.requireRestorable("a", "12")
			})
		})
	}
}

func TestNewLeaderDecidesThePreparedCommandsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 3)
	service.configure = func(config *replication.Config) { config.Archive.PollInterval = 4 * testPollInterval }
	service.start(service.members...)
	former := service.getLeader()
	former.store.SetFault(objectstoretest.Fault{Delay: time.Hour})
	former.Service.ProposeArchived([]byte("a=prepared"), nil)
	service.commit("b=later")
	former.cutPower()
	successor := service.getLeader()
	errSeen := errors.New("seen")
	err := successor.Service.Lead(t.Context(), func(context.Context) error {
		requireList(t, successor.listInstance, "a", "prepared")
		return errSeen
	})
	if err != errSeen {
		t.Fatal(err)
	}
}

func TestPreparedCommandSurvivesSnapshotsAndRestores(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.waitUntilArchived()
	segmentCount := len(service.listObjects("/log/"))
	var isSent atomic.Bool // The archive gets the command, but the member does not learn of that, and so releases nothing.
	member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if request.IsWrite() && strings.Contains(request.Key, "/log/") && !isSent.Swap(true) {
			return objectstoretest.Fault{LosesResponse: true}
		}
		return objectstoretest.Fault{IsRefused: isSent.Load()}
	})
	member.Service.ProposeArchived([]byte("a=prepared"), nil)
	daemontest.WaitUntil(t, "the archive has the command", func() error {
		if len(service.listObjects("/log/")) == segmentCount {
			return errors.New("it has no new segment")
		}
		return nil
	})
	service.commit("b=later")
	var backup bytes.Buffer
	requireNoError(t, member.Service.Backup(t.Context(), &backup, replication.BackupOptions{}))
	member.cutPower()
	member.store.SetFault(objectstoretest.Fault{})
	member.loseDisk()
	_, err := replication.Restore(t.Context(), member.disk, member.Config.DataDir, &backup)
	requireNoError(t, err)
	service.start(member)
	requireList(t, member.listInstance, "a", "prepared")
	service.requireRestorable("b", "later") // The backup was ahead of the archive.
}

func TestCommitsShareSegmentsAndAnIdleServiceWritesNothing(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.waitUntilArchived()
		segmentCount, startedAt := len(service.listObjects("/log/")), time.Now()
		for time.Since(startedAt) < 2*testPollInterval {
			service.commit("a=.")
		}
		service.commit("b=last")
		leader := service.getLeader()
		daemontest.WaitUntil(t, "the commits are archived, although nobody waits", func() error {
			if lag := leader.getMetric("mumble_archive_lag_seconds"); lag > 0 {
				return fmt.Errorf("the lag is %v s", lag)
			}
			return nil
		})
		if count, limit := len(service.listObjects("/log/"))-segmentCount, 2+int(time.Since(startedAt)*5/2/testPollInterval); count > limit {
			t.Errorf("the commits took %d segments, expected at most %d", count, limit)
		}
		var writeCount atomic.Int64
		for _, member := range service.members {
			member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
				if request.IsWrite() {
					writeCount.Add(1)
				}
				return fault
			})
		}
		time.Sleep(8 * testPollInterval)
		if writeCount.Load() > 0 {
			t.Errorf("the idle service made %d writes", writeCount.Load())
		}
		service.requireRestorable("b", "last")
	})
}

// readArchivedText returns the decrypted objects. Compression keeps a text that does not repeat.
func (s *archivedService) readArchivedText() (plaintext, ciphertext string) {
	service := archivetest.OpenLocation(s.store).OpenService("test", s.URL, "")
	for object, err := range service.ListObjects(s.t.Context(), "", "") {
		requireNoError(s.t, err)
		data, _ := service.ReadObject(s.t.Context(), object.Name) // It may have been deleted.
		plaintext += string(data)
	}
	for _, key := range s.listObjects("") {
		data, _, _ := s.store.Read(s.t.Context(), key)
		ciphertext += string(data)
	}
	return plaintext, ciphertext
}

func TestDeletedDataLeavesTheArchiveOfAnIdleService(t *testing.T) {
	t.Parallel()
	service, secret := newArchivedService(t, 0), rand.Text()
	service.configure = func(config *replication.Config) {
		config.Archive.PollInterval, config.Archive.Retention = 100*time.Millisecond, time.Second
	}
	service.start(service.members...)
	service.commit("a=kept")
	service.commitArchived("b=" + secret)
	if plaintext, ciphertext := service.readArchivedText(); !strings.Contains(plaintext, secret[4:20]) || strings.Contains(ciphertext, secret[4:20]) {
		t.Fatal("the archive lacks the value, or has it unencrypted")
	}
	service.commitArchived("erase=b")
	daemontest.WaitUntil(t, "only one snapshot is left", func() error {
		if plaintext, _ := service.readArchivedText(); strings.Contains(plaintext, secret[4:20]) || len(service.listObjects("")) > 2 {
			return fmt.Errorf("the objects are %v", service.listObjects(""))
		}
		return nil
	})
	service.requireRestorable("a", "kept")
}

func TestRaftLogIsKeptForTheArchiveUpToALimit(t *testing.T) {
	for name, catchUpBytes := range map[string]int64{"within": 1 << 30, "beyond": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := newArchivedService(t, 0)
			service.configure = func(config *replication.Config) { config.MaxReplayBytes, config.CatchUpBytes = 16<<10, catchUpBytes }
			service.start(service.members...)
			service.setFault(outage)
			expected := ""
			for number := range 100 {
				service.commit(formatCommand(2 * number))
				expected += formatCommand(2 * number)[2:]
			}
			time.Sleep(4 * testPollInterval) // Maintenance trims twice a second.
			daemontest.WaitUntil(t, "a log beyond the limit is trimmed", func() error {
				if _, err := service.members[0].disk.Stat("/data/replica/raft/0000000000000000000.segment"); err == nil && name == "beyond" {
					return errors.New("the first segment exists")
				}
				return nil
			})
			service.setFault(objectstoretest.Fault{})
			service.waitUntilArchived()
			if hasGap := len(service.readManifest().Timelines) > 1; hasGap != (name == "beyond") {
				t.Errorf("the timelines are %+v", service.readManifest().Timelines)
			}
			service.requireRestorable("0", expected)
		})
	}
}

func TestExistingGroupRegistersAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 3)
	var canArchive atomic.Bool
	var upgradedCount atomic.Int64
	service.configure = func(config *replication.Config) {
		config.CanArchive = canArchive.Load
		index := slices.IndexFunc(service.Members, func(member *listInstance) bool { return member.URL == config.MemberURL })
		if config.ArchivesLog = index < int(upgradedCount.Load()); config.ArchivesLog {
			config.Migrations = []replication.Migration{nil}
		}
	}
	service.start(service.members...)
	for _, member := range service.members {
		service.commitArchived("a=.")
		if objects := service.listObjects("test/"); len(objects) > 0 {
			t.Fatalf("the archive has %v during the upgrade", objects)
		}
		stopMembers(t, member.listInstance)
		upgradedCount.Add(1)
		service.start(member)
	}
	time.Sleep(2 * testPollInterval)
	if objects := service.listObjects("test/"); len(objects) > 0 {
		t.Fatalf("the archive has %v before CanArchive", objects)
	}
	canArchive.Store(true)
	daemontest.WaitUntil(t, "the service registers", func() error {
		if len(service.listObjects("/record")) == 0 {
			return errors.New("the archive has no record")
		}
		return nil
	})
	service.commitArchived("a=!")
	service.requireRestoreCount(0)
	service.requireRestorable("a", "...!")
}

func TestGroupWithAnAbsentMemberAcknowledgesNothingUntilItRegisters(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 3)
	service.configure = func(config *replication.Config) { config.ArchivesLog = false }
	service.start(service.members...)
	service.commitArchived("a=1")
	stopMembers(t, service.Members...)
	service.configure = func(*replication.Config) {}
	service.start(service.members[:2]...)
	leader := service.getLeader()
	if _, err := leader.Service.ProposeArchived([]byte("a=refused"), nil).Wait(t.Context()); err == nil {
		t.Fatal("ProposeArchived succeeded before the registration")
	}
	if err := leader.Service.WaitUntilArchived(t.Context()); err != replication.ErrNotArchived {
		t.Fatalf("WaitUntilArchived() = %v, expected %v", err, replication.ErrNotArchived)
	}
	if lag := leader.getMetric("mumble_archive_lag_seconds"); lag <= 0 {
		t.Fatalf("the lag is %v s before the registration", lag)
	}
	service.start(service.members[2])
	service.commitArchived("a=2")
	service.requireRestorable("a", "12")
}

func TestIdleServiceLearnsOfAnOutageAndOfItsEndWithoutAnUpload(t *testing.T) {
	for name, fault := range map[string]objectstoretest.Fault{"refused": outage, "slow": {Delay: 4 * testPollInterval, IsRefused: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := startArchivedService(t, 0)
			service.commitArchived("a=1")
			service.waitUntilArchived()
			group, segmentCount := service.members[0].Service, len(service.listObjects("/log/"))
			for _, isAvailable := range []bool{false, true} {
				if service.setFault(fault); isAvailable {
					service.setFault(objectstoretest.Fault{})
				}
				daemontest.WaitUntil(t, "the service knows the state of its archive", func() error {
					if err := group.WaitUntilArchiveIsAvailable(t.Context()); (err == nil) != isAvailable {
						return fmt.Errorf("WaitUntilArchiveIsAvailable() = %v", err)
					}
					return nil
				})
			}
			if count := len(service.listObjects("/log/")); count != segmentCount {
				t.Errorf("the archive has %d segments, expected the %d from before the outage", count, segmentCount)
			}
		})
	}
}

func TestOneUnansweredUploadDoesNotStopTheLog(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 0)
	service.configure = func(config *replication.Config) { config.Archive.RequestTimeout = time.Hour }
	service.start(service.members...)
	var isLost atomic.Bool
	service.members[0].store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
		if request.IsWrite() && strings.Contains(request.Key, "/log/") && !isLost.Swap(true) {
			fault.Delay = time.Hour
		}
		return fault
	})
	service.commit("a=1")
	service.waitUntilArchived()
	service.requireRestorable("a", "1")
}

func TestRateOfSegmentsIsBounded(t *testing.T) {
	t.Parallel()
	const burst, segmentsPerSecond = 1000, 50
	startedAt := time.Now()
	service := startArchivedService(t, 0)
	for range burst + 3*segmentsPerSecond {
		service.commit("a=.")
		service.waitUntilArchived()
	}
	if count, limit := len(service.listObjects("/log/")), burst+1+int(segmentsPerSecond*time.Since(startedAt).Seconds()); count > limit {
		t.Errorf("the archive has %d segments after %v, expected at most %d", count, time.Since(startedAt), limit)
	}
}

func TestRunningServiceAcknowledgesNothingArchivedWithoutItsRecord(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	repair := service.damageObject(service.listObjects("/record")[0])
	daemontest.WaitUntil(t, "archived commands are refused", func() error {
		if _, err := service.Members[0].Service.ProposeArchived([]byte("b=."), nil).Wait(t.Context()); err != replication.ErrArchiveUnavailable {
			return fmt.Errorf("the error is %v", err)
		}
		return nil
	})
	service.commit("a=1")
	repair()
	service.commitArchived("a=2")
	service.requireRestorable("a", "12")
}

func TestRestartedServiceContinuesAfterADamagedSegment(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	service.commit("a=1")
	stopMembers(t, service.Members...)
	segments := service.listObjects("/log/")
	service.damageObject(segments[len(segments)-1])
	service.start(service.members...)
	service.commitArchived("a=2")
	service.requireRestorable("a", "12")
}
