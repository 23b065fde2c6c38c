package reposync

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
)

var benchmarkProfile = flag.String("pipeline-profile", "", "write a CPU profile of the measured part of BenchmarkPipeline to this file")

// discardingSink stores nothing. The engine's cache holds every head.
type discardingSink struct{ memoryRecordSink }

func (discardingSink) Submit(context.Context, *repostate.Batch) (func(context.Context) error, error) {
	return func(context.Context) error { return nil }, nil
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPipeline measures a view's engine from two relays' sockets to a sink that stores nothing,
// with skewed accounts. The CPU time includes the mock relays and the directory. Run it with
// -benchtime 40000x.
func BenchmarkPipeline(b *testing.B) {
	for _, variant := range []struct {
		name             string
		commitsPerSecond int
	}{{"peak", 8000}, {"backlog", 0}} {
		b.Run(variant.name, func(b *testing.B) {
			if b.N > 1 {
				runPipelineBenchmark(b, variant.commitsPerSecond)
			}
		})
	}
}

func runPipelineBenchmark(b *testing.B, commitsPerSecond int) {
	const accountCount, recordCount, framesPerWrite = 256, 1000, 4
	n := newSerialNetwork(b, withoutAudit, func(n *testNetwork) {
		n.config.CacheBytes = 0
		n.relays[0].hasExtensions, n.relays[1].hasExtensions = true, true
	})
	n.recordSink = discardingSink{memoryRecordSink{n.sink}}
	accounts := make([]*testAccount, accountCount)
	for i := range accounts {
		accounts[i] = n.createAccount(n.hosts[0])
		for batch := range slices.Chunk(newPosts(recordCount), firehose.MaxOps) {
			accounts[i].commit(batch...)
		}
	}
	n.start()
	n.hosts[0].setDown(true)
	random := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 10, accountCount-1)
	frames, byteCount := make([][]byte, b.N), 0
	for i := range frames {
		account := accounts[random.Uint64()]
		account.Now = func() time.Time { return time.Now().Add(time.Minute) } // The relays must not seem to lag.
		event := account.Apply(newPost())
		event.Seq = int64(i + 1)
		frames[i] = event.Append(nil)
		byteCount += len(frames[i])
	}
	runtime.GC()
	defer startProfile(b)()
	b.ResetTimer()
	startedAt, startCPU := time.Now(), readCPUTime()
	for end := framesPerWrite; end < b.N && commitsPerSecond > 0; end += framesPerWrite {
		time.Sleep(time.Until(startedAt.Add(time.Duration(end) * time.Second / time.Duration(commitsPerSecond))))
		for _, relay := range n.relays {
			relay.update(func() { relay.frames = frames[:end] })
		}
	}
	for _, relay := range n.relays {
		relay.update(func() { relay.frames = frames })
	}
	n.waitUntil("all commits are applied", func() error {
		if count := readCounter(n.engine().env.Metrics.AppliedCommits); count < b.N {
			return fmt.Errorf("%d of %d", count, b.N)
		}
		return nil
	})
	b.StopTimer()
	b.ReportMetric(float64((readCPUTime()-startCPU).Nanoseconds())/1000/float64(b.N), "cpu-µs/commit")
	b.ReportMetric(float64(n.relays[0].sentBytes.Load()+n.relays[1].sentBytes.Load())/float64(b.N), "received-B/commit")
	b.ReportMetric(float64(byteCount)/float64(b.N), "B/frame")
}

func startProfile(b *testing.B) (stop func()) {
	if *benchmarkProfile == "" {
		return func() {}
	}
	file, err := os.Create(*benchmarkProfile)
	if err == nil {
		err = pprof.StartCPUProfile(file)
	}
	if err != nil {
		b.Fatal(err)
	}
	return func() {
		pprof.StopCPUProfile()
		_ = file.Close()
	}
}

// BenchmarkCatchUp is BenchmarkPipeline for late commits of many accounts, which both relays only announce. Run it with
// -benchtime 60000x.
func BenchmarkCatchUp(b *testing.B) {
	if b.N == 1 {
		return
	}
	const accountCount = 4000
	n := newSerialNetwork(b, withoutAudit, func(n *testNetwork) {
		n.config.CacheBytes = 0
		for _, relay := range n.relays {
			relay.hasExtensions, relay.announces = true, true
		}
	})
	n.recordSink = discardingSink{memoryRecordSink{n.sink}}
	accounts := make([]*testAccount, accountCount)
	for i := range accounts {
		accounts[i] = n.createAccount(n.hosts[0])
	}
	n.start()
	n.hosts[0].setDown(true)
	random, frames := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 100, accountCount-1), make([][]byte, b.N)
	for i := range frames {
		event := accounts[random.Uint64()].Apply(newPost())
		event.Seq = int64(i + 1)
		frames[i] = event.Append(nil)
	}
	time.Sleep(delivery.FreshnessTarget)
	runtime.GC()
	defer startProfile(b)()
	b.ResetTimer()
	b.ReportAllocs()
	startCPU := readCPUTime()
	for _, relay := range n.relays {
		relay.update(func() { relay.frames = frames })
	}
	n.waitUntil("all commits are applied", func() error {
		if count := readCounter(n.engine().env.Metrics.AppliedCommits); count < b.N {
			return fmt.Errorf("%d of %d", count, b.N)
		}
		return nil
	})
	b.StopTimer()
	b.ReportMetric(float64((readCPUTime()-startCPU).Nanoseconds())/1000/float64(b.N), "cpu-µs/commit")
}
