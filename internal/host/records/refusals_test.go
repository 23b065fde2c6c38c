package records

import (
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

func TestOnlyRefusalsForOverloadArePaced(t *testing.T) {
	for _, test := range []struct {
		result       error
		requestCount int
		expected     time.Duration
	}{
		{nil, 100, 0},
		{state.ErrConflict, 100, 0},
		{commit.ErrOverloaded, 100, 100 * refusalInterval},
		{commit.ErrOverloaded, 5000, maxRefusalDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			handler := newRefusalPacer(1, nil).pace(func(http.ResponseWriter, *http.Request, *state.Repo) error { return test.result })
			var requests sync.WaitGroup
			for range test.requestCount {
				requests.Go(func() {
					if err := handler(nil, new(http.Request), nil); err != test.result {
						t.Errorf("error = %v, expected %v", err, test.result)
					}
				})
			}
			if requests.Wait(); time.Since(startedAt) != test.expected {
				t.Errorf("%d requests with error %v took %v, expected %v", test.requestCount, test.result, time.Since(startedAt), test.expected)
			}
		})
	}
}
