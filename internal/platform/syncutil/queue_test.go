package syncutil

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueueMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int]
	var expected []int
	for step := range 20_000 {
		switch choice := random.IntN(100); {
		case choice == 0:
			isEven := func(item int) bool { return item%2 == 0 }
			queue.DeleteFunc(isEven)
			expected = slices.DeleteFunc(expected, isEven)
		case choice < 52 || len(expected) == 0:
			queue.Push(step)
			expected = append(expected, step)
		default:
			if front, back, popped := queue.Front(), queue.Back(), queue.Pop(); front != expected[0] || popped != front || back != expected[len(expected)-1] {
				t.Fatalf("step %d: front=%d, back=%d, popped=%d, expected the ends of %v", step, front, back, popped, expected)
			}
			expected = expected[1:]
		}
		if queue.Len() != len(expected) || !slices.Equal(queue.All(), expected) {
			t.Fatalf("step %d: items = %v, expected %v", step, queue.All(), expected)
		}
	}
}
