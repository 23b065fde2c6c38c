package resources

import (
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/stream"
)

// sampledFrameCount keeps the subscription short, because it is load on the relay.
const sampledFrameCount = 5000

var errSampleComplete = errors.New("the sample is complete")

// MeasureFrameSize returns the mean size of the first frames that a relay sends between start and end, or 0.
func MeasureFrameSize(ctx context.Context, relayURL string, start, end time.Time) float64 {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	_ = syncutil.Sleep(ctx, time.Until(start), nil)
	network := netclient.NewUnguarded()
	defer network.Close()
	frameCount, byteCount := 0, 0
	// Whatever ends the subscription, the frames received until then are a valid sample.
	_ = stream.Subscribe(ctx, network, stream.Request{URL: relayURL}, func(frames [][]byte) error {
		for _, frame := range frames {
			frameCount, byteCount = frameCount+1, byteCount+len(frame)
		}
		if frameCount >= sampledFrameCount {
			return errSampleComplete
		}
		return nil
	})
	return float64(byteCount) / float64(max(frameCount, 1))
}
