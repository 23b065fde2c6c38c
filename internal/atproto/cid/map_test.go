package cid

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapMatchesABuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var actual Map[int]
	for _, keyCount := range []int{5, 300, 12, 40} {
		expected := make(map[CID]int)
		for step := range 20_000 {
			key := SumCBOR([]byte{byte(random.IntN(keyCount))})
			if keyCount == 40 { // All keys have the same home.
				copy(key.digest[:8], "constant")
			}
			expectedValue, isExpected := expected[key]
			value, isPresent := actual.Get(key)
			if random.IntN(2) == 0 {
				actual.Put(key, step)
				expected[key] = step
			} else if deleted, wasPresent := actual.Delete(key); deleted != value || wasPresent != isPresent {
				t.Fatalf("Delete = %d, %t at step %d, expected %d, %t", deleted, wasPresent, step, value, isPresent)
			} else {
				delete(expected, key)
			}
			if value != expectedValue || isPresent != isExpected {
				t.Fatalf("Get = %d, %t at step %d, expected %d, %t", value, isPresent, step, expectedValue, isExpected)
			}
		}
		var values []int
		for value := range actual.Values() {
			values = append(values, *value)
		}
		if slices.Sort(values); !slices.Equal(values, slices.Sorted(maps.Values(expected))) {
			t.Errorf("values = %v, expected those of %v", values, expected)
		}
		actual.Reset(keyCount / 2)
	}
}
