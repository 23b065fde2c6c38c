package replication

import "testing"

func TestEachLeaderHasItsOwnWindow(t *testing.T) {
	var window leaderWindow
	former, successor := new(leaderRoute), new(leaderRoute)
	if first := window.getForRoute(former); window.getForRoute(former) != first || window.getForRoute(successor) == first {
		t.Error("the window must change exactly with the route")
	}
}
