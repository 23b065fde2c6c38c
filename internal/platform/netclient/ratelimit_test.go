package netclient

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestParseRateLimit(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	hostDate := now.Add(-time.Hour).UTC().Format(http.TimeFormat)
	for name, test := range map[string]struct {
		limit, remaining, reset, date string
		expected                      rateLimit
	}{
		"seconds":                  {"300", "7", "30", "", rateLimit{300, 7, now.Add(30 * time.Second)}},
		"Unix time":                {"300", "7", "1800000030", "", rateLimit{300, 7, now.Add(30 * time.Second)}},
		"host clock an hour early": {"300", "7", "1799996430", hostDate, rateLimit{300, 7, now.Add(30 * time.Second)}},
		"distant reset":            {"300", "7", "999999999999", "", rateLimit{300, 7, now.Add(maxRetryAfter)}},
		"missing reset":            {"300", "7", "", "", rateLimit{}},
		"negative":                 {"300", "-1", "30", "", rateLimit{}},
		"overflow":                 {"9223372036854775807", "7", "30", "", rateLimit{}},
	} {
		header := http.Header{"Ratelimit-Limit": {test.limit}, "Ratelimit-Remaining": {test.remaining}, "Ratelimit-Reset": {test.reset}, "Date": {test.date}}
		if actual := parseRateLimit(header, now); actual != test.expected {
			t.Errorf("%s: parseRateLimit() = %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestRequestsIdentifyTheirNodeAndRecordEachQuota(t *testing.T) {
	const userAgent = "mumble/1 (+https://view.test)"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.UserAgent() != userAgent {
			t.Errorf("User-Agent = %q, expected %q", r.UserAgent(), userAgent)
		}
		w.Header().Set("RateLimit-Limit", "100")
		w.Header().Set("RateLimit-Reset", "60")
		if w.Header().Set("RateLimit-Remaining", "90"); strings.HasSuffix(r.URL.Path, "getRepo") {
			w.Header().Set("RateLimit-Remaining", "10")
		}
	}))
	defer server.Close()
	client := New(Config{AllowPrivateNetwork: true, UserAgent: userAgent})
	defer client.Close()
	for _, method := range []string{"getRepo", "getRepoStatus"} {
		response, err := client.HTTP().Get(server.URL + "/xrpc/com.atproto.sync." + method)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	for quota, isPaused := range map[Quota]bool{QuotaExports: true, QuotaGeneral: false} {
		if resumeAt := client.GetResumeTime(server.URL, quota, BackgroundReservedPercent); resumeAt.IsZero() == isPaused {
			t.Errorf("GetResumeTime(quota=%t) = %v, expected isPaused=%t", quota, resumeAt, isPaused)
		}
	}
}
