package heapgrowth

import "testing"

func TestHeapGrowsToItsBudgetOrToTwiceItsSize(t *testing.T) {
	const budgetBytes = 1500
	for liveBytes, expected := range map[int64]int{0: maxBudgetPercent, 100: maxBudgetPercent, 500: 200, 750: defaultPercent, 4000: defaultPercent} {
		if actual := selectBudgetPercent(liveBytes, budgetBytes); actual != expected {
			t.Errorf("liveBytes=%d: percent = %d, expected %d", liveBytes, actual, expected)
		}
	}
}
