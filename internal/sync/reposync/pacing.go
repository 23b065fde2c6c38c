package reposync

import (
	"context"
	"time"
)

// While the verifiers are the bottleneck, a source is read only as fast as they take its inputs. A frame that
// waited in a long queue would have left the processor's caches, with its entry and its head, by the time that it
// is verified and stored. Inputs that wait for a barrier or for the sink do not count, so a distant directory or
// a slow disk does not reduce throughput. See journal/relay-cost-per-commit.md.

// minPacedTimeUnderLoad is how much of a tickInterval a source must wait for the verifiers to show that this
// node is overloaded. A source cannot reach it by sending a normal rate in bursts.
const minPacedTimeUnderLoad = tickInterval / 4

// pacingState says how long a source's reader waits for the verifiers. Engine.mu guards it, except for wake.
type pacingState struct {
	wake       signal
	pausedAt   time.Time     // Zero unless the reader waits. A sample moves it forward.
	pausedTime time.Duration // Since the last sample, until pausedAt.
}

func (p *pacingState) isPaused() bool { return !p.pausedAt.IsZero() }

// sample returns how long the reader has waited since the last call.
func (p *pacingState) sample(now time.Time) time.Duration {
	pausedTime := p.pausedTime
	if p.pausedTime = 0; p.isPaused() {
		pausedTime, p.pausedAt = pausedTime+now.Sub(p.pausedAt), now
	}
	return pausedTime
}

// getPacingLimit returns the number of live inputs that one source may have waiting for a verifier: one batch for
// each verifier, twice over, because the reader resumes at half of it.
func (e *Engine) getPacingLimit() int { return 2 * e.verifierCount * maxVerifyBatchSize }

// pauseIfAhead marks the source as paused if it is above the limit. Its reader must then call waitForVerifiers.
func (e *Engine) pauseIfAhead(src *source) bool {
	if !src.pacing.isPaused() && src.lanes[liveLane].len() > e.getPacingLimit() {
		src.pacing.pausedAt = time.Now()
	}
	return src.pacing.isPaused()
}

// resumeIfDrained wakes the reader of a paused source whose queue has fallen to half of the limit.
func (e *Engine) resumeIfDrained(src *source, now time.Time) {
	if pacing := &src.pacing; pacing.isPaused() && src.lanes[liveLane].len() <= e.getPacingLimit()/2 {
		pacing.pausedTime, pacing.pausedAt = pacing.pausedTime+now.Sub(pacing.pausedAt), time.Time{}
		src.health.blockedAt = now
		pacing.wake.notify()
	}
}

// waitForVerifiers blocks until resumeIfDrained. Engine.mu is not held. A wait that ctx ends leaves its notification
// behind, which lets the next connection read one more batch of frames.
func (src *source) waitForVerifiers(ctx context.Context) error {
	select {
	case <-src.pacing.wake:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// isHeldBack reports whether this node is keeping the source's reader from reading.
func (src *source) isHeldBack() bool { return src.isBlocked || src.pacing.isPaused() }
