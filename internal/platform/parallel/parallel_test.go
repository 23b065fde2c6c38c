package parallel

import (
	"fmt"
	"slices"
	"testing"
)

func TestRunCallsEachTaskOnceAndReturnsTheFirstError(t *testing.T) {
	const firstFailingIndex = 5
	for taskCount := range 20 {
		callCounts := make([]int, taskCount)
		err := Run(taskCount, func(index int) error {
			if callCounts[index]++; index >= firstFailingIndex {
				return fmt.Errorf("task %d", index)
			}
			return nil
		})
		if !slices.Equal(callCounts, slices.Repeat([]int{1}, taskCount)) {
			t.Errorf("call counts = %v, expected one call of each task", callCounts)
		}
		if expectsError := taskCount > firstFailingIndex; (err != nil) != expectsError || expectsError && err.Error() != "task 5" {
			t.Errorf("Run(%d) = %v; tasks fail from index %d", taskCount, err, firstFailingIndex)
		}
	}
}
