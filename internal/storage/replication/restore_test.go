package replication_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

// addStandalone returns a stopped process with the service's public URL, which is not in its group.
func (s *archivedService) addStandalone() *archivedMember {
	added := s.addMember()
	s.members, s.Members = s.members[:len(s.members)-1], s.Members[:len(s.Members)-1]
	s.standaloneURLs.Store(added.URL, true)
	return added
}

func (s *archivedService) takeBackup() []byte {
	var backup bytes.Buffer
	requireNoError(s.t, s.getLeader().Service.Backup(s.t.Context(), &backup, replication.BackupOptions{}))
	return backup.Bytes()
}

func (m *archivedMember) restoreBackup(backup []byte) {
	m.t.Helper()
	m.loseDisk()
	_, err := replication.Restore(m.t.Context(), m.disk, m.Config.DataDir, bytes.NewReader(backup))
	requireNoError(m.t, err)
}

// waitForSnapshot needs a small Archive.MinLogBytes.
func (s *archivedService) waitForSnapshot() {
	getNumber := func() uint64 {
		snapshots := s.readManifest().Snapshots
		return snapshots[len(snapshots)-1].Number
	}
	firstNumber := getNumber() + 2 // The next one may have been taken already.
	daemontest.WaitUntil(s.t, "the archive has a new snapshot", func() error {
		if s.commitArchived("padding=."); getNumber() < firstNumber {
			return errors.New("it has none")
		}
		return nil
	})
}

func TestRestoreStopsTheFormerServiceAndKeepsItsLastCommits(t *testing.T) {
	for _, source := range []string{"archive", "backup"} {
		t.Run(source, func(t *testing.T) {
			forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
				service, published := startArchivedService(t, memberCount), eventHistory{}
				service.commit("a=1")
				backup := service.takeBackup()
				service.commitArchived("a=2")
				restored, leader := service.addStandalone(), service.getLeader()
				var acknowledged string
				var writer sync.WaitGroup
				writer.Go(func() {
					for ; ; time.Sleep(5 * time.Millisecond) {
						list, err := leader.Service.Propose([]byte("b=."), nil).Wait(t.Context())
						if err != nil {
							return
						}
						acknowledged = list.(string)
					}
				})
				published.record(t, leader.listInstance)
				// The fence is held until the former service has stopped, so that a stall of that service decides nothing.
				// Instead, the restore must have left it a lease.
				formerExited, lease := make(chan struct{}), service.openLog(restored.Config.Archive).GetLeaseDuration()
				var claimedAt atomic.Pointer[time.Time]
				restored.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
					if request.IsWrite() && strings.HasSuffix(request.Key, "/record") {
						claimedAt.CompareAndSwap(nil, new(time.Now()))
					} else if request.IsWrite() && strings.Contains(request.Key, "/log/") {
						if start := claimedAt.Load(); start == nil || time.Since(*start) < lease {
							t.Errorf("the log was fenced at %v, expected at least %v after the change of the record at %v", time.Now(), lease, start)
						}
						select {
						case <-formerExited:
						case <-t.Context().Done():
						}
					}
					return objectstoretest.Fault{}
				})
				var command errgroup.Group
				if source == "backup" {
					restored.restoreBackup(backup)
					restored.Start()
				} else {
					command.Go(func() error {
						_, err := service.restoreArchive(restored, time.Time{})
						return err
					})
				}
				for _, former := range service.members {
					requireExit(t, former.listInstance, "has been replaced")
				}
				close(formerExited)
				if requireNoError(t, command.Wait()); source == "archive" {
					restored.Start()
				}
				restored.waitUntilCurrent()
				writer.Wait()
				requireList(t, restored.listInstance, "a", "12")
				if list, err := restored.Service.readList(t.Context(), "b"); err != nil || len(list) < len(acknowledged) {
					t.Fatalf("the restored service has %d of %d acknowledged commits (error = %v)", len(list), len(acknowledged), err)
				}
				appendValue(t, restored.listInstance, "a=3")
				published.record(t, restored.listInstance)
				if !restored.Service.IsRestoredFromArchive() {
					t.Error("IsRestoredFromArchive() = false")
				}
			})
		})
	}
}

