// Package activetime provides timeouts that exclude pauses of this process.
//
// The monotonic clock advances while a process or its machine is paused. On resumption every ordinary timeout expires
// at once, before the peer, which may have been paused too, can answer. A timeout here is a sequence of stepCount
// timers, each started when the previous one expires, so a pause of any length consumes at most one step.
// See journal/decisions/timeouts-and-pauses.md.
package activetime

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const stepCount = 8

// Timer calls a function after a timeout. It is safe for concurrent use.
type Timer struct {
	expire func()

	mutex     sync.Mutex
	step      *time.Timer
	stepEnd   time.Time     // Zero while the Timer is stopped.
	stepTime  time.Duration // Of one step.
	remaining time.Duration // After the current step.
}

// NewTimer returns a stopped Timer. expire must neither block nor call the Timer's methods.
func NewTimer(expire func()) *Timer {
	return &Timer{expire: expire}
}

// Reset starts a new timeout. Once it returns, the previous one cannot call expire.
func (t *Timer) Reset(timeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stepTime, t.remaining = timeout/stepCount+1, timeout
	t.startStep()
}

// Stop cancels the timeout. Once it returns, expire is not running.
func (t *Timer) Stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.stepEnd.IsZero() {
		t.stepEnd = time.Time{}
		t.step.Stop()
	}
}

func (t *Timer) startStep() {
	duration := min(t.stepTime, t.remaining)
	t.stepEnd, t.remaining = time.Now().Add(duration), t.remaining-duration
	if t.step == nil {
		t.step = time.AfterFunc(duration, t.finishStep)
	} else {
		t.step.Reset(duration)
	}
}

func (t *Timer) finishStep() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.stepEnd.IsZero() || time.Now().Before(t.stepEnd): // Stop or Reset was called after this step expired.
	case t.remaining > 0:
		t.startStep()
	default:
		t.stepEnd = time.Time{}
		t.expire()
	}
}

// WithTimeout replaces context.WithTimeout. The context has no Deadline of its own. After the timeout, a context that
// is derived from it has the error context.Canceled and the cause context.DeadlineExceeded.
func WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return WithTimeoutCause(parent, timeout, context.DeadlineExceeded)
}

// WithTimeoutCause is WithTimeout with another cause.
func WithTimeoutCause(parent context.Context, timeout time.Duration, cause error) (context.Context, context.CancelFunc) {
	cancelable, cancel := context.WithCancelCause(parent)
	ctx := &timeoutContext{Context: cancelable}
	timer := NewTimer(func() {
		ctx.hasExpired.Store(cancelable.Err() == nil)
		cancel(cause)
	})
	timer.Reset(timeout)
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

type timeoutContext struct {
	context.Context
	hasExpired atomic.Bool
}

func (c *timeoutContext) Err() error {
	err := c.Context.Err()
	if err != nil && c.hasExpired.Load() {
		return context.DeadlineExceeded
	}
	return err
}
