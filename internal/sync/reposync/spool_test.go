package reposync

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/scheduler"
)

func withMinimumBuffer(n *testNetwork) { n.bufferBytes = daemon.MinBufferBytes }

func TestBacklogBeyondTheMemoryBudgetDelaysOnlyItsAccount(t *testing.T) {
	for name, role := range map[string]networkOption{"relay": asRelay, "view of a standard relay": func(*testNetwork) {}} {
		t.Run(name, func(t *testing.T) {
			n, spammer := startWithAccount(t, role, withoutAudit, withMinimumBuffer)
			e, user := n.engine(), n.createAccount(n.hosts[0])
			n.publish(user.log[0])
			n.waitUntilSynchronized(user)
			resume := n.pauseSink()
			n.fillPausedSink(spammer)
			n.getStream(0).publish(append(spammer.commitLargeRecords(daemon.MinBufferBytes/2), user.commit(newPost()))...)
			n.waitUntilDelivered(user)
			files, err := os.ReadDir(n.node.Config.DataDir)
			for _, file := range files {
				if strings.HasPrefix(file.Name(), "deferred-") {
					t.Errorf("the data directory has the file %s, which a crash would leave", file.Name())
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			resume()
			n.waitUntilSynchronized(user, spammer)
			n.expectFetches(spammer, 0, 0)
			if n.sink.storesRecords {
				n.expectAppliedInOrder(spammer.log[1:]...)
			}
			n.waitUntil("the memory and the files are released", func() error {
				if e.memory.Used()+e.spool.space.Used() > 0 {
					return fmt.Errorf("%d bytes of memory and %d of files are used", e.memory.Used(), e.spool.space.Used())
				}
				return nil
			})
		})
	}
}

func TestSpooledCopiesOfTwoRelaysAreAppliedOnceAndSurviveARestart(t *testing.T) {
	n, spammer := startWithAccount(t, withoutAudit, withMinimumBuffer)
	user := n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	n.waitUntilConsumed()
	spammer.host.setDown(true) // Only the streams can supply the commits.
	resume := n.pauseSink()
	n.fillPausedSink(spammer)
	n.publish(append(spammer.commitLargeRecords(daemon.MinBufferBytes/4), user.commit(newPost()))...)
	n.waitUntilDelivered(user)
	if n.engine().spool.space.Used() == 0 {
		t.Error("no frame is in the spool")
	}
	n.stop()
	resume()
	n.start()
	n.waitUntilSynchronized(user, spammer)
	n.expectAppliedInOrder(spammer.log[1:]...)
	n.waitUntil("the files are released", func() error {
		if usedBytes := n.engine().spool.space.Used(); usedBytes > 0 {
			return fmt.Errorf("%d bytes of files are used", usedBytes)
		}
		return nil
	})
}

type slowCreateFilesystem struct{ vfs.FS }

func (f slowCreateFilesystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	time.Sleep(100 * time.Millisecond)
	return f.FS.Create(name, category)
}

// Each file counts with its whole capacity.
func TestConcurrentWritersShareOneSpoolFile(t *testing.T) {
	s, src := newSpool(&core{}, &daemon.Node{FS: slowCreateFilesystem{vfs.NewMem()}, Memory: scheduler.NewBudget(daemon.MinBufferBytes)}), &source{}
	var writers sync.WaitGroup
	for range maxCopyRequests {
		writers.Go(func() { s.writeFrame(src, []byte("frame")) })
	}
	if writers.Wait(); len(s.files) != 1 {
		t.Errorf("the spool has %d files, expected 1", len(s.files))
	}
}
