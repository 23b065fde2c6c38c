package reposync

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
)

func withMinimumBuffer(n *testNetwork) { n.bufferBytes = daemon.MinBufferBytes }

// withFrozenClock keeps every commit from being late. On a slow machine, the one behind a backlog would count as a catch-up, which is bulk work.
func withFrozenClock(n *testNetwork) { n.frozenTime = time.Now() }

// A slow store also suspends the periodic barriers. The stream is equally late before and after that, so it is not catching up.
func TestLateCommitPassesABacklogWhileTheStoreIsSlow(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const streamDelay = 2 * delivery.FreshnessTarget
		s := newOverloadSimulation(t, 0)
		s.publishBulk(s.subjects[1:], 8)
		s.relay = func(events ...firehose.Event) { time.AfterFunc(streamDelay, func() { s.publish(events...) }) }
		s.write(4 * streamDelay)
		engine, user := s.engine, s.subjects[0]
		s.repeat(env.TickInterval, func() { engine.env.WithLock(func() { engine.peers.SuspendedAt = time.Now() }) })
		s.write(streamDelay)
		s.relay(user.commit(newPost()))
		s.write(streamDelay + delivery.FreshnessTarget/2)
		s.expectStored(user)
		time.Sleep(streamDelay) // The last timers expire.
	})
}

func TestBacklogBeyondTheMemoryBudgetDelaysOnlyItsAccount(t *testing.T) {
	for name, role := range map[string]networkOption{"relay": asRelay, "view of a standard relay": func(*testNetwork) {}} {
		t.Run(name, func(t *testing.T) {
			n, spammer := startWithAccount(t, role, withoutAudit, withMinimumBuffer, withFrozenClock)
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
				if e.env.Memory.Used()+e.backlog.GetSpoolBytes() > 0 {
					return fmt.Errorf("%d bytes of memory and %d of files are used", e.env.Memory.Used(), e.backlog.GetSpoolBytes())
				}
				return nil
			})
		})
	}
}

func TestSpooledCopiesOfTwoRelaysAreAppliedOnceAndSurviveARestart(t *testing.T) {
	n, spammer := startWithAccount(t, withoutAudit, withMinimumBuffer, withFrozenClock)
	user := n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	n.waitUntilConsumed()
	spammer.host.setDown(true) // Only the streams can supply the commits.
	resume := n.pauseSink()
	n.fillPausedSink(spammer)
	n.publish(append(spammer.commitLargeRecords(daemon.MinBufferBytes/4), user.commit(newPost()))...)
	n.waitUntilDelivered(user)
	if n.engine().backlog.GetSpoolBytes() == 0 {
		t.Error("no frame is in the spool")
	}
	n.stop()
	resume()
	n.start()
	n.waitUntilSynchronized(user, spammer)
	n.expectAppliedInOrder(spammer.log[1:]...)
	n.waitUntil("the files are released", func() error {
		if usedBytes := n.engine().backlog.GetSpoolBytes(); usedBytes > 0 {
			return fmt.Errorf("%d bytes of files are used", usedBytes)
		}
		return nil
	})
}
