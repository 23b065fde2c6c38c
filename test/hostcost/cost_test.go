package hostcost

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/signing/signingtest"
)

const connectionCount = 256

var (
	writeRate               = flag.Int("rate", 4000, "createRecord calls per second in the open-loop benchmarks")
	deleteRate              = flag.Int("delete-rate", 55_000, "deleteRecord calls per second that BenchmarkPurge/single offers")
	overloadConnectionCount = flag.Int("connections", 16_000, "connections of BenchmarkOverload")
)

// BenchmarkSaturation reports the cost of createRecord from closed-loop connections.
func BenchmarkSaturation(b *testing.B) {
	n := startNetwork(b)
	accounts := n.loadPopulation()
	n.subscribe()
	n.runClosedLoop(connectionCount, func(random *rand.Rand) error { return n.createRecord(selectAccount(accounts, random), random) })
	n.measureCost()
}

// BenchmarkOverload is BenchmarkSaturation from -connections, which send again at once after a refusal too.
func BenchmarkOverload(b *testing.B) {
	n := startNetwork(b)
	accounts := n.loadPopulation()
	n.subscribe()
	var refusedCount atomic.Int64
	n.runClosedLoop(*overloadConnectionCount, func(random *rand.Rand) error {
		if n.createRecord(selectAccount(accounts, random), random) != nil {
			refusedCount.Add(1)
		}
		return nil
	})
	n.measureCost()
	b.ReportMetric(float64(refusedCount.Load())/(*warmup+*duration).Seconds(), "refusals/s")
}

// BenchmarkLatency reports the cost and the latency of createRecord at -rate.
func BenchmarkLatency(b *testing.B) {
	n := startNetwork(b)
	accounts := n.loadPopulation()
	n.subscribe()
	reportLatencies := n.runOpenLoop(func(random *rand.Rand) account { return selectAccount(accounts, random) })
	n.measureCost()
	reportLatencies()
}

// BenchmarkPurge reports the latency of uniformly chosen accounts' writes at -rate, while a few accounts delete random records.
func BenchmarkPurge(b *testing.B) {
	b.Run("batched", func(b *testing.B) {
		runPurge(b, purge{batchSize: firehose.MaxOps, ownerCount: 12, recordCount: 48_000, maxInFlight: 12, deletesPerSecond: 50_000})
	})
	b.Run("single", func(b *testing.B) {
		runPurge(b, purge{batchSize: 1, ownerCount: 16, recordCount: 48_000, maxInFlight: 4096, deletesPerSecond: *deleteRate})
	})
	// This is the largest host's part of workloads/purge-single.yaml.
	b.Run("spread", func(b *testing.B) {
		runPurge(b, purge{batchSize: 1, ownerCount: 1000, recordCount: 1000, maxInFlight: 6000, deletesPerSecond: 17_000})
	})
	// This is the whole purge of workloads/many-machines/overload.yaml on one host.
	b.Run("whole", func(b *testing.B) {
		runPurge(b, purge{batchSize: 1, ownerCount: 1200, recordCount: 800, maxInFlight: 12_000, deletesPerSecond: 50_000})
	})
}

type purge struct {
	ownerCount, recordCount                  int // recordCount is per owner.
	batchSize, maxInFlight, deletesPerSecond int
}

// runPurge deletes until -duration ends or no record is left.
func runPurge(b *testing.B, p purge) {
	batchSize, ownerCount, recordCount := p.batchSize, p.ownerCount, p.recordCount
	n := startNetwork(b)
	accounts, owners := n.loadPopulation(), n.createAccounts(ownerCount)
	n.createRecords(owners, recordCount)
	n.subscribe()
	order := rand.New(rand.NewPCG(1, 1)).Perm(recordCount)
	reportLatencies := n.runOpenLoop(func(random *rand.Rand) account { return accounts[random.IntN(len(accounts))] })
	time.Sleep(*warmup)
	startedAt, startCPU := time.Now(), n.readCPUMicroseconds()
	startCount, sendDeletes := n.frameCount.Load(), n.applyWrites
	if batchSize == 1 {
		sendDeletes = n.deleteRecord
	}
	var nextIndex, deletedCount, refusedCount atomic.Int64
	var workers sync.WaitGroup
	for range p.maxInFlight {
		workers.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < ownerCount*recordCount/batchSize && time.Since(startedAt) < *duration; index = int(nextIndex.Add(1)) - 1 {
				time.Sleep(time.Until(startedAt.Add(time.Duration(index*batchSize) * time.Second / time.Duration(p.deletesPerSecond))))
				owner, writes := owners[index%ownerCount], []byte(nil)
				for _, recordIndex := range order[index/ownerCount*batchSize:][:batchSize] {
					writes = append(appendBatchWrite(writes, "delete", owner, recordIndex), "},"...)
				}
				if sendDeletes(owner, writes) != nil {
					refusedCount.Add(1)
					continue
				}
				deletedCount.Add(int64(batchSize))
			}
		})
	}
	workers.Wait()
	seconds := time.Since(startedAt).Seconds()
	b.ReportMetric((n.readCPUMicroseconds()-startCPU)/1e6/seconds, "cores")
	b.ReportMetric(float64(deletedCount.Load())/seconds, "deletes/s")
	b.ReportMetric(float64(deletedCount.Load())/(float64(n.frameCount.Load()-startCount)-seconds*float64(*writeRate)), "deletes/commit")
	b.ReportMetric(float64(refusedCount.Load()), "refused-deletes")
	reportLatencies()
}

