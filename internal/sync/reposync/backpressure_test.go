package reposync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
)

func TestSourceIsReadOnlyAsFastAsItIsVerified(t *testing.T) {
	const maxFramesPerRead = 256
	n, account := startWithAccount(t, asRelay, withoutAudit)
	e := n.engine()
	n.sink.update(func() { // No verifier can load a head meanwhile.
		for number := range 2 * (e.ingestion.getPacingLimit() + maxFramesPerRead) {
			n.publish(&firehose.Identity{DID: formatTestDID(number), Time: time.Now()})
		}
		n.publish(account.commit(newPost()))
		n.waitUntil("the reader waits, and the delay counts as this node's", func() (err error) {
			e.withLock(func() {
				src := e.ingestion.sources[account.host.url]
				queuedCount := src.unverified.Len()
				if limit := e.ingestion.getPacingLimit() + maxFramesPerRead; queuedCount > limit {
					t.Errorf("%d inputs wait for a verifier, expected at most %d", queuedCount, limit)
				}
				if !src.isPaused || time.Since(src.delayedAt) > lagWindow {
					err = fmt.Errorf("%d inputs are queued, isPaused = %t, delayedAt = %s", queuedCount, src.isPaused, src.delayedAt)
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
