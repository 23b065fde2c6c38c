package relay_test

import (
	"net/url"
	"runtime"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scheduler"
)

func TestEveryPublicRouteTakesTurnsOrCostsLittle(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	n.waitForHead(alice.DID, n.post(alice))
	n.relay.CheckRoutesTakeTurns(t, daemontest.AnonymousRequest{
		Params: url.Values{"did": {string(alice.DID)}},
		Body:   map[string]any{"repos": []map[string]any{{"did": alice.DID}}, "seqs": []int{1}},
	},
		// Each of these has a small input, and reads a few rows.
		"GET /directory-copy/checkpoint", "POST /directory-copy/checkpoint", "GET /directory-copy/copies", "GET /directory-evidence.json",
		"com.atproto.sync.getHostStatus", "com.atproto.sync.getLatestCommit", "com.atproto.sync.getRepo", "com.atproto.sync.getRepoStatus",
		"social.mumble.sync.getHostMembers", "social.mumble.sync.traceRepo",
		// These wait for hosts, and have limits of their rate or concurrency.
		"com.atproto.sync.listReposByCollection", "com.atproto.sync.requestCrawl", "social.mumble.relay.listHeldCommits", "social.mumble.relay.listSeals",
		"com.atproto.sync.subscribeRepos", // Package stream tests its turns.
	)
}

func TestReplayDoesNotWaitForBackgroundWork(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	alice := n.host.CreateAccount("alice")
	rev := n.post(alice)
	n.waitForHead(alice.DID, rev)
	processorCount := runtime.GOMAXPROCS(0)
	for range max(1, processorCount-max(1, processorCount/8)) { // The limit of background turns, as in scheduler.NewMachine.
		ticket, err := n.relay.Node.Scheduler.Acquire(t.Context(), scheduler.Key{Class: scheduler.Bulk})
		if err != nil {
			t.Fatal(err)
		}
		defer ticket.Release()
	}
	readUntil(t, n.relay.URL, 0, rev)
}
