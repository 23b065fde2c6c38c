// Package heapgrowth lets the heap grow between collections in proportion to the part that the collector scans. GOGC is
// relative to the whole live heap, so beside a large cache without pointers it spends memory and saves no processor time.
// See journal/decisions/fixed-cost-of-a-read.md. The effect is process-wide, so only a program's entry point should use it.
package heapgrowth

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// growthPerScannedByte keeps the collector's work per allocated byte at that of GOGC=800 on a heap of pointers.
	growthPerScannedByte = 8
	// minGrowthBytes and minPercent keep collections rare, because each delays some reads however little it scans.
	minGrowthBytes = 1 << 30
	minPercent     = 10
)

func selectPercent(liveBytes, scannedBytes uint64, maxPercent int) int {
	growthBytes := max(growthPerScannedByte*scannedBytes, minGrowthBytes)
	return int(min(max(100*growthBytes/max(liveBytes, 1), minPercent), uint64(maxPercent)))
}

// Policy bounds the growth.
type Policy struct {
	// MaxPercent bounds the collector's percentage. Zero leaves that unchanged.
	MaxPercent int
	// LimitBytes is the runtime's memory limit, unless the live heap nearly fills it: a lower one would free nothing,
	// and only keep the collector running.
	LimitBytes int64
}

// Regulate applies policy now and after every collection.
func Regulate(policy Policy) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	liveBytes := samples[0].Value.Uint64()
	debug.SetMemoryLimit(max(policy.LimitBytes, int64(liveBytes+liveBytes/4)))
	if policy.MaxPercent > 0 {
		debug.SetGCPercent(selectPercent(liveBytes, samples[1].Value.Uint64(), policy.MaxPercent))
	}
	runtime.SetFinalizer(new(sentinel), func(*sentinel) { Regulate(policy) }) // The next collection frees that object.
}

// sentinel makes Regulate run right after the marking, because the scannable size also counts whatever is allocated later. Without an
// idle processor the sweep lasts almost until the next collection, and cleanups run only at its end. A finalizer runs once its object
// is swept, and large objects with pointers are swept first. See journal/bugs/heap-grows-under-saturation.md.
type sentinel [8 << 10]*byte
