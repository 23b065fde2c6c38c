package heapgrowth

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestGrowthFollowsTheScannedBytes(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct{ liveMebibytes, scannedMebibytes, expected uint64 }{
		{0, 0, 800}, {512, 1, 200}, {1024, 1024, 800}, {4096, 256, 50}, {20_000, 100, minPercent},
	} {
		if actual := selectPercent(test.liveMebibytes*mebibyte, test.scannedMebibytes*mebibyte, 800); actual != int(test.expected) {
			t.Errorf("%+v: percent = %d", test, actual)
		}
	}
}

func TestPercentFallsAndTheLimitRisesWhenAHeapWithoutPointersGrows(t *testing.T) {
	Regulate(Policy{MaxPercent: 800, LimitBytes: minGrowthBytes / 8})
	cache := make([]byte, minGrowthBytes/4)
	defer runtime.KeepAlive(cache)
	percent := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		runtime.GC()
		if metrics.Read(percent); percent[0].Value.Uint64() <= 400 && debug.SetMemoryLimit(-1) > int64(len(cache)) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("percent = %d and limit = %d, expected at most 400 and above %d", percent[0].Value.Uint64(), debug.SetMemoryLimit(-1), len(cache))
		}
	}
}

var garbage atomic.Pointer[[64]*byte]

// The garbage has pointers, so a sample that is taken late in a cycle counts it as scanned.
func TestGarbageDoesNotRaiseThePercentWhileNoProcessorIsIdle(t *testing.T) {
	const cacheBytes, objectBytes, allocatorCount = minGrowthBytes / 2, 4 << 10, 32
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	cache := make([][]byte, cacheBytes/objectBytes)
	for index := range cache {
		cache[index] = make([]byte, objectBytes)
	}
	defer runtime.KeepAlive(cache)
	runtime.GC()
	Regulate(Policy{MaxPercent: 800, LimitBytes: 8 * minGrowthBytes})

	var allocators sync.WaitGroup
	var isDone atomic.Bool
	defer allocators.Wait()
	defer isDone.Store(true)
	for range allocatorCount {
		allocators.Go(func() {
			for ; !isDone.Load(); runtime.Gosched() {
				for range 64 {
					garbage.Store(new([64]*byte))
				}
			}
		})
	}
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	for lastCycle := samples[0].Value.Uint64() + 2; samples[0].Value.Uint64() < lastCycle; runtime.Gosched() {
		if metrics.Read(samples); samples[1].Value.Uint64() > 300 {
			t.Fatalf("percent = %d, expected at most 300", samples[1].Value.Uint64())
		}
	}
}
