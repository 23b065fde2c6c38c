package reposync

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/repo"
	"mumble.social/mumble/internal/repo/repotest"
)

func TestSheddingStartsOnlyAfterRepeatedWaitsOfACurrentSource(t *testing.T) {
	const short = maxBlockedTime / 10
	for name, test := range map[string]struct {
		waitCount      int
		wait, gap, lag time.Duration
		expected       bool
	}{
		"at the limit":    {10, short, time.Millisecond, 0, true},
		"below the limit": {9, short, time.Millisecond, 0, false},
		"with breaks":     {20, short, maxBlockedTime + 1, 0, false},
		"one long stall":  {1, 5 * time.Second, 0, 0, false},
		"in a backlog":    {20, short, time.Millisecond, maxSheddingLag, false},
	} {
		now, src := time.Unix(1_800_000_000, 0), &source{}
		src.health.currentAt = now.Add(-test.lag)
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
	n, spammer := startWithAccount(t, withoutAudit)
	user := n.createAccount(n.hosts[0])
	e, relay := n.engine(), n.relays[0]
	e.withLock(func() { e.sources[relay.url].shedding.until = time.Now().Add(time.Hour) })
	resume := n.pauseSink()
	padding := strings.Repeat("x", repo.MaxRecordSize-1000)
	for i := range 3 * maxSourceBytes / 2 / repo.MaxRecordSize {
		relay.publish(spammer.commit(repotest.Put("app.bsky.feed.post/large", map[string]any{"text": padding, "number": i})))
	}
	relay.publish(user.log[0])
	n.waitUntil("the live commit is verified while the sink takes nothing", func() (err error) {
		e.withLock(func() {
			if head := e.peekHead(user.DID); head == nil || !head.Exists() {
				err = fmt.Errorf("head = %+v with inputBytes = %d", head, e.inputBytes)
			}
		})
		return err
	})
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
