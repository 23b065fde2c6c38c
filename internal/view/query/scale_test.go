package query

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// getSetting returns the number in the environment variable name, or defaultValue.
func getSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

func getPeakResidentMegabytes() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return usage.Maxrss * 1024 / 1e6
}

// BenchmarkScale reports the time to start, the memory and the cost of a timeline for the population that the
// environment variables ACCOUNTS, FOLLOWS, READERS and CACHE_MIB describe.
func BenchmarkScale(b *testing.B) {
	const loadingWorkers = 192
	workerCount := min(4, max(1, runtime.GOMAXPROCS(0)/2)) // A node whose processors are all busy refuses reads.
	start, readerCount := time.Now(), getSetting("READERS", 30_000)
	// A request for each reader would be most of what the collector scans.
	const method = "app.bsky.feed.getTimeline"
	node, authorizations := startBenchmarkNode(b), make([]string, readerCount)
	newRead := func() benchmarkRead { return node.newRead(b, 0, method, "limit=30") }
	b.Logf("ready after %v, with %d MB resident", time.Since(start), getPeakResidentMegabytes())
	var workers sync.WaitGroup
	for worker := range loadingWorkers {
		workers.Go(func() {
			for index := worker; index < readerCount; index += loadingWorkers {
				authorizations[index] = node.signAuthorization(b, 8+index*(syntheticAccountCount/readerCount), method)
			}
		})
	}
	workers.Wait()
	var refusedCount atomic.Int64
	startCPU := getProcessCPUTime()
	for worker := range loadingWorkers {
		workers.Go(func() {
			for read, index := newRead(), worker; index < readerCount; index += loadingWorkers {
				var counter responseCounter
				read.request.Header["Authorization"] = authorizations[index:][:1]
				read.handler(&counter, &read.request)
				if refusedCount.Add(int64(counter.failureCount)); index%100_000 == 99_999 {
					b.Logf("%d readers after %v: the cache has %d MB, and the process up to %d MB", index+1, time.Since(start), node.cache.UsedBytes()/1e6, getPeakResidentMegabytes())
				}
			}
		})
	}
	workers.Wait()
	b.Logf("a first read takes %v of CPU time, %d queries and %d rows; %d were refused", (getProcessCPUTime()-startCPU)/time.Duration(readerCount),
		node.partition.fillQueryCount.Load()/int64(readerCount), node.partition.fillRowCount.Load()/int64(readerCount), refusedCount.Load())
	runtime.GC()
	startCPU = getProcessCPUTime()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.Logf("the cache has %d MB, the live heap %d MB in %d objects, and the process up to %d MB; a collection takes %v of CPU time",
		node.cache.UsedBytes()/1e6, memory.HeapAlloc/1e6, memory.HeapObjects, getPeakResidentMegabytes(), getProcessCPUTime()-startCPU)

	run := func(name, encoding string) {
		b.Run(name, func(b *testing.B) {
			node.measureWorkers(b, workerCount, func() func(*rand.Rand) *benchmarkRead {
				read := newRead()
				read.request.Header.Set("Accept-Encoding", encoding)
				return func(random *rand.Rand) *benchmarkRead {
					read.request.Header["Authorization"] = authorizations[random.IntN(readerCount):][:1]
					return &read
				}
			})
		})
	}
	run("Quiet", "identity")
	node.partition.commitsPerSecond.Store(8000)
	run("WithCommits", "identity")
	run("CompressedWithCommits", "gzip")
	fmt.Printf("the process has had up to %d MB\n", getPeakResidentMegabytes())
}
