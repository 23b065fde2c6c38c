package reposync

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

func withAnnouncements(n *testNetwork) {
	for _, relay := range n.relays {
		relay.hasExtensions, relay.announces = true, true
	}
}

func TestFailedGetFramesIsRepeated(t *testing.T) {
	n, account := startWithAccount(t, withAnnouncements, withoutAudit)
	var requestCount atomic.Int64
	n.relays[0].update(func() {
		n.relays[0].alterFetched = func(frame []byte) []byte {
			if requestCount.Add(1) <= 2 {
				xrpc.AbortResponse()
			}
			return frame
		}
	})
	n.relays[0].publish(account.commit(newPosts(2 * stream.MaxLiveOps)...))
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 0, 0)
}

func TestSilentRelayLeavesItsFramesToTheOther(t *testing.T) {
	n, account := startWithAccount(t, withAnnouncements, withoutAudit)
	requested, release := make(chan struct{}, 100), make(chan struct{})
	defer close(release)
	n.relays[0].update(func() {
		n.relays[0].alterFetched = func(frame []byte) []byte {
			requested <- struct{}{}
			<-release
			return frame
		}
	})
	event := account.commit(newPosts(2 * stream.MaxLiveOps)...)
	n.relays[0].publish(event)
	<-requested
	n.relays[1].publish(event)
	n.waitUntilSynchronized(account)
	if count := readCounter(n.engine().env.Metrics.Rejections.WithLabelValues(verify.ReasonUnservedFrame)); count > 0 {
		t.Errorf("%d requests ran into their timeout, expected none", count)
	}
}

func TestAnnouncedForgeriesCannotPostponeARepair(t *testing.T) {
	n, account := startWithAccount(t, withAnnouncements)
	n.relays[0].update(func() {
		n.relays[0].alterFetched = func(frame []byte) []byte {
			select {
			case <-time.After(500 * time.Millisecond):
			case <-t.Context().Done():
			}
			return frame
		}
	})
	forger := account.clone()
	forger.Key = n.directory.NewKey()
	const forgeryCount = 150 // Serving them takes 75 s, in requests that do not time out.
	for number := range forgeryCount {
		n.relays[0].publish(forger.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("x", 300<<10), "number": number})))
	}
	n.waitUntil("the forgeries are deferred", func() error {
		if readCounter(n.engine().env.Metrics.DeferredCommits) < forgeryCount {
			return errors.New("some have not arrived")
		}
		return nil
	})
	account.commit(newPost())
	n.waitUntilSynchronized(account)
}

func TestPauseOfTheViewDoesNotCountAsADelayOfItsRelay(t *testing.T) {
	n, account := startWithAccount(t, withAnnouncements, withoutAudit)
	requested, release := make(chan struct{}, 100), make(chan struct{})
	n.relays[0].update(func() {
		n.relays[0].alterFetched = func(frame []byte) []byte {
			requested <- struct{}{}
			<-release
			return frame
		}
	})
	const commitCount = 4 // They exceed one request.
	for number := range commitCount {
		n.relays[0].publish(account.commit(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": strings.Repeat("x", 900<<10), "number": number})))
	}
	<-requested
	n.waitUntil("the commits are deferred", func() error {
		if readCounter(n.engine().env.Metrics.DeferredCommits) < commitCount {
			return errors.New("some have not arrived")
		}
		return nil
	})
	n.engine().env.WithLock(func() {
		close(release)
		time.Sleep(n.engine().env.Timing.FrameFetchTimeout + 4*time.Second)
	})
	n.waitUntilSynchronized(account)
	n.expectFetches(account, 0, 0)
}
