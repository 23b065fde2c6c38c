package heapgrowth

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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
