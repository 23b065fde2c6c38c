package cache

import (
	"sync"
	"sync/atomic"
)

// longReadLock is the read lock of long reads. Writers take it before generation.writeMu, so fills
// are published while they wait. The writers that wait together then hold it together: one at a
// time, each of many feeds would wait for another long read.
type longReadLock struct {
	readers sync.RWMutex

	mu      sync.Mutex
	waiting *writerGroup
}

// writerGroup is the writers that share one exclusion of the long reads.
type writerGroup struct {
	lock        *longReadLock
	memberCount atomic.Int64
	acquired    chan struct{}
}

// excludeReaders returns once no long read runs. The caller must call admitReaders on the result.
func (l *longReadLock) excludeReaders() *writerGroup {
	l.mu.Lock()
	isFirst := l.waiting == nil
	if isFirst {
		l.waiting = &writerGroup{lock: l, acquired: make(chan struct{})}
	}
	group := l.waiting
	group.memberCount.Add(1)
	l.mu.Unlock()
	if isFirst {
		l.readers.Lock()
		l.mu.Lock()
		l.waiting = nil
		l.mu.Unlock()
		close(group.acquired)
	}
	<-group.acquired
	return group
}

func (g *writerGroup) admitReaders() {
	if g.memberCount.Add(-1) == 0 {
		g.lock.readers.Unlock()
	}
}
