package netclient

import (
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// maxRetryAfter bounds how long one response can make a node avoid a service.
const maxRetryAfter = 5 * time.Minute

// pauseTable holds the services that have answered 429 with Retry-After.
type pauseTable struct {
	mutex    sync.Mutex
	resumeAt map[string]time.Time
}

// honorRetryAfter repeats a service's 429 response, with the remaining Retry-After, in place of sending it requests.
// It exempts a request with credentials or a write, whose limit can be that of one account.
func (t *pauseTable) honorRetryAfter(next http.RoundTripper) http.RoundTripper {
	return roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		if request.Header.Get("Authorization") != "" || !isRepeatable(request) {
			return next.RoundTrip(request)
		}
		service := formatOrigin(request.URL)
		if remaining := t.getRemainingPause(service); remaining > 0 {
			return newRateLimitResponse(request, remaining), nil
		}
		response, err := next.RoundTrip(request)
		if err == nil && response.StatusCode == http.StatusTooManyRequests {
			t.pauseService(service, min(parseRetryAfter(response.Header.Get("Retry-After")), maxRetryAfter))
		}
		return response, err
	})
}

func (t *pauseTable) getRemainingPause(service string) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Until(t.resumeAt[service])
}

func (t *pauseTable) pauseService(service string, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if len(t.resumeAt) >= maxServiceCount {
		maps.DeleteFunc(t.resumeAt, func(_ string, resumeAt time.Time) bool { return resumeAt.Before(now) })
	}
	if resumeAt := now.Add(duration); len(t.resumeAt) < maxServiceCount && resumeAt.After(t.resumeAt[service]) {
		t.resumeAt[service] = resumeAt
	}
}

// parseRetryAfter accepts seconds or a date. The result is negative for any other value.
func parseRetryAfter(value string) time.Duration {
	if seconds, err := strconv.ParseUint(value, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	date, _ := http.ParseTime(value)
	return time.Until(date)
}

func newRateLimitResponse(request *http.Request, remaining time.Duration) *http.Response {
	if request.Body != nil {
		_ = request.Body.Close()
	}
	const body = `{"error":"RateLimitExceeded","message":"the request was not sent, because the Retry-After of an earlier response has not passed"}`
	return &http.Response{
		Request: request, StatusCode: http.StatusTooManyRequests, Status: "429 Too Many Requests",
		Header: http.Header{"Content-Type": {"application/json"}, "Retry-After": {strconv.Itoa(int(remaining/time.Second) + 1)}},
		Body:   io.NopCloser(strings.NewReader(body)), ContentLength: int64(len(body)),
	}
}
