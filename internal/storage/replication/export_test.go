package replication

import (
	"cmp"
	"context"
	"net"
	"time"

	"mumble.social/mumble/internal/storage/replication/transport"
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

// CountDownloadsAfterSuspension ends a snapshot download of the member at url while Raft is stopped, and returns the count
// of that member's downloads before and afterwards. This member must be stopped next.
func (g *Group) CountDownloadsAfterSuspension(url string) (before, after int, _ error) {
	countDownloads := func() int {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return g.peers.byID[deriveMemberID(url)].downloadCount
	}
	client, server := net.Pipe()
	served := make(chan error, 1)
	go func() { served <- g.serveSnapshot(g.lifetime, server) }()
	_, writer := transport.BufferConn(client)
	if err := transport.SendJSON(writer, snapshotRequest{URL: url, SupportedMigrations: len(g.config.Migrations)}); err != nil {
		return 0, 0, err
	}
	_, err := client.Read(make([]byte, 1)) // The pipe blocks the rest.
	before = countDownloads()
	g.stopRaft()
	client.Close()
	<-served
	return before, countDownloads(), err
}
