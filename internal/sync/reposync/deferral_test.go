package reposync

import (
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/sync/reposync/backlog"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/verify"
)

// commitLargeRecords returns commits whose frames have about byteCount bytes together.
func (r *hostedRepo) commitLargeRecords(byteCount int) (events []firehose.Event) {
	padding := strings.Repeat("x", repo.MaxRecordSize-1000)
	for i := range byteCount / repo.MaxRecordSize {
		events = append(events, r.commit(repotest.Put("app.bsky.feed.post/large", map[string]any{"text": padding, "number": i})))
	}
	return events
}

// getDeferredBacklogBytes returns more than a paused sink, its queue and the verifiers take.
func getDeferredBacklogBytes() int {
	return 2*output.MaxBulkWeightInSink*output.BytesPerWeight + (runtime.GOMAXPROCS(0)+8)*repo.MaxRecordSize
}

func TestDeferredCommitsLetLiveOnesPassAndAreNotFetched(t *testing.T) {
	n, spammer := startWithAccount(t, withDeliveryTimeout(time.Hour), func(n *testNetwork) { n.reorderBound = time.Hour })
	e, user := n.engine(), n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	n.waitUntilSynchronized(user)
	resume := n.pauseSink()
	n.publish(spammer.commitLargeRecords(getDeferredBacklogBytes())...)
	n.publish(spammer.commit(newPost()), user.commit(newPost()))
	n.waitUntilDelivered(user)
	if status, _ := e.GetRepoStatus(spammer.DID); status.DeferredCommits == 0 {
		t.Errorf("GetRepoStatus() = %+v, expected deferred commits", status)
	}
	resume()
	n.waitUntilSynchronized(user, spammer)
	n.waitUntilIdle()
	n.expectAppliedInOrder(spammer.log[1:]...)
	n.expectFetches(spammer, 0, 0)
	n.expectNoDemotion()
}

func TestDeferredCommitsSurviveARestart(t *testing.T) {
	n, spammer := startWithAccount(t, withoutAudit)
	user := n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	n.waitUntilConsumed()
	spammer.host.setDown(true) // Only the streams can supply the commits.
	resume := n.pauseSink()
	n.relays[0].publish(append(spammer.commitLargeRecords(getDeferredBacklogBytes()), user.commit(newPost()))...)
	n.waitUntilDelivered(user)
	n.stop()
	resume()
	n.start()
	n.waitUntilSynchronized(user, spammer)
	n.expectAppliedInOrder(spammer.log[1:]...)
}

func TestAccountBeyondItsShareOfTheBacklogIsRepaired(t *testing.T) {
	const shareBytes = 24 << 20
	n, spammer := startWithAccount(t, withFullDisk, func(n *testNetwork) { n.bufferBytes = 2 * backlog.AccountBacklogDivisor * shareBytes })
	spammer.host.setDown(true)
	resume := n.pauseSink()
	n.relays[0].publish(spammer.commitLargeRecords(getDeferredBacklogBytes() + shareBytes)...)
	n.waitForRejections(verify.ReasonAccountBacklog, 1)
	spammer.host.setDown(false)
	resume()
	n.waitUntilSynchronized(spammer)
	n.waitUntilIdle()
}

func TestVerifiedDeletesReleaseTheirFramesFromTheBudget(t *testing.T) {
	const commitCount, deletesPerCommit, stride = 8, 100, 10
	n, spammer := startWithAccount(t, withoutAudit, func(n *testNetwork) { n.config.IsSinkUnread = func() bool { return true } })
	posts := newPosts(deletesPerCommit * stride)
	for writes := range slices.Chunk(posts, firehose.MaxOps) {
		n.publish(spammer.commit(writes...))
	}
	n.waitUntilSynchronized(spammer)
	n.waitUntilIdle()
	resume := n.pauseSink()
	n.fillPausedSink(spammer)
	frameBytes := 0
	for offset := range commitCount {
		var deletes []repo.Write
		for index := offset; index < len(posts); index += stride {
			deletes = append(deletes, repotest.Delete(posts[index].Path))
		}
		event := spammer.commit(deletes...)
		frameBytes += len(event.Blocks)
		n.relays[0].publish(event)
	}
	n.waitUntilDelivered(spammer)
	n.engine().env.WithLock(func() {
		if reservedBytes := int(n.engine().env.Memory.Used()); reservedBytes == 0 || reservedBytes > frameBytes/2 {
			t.Errorf("inputBytes = %d for queued commits with %d bytes of blocks, expected between 1 and half of that", reservedBytes, frameBytes)
		}
	})
	resume()
	n.waitUntilSynchronized(spammer)
	n.waitUntilIdle()
	n.expectAppliedInOrder(spammer.log[1:]...)
	n.expectFetches(spammer, 0, 0)
}

// fillPausedSink publishes small commits until the sink has all the batches that it takes, so that later output stays queued.
func (n *testNetwork) fillPausedSink(account *testAccount) {
	for batchCount := 0; batchCount < output.MaxBatchesInFlight; {
		n.publish(account.commit(newPost()))
		n.waitUntilDelivered(account)
		n.engine().env.WithLock(func() { batchCount = n.engine().output.BatchesInFlight })
	}
}

// waitUntilDelivered waits until the engine has verified the account's last commit, whether or not the sink has it.
func (n *testNetwork) waitUntilDelivered(account *testAccount) {
	e, rev := n.engine(), account.log[len(account.log)-1].Rev
	n.waitUntil("the last commit is delivered", func() (err error) {
		e.env.WithLock(func() {
			if head := e.repos.PeekHead(account.DID); head == nil || head.Rev != rev {
				err = fmt.Errorf("head = %+v with inputBytes = %d, expected rev=%s", head, e.env.Memory.Used(), rev)
			}
		})
		return err
	})
}

func TestDetachedCommitDoesNotReferToItsFrame(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit)
	posts := newPosts(firehose.MaxOps)
	var deletes []repo.Write
	for _, post := range posts[1:] {
		deletes = append(deletes, repotest.Delete(post.Path))
	}
	creation, deletion := account.commit(posts...), account.commit(deletes...)
	if result := verify.CheckFrame(creation.Append(nil), n.engine().env.Role, time.Now()); result.Commit.Frame == nil {
		t.Error("a commit with records is detached from the frame that holds them")
	}
	frame, copied := deletion.Append(nil), deletion.Append(nil)
	actual, expected := verify.CheckFrame(frame, n.engine().env.Role, time.Now()), verify.CheckFrame(copied, n.engine().env.Role, time.Now())
	clear(frame)
	if actual.Commit.Frame != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("verification = %+v after its frame of %d bytes was overwritten, expected %+v", actual, len(frame), expected)
	}
}
