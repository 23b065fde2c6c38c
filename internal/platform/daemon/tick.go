package daemon

import "time"

// AfterTick is time.After for the next multiple of interval since the node's start. Periodic tasks that use it wake
// together, and a wake-up is most of what such a task costs an idle node.
func (n *Node) AfterTick(interval time.Duration) <-chan time.Time {
	return time.After(interval - time.Since(n.startedAt)%interval)
}
