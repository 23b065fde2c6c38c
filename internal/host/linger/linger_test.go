package linger

import (
	"math/rand/v2"
	"testing"
	"time"
)

const lingerDuration = 250 * time.Millisecond

func TestBatchesLingerOnlyAtASustainedRate(t *testing.T) {
	const requestCount = 5000
	for _, test := range []struct{ rate, minFraction, maxFraction float64 }{{2, 0, 0}, {50, 0.9, 1}, {2000, 0.85, 1}} {
		var policy Policy
		random, now, lingerCount := rand.New(rand.NewPCG(1, 2)), time.Unix(1, 0), 0
		for range requestCount {
			if now = now.Add(time.Duration(random.ExpFloat64() / test.rate * float64(time.Second))); policy.ObserveRequest(now, lingerDuration) {
				lingerCount++
			}
		}
		if fraction := float64(lingerCount) / requestCount; fraction < test.minFraction || fraction > test.maxFraction {
			t.Errorf("%+v: %.2f of the requests lingered", test, fraction)
		}
	}
}

func TestLingeringHardlySlowsAClientThatWaitsForItsResponses(t *testing.T) {
	for _, concurrency := range []int{1, 8, 100} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond} {
			var policy Policy
			var elapsed, lingered time.Duration
			for ; elapsed < 5*time.Minute; elapsed += roundTrip {
				now := time.Unix(1, 0).Add(elapsed)
				for index := range concurrency {
					if policy.ObserveRequest(now, lingerDuration) && index == 0 {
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

// The requests that a stall has held arrive together, and an overload then admits only a part of the rate.
func TestBatchesKeepLingeringInAnOverload(t *testing.T) {
	const burstCount, burstInterval, requestCount, interval = 20, 15 * time.Millisecond, 300, 140 * time.Millisecond
	var policy Policy
	now := time.Unix(1, 0)
	for range burstCount {
		now = now.Add(burstInterval)
		policy.ObserveRequest(now, lingerDuration)
	}
	for number := range requestCount {
		if now = now.Add(interval); !policy.ObserveRequest(now, lingerDuration) {
			t.Fatalf("request %d after the burst did not linger", number)
		}
	}
}
