package identity_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func BenchmarkReplica(b *testing.B) {
	const accountCount = 100_000
	directory := identitytest.Start(b)
	start := time.Now()
	dids := identitytest.CreatePopulation(b, directory.URL, firstHost, accountCount)
	b.Logf("directory: %.0f submissions/s", accountCount/time.Since(start).Seconds())
	// A caller has just decoded its DID, so reading the DID must not be a CPU cache miss of the benchmark.
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(dids), func(i, j int) { dids[i], dids[j] = dids[j], dids[i] })
	for index, did := range dids {
		dids[index] = ids.DID(strings.Clone(string(did)))
	}
	for name, cacheBytes := range map[string]int64{"cached": 64 << 20, "uncached": 1} {
		start := time.Now()
		instance := identitytest.StartReplica(b, identity.Config{DirectoryURL: directory.URL, CacheBytes: cacheBytes})
		b.Logf("%s: caught up at %.0f operations/s", name, accountCount/time.Since(start).Seconds())
		start = time.Now()
		instance.Restart() // Also writes the memtable to a table.
		b.Logf("%s: restarted in %v, with %d bytes of tables per account", name, time.Since(start), sumTableBytes(b, instance.Config.DataDir)/accountCount)
		for _, did := range dids {
			instance.Service.Lookup(did) // Fills the cache.
		}
		for _, activeCount := range []int{1000, accountCount} {
			b.Run(fmt.Sprintf("Lookup/%s/%d", name, activeCount), func(b *testing.B) {
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					if _, found := instance.Service.Lookup(dids[index%activeCount]); !found {
						b.Fatal("account not found")
					}
				}
			})
		}
	}
}

func sumTableBytes(b *testing.B, directory string) (total int64) {
	err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && filepath.Ext(path) == ".sst" {
			total += info.Size()
		}
		return nil // A compaction may remove a table during the walk.
	})
	if err != nil {
		b.Fatal(err)
	}
	return total
}

// BenchmarkBarrierLatency starts a barrier every millisecond, 150 ms away from the directory.
func BenchmarkBarrierLatency(b *testing.B) {
	proxy := startProxy(b, identitytest.Start(b).URL)
	proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) { time.Sleep(150 * time.Millisecond) })
	instance := identitytest.StartReplica(b, identity.Config{DirectoryURL: proxy.URL})
	latencies := make([]time.Duration, b.N)
	var waiters sync.WaitGroup
	b.ResetTimer()
	for index := range latencies {
		ticket := instance.Service.StartBarrier()
		waiters.Go(func() {
			if err := ticket.Wait(b.Context()); err != nil {
				b.Error(err)
			}
			latencies[index] = time.Since(ticket.IssuedAt())
		})
		time.Sleep(time.Millisecond)
	}
	waiters.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(sumCounter(b, instance.Node, "mumble_identity_reads_total")/b.Elapsed().Seconds(), "reads/s")
}
