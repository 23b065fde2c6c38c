package heapgrowth

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const defaultPercent, maxBudgetPercent = 100, 400

func selectBudgetPercent(liveBytes, budgetBytes int64) int {
	return int(min(max(100*(budgetBytes-liveBytes)/max(liveBytes, 1), defaultPercent), maxBudgetPercent))
}

// UseBudget lets a small heap grow toward budgetBytes between collections. Unlike a memory limit, it leaves the collections
// of a heap that has outgrown the budget as rare as by default.
func UseBudget(budgetBytes int64) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(selectBudgetPercent(int64(live[0].Value.Uint64()), budgetBytes))
	runtime.AddCleanup(new(*byte), UseBudget, budgetBytes) // The next collection frees that object.
}
