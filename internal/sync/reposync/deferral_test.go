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
)

// commitLargeRecords returns commits whose frames have about byteCount bytes together.
func (r *hostedRepo) commitLargeRecords(byteCount int) (events []firehose.Event) {
	padding := strings.Repeat("x", repo.MaxRecordSize-1000)
	for i := range byteCount / repo.MaxRecordSize {
		events = append(events, r.commit(repotest.Put("app.bsky.feed.post/large", map[string]any{"text": padding, "number": i})))
	}
	return events
}

// keepCommitsRecent sets the account's clock ahead, so that its commits count as live however slowly the test runs.
func (r *hostedRepo) keepCommitsRecent() {
	r.update(func() { r.Now = func() time.Time { return time.Now().Add(maxClockSkew / 2) } })
}

// getSpooledBacklogBytes returns more than a paused sink, its queue, the verifiers and a source's resident frames take.
func getSpooledBacklogBytes() int {
	return 2*maxBulkWeightInSink*bytesPerWeight + (runtime.GOMAXPROCS(0)+8)*repo.MaxRecordSize + maxResidentBytes
}

func TestDeferredCommitsLetLiveOnesPassAndAreNotFetched(t *testing.T) {
	n, spammer := startWithAccount(t, withMaxStreamLag(time.Hour), func(n *testNetwork) { n.config.AuditGrace = time.Hour })
	e, user := n.engine(), n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	n.waitUntilSynchronized(user)
	user.keepCommitsRecent()
	resume := n.pauseSink()
	n.publish(spammer.commitLargeRecords(getSpooledBacklogBytes())...)
	n.publish(spammer.commit(newPost()), user.commit(newPost()))
	n.waitUntilDelivered(user)
	if size := e.deferral.spool.Size(); size == 0 {
		t.Error("the spool is empty, expected it to hold the frames beyond maxResidentBytes")
	}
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

func TestDeferredCommitsSurviveARestartAndAFullSpool(t *testing.T) {
	n, spammer := startWithAccount(t, withoutAudit, func(n *testNetwork) { n.hasFullSpool = true })
	user := n.createAccount(n.hosts[0])
	n.publish(user.log[0])
	n.waitUntilConsumed()
	user.keepCommitsRecent()
	spammer.host.setDown(true) // Only the streams can supply the commits.
	resume := n.pauseSink()
	n.relays[0].publish(append(spammer.commitLargeRecords(getSpooledBacklogBytes()), user.commit(newPost()))...)
	n.waitUntilDelivered(user)
	n.stop()
	resume()
	n.start()
	n.waitUntilSynchronized(user, spammer)
	n.expectAppliedInOrder(spammer.log[1:]...)
}

func TestAccountBeyondItsShareOfTheBacklogIsRepaired(t *testing.T) {
	n, spammer := startWithAccount(t, func(n *testNetwork) { n.config.SpoolBytes = accountBacklogDivisor * repo.MaxRecordSize })
	spammer.host.setDown(true)
	resume := n.pauseSink()
	n.relays[0].publish(spammer.commitLargeRecords(getSpooledBacklogBytes() - maxResidentBytes)...)
	n.waitForRejections(reasonAccountBacklog, 1)
	spammer.host.setDown(false)
	resume()
	n.waitUntilSynchronized(spammer)
	n.waitUntilIdle()
}

func TestOldCommitBecomesLiveAfterWaiting(t *testing.T) {
	arrivedAt := time.Now()
	for sizeBytes, expected := range map[int]bool{maxLiveFrameBytes: true, maxLiveFrameBytes + 1: false} {
		var pending deferredQueue
		pending.frames.push(deferredFrame{sizeBytes: sizeBytes, isOld: true, receipt: receipt{span: &cursorSpan{openedAt: arrivedAt}}})
		if before, after := pending.isLive(arrivedAt), pending.isLive(arrivedAt.Add(1)); before || after != expected {
			t.Errorf("sizeBytes=%d: isLive() = %t, then %t, expected false, then %t", sizeBytes, before, after, expected)
		}
	}
}

func TestOnlyCopiesThatDifferInTheirSequenceNumberShareAHash(t *testing.T) {
	commit := repotest.NewNamed("author").Apply(newPost())
	hash := func(event *firehose.Commit, seq int64) uint64 {
		event.Seq = seq
		return (&peekedEvent{summary: firehose.Summary{Seq: seq}, frame: event.Append(nil)}).hashContent()
	}
	if first, second, corrupted := hash(commit, 1), hash(commit, 1<<40), hash(corrupt(commit), 1); first != second || first == corrupted {
		t.Errorf("hashes = %x, %x and %x, expected only the first two to be equal", first, second, corrupted)
	}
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
	n.engine().withLock(func() {
		if claimedBytes := int(n.engine().memory.Used()); claimedBytes == 0 || claimedBytes > frameBytes/2 {
			t.Errorf("inputBytes = %d for queued commits with %d bytes of blocks, expected between 1 and half of that", claimedBytes, frameBytes)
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
	for batchCount := 0; batchCount < maxBatchesInFlight; {
		n.publish(account.commit(newPost()))
		n.waitUntilDelivered(account)
		n.engine().withLock(func() { batchCount = n.engine().output.batchesInFlight })
	}
}

// waitUntilDelivered waits until the engine has verified the account's last commit, whether or not the sink has it.
func (n *testNetwork) waitUntilDelivered(account *testAccount) {
	e, rev := n.engine(), account.log[len(account.log)-1].Rev
	n.waitUntil("the last commit is delivered", func() (err error) {
		e.withLock(func() {
			if head := e.peekHead(account.DID); head == nil || head.Rev != rev {
				err = fmt.Errorf("head = %+v with inputBytes = %d, expected rev=%s", head, e.memory.Used(), rev)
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
	if result := n.engine().checkFrame(creation.Append(nil), time.Now()); result.commit.frame == nil {
		t.Error("a commit with records is detached from the frame that holds them")
	}
	frame, copied := deletion.Append(nil), deletion.Append(nil)
	actual, expected := n.engine().checkFrame(frame, time.Now()), n.engine().checkFrame(copied, time.Now())
	clear(frame)
	if actual.commit.frame != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("verification = %+v after its frame of %d bytes was overwritten, expected %+v", actual, len(frame), expected)
	}
}
