package replication_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
)

// markTime returns a time that follows every earlier command, and precedes every later one.
func markTime() time.Time {
	at := time.Now()
	time.Sleep(time.Millisecond) // The log has microseconds.
	return at
}

func TestRestoreToATimeIncludesWhatAnEarlierProcessAcknowledged(t *testing.T) {
	forEachSize(t, []int{0, 3}, func(t *testing.T, memberCount int) {
		service := startArchivedService(t, memberCount)
		service.waitUntilArchived()
		refuseSegments := func() {
			for _, member := range service.members {
				member.store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
					return objectstoretest.Fault{IsRefused: request.IsWrite() && strings.Contains(request.Key, "/log/")}
				})
			}
		}
		refuseSegments()
		var at time.Time
		for _, value := range []string{"1", "2"} { // The second process starts with an entry that has no time.
			service.commit("a=" + value)
			at = markTime()
			service.commit("b=" + value)
			service.crash()
			if value == "1" {
				refuseSegments()
			}
			service.start(service.members...)
		}
		service.waitUntilArchived()
		stopMembers(t, service.Members...)
		restored := service.addStandalone()
		_, err := service.restoreArchive(restored, at)
		requireNoError(t, err)
		service.start(restored)
		requireList(t, restored.listInstance, "a", "12")
		requireList(t, restored.listInstance, "b", "1")
	})
}

func TestRestoreToATimeDropsAnUndecidedCommand(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRepeated=%t", isRepeated), func(t *testing.T) {
			t.Parallel()
			service := startArchivedService(t, 0)
			member := service.members[0]
			service.commitArchived("a=1")
			service.waitUntilArchived()
			isUploading, released := make(chan struct{}, 1), make(chan struct{})
			member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
				if request.IsWrite() && strings.Contains(request.Key, "/log/") {
					select {
					case isUploading <- struct{}{}:
					default:
					}
					<-released
				}
				return fault
			})
			proposal := member.Service.ProposeArchived([]byte("a=refused"), nil)
			<-isUploading
			at := markTime()
			_, err := proposal.Wait(t.Context())
			if close(released); err == nil {
				t.Fatal("the command was applied without the archive")
			}
			service.waitUntilArchived()
			stopMembers(t, member.listInstance)
			if isRepeated { // The first result never starts.
				member.loseDisk()
				_, err = service.restoreArchive(member, at)
				requireNoError(t, err)
				at = time.Time{}
			}
			member.loseDisk()
			report, err := service.restoreArchive(member, at)
			requireNoError(t, err)
			if !report.IsPointInTime || report.EarlierRestoreAt.IsZero() == isRepeated {
				t.Errorf("the report is %+v", report)
			}
			service.start(member)
			requireList(t, member.listInstance, "a", "1")
		})
	}
}

// measureRaftLog returns the size of the files of a member's Raft log, also while a restore creates it.
func measureRaftLog(disk vfs.FS) (sizeBytes int64) {
	for _, directory := range []string{"/data/replica/raft", "/data/replica.tmp/raft"} {
		names, _ := disk.List(directory) // It may be absent.
		for _, name := range names {
			if info, err := disk.Stat(disk.PathJoin(directory, name)); err == nil {
				sizeBytes += info.Size()
			}
		}
	}
	return sizeBytes
}

func TestRestoreKeepsNoMoreOfTheLogThanAMember(t *testing.T) {
	const maxReplayBytes, commandBytes, commandCount = 256 << 10, 32 << 10, 200
	for _, isByOperator := range []bool{false, true} {
		t.Run(fmt.Sprintf("isByOperator=%t", isByOperator), func(t *testing.T) {
			t.Parallel()
			service := newArchivedService(t, 0)
			service.configure = func(config *replication.Config) { config.MaxReplayBytes = maxReplayBytes }
			service.start(service.members...)
			member := service.members[0]
			for index := range commandCount {
				service.commitArchived(fmt.Sprintf("key%d=%s", index, strings.Repeat("x", commandBytes)))
				service.commit("a=.")
			}
			service.waitUntilArchived()
			stopMembers(t, member.listInstance)
			member.loseDisk()
			var maxBytes atomic.Int64
			member.store.SetFaultFunc(func(request objectstoretest.Request) (fault objectstoretest.Fault) {
				if request.IsWrite() { // The restore takes the service over after its download.
					maxBytes.Store(max(maxBytes.Load(), measureRaftLog(member.disk)))
				}
				return fault
			})
			if isByOperator {
				_, err := replication.RestoreArchive(t.Context(), member.disk, member.Config.DataDir, "test", service.openLog(member.Config.Archive), time.Time{},
					replication.WithStateMachine(replication.Config{MaxReplayBytes: maxReplayBytes}, new(listService)))
				requireNoError(t, err)
			}
			service.start(member)
			requireList(t, member.listInstance, "a", strings.Repeat(".", commandCount))
			requireList(t, member.listInstance, "key0", strings.Repeat("x", commandBytes))
			if maxBytes.Load() > commandCount*commandBytes/3 {
				t.Errorf("the restore of %d bytes had a Raft log of %d bytes", commandCount*commandBytes, maxBytes.Load())
			}
		})
	}
}
