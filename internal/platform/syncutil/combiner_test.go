package syncutil

import (
	"runtime"
	"slices"
	"sync"
	"testing"
)

func TestCombinedSectionsExcludeEachOtherAndEndBeforeTheirCalls(t *testing.T) {
	const goroutineCount, sectionCount = 8, 500
	var mutex CombiningMutex
	var goroutines sync.WaitGroup
	totalCount := 0
	for index := range goroutineCount {
		goroutines.Go(func() {
			for expected, ownCount := 1, 0; expected <= sectionCount; expected++ {
				increment := func() {
					previous := totalCount
					runtime.Gosched()
					totalCount, ownCount = previous+1, ownCount+1
				}
				if index > 0 {
					mutex.Combine(increment)
				} else {
					mutex.Lock()
					increment()
					mutex.Unlock()
				}
				if ownCount != expected {
					t.Errorf("%d sections have run after %d calls", ownCount, expected)
					return
				}
			}
		})
	}
	if goroutines.Wait(); totalCount != goroutineCount*sectionCount {
		t.Errorf("totalCount = %d, expected %d", totalCount, goroutineCount*sectionCount)
	}
}

func TestWaitingSectionsRunInOrderOfArrival(t *testing.T) {
	var mutex CombiningMutex
	var goroutines sync.WaitGroup
	countWaiting := func() int {
		mutex.groupMutex.Lock()
		defer mutex.groupMutex.Unlock()
		if mutex.group == nil {
			return 0
		}
		return len(mutex.group.sections)
	}
	var order []int
	mutex.Lock()
	for index := range 4 {
		goroutines.Go(func() { mutex.Combine(func() { order = append(order, index) }) })
		for countWaiting() <= index {
			runtime.Gosched()
		}
	}
	mutex.Unlock()
	if goroutines.Wait(); !slices.Equal(order, []int{0, 1, 2, 3}) {
		t.Errorf("the sections ran in the order %v, expected that of their arrival", order)
	}
}
