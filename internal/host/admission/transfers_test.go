package admission

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestLimitConcurrencyLeavesAShareForTheNextClient(t *testing.T) {
	addresses := []string{"192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1"}
	admittedCounts, clientIndex := make([]int, len(addresses)), 0
	var handler xrpc.HandlerFunc
	// Each admitted request sends the next before it returns.
	sendRequests := func() {
		for ; clientIndex < len(addresses); clientIndex++ {
			request := httptest.NewRequest(http.MethodGet, "/", nil)
			request.RemoteAddr = addresses[clientIndex]
			if err := handler(nil, request); err != nil && xrpc.ToError(err).RetryAfter == 0 {
				t.Errorf("error = %v, expected a refusal with Retry-After", err)
			}
		}
	}
	handler = LimitConcurrency("requests", 4)(func(http.ResponseWriter, *http.Request) error {
		admittedCounts[clientIndex]++
		sendRequests()
		return nil
	})
	for range 2 { // The second round needs the slots of the first.
		clear(admittedCounts)
		clientIndex = 0
		if sendRequests(); !slices.Equal(admittedCounts, []int{4, 2, 1}) {
			t.Errorf("admitted %v requests of the clients, expected [4 2 1]", admittedCounts)
		}
	}
}
