package commit

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/scheduler"
)

func TestPipelineCacheBoundsMemory(t *testing.T) {
	cache := pipelineCache{maxIdleBytes: pipelineOverheadBytes, pipelines: make(map[ids.DID]*pipeline)}
	cache.acquire("busy")
	cache.release(cache.acquire("older"))
	cache.release(cache.acquire("newer"))
	if actual := slices.Sorted(maps.Keys(cache.pipelines)); !slices.Equal(actual, []ids.DID{"busy", "newer"}) {
		t.Errorf("cached pipelines = %v, expected the one in use and the newest idle one", actual)
	}
}

func TestAccountAboveItsPendingCommitsWaitsAndIsThenRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Committer{scheduler: scheduler.New(1), cache: pipelineCache{pipelines: make(map[ids.DID]*pipeline)}}
		admit := func(did ids.DID) error {
			ticket, err := c.admit(t.Context(), c.cache.acquire(did), 1)
			ticket.Release()
			return err
		}
		for _, did := range append(slices.Repeat([]ids.DID{"busy"}, maxPendingCommits), "other") {
			if err := admit(did); err != nil {
				t.Fatal(err)
			}
		}
		start := time.Now()
		if err := admit("busy"); !xrpc.HasErrorName(err, "ServiceUnavailable") || time.Since(start) != AdmissionTimeout {
			t.Errorf("error = %v after %v, expected ServiceUnavailable after %v", err, time.Since(start), AdmissionTimeout)
		}
	})
}
