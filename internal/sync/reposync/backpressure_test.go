package reposync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

func TestSourceIsReadOnlyAsFastAsItIsVerified(t *testing.T) {
	const maxFramesPerRead = 256
	n, account := startWithAccount(t, asRelay, withoutAudit)
	e := n.engine()
	n.sink.update(func() { // No verifier can load a head meanwhile.
		for number := range 2 * (e.ingest.GetPacingLimit() + maxFramesPerRead) {
			n.publish(&firehose.Identity{DID: formatTestDID(number), Time: time.Now()})
		}
		n.publish(account.commit(newPost()))
		n.waitUntil("the reader waits, and the delay counts as this node's", func() (err error) {
			e.env.WithLock(func() {
				src := e.peers.Sources[account.host.url]
				status := e.ingest.GetQueueStatus(src)
				queuedCount := status.UnverifiedCount
				if limit := e.ingest.GetPacingLimit() + maxFramesPerRead; queuedCount > limit {
					t.Errorf("%d inputs wait for a verifier, expected at most %d", queuedCount, limit)
				}
				if !status.IsPaused || time.Since(src.DelayedAt) > peer.LagWindow {
					err = fmt.Errorf("%d inputs are queued, isPaused = %t, delayedAt = %s", queuedCount, status.IsPaused, src.DelayedAt)
				}
			})
			return err
		})
	})
	n.waitUntilSynchronized(account)
}

// formatTestDID returns a valid did:plc that differs for each number.
func formatTestDID(number int) ids.DID {
	digits := fmt.Appendf(nil, "%024d", number)
	for index := range digits {
		digits[index] += 'a' - '0'
	}
	return ids.DID("did:plc:" + string(digits))
}
