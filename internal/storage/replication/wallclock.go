package replication

import (
	"slices"
	"time"
)

// ReadMajorityClock returns a time that the wall clocks of a majority of the known voters have reached, so that no
// minority can advance it. Another member's clock is extrapolated from its last announcement. It reports false if no
// other voter has announced its clock. The group itself never depends on a wall clock.
func (g *Group) ReadMajorityClock() (time.Time, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	times := []time.Time{g.node.Now().Round(0)}
	for _, url := range g.membership.listVoterURLs() {
		if announced := g.peers.announcements[deriveMemberID(url)]; announced.WallClockMs != 0 {
			times = append(times, time.UnixMilli(announced.WallClockMs).Add(time.Since(announced.receivedAt)))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[(len(times)-1)/2], len(times) > 1
}
