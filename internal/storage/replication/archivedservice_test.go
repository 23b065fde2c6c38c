package replication_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// testPollInterval leaves a request 2.5 s to be archived, and makes a lease last 1.5 s.
const testPollInterval = 500 * time.Millisecond

var outage = objectstoretest.Fault{IsRefused: true}

// archivedService is a listService with a log archive. Its members have simulated disks, and each its own path to the store.
type archivedService struct {
	*listCluster
	t       *testing.T
	store   *objectstoretest.Memory
	members []*archivedMember
	// configure may be changed while the members are stopped.
	configure func(*replication.Config)
	// restoreCount is the number of calls of a Lead function that found StateRestored.
	restoreCount   atomic.Int64
	standaloneURLs sync.Map // Of the processes that are outside the group.
}

type archivedMember struct {
	*listInstance
	t     *testing.T
	store *objectstoretest.Faulty
	disk  *vfs.MemFS
}

// newArchivedService starts nothing. A memberCount of zero means a standalone member.
func newArchivedService(t *testing.T, memberCount int) *archivedService {
	service := &archivedService{t: t, store: objectstoretest.NewMemory(), configure: func(*replication.Config) {}}
	service.listCluster = replicationtest.New(t, "test", 0, func(node *daemon.Node, config replication.Config) (*listService, error) {
		if config.ArchivesLog, config.Archive.PollInterval = true, testPollInterval; memberCount == 0 || service.isStandalone(config.MemberURL) {
			config.Members, config.MemberURL = nil, ""
		}
		config.GetBackupOrigin = func() (string, error) { return "the test service", nil }
		service.configure(&config)
		opened, err := openListService(node, config)
		if err == nil {
			opened.lead = func(ctx context.Context) error {
				if opened.Continuity() == replication.StateRestored {
					service.restoreCount.Add(1)
				}
				return opened.ConfirmCurrent(ctx)
			}
		}
		return opened, err
	})
	for range max(memberCount, 1) {
		service.addMember()
	}
	return service
}

func (s *archivedService) isStandalone(url string) bool {
	_, exists := s.standaloneURLs.Load(url)
	return exists
}

func startArchivedService(t *testing.T, memberCount int) *archivedService {
	service := newArchivedService(t, memberCount)
	service.start(service.members...)
	return service
}

// addMember returns a stopped process with an empty disk.
func (s *archivedService) addMember() *archivedMember {
	member := &archivedMember{listInstance: s.NewMember(), t: s.t, store: objectstoretest.NewFaulty(s.store)}
	member.Config.Archive, member.Config.IsSimulated, member.Config.DataDir = archivetest.OpenLocation(member.store), true, "/data"
	member.Config.LogLevel = slog.LevelError
	member.loseDisk()
	s.members = append(s.members, member)
	return member
}

// start starts members, and waits until they serve.
func (s *archivedService) start(members ...*archivedMember) {
	s.t.Helper()
	for _, member := range members {
		member.Start()
	}
	for _, member := range members {
		member.waitUntilCurrent()
	}
}

func (s *archivedService) getLeader() *archivedMember {
	leader, _ := s.WaitForLeader()
	return s.members[slices.Index(s.Members, leader)]
}

func (s *archivedService) setFault(fault objectstoretest.Fault) {
	for _, member := range s.members {
		member.store.SetFault(fault)
	}
}

// cutPower ends every member, so that none uploads anything after the first has stopped.
func (s *archivedService) cutPower() {
	s.t.Helper()
	s.setFault(outage)
	for _, member := range s.members {
		member.cutPower()
	}
}

// commit applies a command that does not wait for the archive.
func (s *archivedService) commit(command string) {
	s.t.Helper()
	proposeOnLeader(s.t, s.listCluster, command)
}

// commitArchived applies a command that is archived before it is acknowledged.
func (s *archivedService) commitArchived(command string) {
	s.t.Helper()
	daemontest.WaitUntil(s.t, "the command is applied", func() error {
		_, err := s.getLeader().Service.ProposeArchived([]byte(command), nil).Wait(s.t.Context())
		if !errors.Is(err, replication.ErrNotLeader) && !replication.IsArchiveRefusal(err) {
			requireNoError(s.t, err)
		}
		return err
	})
}

func (s *archivedService) waitUntilArchived() {
	s.t.Helper()
	daemontest.WaitUntil(s.t, "the log is archived", func() error { return s.getLeader().Service.WaitUntilArchived(s.t.Context()) })
}

func (s *archivedService) requireRestoreCount(expected int64) {
	s.t.Helper()
	if count := s.restoreCount.Load(); count != expected {
		s.t.Fatalf("the role was told of %d restores, expected %d", count, expected)
	}
}

func (s *archivedService) openLog(location *archive.Location) *logarchive.Log {
	return logarchive.New(location.OpenService("test", s.URL, ""), logarchive.Options{PollInterval: testPollInterval}, time.Now)
}