func TestRepeatedRestoreStillWaitsForTheFormerService(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	restored := service.addStandalone()
	service.members[0].store.SetFault(outage)
	ctx, cancel := context.WithCancel(t.Context())
	restored.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
		if request.IsWrite() && strings.HasSuffix(request.Key, "/record") {
			time.AfterFunc(testPollInterval, cancel)
		}
		return fault
	})
	log := service.openLog(restored.Config.Archive)
	if _, err := replication.RestoreArchive(ctx, restored.disk, restored.Config.DataDir, "test", log, time.Time{}); err == nil {
		t.Fatal("the interrupted restore succeeded")
	}
	startedAt := time.Now()
	_, err := service.restoreArchive(restored, time.Time{})
	if elapsed := time.Since(startedAt); err != nil || elapsed < log.GetLeaseDuration() {
		t.Fatalf("the second restore returned %v after %v, expected it to wait %v", err, elapsed, log.GetLeaseDuration())
	}
	service.members[0].store.SetFault(objectstoretest.Fault{})
	requireExit(t, service.Members[0], "has been replaced")
}

func TestFormerDisksDoNotStartAfterARestore(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		for _, member := range service.members {
			member.crash(100)
		}
		_, err := service.restoreArchive(service.addStandalone(), time.Time{})
		requireNoError(t, err)
		for _, member := range service.members {
			member.Start()
			requireExit(t, member.listInstance, "has been replaced")
		}
	})
}

func TestFormerDiskBesideTheRestoredGroupIsNamedAsReplaced(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 3)
	member := service.members[2]
	formerDisk := member.copyDisk()
	service.requireRestorable("a", "")
	stopMembers(t, member.listInstance)
	member.mountDisk(formerDisk)
	member.Start()
	requireExit(t, member.listInstance, "has been replaced")
}

func TestEmptyMembersJoinARestoredOneThatStillAppliesItsLog(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 3)
	service.configure = func(config *replication.Config) { config.Archive.MinLogBytes = 1 }
	service.start(service.members...)
	service.waitForSnapshot() // The first one precedes the registration.
	service.cutPower()
	service.configure = func(*replication.Config) {}
	service.start(service.members...)
	service.commitArchived("a=1")
	service.cutPower()
	for _, member := range service.members {
		member.loseDisk()
	}
	founder := service.members[0]
	_, err := service.restoreArchive(founder, time.Time{})
	requireNoError(t, err)
	for _, member := range service.members {
		open := member.Open
		member.Open = func(node *daemon.Node) (*listService, error) {
			opened, err := open(node)
			opened.beforeApply = sync.OnceFunc(func() { time.Sleep(6 * testPollInterval) })
			return opened, err
		}
	}
	service.start(service.members...)
	requireList(t, service.Members[1], "a", "1")
}

func TestInterruptedRestoreAfterAnOperatorsRestoreContinues(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commitArchived("a=1")
	member.cutPower()
	_, err := service.restoreArchive(service.addStandalone(), time.Time{})
	requireNoError(t, err)
	member.loseDisk()
	var isRefused atomic.Bool
	member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		if request.IsWrite() {
			isRefused.Store(true)
		}
		return objectstoretest.Fault{IsRefused: request.IsWrite()}
	})
	member.Start()
	daemontest.WaitUntil(t, "the member has downloaded the state", func() error {
		if !isRefused.Load() {
			return errors.New("it has not tried to write")
		}
		return nil
	})
	member.crash(100)
	service.start(member)
	requireList(t, member.listInstance, "a", "1")
}

func TestRestoreToATimeCanBeRepeatedWithAnother(t *testing.T) {
	t.Parallel()
	service, published := newArchivedService(t, 0), eventHistory{}
	service.configure = func(config *replication.Config) { config.Archive.MinLogBytes = 1 }
	beforeService := time.Now()
	service.start(service.members...)
	member, times := service.members[0], map[string]time.Time{}
	commit := func(value string) {
		list, err := member.Service.Propose([]byte("a="+value), nil).Wait(t.Context())
		requireNoError(t, err)
		times[list.(string)] = time.Now()
		published.record(t, member.listInstance)
		time.Sleep(time.Millisecond)
	}
	commit("1")
	commit("2")
	service.waitForSnapshot()
	commit("3")
	commit("4")
	for _, expected := range []string{"1", "123", "1+", "12", "1++"} {
		stopMembers(t, member.listInstance)
		member.loseDisk()
		report, err := service.restoreArchive(member, times[expected])
		requireNoError(t, err)
		service.start(member)
		requireList(t, member.listInstance, "a", expected)
		if !report.IsPointInTime || !member.Service.GetRestoration().IsPointInTime || report.LastChangeAt.After(times[expected]) {
			t.Fatalf("the report of the restore of %q at %v is %+v", expected, times[expected], report)
		}
		commit("+")
	}
	service.waitUntilArchived()
	if _, err := service.restoreArchive(service.addStandalone(), beforeService); err == nil || !strings.Contains(err.Error(), "its oldest is from") {
		t.Fatalf("a restore from before the first snapshot failed with %v", err)
	}
	service.requireRestorable("a", "1+++")
}

