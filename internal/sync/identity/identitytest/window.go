package identitytest

import (
	"sync"
	"time"
)

const (
	maxConcurrentSubmissions = 64
	// slowSubmissionTime is well below the timeout after which plc.Client repeats a submission.
	slowSubmissionTime = 2 * time.Second
)

// submissionWindow bounds the submissions in progress, and narrows while they are slow. With a fixed bound on a starved
// processor, the queue alone outlasts each attempt's timeout, and the repeated attempts then keep it that long.
type submissionWindow struct {
	changed           *sync.Cond
	size, activeCount int
}

func newSubmissionWindow() *submissionWindow {
	return &submissionWindow{changed: sync.NewCond(new(sync.Mutex)), size: maxConcurrentSubmissions}
}

// acquire waits until a submission may start. One goroutine calls it.
func (w *submissionWindow) acquire() (release func()) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	for w.activeCount >= w.size {
		w.changed.Wait()
	}
	w.activeCount++
	startedAt := time.Now()
	return func() {
		w.changed.L.Lock()
		defer w.changed.L.Unlock()
		if w.activeCount--; time.Since(startedAt) > slowSubmissionTime {
			w.size = max(1, w.size-2)
		} else {
			w.size = min(maxConcurrentSubmissions, w.size+1)
		}
		w.changed.Signal()
	}
}