// restoreArchive runs the restore command for a stopped member.
func (s *archivedService) restoreArchive(member *archivedMember, at time.Time) (replication.RestoreReport, error) {
	return replication.RestoreArchive(s.t.Context(), member.Config.FS, member.Config.DataDir, "test", s.openLog(member.Config.Archive), at)
}

func (s *archivedService) readManifest() logarchive.Manifest {
	s.t.Helper()
	manifest, err := s.openLog(archivetest.OpenLocation(s.store)).ReadManifest(s.t.Context())
	requireNoError(s.t, err)
	return manifest
}

// listObjects returns the keys that contain text.
func (s *archivedService) listObjects(text string) (keys []string) {
	for object, err := range s.store.List(s.t.Context(), "", "") {
		requireNoError(s.t, err)
		if strings.Contains(object.Key, text) {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

// damageObject flips a bit near the end of an object.
func (s *archivedService) damageObject(key string) (repair func()) {
	flipBit := func() {
		data, version, err := s.store.Read(s.t.Context(), key)
		requireNoError(s.t, err)
		data[len(data)-20] ^= 1
		requireNoError(s.t, s.store.Swap(s.t.Context(), key, version, data))
	}
	flipBit()
	return flipBit
}

func (m *archivedMember) waitUntilCurrent() {
	m.t.Helper()
	daemontest.WaitUntil(m.t, "the member is current", func() error {
		select {
		case <-m.Exited():
			m.t.Fatalf("the member has exited: %v", m.Stop())
		default:
		}
		if err := m.Service.Ready(); err != nil || m.Service.Continuity() == replication.StateCurrent {
			return err
		}
		return fmt.Errorf("Continuity() = %d", m.Service.Continuity())
	})
}

func (m *archivedMember) mountDisk(disk *vfs.MemFS) { m.disk, m.Config.FS = disk, disk }

func (m *archivedMember) loseDisk() { m.mountDisk(vfs.NewCrashableMem()) }

func (m *archivedMember) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

// crash ends the process without a shutdown that its disk or the archive would see. The machine keeps its witness, unless
// the member has written, and so may have acknowledged, an entry between the copy of its disk and its end.
func (m *archivedMember) crash(unsyncedPercent int) {
	m.t.Helper()
	m.store.SetFault(outage)
	witness := m.readWitness()
	disk := m.disk.CrashClone(newCrashConfig(unsyncedPercent))
	requireNoError(m.t, m.Stop())
	if !maps.Equal(witness, m.readWitness()) {
		m.SimulateReboot()
	}
	m.mountDisk(disk)
	m.store.SetFault(objectstoretest.Fault{})
}

// readWitness returns the content of each file by its path.
func (m *archivedMember) readWitness() map[string]string {
	files := make(map[string]string)
	paths, _ := filepath.Glob(filepath.Join(m.Config.WitnessDir, "*.witness")) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A starting process may have removed it.
		files[path] = string(content)
	}
	return files
}

// crash ends all processes of an idle service at one moment, so that every witness proves its disk.
func (s *archivedService) crash() {
	s.t.Helper()
	s.setFault(outage)
	witnesses, disks := make(map[string]string), make([]*vfs.MemFS, len(s.members))
	for index, member := range s.members {
		maps.Copy(witnesses, member.readWitness())
		disks[index] = member.disk.CrashClone(newCrashConfig(100))
	}
	for index, member := range s.members {
		requireNoError(s.t, member.Stop())
		member.mountDisk(disks[index])
	}
	for path, content := range witnesses {
		requireNoError(s.t, os.WriteFile(path, []byte(content), 0o600))
	}
	s.setFault(objectstoretest.Fault{})
}

func (m *archivedMember) cutPower() {
	m.t.Helper()
	m.crash(0)
	m.SimulateReboot()
}

// requireWaiting requires that a member does not serve for longer than any timeout of a start, and says why.
func (m *archivedMember) requireWaiting(reason string) {
	m.t.Helper()
	waitForUnreadiness(m.t, m.listInstance, reason)
	for deadline := time.Now().Add(5 * testPollInterval); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if m.Service.Ready() == nil || m.Service.IsLeader() {
			m.t.Fatalf("the member serves, expected it to wait with %q", reason)
		}
	}
}

func (m *archivedMember) getMetric(name string) float64 {
	families, err := m.Node.Metrics.Gather()
	requireNoError(m.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	m.t.Fatalf("the member has no metric %s", name)
	return 0
}

// eventHistory remembers the payload of each sequence number that a service has published.
type eventHistory map[int64]string

// record fails if a member has another event with a number that is known.
func (h eventHistory) record(t *testing.T, member *listInstance) {
	t.Helper()
	events, err := member.Service.readEvents()
	requireNoError(t, err)
	for _, event := range events {
		number, payload, _ := strings.Cut(event, ":")
		seq, _ := strconv.ParseInt(number, 10, 64)
		if published, exists := h[seq]; exists && published != payload {
			t.Fatalf("seq=%d was %q, and is now %q", seq, published, payload)
		}
		h[seq] = payload
	}
}

func newCrashConfig(unsyncedPercent int) vfs.CrashCloneCfg {
	return vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 1))}
}
