package relay

import (
	"sync"
	"time"

	"mumble.social/mumble/internal/sync/reposync"
)

// pausePerListingTime leaves the engine's mutex to its commits for nine tenths of the time.
const pausePerListingTime = 9

// sourceLister lets concurrent requests share a listing of the sources, which holds the engine's mutex for milliseconds if
// they are thousands. Each gets one that began after its call. The zero value is ready for use.
type sourceLister struct {
	mutex             sync.Mutex
	sources           []reposync.SourceStatus
	startedAt, nextAt time.Time
}

// listSources returns a result of list, which the caller must not modify.
func (l *sourceLister) listSources(list func() []reposync.SourceStatus) []reposync.SourceStatus {
	calledAt := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.startedAt.After(calledAt) {
		time.Sleep(time.Until(l.nextAt))
		l.startedAt = time.Now()
		l.sources = list()
		l.nextAt = time.Now().Add(min(pausePerListingTime*time.Since(l.startedAt), time.Second))
	}
	return l.sources
}