// BenchmarkRestart reports the time until a member is ready after SIGKILL under load.
func BenchmarkRestart(b *testing.B) {
	n := startNetwork(b)
	accounts, member := n.loadPopulation(), n.members[0].Name
	stop := n.runClosedLoop(connectionCount, func(random *rand.Rand) error { return n.createRecord(selectAccount(accounts, random), random) })
	time.Sleep(*warmup)
	stop()
	n.check(n.supervisor.Kill(member))
	startedAt := time.Now()
	n.check(n.supervisor.Start(member))
	n.check(n.supervisor.WaitUntilReady(b.Context(), member))
	b.ReportMetric(time.Since(startedAt).Seconds(), "s/restart")
}

// runClosedLoop calls write from each worker until stop is called or the benchmark ends.
func (n *network) runClosedLoop(workerCount int, write func(*rand.Rand) error) (stop func()) {
	ctx, cancel := context.WithCancel(n.Context())
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(rand.Uint64(), 0)); ctx.Err() == nil; {
				if err := write(random); err != nil {
					n.Error(err)
					cancel()
				}
			}
		})
	}
	stop = func() {
		cancel()
		workers.Wait()
	}
	n.Cleanup(stop)
	return stop
}

// runOpenLoop writes at -rate until report is called. Latency counts from the scheduled time, after the warm-up.
func (n *network) runOpenLoop(selectWriter func(*rand.Rand) account) (report func()) {
	const maxInFlight = 1024
	var mutex sync.Mutex
	var latencies []time.Duration
	var nextIndex, failedCount atomic.Int64
	startedAt := time.Now()
	stop := n.runClosedLoop(maxInFlight, func(random *rand.Rand) error {
		offset := time.Duration(nextIndex.Add(1)) * time.Second / time.Duration(*writeRate)
		time.Sleep(time.Until(startedAt.Add(offset)))
		if n.createRecord(selectWriter(random), random) != nil {
			failedCount.Add(1)
		}
		if offset > *warmup {
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(startedAt)-offset)
		}
		return nil
	})
	return func() {
		stop()
		slices.Sort(latencies)
		for unit, quantile := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
			n.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, unit)
		}
		n.ReportMetric(float64(failedCount.Load()), "failed-writes")
	}
}

// measureCost counts the commits that the subscriber receives, and measures V at the same time.
func (n *network) measureCost() {
	time.Sleep(*warmup)
	startedAt, startCPU := time.Now(), n.readCPUMicroseconds()
	startCount, startBytes := n.frameCount.Load(), n.frameBytes.Load()
	var samples []float64
	for time.Since(startedAt) < *duration {
		sample, err := signingtest.MeasureVerification()
		n.check(err)
		samples = append(samples, sample)
		time.Sleep(time.Second)
	}
	commitCount, seconds := float64(n.frameCount.Load()-startCount), time.Since(startedAt).Seconds()
	frameBytes := float64(n.frameBytes.Load() - startBytes)
	cost := (n.readCPUMicroseconds() - startCPU) / commitCount
	slices.Sort(samples)
	n.ReportMetric(cost, "cpu-µs/commit")
	n.ReportMetric(samples[len(samples)/2], "µs/V")
	n.ReportMetric(cost/samples[len(samples)/2], "V/commit")
	n.ReportMetric(commitCount/seconds, "commits/s")
	n.ReportMetric(frameBytes/commitCount, "B/frame")
	n.ReportMetric(n.sumMetric(n.Context(), "process_resident_memory_bytes")/(1<<20), "resident-MiB")
}