func TestFailedRestoreChangesNothing(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	for number := range 3 {
		service.commitArchived(fmt.Sprintf("a=%d", number))
	}
	service.waitUntilArchived()
	restored := service.addStandalone()
	requireFailure := func(expected error) {
		t.Helper()
		if _, err := service.restoreArchive(restored, time.Time{}); !errors.Is(err, expected) {
			t.Fatalf("the restore failed with %v, expected %v", err, expected)
		}
		if names, err := restored.disk.List("/data"); err != nil && !errors.Is(err, fs.ErrNotExist) || strings.Contains(fmt.Sprint(names), "replica") {
			t.Fatalf("the data directory has %v (error = %v)", names, err)
		}
	}
	for _, key := range service.listObjects("test/") {
		repair := service.damageObject(key)
		requireFailure(archive.ErrDamaged)
		repair()
	}
	restored.store.SetFault(outage)
	requireFailure(archive.ErrUnavailable)
	otherKey, err := archive.NewKey("another key, which is long enough to be one")
	requireNoError(t, err)
	restored.Config.Archive = archive.NewLocation(service.store, otherKey)
	requireFailure(archive.ErrWrongKey)
	restored.Config.Archive = archivetest.NewLocation()
	requireFailure(archive.ErrNotFound)
	service.commitArchived("a=3")
	service.requireRestorable("a", "0123")
}

func TestRestoreReplacesADamagedSnapshotByAnEarlierOne(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 0)
	service.configure = func(config *replication.Config) { config.Archive.MinLogBytes = 1 }
	service.start(service.members...)
	service.commit("a=1")
	service.waitForSnapshot()
	service.commit("a=2")
	stopMembers(t, service.Members...)
	snapshots := service.readManifest().Snapshots
	service.damageObject(service.listObjects(snapshots[len(snapshots)-1].Name)[0])
	service.members[0].loseDisk()
	service.start(service.members...)
	requireList(t, service.Members[0], "a", "12")
}

func TestErrorOfAMissingSegmentNamesATimeThatRestoresTheRest(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commit("a=1")
	service.waitUntilArchived()
	segmentCount := len(service.listObjects("/log/"))
	service.commitArchived("a=2")
	stopMembers(t, member.listInstance)
	requireNoError(t, service.store.Delete(t.Context(), service.listObjects("/log/")[segmentCount]))
	member.loseDisk()
	member.Start()
	requireExit(t, member.listInstance, "mumble restore")
	_, err := service.restoreArchive(member, time.Time{})
	match := regexp.MustCompile("--at ([^`]+)").FindStringSubmatch(fmt.Sprint(err))
	if match == nil {
		t.Fatalf("the restore failed with %v, expected it to name a time", err)
	}
	at, err := time.Parse(time.RFC3339, match[1])
	requireNoError(t, err)
	_, err = service.restoreArchive(member, at)
	requireNoError(t, err)
	service.start(member)
	service.commitArchived("a=3")
	service.requireRestorable("a", "13")
}

// newRandomFaults fails about a fifth of the requests, half of them after their effect.
func newRandomFaults(seed uint64) func(objectstoretest.Request) objectstoretest.Fault {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(seed, 0))
	return func(request objectstoretest.Request) objectstoretest.Fault {
		mutex.Lock()
		defer mutex.Unlock()
		if strings.HasPrefix(request.Key, "probes/") {
			return objectstoretest.Fault{}
		}
		choice := random.IntN(12)
		return objectstoretest.Fault{IsRefused: choice == 0, LosesResponse: choice == 1 || choice == 2 && request.IsWrite(), Delay: time.Duration(random.IntN(5)) * time.Millisecond}
	}
}

