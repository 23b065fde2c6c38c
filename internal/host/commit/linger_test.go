package commit

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestDeletesLingerOnlyAtASustainedRate(t *testing.T) {
	const deleteCount = 5000
	for _, test := range []struct{ rate, minFraction, maxFraction float64 }{{2, 0, 0}, {50, 0.9, 1}, {2000, 0.85, 1}} {
		var policy lingerPolicy
		random, now, lingerCount := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0), 0
		for range deleteCount {
			if now = now.Add(time.Duration(random.ExpFloat64() / test.rate * float64(time.Second))); policy.observeDelete(now) {
				lingerCount++
			}
		}
		if fraction := float64(lingerCount) / deleteCount; fraction < test.minFraction || fraction > test.maxFraction {
			t.Errorf("%+v: %.2f of the deletes lingered", test, fraction)
		}
	}
}

func TestLingeringHardlySlowsAClientThatWaitsForItsResponses(t *testing.T) {
	for _, concurrency := range []int{1, 8, 100} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
			var policy lingerPolicy
			var elapsed, lingered time.Duration
			for ; elapsed < 5*time.Minute; elapsed += roundTrip {
				now := time.Unix(1, 0).Add(elapsed)
				for index := range concurrency {
					if policy.observeDelete(now) && index == 0 {
						elapsed, lingered = elapsed+lingerDuration, lingered+lingerDuration
					}
				}
			}
			if lingered > elapsed/20 {
				t.Errorf("concurrency=%d, roundTrip=%v: lingered for %v of %v", concurrency, roundTrip, lingered, elapsed)
			}
		}
	}
}

func TestWriteLoadDecays(t *testing.T) {
	var load writeLoad
	now := time.Now()
	load.add(100, now)
	if actual, expected := load.add(1, now.Add(loadTimeConstant)), 100/math.E+1; math.Abs(actual-expected) > 1e-6 {
		t.Errorf("load = %v, expected %v", actual, expected)
	}
}
