package overload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// simulatePool runs a fluid model of a node that answers 10,000 requests per second at full speed, behind a pool of
// poolSize connections. It returns the number of refusals, and the backlog at the end.
func simulatePool(poolSize float64, getLoad, getSpeed func(now time.Duration) float64) (refusalCount, backlog float64) {
	const capacity, refusalCost = 10_000, 0.15
	shedder, share := Shedder{Tolerance: 2 * time.Second, MaxShare: 0.75}, 0.0
	for now := SampleInterval; now < 40*time.Second; now += SampleInterval {
		rate := capacity * getSpeed(now) / (1 - share + share*refusalCost)
		backlog += capacity * getLoad(now) * SampleInterval.Seconds()
		count := math.Floor(min(backlog, rate*SampleInterval.Seconds()))
		if backlog, refusalCount = backlog-count, refusalCount+count*share; rate > 0 {
			length := min(backlog, poolSize)
			share = shedder.Observe(Sample{now, time.Duration(length / rate * float64(time.Second)), int(length), int(count)})
		}
	}
	return refusalCount, backlog
}

func newConstant(value float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return value }
}

// newStep returns a function that is during from 10 s for duration, and otherwise usual.
func newStep(usual, during float64, duration time.Duration) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if now >= 10*time.Second && now < 10*time.Second+duration {
			return during
		}
		return usual
	}
}

func TestLostTimeIsToleratedAndOverloadLeavesNoBacklog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		poolSize, load := 128+8000*random.Float64()*random.Float64(), 0.3+0.59*random.Float64()
		speed, lostTime := 0.7*random.Float64(), 0.7*random.Float64()
		duration := time.Duration(lostTime / (1 - speed) * float64(time.Second))
		if refusalCount, _ := simulatePool(poolSize, newConstant(load), newStep(1, speed, duration)); refusalCount > 0 {
			t.Errorf("poolSize=%.0f, load=%.2f: %.0f refusals after %v at speed %.2f, expected none", poolSize, load, refusalCount, duration, speed)
		}
		excess := 1.1 + random.Float64()
		if refusalCount, backlog := simulatePool(poolSize, newStep(load, excess, time.Hour), newConstant(1)); refusalCount == 0 || backlog > 2000 {
			t.Errorf("poolSize=%.0f, load=%.2f and then %.2f: %.0f refusals leave a backlog of %.0f, expected at most 2000", poolSize, load, excess, refusalCount, backlog)
		}
	}
}

func TestCutoffLeavesTheShareAboveIt(t *testing.T) {
	for _, test := range []struct{ share, expected float64 }{{0, 4}, {0.25, 2.5}, {0.5, 2}, {0.75, 0.5}, {1, 0}} {
		if actual := SelectCutoff([]float64{10, 0, 10, 0}, test.share); actual != test.expected {
			t.Errorf("share=%v: cutoff = %v, expected %v", test.share, actual, test.expected)
		}
	}
}
