package reposync

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func TestSheddingStartsOnlyAfterRepeatedWaits(t *testing.T) {
	const short = maxBlockedTime / 10
	for name, test := range map[string]struct {
		waitCount int
		wait, gap time.Duration
		expected  bool
	}{
		"at the limit":    {10, short, time.Millisecond, true},
		"below the limit": {9, short, time.Millisecond, false},
		"with breaks":     {20, short, maxBlockedTime + 1, false},
		"one long stall":  {1, 5 * time.Second, 0, false},
	} {
		now, src := time.Unix(1_800_000_000, 0), &source{}
		for range test.waitCount {
			start := now.Add(test.gap)
			now = start.Add(test.wait)
			src.noteBlocked(start, now)
		}
		if actual := now.Before(src.shedding.until); actual != test.expected {
			t.Errorf("%s: shedding = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestShedCommitsLetLiveOnesPassAndAreRepaired(t *testing.T) {
	for name, causeShedding := range map[string]func(*Engine, *source){
		"after waits":         func(_ *Engine, src *source) { src.shedding.until = time.Now().Add(time.Hour) },
		"with a small window": func(e *Engine, _ *source) { e.output.window.reduction = maxBulkWeightInSink - minBulkWindow },
	} {
		t.Run(name, func(t *testing.T) { checkShedding(t, causeShedding) })
	}
}

func checkShedding(t *testing.T, causeShedding func(*Engine, *source)) {
	n, spammer := startWithAccount(t, withoutAudit)
	user := n.createAccount(n.hosts[0])
	e, relay := n.engine(), n.relays[0]
	resume := n.pauseSink()
	e.withLock(func() { causeShedding(e, e.sources[relay.url]) })
	padding := strings.Repeat("x", repo.MaxRecordSize-1000)
	for i := range 3 * maxSourceBytes / 2 / repo.MaxRecordSize {
		relay.publish(spammer.commit(repotest.Put("app.bsky.feed.post/large", map[string]any{"text": padding, "number": i})))
	}
	relay.publish(user.log[0])
	n.waitUntilDelivered(user)
	resume()
	n.waitUntilSynchronized(user, spammer)
	n.waitUntilIdle()
	n.expectAppliedInOrder(spammer.log[1:]...)
	if count := readCounter(e.metrics.shedCommits); count == 0 {
		t.Error("no commit was shed")
	}
	if status, _ := e.GetSource(relay.url); status.Demoted {
		t.Errorf("source = %+v, expected it not to be blamed for shed commits", status)
	}
}

func TestVerifiedDeletesReleaseTheirFramesFromTheBudget(t *testing.T) {
	const commitCount, deletesPerCommit, stride = 8, 100, 10
	n, spammer := startWithAccount(t, withoutAudit)
	posts := newPosts(deletesPerCommit * stride)
	for writes := range slices.Chunk(posts, firehose.MaxOps) {
		n.publish(spammer.commit(writes...))
	}
	n.waitUntilSynchronized(spammer)
	n.waitUntilIdle()
	resume := n.pauseSink()
	for range maxBatchesInFlight { // These take the capacity of the sink, so the deletes stay in the output queue.
		n.publish(spammer.commit(newPost()))
		n.waitUntilDelivered(spammer)
	}
	frameBytes := 0
	for offset := range commitCount {
		var deletes []repo.Write
		for index := offset; index < len(posts); index += stride {
			deletes = append(deletes, repotest.Delete(posts[index].Path))
		}
		event := spammer.commit(deletes...)
		frameBytes += len(event.Blocks)
		n.publish(event)
	}
	n.waitUntilDelivered(spammer)
	n.engine().withLock(func() {
		if claimedBytes := n.engine().inputBytes; claimedBytes == 0 || claimedBytes > frameBytes/2 {
			t.Errorf("inputBytes = %d for queued commits with %d bytes of blocks, expected between 1 and half of that", claimedBytes, frameBytes)
		}
	})
	resume()
	n.waitUntilSynchronized(spammer)
	n.waitUntilIdle()
	n.expectAppliedInOrder(spammer.log[1:]...)
	n.expectFetches(spammer, 0, 0)
}

// waitUntilDelivered waits until the engine has verified the account's last commit, whether or not the sink has it.
func (n *testNetwork) waitUntilDelivered(account *testAccount) {
	e, rev := n.engine(), account.log[len(account.log)-1].Rev
	n.waitUntil("the last commit is delivered", func() (err error) {
		e.withLock(func() {
			if head := e.peekHead(account.DID); head == nil || head.Rev != rev {
				err = fmt.Errorf("head = %+v with inputBytes = %d, expected rev=%s", head, e.inputBytes, rev)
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

func TestOnlyAViewWithReadersSheds(t *testing.T) {
	for name, test := range map[string]struct {
		recordSink RecordSink
		bulkFactor int
		expected   bool
	}{
		"view with readers":    {memoryRecordSink{}, 1, true},
		"view without readers": {memoryRecordSink{}, unreadBulkFactor, false},
		"relay":                {nil, 1, false},
	} {
		e, now := &Engine{recordSink: test.recordSink, output: outputQueues{bulkFactor: test.bulkFactor}}, time.Now()
		src := &source{health: sourceHealth{lag: time.Minute}, shedding: sheddingState{bulkBytes: maxSourceBytes}}
		for range 4 {
			src.noteBlocked(now, now.Add(maxBlockedTime))
			now = now.Add(maxBlockedTime)
		}
		if actual := e.shouldShed(src, &repoEntry{}, now); actual != test.expected {
			t.Errorf("%s: shouldShed() = %t for a blocked source that is a minute late, expected %t", name, actual, test.expected)
		}
	}
}
