package query

import (
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/heapgrowth"
	"mumble.social/mumble/internal/platform/hugepage"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

// benchmarkNode calls a server's handlers directly, so its figures exclude HTTP and the indexer.
type benchmarkNode struct {
	*Server
	partition *syntheticPartition
}

var regulateHeap sync.Once

func startBenchmarkNode(b *testing.B) *benchmarkNode {
	cacheBytes := int64(getSetting("CACHE_MIB", 6<<10)) << 20
	hugepage.ReserveHeap(2 * cacheBytes)
	regulateHeap.Do(func() { heapgrowth.Regulate(heapgrowth.Policy{MaxPercent: 800, LimitBytes: cacheBytes / 2 * 3}) }) // As a query node does.
	node := &benchmarkNode{partition: &syntheticPartition{}}
	routing, _ := viewstate.NewRouting(node.partition) // One partition cannot overlap another.
	daemontest.Start(b, "view", func(environment *daemon.Node) (_ *Server, err error) {
		node.Server, err = Open(environment, Config{Routing: routing, CacheBytes: cacheBytes})
		return node.Server, err
	})
	for node.Ready() != nil {
		time.Sleep(10 * time.Millisecond)
	}
	return node
}

// benchmarkRead is a request with its handler.
type benchmarkRead struct {
	handler http.HandlerFunc
	request http.Request
}

type responseCounter struct{ failureCount, byteCount int }

func (c *responseCounter) Header() http.Header { return http.Header{} }

func (c *responseCounter) WriteHeader(status int) {
	if status != http.StatusOK {
		c.failureCount++
	}
}

func (c *responseCounter) Write(body []byte) (int, error) {
	c.byteCount += len(body)
	return len(body), nil
}

func (n *benchmarkNode) newRead(b *testing.B, viewer int, nsid, params string) benchmarkRead {
	methods := endpoint.ListStandard()
	read := benchmarkRead{request: newRequest(params)}
	read.handler = n.newHandler(methods[slices.IndexFunc(methods, func(method endpoint.Endpoint) bool { return method.NSID == nsid })])
	read.request.Header.Set("Authorization", n.signAuthorization(b, viewer, nsid))
	return read
}

func (n *benchmarkNode) signAuthorization(b *testing.B, viewer int, nsid string) string {
	claims := servicetoken.Claims{Issuer: formatAccount(viewer), Audience: n.node.DID, Method: nsid, ExpiresAt: time.Now().Add(time.Hour).Unix()}
	token, err := servicetoken.Sign(claims, syntheticKey)
	if err != nil {
		b.Error(err)
	}
	return "Bearer " + token
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureReads sends b.N reads from several goroutines, and reports the whole process's CPU time.
func (n *benchmarkNode) measureReads(b *testing.B, workerCount int, drawRead func(*rand.Rand) *benchmarkRead) {
	n.measureWorkers(b, workerCount, func() func(*rand.Rand) *benchmarkRead { return drawRead })
}

// measureWorkers is measureReads with a function of its own for each goroutine.
func (n *benchmarkNode) measureWorkers(b *testing.B, workerCount int, newDrawer func() func(*rand.Rand) *benchmarkRead) {
	counters, durations := make([]responseCounter, workerCount), make([]time.Duration, b.N)
	startCPU, startQueries := getProcessCPUTime(), n.partition.fillQueryCount.Load()
	b.ReportAllocs()
	b.ResetTimer()
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			drawRead := newDrawer()
			for random, index := newRandom(worker, b.N), worker; index < b.N; index += workerCount {
				read, start := drawRead(random), time.Now()
				read.handler(&counters[worker], &read.request)
				durations[index] = time.Since(start)
			}
		})
	}
	workers.Wait()
	b.StopTimer()
	b.ReportMetric(float64((getProcessCPUTime()-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(n.partition.fillQueryCount.Load()-startQueries)/float64(b.N), "queries/op")
	slices.Sort(durations)
	b.ReportMetric(float64(durations[b.N*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64(counters[0].byteCount)/float64((b.N+workerCount-1)/workerCount), "body-B/op")
	for worker, counter := range counters {
		if counter.failureCount > 0 {
			b.Errorf("%d reads of worker %d failed", counter.failureCount, worker)
		}
	}
}

// BenchmarkTimeline reads 30-post timelines of 100,000 of a million accounts, from a warm cache.
func BenchmarkTimeline(b *testing.B) {
	const readerCount, workerCount = 100_000, 4
	node, reads := startBenchmarkNode(b), make([]benchmarkRead, readerCount)
	var workers sync.WaitGroup
	for worker := range 8 {
		workers.Go(func() {
			for index := worker; index < readerCount; index += 8 {
				reads[index] = node.newRead(b, index*10, "app.bsky.feed.getTimeline", "limit=30")
				reads[index].handler(&responseCounter{}, &reads[index].request)
			}
		})
	}
	workers.Wait()
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.Logf("the cache accounts for %d MiB of a live heap of %d MiB", node.cache.UsedBytes()>>20, memory.HeapAlloc>>20)

	drawSkewed := func(random *rand.Rand) *benchmarkRead { return &reads[drawPopular(random, readerCount)] }
	run := func(name string, commitsPerSecond, deletesPerSecond int64, drawRead func(*rand.Rand) *benchmarkRead) {
		node.partition.commitsPerSecond.Store(commitsPerSecond)
		node.partition.deletesPerSecond.Store(deletesPerSecond)
		b.Run(name, func(b *testing.B) { node.measureReads(b, workerCount, drawRead) })
	}
	run("OneReader", 0, 0, func(*rand.Rand) *benchmarkRead { return &reads[1] })
	run("Uniform", 0, 0, func(random *rand.Rand) *benchmarkRead { return &reads[random.IntN(readerCount)] })
	run("Skewed", 0, 0, drawSkewed)
	run("SkewedWithCommits", 8000, 0, drawSkewed)
	run("SkewedWithPurge", 8000, 50_000, drawSkewed)
}

// BenchmarkEndpoints repeats one read of each kind, for a typical and for an extreme account.
func BenchmarkEndpoints(b *testing.B) {
	node := startBenchmarkNode(b)
	deepCursor := string(endpoint.AppendCursor(nil, viewstate.Position{SortTime: syntheticEpoch - 12*postInterval, Source: formatAccount(0), Path: formatPath("a.b.c", 0)}))
	for _, account := range []struct {
		name   string
		number int
	}{{"Typical", 10}, {"Heavy", heavyAccount}} {
		actor, uri := "actor="+string(formatAccount(account.number)), url.QueryEscape(formatPostURI(account.number, 0))
		for _, method := range [][3]string{
			{"Timeline", "feed.getTimeline", "limit=30"}, {"DeepTimeline", "feed.getTimeline", "limit=30&cursor=" + deepCursor},
			{"AuthorFeed", "feed.getAuthorFeed", "limit=30&" + actor}, {"Thread", "feed.getPostThread", "uri=" + uri},
			{"Posts", "feed.getPosts", "uris=" + uri}, {"Likes", "feed.getLikes", "uri=" + uri}, {"Profile", "actor.getProfile", actor},
			{"Follows", "graph.getFollows", actor}, {"Followers", "graph.getFollowers", actor},
			{"DeepFollowers", "graph.getFollowers", actor + "&cursor=" + deepCursor}, {"Notifications", "notification.listNotifications", ""},
			{"UnreadCount", "notification.getUnreadCount", ""}, {"ActorLikes", "feed.getActorLikes", actor}, {"Quotes", "feed.getQuotes", "uri=" + uri},
			{"RepostedBy", "feed.getRepostedBy", "uri=" + uri}, {"Blocks", "graph.getBlocks", ""},
			{"Suggestions", "actor.getSuggestions", ""},
		} {
			read, start := node.newRead(b, account.number, "app.bsky."+method[1], method[2]), time.Now()
			startCalls, startRows := node.partition.fillCallCount.Load(), node.partition.fillRowCount.Load()
			read.handler(&responseCounter{}, &read.request)
			firstDuration := time.Since(start)
			firstCalls, firstRows := node.partition.fillCallCount.Load()-startCalls, node.partition.fillRowCount.Load()-startRows
			b.Run(account.name+method[0], func(b *testing.B) {
				node.measureReads(b, 1, func(*rand.Rand) *benchmarkRead { return &read })
				b.ReportMetric(float64(firstDuration.Microseconds()), "first-µs")
				b.ReportMetric(float64(firstCalls), "first-fills")
				b.ReportMetric(float64(firstRows), "first-rows")
			})
		}
	}
}

// BenchmarkMissBesideLongReads reads profiles that are not cached, while commits flow and another
// client repeats the slowest read.
func BenchmarkMissBesideLongReads(b *testing.B) {
	node := startBenchmarkNode(b)
	long := node.newRead(b, heavyAccount, "app.bsky.feed.getTimeline", "limit=30")
	long.handler(&responseCounter{}, &long.request)
	node.partition.commitsPerSecond.Store(8000)
	var longReads sync.WaitGroup
	b.Cleanup(longReads.Wait)
	longReads.Go(func() {
		for b.Context().Err() == nil {
			long.handler(&responseCounter{}, &long.request)
		}
	})
	read, account := node.newRead(b, 10, "app.bsky.actor.getProfile", ""), syntheticAccountCount/2
	b.Run("Profile", func(b *testing.B) {
		node.measureReads(b, 1, func(*rand.Rand) *benchmarkRead {
			time.Sleep(3 * time.Millisecond) // Otherwise the pacing of batches is measured.
			account++
			read.request.URL.RawQuery = "actor=" + string(formatAccount(account))
			return &read
		})
	})
}
