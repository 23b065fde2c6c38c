package objectstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
)

// silenceTimeout ends one request of a store during which no byte moves.
const silenceTimeout = 30 * time.Second

// StallTimer ends a context once the requests under it have moved no byte for a timeout. The stores of this package
// restart it, so a transfer of any size and speed completes. It is safe for concurrent use.
type StallTimer struct {
	parent  *StallTimer // May be nil.
	timeout time.Duration
	timer   *activetime.Timer
	cancel  context.CancelCauseFunc

	mutex    sync.Mutex
	isPaused bool
	graceEnd time.Time // Until then, silence is expected.
}

type stallTimerKey struct{}

// WithStallTimer returns a context and its running timer, which the caller closes.
func WithStallTimer(ctx context.Context, timeout time.Duration) (context.Context, *StallTimer) {
	t := &StallTimer{parent: getStallTimer(ctx), timeout: timeout}
	ctx, t.cancel = context.WithCancelCause(ctx)
	t.timer = activetime.NewTimer(func() { t.cancel(stallError(timeout)) })
	t.Restart()
	return context.WithValue(ctx, stallTimerKey{}, t), t
}

// WithStallTimeout is WithStallTimer for a caller that only sends requests.
func WithStallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, timer := WithStallTimer(ctx, timeout)
	return ctx, timer.Close
}

type stallError time.Duration

func (e stallError) Error() string { return fmt.Sprintf("no response within %v", time.Duration(e)) }

// getStallTimer returns the innermost timer of ctx, or nil.
func getStallTimer(ctx context.Context) *StallTimer {
	timer, _ := ctx.Value(stallTimerKey{}).(*StallTimer)
	return timer
}

// Restart begins a new timeout, also after Pause.
func (t *StallTimer) Restart() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isPaused = false
	t.timer.Reset(t.timeout + max(time.Until(t.graceEnd), 0))
}

// Pause stops the timer until Restart, while the caller and not the store is waited for.
func (t *StallTimer) Pause() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isPaused = true
	t.timer.Stop()
}

// Close ends the context.
func (t *StallTimer) Close() {
	t.Pause()
	t.cancel(nil)
}

// noteProgress restarts t, which may be nil, and its ancestors. The store may then be silent for grace plus their timeouts.
func (t *StallTimer) noteProgress(grace time.Duration) {
	for ; t != nil; t = t.parent {
		t.mutex.Lock()
		if graceEnd := time.Now().Add(grace); graceEnd.After(t.graceEnd) {
			t.graceEnd = graceEnd
		}
		if !t.isPaused {
			t.timer.Reset(t.timeout + max(time.Until(t.graceEnd), 0))
		}
		t.mutex.Unlock()
	}
}
