package backend

import (
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestLimitConcurrencyRefusesAboveTheLimit(t *testing.T) {
	const limit = 3
	var depth int
	var handler xrpc.HandlerFunc
	handler = LimitConcurrency("requests", limit)(func(w http.ResponseWriter, r *http.Request) error {
		depth++
		return handler(w, r)
	})
	for range 2 {
		depth = 0
		if err := handler(nil, nil); depth != limit || xrpc.ToError(err).RetryAfter == 0 {
			t.Errorf("%d requests ran before the error %v, expected %d and Retry-After", depth, err, limit)
		}
	}
}
