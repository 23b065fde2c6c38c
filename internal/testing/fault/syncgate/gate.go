// Package syncgate blocks the fsync and fdatasync calls of a child process, as a stalled disk does. It needs no privilege
// and no support in the child. A Gate is safe for concurrent use, and its zero value is open.
package syncgate

import (
	"sync"
	"sync/atomic"
)

// Gate holds the calls of the processes that a thread starts after Attach.
type Gate struct {
	mutex        sync.RWMutex // Held for writing while the gate is blocked.
	blockedCount atomic.Int64
}

// Block holds every later call until unblock.
func (g *Gate) Block() (unblock func()) {
	g.mutex.Lock()
	return g.mutex.Unlock
}

// CountBlocked returns how often a call has found the gate blocked.
func (g *Gate) CountBlocked() int64 { return g.blockedCount.Load() }

func (g *Gate) waitUntilOpen() {
	if !g.mutex.TryRLock() {
		g.blockedCount.Add(1)
		g.mutex.RLock()
	}
	g.mutex.RUnlock()
}
