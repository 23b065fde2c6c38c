package netclient

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoAnonymousReadIsSentDuringRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sentCount, retryAfter := 0, "10"
		pauses := &pauseTable{resumeAt: make(map[string]time.Time)}
		transport := pauses.honorRetryAfter(roundTripperFunc(func(*http.Request) (*http.Response, error) {
			sentCount++
			return &http.Response{StatusCode: http.StatusTooManyRequests, Header: http.Header{"Retry-After": {retryAfter}}}, nil
		}))
		for index, step := range []struct {
			delay                          time.Duration
			method, url, token, retryAfter string
			isSent                         bool
		}{
			{url: "https://a.test/1", retryAfter: "10", isSent: true},
			{url: "https://a.test/2", delay: 9 * time.Second},
			{url: "https://a.test/2", token: "Bearer x", isSent: true},
			{url: "https://a.test/2", method: http.MethodPost, isSent: true},
			{url: "https://b.test/2", isSent: true},
			{url: "https://b.test/2", isSent: true},
			{url: "https://a.test/2", delay: time.Second, retryAfter: time.Now().Add(time.Hour).UTC().Format(http.TimeFormat), isSent: true},
			{url: "https://a.test/2", delay: maxRetryAfter - time.Second},
			{url: "https://a.test/2", delay: time.Second, isSent: true},
		} {
			time.Sleep(step.delay)
			sentCount, retryAfter = 0, step.retryAfter
			request := httptest.NewRequest(step.method, step.url, nil)
			request.Header.Set("Authorization", step.token)
			if response, _ := transport.RoundTrip(request); response.StatusCode != http.StatusTooManyRequests || (sentCount == 1) != step.isSent {
				t.Fatalf("step %d: status %d after %d requests, expected 429 and isSent=%t", index, response.StatusCode, sentCount, step.isSent)
			}
		}
	})
}
