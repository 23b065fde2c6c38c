package population

import (
	"math"
	"math/rand/v2"
	"sort"
)

// Sampler draws indexes with probability proportional to their weights.
type Sampler struct {
	cumulative []float64
}

// NewSampler returns a Sampler of the indexes below count.
func NewSampler(count int, getWeight func(index int) float64) Sampler {
	cumulative, total := make([]float64, count), 0.0
	for index := range cumulative {
		total += getWeight(index)
		cumulative[index] = total
	}
	return Sampler{cumulative}
}

// NewZipfSampler returns a Sampler in which index i has the weight 1/(i+1)^exponent.
func NewZipfSampler(count int, exponent float64) Sampler {
	return NewSampler(count, func(index int) float64 { return math.Pow(float64(index+1), -exponent) })
}

// Truncate returns the Sampler of the indexes below count.
func (s Sampler) Truncate(count int) Sampler { return Sampler{s.cumulative[:count]} }

// Empty reports whether no index has a positive weight.
func (s Sampler) Empty() bool { return len(s.cumulative) == 0 || s.total() == 0 }

func (s Sampler) total() float64 { return s.cumulative[len(s.cumulative)-1] }

// Pick draws one index. The sampler must not be empty.
func (s Sampler) Pick(random *rand.Rand) int {
	target := random.Float64() * s.total()
	return sort.Search(len(s.cumulative)-1, func(index int) bool { return s.cumulative[index] > target })
}

// NewRandom returns the generator that seed and the given values determine.
func NewRandom(seed uint64, values ...uint64) *rand.Rand {
	return rand.New(rand.NewPCG(seed, hash(seed, values...)))
}

// hash combines values with the SplitMix64 finalizer.
func hash(state uint64, values ...uint64) uint64 {
	for _, value := range values {
		state += value + 0x9e3779b97f4a7c15
		state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
		state = (state ^ state>>27) * 0x94d049bb133111eb
		state ^= state >> 31
	}
	return state
}
