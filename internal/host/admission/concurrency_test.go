package admission

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestNextClientDisplacesOneThatHoldsSeveralSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runningCounts [6]atomic.Int64
		limit := LimitConcurrency("requests", 8)
		for client := range runningCounts {
			for range 8 {
				request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
				request.RemoteAddr = fmt.Sprintf("192.0.2.%d:1", client)
				go limit(func(_ http.ResponseWriter, r *http.Request) error {
					runningCounts[client].Add(1)
					defer runningCounts[client].Add(-1)
					<-r.Context().Done()
					return nil
				})(httptest.NewRecorder(), request)
				synctest.Wait()
			}
		}
		for client, expected := range []int64{7, 4, 2, 1, 1, 1} {
			if actual := runningCounts[client].Load(); actual != expected {
				t.Errorf("client %d has %d requests running, expected %d", client, actual, expected)
			}
		}
	})
}
