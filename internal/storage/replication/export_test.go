package replication

import (
	"cmp"
	"context"
	"time"
)

// CompareMemberIDs orders URLs as Raft orders their members.
func CompareMemberIDs(firstURL, secondURL string) int {
	return cmp.Compare(deriveMemberID(firstURL), deriveMemberID(secondURL))
}

// GetTerm works while the disk is stalled, unlike the metrics.
func (g *Group) GetTerm() uint64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.status.GetTerm()
}

// SimulatePause leaves the member as a long pause of its process would.
func (g *Group) SimulatePause() { g.archiver.pauseDeadline.Store(new(readClocks())) }

// SimulateSuspension is SimulatePause for a machine whose monotonic clock has stopped meanwhile.
func (g *Group) SimulateSuspension() {
	g.archiver.pauseDeadline.Store(&instant{monotonic: time.Now().Add(time.Hour), wall: readClocks().wall})
}

// AddLearner is the first step of `member add`, without its checks.
func (g *Group) AddLearner(ctx context.Context, url string) error { return g.addLearner(ctx, url) }
