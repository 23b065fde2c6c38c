package reposync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
)

// waitForHeadsOnlyRelay writes until one relay is read as heads only, and returns both.
func (n *testNetwork) waitForHeadsOnlyRelay(account *testAccount) (full, headsOnly *mockRelay) {
	n.t.Helper()
	n.waitUntil("one relay is read as heads only", func() (err error) {
		for range 2 * minComparedCommits {
			n.publish(account.commit(newPost()))
		}
		n.waitUntilSynchronized(account)
		e := n.engine()
		e.withLock(func() {
			for i, relay := range n.relays {
				if mode := &e.sources[relay.url].mode; mode.isHeadsOnly && mode.acceptsHeads {
					headsOnly, full = relay, n.relays[1-i]
					return
				}
			}
			err = fmt.Errorf("both relays are read in full")
		})
		return err
	})
	return full, headsOnly
}

func TestHeadsOnlyRelayTakesOverWithoutAGap(t *testing.T) {
	faults := map[string]func(full *mockRelay, event *firehose.Commit){
		"withholds": func(*mockRelay, *firehose.Commit) {},
		"corrupts":  func(full *mockRelay, event *firehose.Commit) { full.publish(corrupt(event)) },
		"is down":   func(full *mockRelay, _ *firehose.Commit) { full.setDown(true) },
	}
	for name, injectFault := range faults {
		t.Run("the full relay "+name, func(t *testing.T) {
			n, account := startWithAccount(t, withoutAudit, func(n *testNetwork) {
				n.config.HeadsOnlyAfter = 100 * time.Millisecond
				n.relays[0].hasExtensions, n.relays[1].hasExtensions = true, true
			})
			account.host.setDown(true) // Only a relay can supply the commits.
			full, headsOnly := n.waitForHeadsOnlyRelay(account)
			var events []*firehose.Commit
			for range 5 {
				event := account.commit(newPost())
				events = append(events, event)
				injectFault(full, event)
				headsOnly.publish(event)
			}
			n.waitUntilSynchronized(account)
			n.expectAppliedInOrder(events...)
			n.waitUntilIdle()
		})
	}
}
