package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// echoOptions answers with its maxBytes as the offset, which it negates for viewstate.WithEarliestState.
func echoOptions(ctx context.Context, _ []byte) ([]byte, error) {
	offset := viewstate.GetMaxFillBytes(ctx)
	if offset == 0 {
		return nil, EncodeError(viewstate.ErrResponseTooLarge)
	} else if viewstate.PrefersEarliestState(ctx) {
		offset = -offset
	}
	return wire.AppendFillResponse(nil, nil, &viewstate.FillResponse{Position: viewstate.FeedPosition{Offset: offset}}), nil
}

func startFillServer(t testing.TB, mayUpgrade bool, handler FillHandler) (member Member, requestCount *atomic.Int64, closeStreams func()) {
	var cancelLatest atomic.Pointer[context.CancelFunc]
	requestCount = new(atomic.Int64)
	partition := startMembers(t, func(w http.ResponseWriter, r *http.Request) {
		requestCount.Add(1)
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		cancelLatest.Store(&cancel)
		if err := ServeFills(w, r.WithContext(ctx), mayUpgrade, handler); err != nil {
			xrpc.WriteError(w, err)
		}
	})
	return partition.rankMembers(false)[0].Member, requestCount, func() { (*cancelLatest.Load())() }
}

func TestFillsHaveTheSameResultsOnAStream(t *testing.T) {
	for mayUpgrade, expectedCount := range map[bool]int64{true: 2, false: 6} {
		member, requestCount, closeStreams := startFillServer(t, mayUpgrade, func(ctx context.Context, request []byte) ([]byte, error) {
			if ctx.Err() != nil {
				panic(http.ErrAbortHandler)
			}
			return echoOptions(ctx, request)
		})
		for step, expected := range []int64{1, -2, 0, 3, -4, 5} {
			if step == 4 {
				closeStreams()
			}
			ctx := viewstate.WithMaxFillBytes(t.Context(), max(expected, -expected))
			if expected < 0 {
				ctx = viewstate.WithEarliestState(ctx)
			}
			response, err := member.fill(ctx, []byte{}, nil)
			if response.Position.Offset != expected || (err == nil) != (expected != 0) || err != nil && !errors.Is(err, viewstate.ErrResponseTooLarge) {
				t.Errorf("mayUpgrade=%t: fill = %+v, %v; expected offset %d", mayUpgrade, response, err, expected)
			}
		}
		if requestCount.Load() != expectedCount {
			t.Errorf("mayUpgrade=%t: %d HTTP requests, expected %d", mayUpgrade, requestCount.Load(), expectedCount)
		}
	}
}

func TestResponseToACanceledFillReachesNoLaterOne(t *testing.T) {
	canceledCtx, cancel := context.WithCancel(t.Context())
	released := make(chan struct{})
	member, _, _ := startFillServer(t, true, func(ctx context.Context, request []byte) ([]byte, error) {
		if viewstate.GetMaxFillBytes(ctx) == 2 {
			cancel()
			<-released
		}
		return echoOptions(ctx, request)
	})
	_, firstErr := member.fill(viewstate.WithMaxFillBytes(t.Context(), 1), []byte{}, nil)
	_, canceledErr := member.fill(viewstate.WithMaxFillBytes(canceledCtx, 2), []byte{}, nil)
	close(released)
	response, err := member.fill(viewstate.WithMaxFillBytes(t.Context(), 3), []byte{}, nil)
	if firstErr != nil || !errors.Is(canceledErr, context.Canceled) || err != nil || response.Position.Offset != 3 {
		t.Errorf("errors are %v, %v and %v, and the last offset is %d; expected only a cancellation, and 3", firstErr, canceledErr, err, response.Position.Offset)
	}
}

func FuzzReadFillFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 200, 7})
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded bytes.Buffer
		if argument, payload, err := readFillFrame(bytes.NewReader(data), 1<<10); err == nil && (writeFillFrame(&encoded, argument, payload) != nil || !bytes.HasPrefix(data, encoded.Bytes())) {
			t.Errorf("frame %x was encoded again as %x", data, encoded.Bytes())
		}
	})
}

func BenchmarkEmptyFill(b *testing.B) {
	for _, mayUpgrade := range []bool{false, true} {
		member, _, _ := startFillServer(b, mayUpgrade, echoOptions)
		b.Run(fmt.Sprint("mayUpgrade=", mayUpgrade), func(b *testing.B) {
			for b.Loop() {
				if _, err := member.fill(b.Context(), []byte{}, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
