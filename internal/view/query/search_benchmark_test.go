package query_test

import (
	"strconv"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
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

// BenchmarkSearchBesideWrites has concurrent searches, whose windows are answered just before 1,000 unrelated posts arrive.
// It reports the time from then until the last response.
func BenchmarkSearchBesideWrites(b *testing.B) {
	for _, searchCount := range []int{1, 16} {
		b.Run(strconv.Itoa(searchCount), func(b *testing.B) {
			network, client := startNode(b, 1, 0)
			alice := network.CreateAccount("alice")
			createPost(alice, "alpha")
			writes := make([]querytest.Write, 1000)
			for index := range writes {
				writes[index] = alice.NewWrite(bsky.PostCollection, object{"text": "a few words of an unrelated post, which is about as long as most are " + strconv.Itoa(index)})
			}
			var total time.Duration
			for b.Loop() {
				var answered, searches sync.WaitGroup
				resume := make(chan struct{})
				answered.Add(searchCount)
				alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
					if len(queries) > 0 && queries[0].Kind == viewstate.QuerySearch {
						answered.Done()
						<-resume
					}
				}})
				for range searchCount {
					searches.Go(func() { client.Get(searchPostsMethod, "q", "alpha") })
				}
				answered.Wait()
				alice.Commit(writes...)
				client.Synchronize()
				start := time.Now()
				close(resume)
				searches.Wait()
				total += time.Since(start)
			}
			b.ReportMetric(total.Seconds()*1000/float64(b.N), "ms-after-writes")
		})
	}
}
