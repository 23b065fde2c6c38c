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
