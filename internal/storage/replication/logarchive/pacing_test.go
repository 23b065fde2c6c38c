package logarchive

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerPausesInProportionToTheBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		data := make([]byte, minSnapshotBytesPerSecond/64)
		for paced, expected := range map[pacer]time.Duration{
			{}:                       0,
			newSnapshotPacer(ctx, 0): time.Second / 64,
			newSnapshotPacer(ctx, 2*600*minSnapshotBytesPerSecond): time.Second / 128,
		} {
			startedAt := time.Now()
			if _, err := paced.Write(data); err != nil || time.Since(startedAt) != expected {
				t.Errorf("bytesPerSecond=%d: Write took %v, error %v, expected %v", paced.bytesPerSecond, time.Since(startedAt), err, expected)
			}
		}
		cancel()
		if _, err := newSnapshotPacer(ctx, 0).Write(data); !errors.Is(err, context.Canceled) {
			t.Errorf("Write error = %v, expected %v", err, context.Canceled)
		}
	})
}

func TestRateOfSegmentsFollowsTheLogAndTheLoadWithinItsBounds(t *testing.T) {
	for _, test := range []struct {
		bytesPerSecond float64
		batchDuration  time.Duration
		expectedRate   float64
	}{
		{0, 0, 50}, {1 << 20, 0, 50}, {4 << 20, 0, 128}, {8 << 20, 0, 250}, {1 << 30, 0, 250},
		{0, 5 * time.Millisecond, 40}, {0, time.Second, 25}, {1 << 30, 5 * time.Millisecond, 200},
	} {
		bytesPerSecond, expectedRate := test.bytesPerSecond, test.expectedRate
		synctest.Test(t, func(t *testing.T) {
			limiter, previousAt := newSegmentLimiter(), time.Now()
			countSegments := func(duration time.Duration) (count float64) {
				for end := time.Now().Add(duration); time.Now().Before(end); count++ {
					sizeBytes := int(bytesPerSecond * time.Since(previousAt).Seconds())
					previousAt, limiter.batchDuration = time.Now(), test.batchDuration
					if err := limiter.waitAfterSegment(t.Context(), sizeBytes); err != nil {
						t.Fatal(err)
					}
				}
				return count
			}
			countSegments(10 * time.Second) // The burst.
			if rate := countSegments(10*time.Second) / 10; rate < 0.96*expectedRate || rate > expectedRate+1 {
				t.Errorf("%+v: %v segments a second", test, rate)
			}
		})
	}
}
