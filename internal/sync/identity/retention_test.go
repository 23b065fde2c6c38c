package identity_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestPartitionStoresEverySlotWhileItsRelayIsDown(t *testing.T) {
	t.Parallel()
	const entryCount = 2500 // The catch-up after the first page is filtered.
	directory := identitytest.Start(t)
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, KeepsLog: true})
	if err := relay.Stop(); err != nil {
		t.Fatal(err)
	}
	identitytest.CreatePopulation(t, directory.URL, firstHost, entryCount)
	partition := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, RelayURLs: []string{relay.URL}, Slots: ids.SlotRange{First: 1, Last: 1}})
	daemontest.WaitUntil(t, "the partition has the entries of every slot", func() error {
		if count, err := partition.Service.CountRetainedEntries(); count != entryCount {
			return fmt.Errorf("it has %d, error %v", count, err)
		}
		return nil
	})
}

// unreadResponse blocks its handler in Write until ctx ends.
type unreadResponse struct {
	*httptest.ResponseRecorder
	ctx     context.Context
	blocked chan<- struct{}
}

func (w unreadResponse) Write([]byte) (int, error) {
	w.blocked <- struct{}{}
	<-w.ctx.Done()
	return 0, w.ctx.Err()
}

func TestUnreadPagesOfACopyExcludeNoReader(t *testing.T) {
	t.Parallel()
	const clientCount = 10
	directory := identitytest.Start(t)
	directory.CreateAccount("alice.test", firstHost)
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, KeepsLog: true})
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	blocked := make(chan struct{}, clientCount)
	for range clientCount {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, plc.CopyPathPrefix+"/export?after=0", nil)
		handlers.Go(func() { relay.Node.Router.ServeHTTP(unreadResponse{httptest.NewRecorder(), ctx, blocked}, request) })
		<-blocked
	}
	if ctx.Err() != nil {
		t.Fatal("a reader waited for the clients that do not read")
	}
}

func TestCopyIsDurableWhenItsBarrierPasses(t *testing.T) {
	t.Parallel()
	directory, disk := identitytest.Start(t), vfs.NewCrashableMem()
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, KeepsLog: true}, func(config *daemon.Config) { config.FS = disk })
	directory.CreateAccount("alice.test", firstHost)
	waitForBarrier(t, relay.Service)
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	if err := errors.Join(directory.Stop(), relay.Stop()); err != nil {
		t.Fatal(err)
	}
	relay.Config.FS = crashed
	relay.Start()
	if seq := relay.Service.Seq(); seq != 1 {
		t.Fatalf("Seq() = %d after a power loss, expected 1", seq)
	}
}
