package commit

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
)

// timeoutResolution is how much shorter than AdmissionTimeout a write's wait may be.
const timeoutResolution = AdmissionTimeout / 100

// sharedTimeout gives the writes that arrive within timeoutResolution one timer, because an overloaded host has tens of
// thousands waiting. The zero value is ready for concurrent use.
type sharedTimeout struct {
	mutex     sync.Mutex
	ctx       context.Context
	startedAt time.Time
}

// start returns a context that ends after AdmissionTimeout.
func (t *sharedTimeout) start() context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.startedAt) > timeoutResolution {
		ctx, cancel := context.WithCancel(context.Background())
		activetime.NewTimer(cancel).Reset(AdmissionTimeout)
		t.ctx, t.startedAt = ctx, time.Now()
	}
	return t.ctx
}
