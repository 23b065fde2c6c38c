package proxy

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
)

// stallingReader counts its calls, which return io.EOF once resumed is closed.
type stallingReader struct {
	callCount atomic.Int64
	resumed   chan struct{}
}

func (r *stallingReader) Read([]byte) (int, error) {
	r.callCount.Add(1)
	<-r.resumed
	return 0, io.EOF
}

func TestBufferedResponsesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 2
		p := &proxy{
			Backend: new(backend.Backend), view: target{url: "view"}, decodings: semaphore.NewWeighted(maxConcurrentDecodings),
			largeViewResponses: semaphore.NewWeighted(slotCount), largeServiceResponses: semaphore.NewWeighted(slotCount),
		}
		text, resumed := strings.Repeat("x", 2*largeResponseBytes), make(chan struct{})
		for _, service := range []target{{url: "other"}, p.view} {
			end := &stallingReader{resumed: resumed}
			for index := range 3 * slotCount {
				account := &state.Repo{Account: &state.Account{DID: ids.DID(fmt.Sprintf("did:web:%s%d.test", service.url, index))}}
				go func() {
					var output string
					body := io.NopCloser(io.MultiReader(strings.NewReader(`"`+text+`"`), end))
					if err := (exchange{proxy: p, account: account, service: service}).decodeResponse(t.Context(), body, &output); err != nil || output != text {
						t.Errorf("decoded %d bytes with error %v, expected %d", len(output), err, len(text))
					}
				}()
			}
			synctest.Wait()
			if bufferedCount := end.callCount.Load(); bufferedCount != slotCount {
				t.Errorf("%d responses of %q are buffered, expected %d", bufferedCount, service.url, slotCount)
			}
		}
		close(resumed)
		synctest.Wait()
	})
}
