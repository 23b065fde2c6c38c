package query_test

import (
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

// BenchmarkSearch reads one warm page over HTTP. The time includes the in-memory partition, which scans every record for each window.
func BenchmarkSearch(b *testing.B) {
	network, client := startNode(b, 1, 0)
	alice := network.CreateAccount("alice")
	var writes []querytest.Write
	for range 1000 {
		writes = append(writes, alice.NewWrite(bsky.PostCollection, object{"text": "beta alpha"}))
	}
	alice.Commit(writes...)
	for _, search := range [][3]string{{"OneWindow", "alpha", "latest"}, {"Ranked", "alpha", "top"}, {"AllRejected", `"alpha beta"`, "top"}} {
		b.Run(search[0], func(b *testing.B) {
			for b.Loop() {
				client.Get("app.bsky.feed.searchPosts", "q", search[1], "sort", search[2], "limit", "5")
			}
		})
	}
}
