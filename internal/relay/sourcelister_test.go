package relay

import (
	"sync"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/sync/reposync"
)

func TestSharedListingOfSourcesBeganAfterEachCall(t *testing.T) {
	var lister sourceLister
	var version, runningCount atomic.Int64
	list := func() []reposync.SourceStatus {
		defer runningCount.Add(-1)
		if runningCount.Add(1) > 1 {
			t.Error("two listings hold the engine at once")
		}
		return []reposync.SourceStatus{{Seq: version.Load()}}
	}
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 20 {
				if expected := version.Add(1); lister.listSources(list)[0].Seq < expected {
					t.Errorf("a listing lacks version %d, which preceded its call", expected)
				}
			}
		})
	}
	callers.Wait()
}
