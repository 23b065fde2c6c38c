package peer

import (
	"iter"
	"maps"
	"time"
)

// The directory names many hosts that no longer exist. Those leave the table, and are probed in turn at a fixed total rate.
const (
	minDormantTime     = time.Minute
	maxProbesPerUpdate = 2 // UpdateHosts runs four times a second.
)

// dormantHosts are known to the directory, and not followed.
type dormantHosts struct {
	suspendedAt map[string]time.Time // By URL.
	queue       []dormantHost        // Oldest first. It also has hosts that have since been woken.
}

type dormantHost struct {
	url         string
	suspendedAt time.Time
}

// SuspendHost stops following a host, until its next probe or until an input names it. It must have no repair in memory.
func (t *Table) SuspendHost(hostURL string, now time.Time) {
	if h := t.ByURL[hostURL]; h != nil {
		t.removeHost(h)
	}
	t.dormant.suspendedAt[hostURL], t.dormant.queue = now, append(t.dormant.queue, dormantHost{hostURL, now})
}

// IsDormant reports whether SuspendHost has been called since the host was last followed.
func (t *Table) IsDormant(hostURL string) bool {
	_, isDormant := t.dormant.suspendedAt[hostURL]
	return isDormant
}

// ListDormant yields the URLs for which IsDormant is true.
func (t *Table) ListDormant() iter.Seq[string] { return maps.Keys(t.dormant.suspendedAt) }

// probeDormantHosts follows the next ones again. Each is suspended again if its first request fails.
func (t *Table) probeDormantHosts(now time.Time) {
	for probeCount := 0; probeCount < maxProbesPerUpdate && len(t.dormant.queue) > 0 && now.Sub(t.dormant.queue[0].suspendedAt) >= minDormantTime; {
		next := t.dormant.queue[0]
		if t.dormant.queue = t.dormant.queue[1:]; t.dormant.suspendedAt[next.url].Equal(next.suspendedAt) {
			t.AddHost(next.url)
			probeCount++
		}
	}
}
