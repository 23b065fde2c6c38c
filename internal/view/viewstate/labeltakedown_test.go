package viewstate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestMergedTakedownsAreIndependentOfOrderAndRepetition(t *testing.T) {
	mergeAll := func(updates []LabelTakedown) (stored []LabelTakedown) {
		for _, update := range updates {
			stored, _ = MergeLabelTakedown(stored, update)
		}
		return stored
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var updates []LabelTakedown
		for range 1 + random.IntN(8) {
			updates = append(updates, LabelTakedown{
				Labeler: []ids.DID{"did:web:a.test", "did:web:b.test"}[random.IntN(2)], Version: []string{"", "a", "b"}[random.IntN(3)],
				CreatedAt: random.Int64N(3), State: LabelState(random.IntN(2)),
			})
		}
		expected, repeated := mergeAll(updates), slices.Repeat(updates, 2)
		random.Shuffle(len(repeated), func(a, b int) { repeated[a], repeated[b] = repeated[b], repeated[a] })
		actual := mergeAll(repeated)
		if len(actual) != len(expected) || slices.ContainsFunc(actual, func(takedown LabelTakedown) bool { return !slices.Contains(expected, takedown) }) {
			t.Fatalf("seed=%d: takedowns = %+v, expected %+v", seed, actual, expected)
		}
	}
}