func TestFailingRequestsAndLostResponsesLoseNothing(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service, expected := newArchivedService(t, memberCount), ""
		injectFaults := func() {
			for index, member := range service.members {
				member.store.SetFaultFunc(newRandomFaults(uint64(len(expected) + index)))
			}
		}
		injectFaults()
		service.start(service.members...)
		for round := range 3 {
			for number := range 10 {
				value := fmt.Sprintf("%d.%d,", round, number)
				service.commitArchived("a=" + value)
				expected += value
			}
			for _, member := range service.members {
				member.cutPower()
				member.loseDisk()
			}
			if injectFaults(); memberCount > 0 || round == 1 {
				_, err := service.restoreArchive(service.members[0], time.Time{})
				requireNoError(t, err)
			}
			service.start(service.members...)
			requireList(t, service.Members[0], "a", expected)
		}
	})
}

func TestBackupStartsWithoutTheArchiveOnlyOnRequest(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	member := service.members[0]
	service.commit("a=1")
	backup := service.takeBackup()
	service.commitArchived("a=2")
	stopMembers(t, member.listInstance)
	member.restoreBackup(backup)
	member.Config.Archive = archivetest.NewLocation()
	member.Start()
	requireExit(t, member.listInstance, "--new-service")
	for _, location := range []*archive.Location{nil, member.Config.Archive} {
		member.restoreBackup(backup)
		member.Config.Archive, member.Config.IsNewService = location, true
		service.start(member)
		requireList(t, member.listInstance, "a", "1")
		if member.Service.IsRestoredFromArchive() || member.Service.Incarnation() <= service.readManifest().Incarnation {
			t.Fatalf("GetRestoration() = %+v, Incarnation() = %d", member.Service.GetRestoration(), member.Service.Incarnation())
		}
		stopMembers(t, member.listInstance)
	}
}

func TestBackupFromBeforeTheRegistrationCatchesUp(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 0)
	member := service.members[0]
	location := member.Config.Archive
	member.Config.Archive = nil
	service.start(member)
	service.commit("a=1")
	backup := service.takeBackup()
	stopMembers(t, member.listInstance)
	member.Config.Archive = location
	service.start(member)
	daemontest.WaitUntil(t, "the service registers", func() error {
		if member.Service.Incarnation() == 0 {
			return errors.New("it has no incarnation")
		}
		return nil
	})
	service.commitArchived("a=2")
	member.cutPower()
	member.restoreBackup(backup)
	service.start(member)
	requireList(t, member.listInstance, "a", "12")
}

// copyStore returns the archive as it is now.
func (s *archivedService) copyStore() *objectstoretest.Memory {
	copied := objectstoretest.NewMemory()
	for _, key := range s.listObjects("test/") {
		if data, _, err := s.store.Read(s.t.Context(), key); err == nil {
			requireNoError(s.t, copied.Upload(s.t.Context(), key, bytes.NewReader(data)))
		}
	}
	return copied
}

func TestPowerLossAtEveryWriteOfARestoreIsRecoverable(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 0)
	service.configure = func(config *replication.Config) { config.Archive.PollInterval = 10 * time.Millisecond }
	service.start(service.members...)
	member, published := service.members[0], eventHistory{}
	service.commit("a=1")
	service.commitArchived("a=2")
	published.record(t, member.listInstance)
	member.cutPower()
	type restorePoint struct {
		disk  *vfs.MemFS
		store *objectstoretest.Memory
	}
	var points []restorePoint
	var mutex sync.Mutex
	disk := vfs.NewCrashableMem()
	recordPoint := func() {
		mutex.Lock()
		defer mutex.Unlock()
		points = append(points, restorePoint{disk.CrashClone(newCrashConfig(50 * (len(points) % 3))), service.copyStore()})
	}
	var isRecording atomic.Bool // The standalone test covers the creation of the files.
	member.Config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && isRecording.Load() {
			recordPoint()
		}
		return nil
	}))
	member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
		if isRecording.Store(true); request.IsWrite() {
			recordPoint()
		}
		return fault
	})
	service.start(member)
	member.store.SetFault(objectstoretest.Fault{})
	stopMembers(t, member.listInstance)
	for _, point := range points {
		member.mountDisk(point.disk)
		member.SimulateReboot()
		member.Config.Archive = archivetest.OpenLocation(point.store)
		service.start(member)
		service.commit("a=3")
		requireList(t, member.listInstance, "a", "123")
		maps.Clone(published).record(t, member.listInstance)
		stopMembers(t, member.listInstance)
	}
	t.Logf("%d crash points", len(points))
}
