package commit

import (
	"maps"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestPipelineCacheBoundsWritesAndMemory(t *testing.T) {
	cache := pipelineCache{maxIdleBytes: pipelineOverheadBytes, pipelines: make(map[ids.DID]*pipeline)}
	acquire := func(did ids.DID) *pipeline {
		p, err := cache.acquire(did)
		if err != nil {
			t.Fatal(err)
		}
		return p
	}
	for range MaxPendingWritesPerRepo {
		acquire("busy")
	}
	if _, err := cache.acquire("busy"); !xrpc.HasErrorName(err, "ServiceUnavailable") {
		t.Errorf("error = %v above MaxPendingWritesPerRepo, expected ServiceUnavailable", err)
	}
	cache.release(acquire("older"))
	cache.release(acquire("newer"))
	if actual := slices.Sorted(maps.Keys(cache.pipelines)); !slices.Equal(actual, []ids.DID{"busy", "newer"}) {
		t.Errorf("cached pipelines = %v, expected the one in use and the newest idle one", actual)
	}
}
