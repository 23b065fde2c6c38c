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
		for number := range 2 * (e.getPacingLimit() + maxFramesPerRead) {
			n.publish(&firehose.Identity{DID: formatTestDID(number), Time: time.Now()})
		}
		n.publish(account.commit(newPost()))
		n.waitUntil("the reader waits, and the delay counts as this node's", func() (err error) {
			e.withLock(func() {
				src := e.sources[account.host.url]
				queuedCount := src.lanes[liveLane].len()
				if limit := e.getPacingLimit() + maxFramesPerRead; queuedCount > limit {
					t.Errorf("%d inputs wait for a verifier, expected at most %d", queuedCount, limit)
				}
				if !src.pacing.isPaused() || !src.backlog.isActive(time.Now()) {
					err = fmt.Errorf("%d inputs are queued, pacing = %+v, backlog ends at %s", queuedCount, src.pacing, src.backlog.until)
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

func TestPacingSampleCountsEachWaitOnce(t *testing.T) {
	e, src, start := &Engine{verifierCount: 1}, &source{pacing: pacingState{wake: newSignal()}}, time.Now()
	src.pacing.pausedAt = start
	first := src.pacing.sample(start.Add(3 * time.Second))
	e.resumeIfDrained(src, start.Add(5*time.Second))
	second, third := src.pacing.sample(start.Add(6*time.Second)), src.pacing.sample(start.Add(7*time.Second))
	if first != 3*time.Second || second != 2*time.Second || third != 0 {
		t.Errorf("a wait of 5 s gave the samples %s, %s and %s, expected 3s, 2s and 0s", first, second, third)
	}
}
