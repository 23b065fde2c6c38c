package replication_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// newServiceWithoutTimedUploads returns a standalone service that uploads only on request, and whose archive requests
// do not time out.
func newServiceWithoutTimedUploads(t *testing.T) *archivedService {
	service := newArchivedService(t, 0)
	service.configure = func(config *replication.Config) { config.Archive.PollInterval = time.Hour }
	return service
}

func TestCommitThatIsAcknowledgedAfterRaftStopsIsArchived(t *testing.T) {
	for _, cause := range []string{"shutdown", "replacement"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			service := newServiceWithoutTimedUploads(t)
			member, open := service.members[0], service.members[0].Open
			var isArmed atomic.Bool
			applying := make(chan struct{})
			member.Open = func(node *daemon.Node) (*listService, error) {
				opened, err := open(node)
				opened.beforeApply = func() {
					if isArmed.Swap(false) {
						for close(applying); opened.IsLeader(); {
							time.Sleep(time.Millisecond)
						}
					}
				}
				return opened, err
			}
			service.start(member)
			service.commit("a=1")
			service.waitUntilArchived()
			isArmed.Store(true)
			proposal := member.Service.Propose([]byte("a=2"), nil)
			if <-applying; cause == "shutdown" {
				stopMembers(t, member.listInstance)
			} else {
				member.Service.Supersede(logarchive.ErrSuperseded)
				requireExit(t, member.listInstance, "has been replaced")
			}
			_, err := proposal.Wait(t.Context())
			requireNoError(t, err)
			service.requireRestorable("a", "12")
		})
	}
}

func TestFinalUploadContinuesAfterTheSegmentsThatRetentionHasDeleted(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 0)
	service.configure = func(config *replication.Config) { config.Archive.Retention = time.Second }
	member := service.members[0]
	store := &lateWriteStore{Store: member.store, writeStarted: make(chan struct{}), dropsWrite: true}
	member.Config.Archive = archivetest.OpenLocation(store)
	service.start(member)
	service.commitArchived("a=1")
	service.waitUntilArchived()
	daemontest.WaitUntil(t, "retention has deleted every segment", func() error {
		if segments := service.listObjects("/log/"); len(segments) > 0 {
			return fmt.Errorf("the segments are %v", segments)
		}
		return nil
	})
	store.isArmed.Store(true)
	service.commit("a=2")
	<-store.writeStarted
	stopMembers(t, member.listInstance)
	service.requireRestorable("a", "12")
}

// lateWriteStore executes a canceled write of a segment just before the next one, as a remote store can.
type lateWriteStore struct {
	objectstore.Store
	dropsWrite   bool // The canceled write never takes effect.
	isArmed      atomic.Bool
	writeStarted chan struct{}
	pendingWrite atomic.Pointer[func() error]
}

func (s *lateWriteStore) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	if !strings.Contains(key, "/log/") {
		return s.Store.Swap(ctx, key, expected, data)
	}
	if s.isArmed.Swap(false) {
		data := bytes.Clone(data) // The caller reuses its buffer.
		s.pendingWrite.Store(new(func() error { return s.Store.Swap(context.WithoutCancel(ctx), key, expected, data) }))
		close(s.writeStarted)
		<-ctx.Done()
		return ctx.Err()
	}
	if write := s.pendingWrite.Swap(nil); write != nil && !s.dropsWrite {
		if err := (*write)(); err != nil {
			return err
		}
	}
	return s.Store.Swap(ctx, key, expected, data)
}

func TestFinalUploadContinuesAfterTheSegmentOfACanceledRequest(t *testing.T) {
	t.Parallel()
	service := newServiceWithoutTimedUploads(t)
	member := service.members[0]
	store := &lateWriteStore{Store: member.store, writeStarted: make(chan struct{})}
	member.Config.Archive = archivetest.OpenLocation(store)
	service.start(member)
	service.waitUntilArchived()
	store.isArmed.Store(true)
	service.commit("a=1")
	go member.Service.WaitUntilArchived(t.Context()) // It requests the upload.
	<-store.writeStarted
	service.commit("a=2")
	stopMembers(t, member.listInstance)
	service.requireRestorable("a", "12")
}
