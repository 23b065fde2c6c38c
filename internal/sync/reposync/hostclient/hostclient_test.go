package hostclient

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/platform/syncutil"
)

// pacedResponse is a response of 100 chunks, one for each second.
type pacedResponse struct {
	request    *http.Request
	chunkBytes int
	chunkCount int
}

func (p *pacedResponse) RoundTrip(request *http.Request) (*http.Response, error) {
	p.request = request
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(p)}, nil
}

func (p *pacedResponse) Read([]byte) (int, error) {
	if p.chunkCount++; p.chunkCount > 100 {
		return 0, io.EOF
	}
	if syncutil.Sleep(p.request.Context(), time.Second, nil) != nil {
		return 0, errStalled
	}
	return p.chunkBytes, nil
}

func TestResponseBelowTheMinimumRateIsCutOff(t *testing.T) {
	for chunkBytes, expected := range map[int]error{minResponseBytesPerSecond: nil, minResponseBytesPerSecond * 3 / 4: errStalled} {
		synctest.Test(t, func(t *testing.T) {
			transport := &Transport{base: &pacedResponse{chunkBytes: chunkBytes}, ByteCount: prometheus.NewCounter(prometheus.CounterOpts{})}
			response, err := (&http.Client{Transport: transport}).Get("https://host.test")
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if _, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, chunkBytes)); !errors.Is(err, expected) {
				t.Errorf("at %d bytes/s, error = %v, expected %v", chunkBytes, err, expected)
			}
		})
	}
}

func TestParseRateLimit(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	hostDate := now.Add(-time.Hour).UTC().Format(http.TimeFormat)
	for name, test := range map[string]struct {
		limit, remaining, reset, date string
		expected                      RateLimit
	}{
		"seconds":                  {"300", "7", "30", "", RateLimit{300, 7, now.Add(30 * time.Second)}},
		"Unix time":                {"300", "7", "1800000030", "", RateLimit{300, 7, now.Add(30 * time.Second)}},
		"host clock an hour early": {"300", "7", "1799996430", hostDate, RateLimit{300, 7, now.Add(30 * time.Second)}},
		"distant reset":            {"300", "7", "999999999999", "", RateLimit{300, 7, now.Add(maxRetryAfter)}},
		"missing reset":            {"300", "7", "", "", RateLimit{}},
		"negative":                 {"300", "-1", "30", "", RateLimit{}},
		"overflow":                 {"9223372036854775807", "7", "30", "", RateLimit{}},
	} {
		header := http.Header{"Ratelimit-Limit": {test.limit}, "Ratelimit-Remaining": {test.remaining}, "Ratelimit-Reset": {test.reset}, "Date": {test.date}}
		if actual := parseRateLimit(header, now); actual != test.expected {
			t.Errorf("%s: parseRateLimit() = %+v, expected %+v", name, actual, test.expected)
		}
	}
}
