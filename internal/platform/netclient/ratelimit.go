package netclient

import (
	"maps"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Quota is one of a host's rate limits. The reference PDS counts exports separately from all other requests.
type Quota bool

// The values of Quota.
const (
	QuotaGeneral Quota = false
	QuotaExports Quota = true
)

// BackgroundReservedPercent is the part of a rate limit that background work leaves to takedowns and live repairs.
const BackgroundReservedPercent = 20

// maxRateLimitCount bounds a rateLimitTable at about 10 MB.
const maxRateLimitCount = 64 << 10

type quotaKey struct {
	service string
	quota   Quota
}

// rateLimitTable has what the responses to all callers of a Client have reported.
type rateLimitTable struct {
	mutex    sync.Mutex
	limits   map[quotaKey]rateLimit
	prunedAt time.Time
}

func (t *rateLimitTable) observeResponse(request *http.Request, header http.Header) {
	if header["Ratelimit-Limit"] == nil {
		return
	}
	now := time.Now()
	key := quotaKey{formatOrigin(request.URL), Quota(strings.HasSuffix(request.URL.Path, "/com.atproto.sync.getRepo"))}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Sub(t.prunedAt) > maxRetryAfter {
		t.prunedAt = now
		maps.DeleteFunc(t.limits, func(_ quotaKey, limit rateLimit) bool { return limit.resetAt.Before(now) })
	}
	if limit, found := t.limits[key]; found || len(t.limits) < maxRateLimitCount {
		limit.update(parseRateLimit(header, now))
		t.limits[key] = limit
	}
}

func (t *rateLimitTable) findLimit(key quotaKey) rateLimit {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.limits[key]
}

// GetResumeTime returns the time before which no request to a normalized URL may start that must leave reservedPercent
// of a quota. It is zero or in the past if there is none.
func (c *Client) GetResumeTime(service string, quota Quota, reservedPercent int64) time.Time {
	return new(c.rateLimits.findLimit(quotaKey{service, quota})).getResumeTime(reservedPercent)
}

// HasRateLimit reports whether a service has named a quota in a recent response.
func (c *Client) HasRateLimit(service string) bool {
	return c.rateLimits.findLimit(quotaKey{service, QuotaGeneral}).limit > 0 || c.rateLimits.findLimit(quotaKey{service, QuotaExports}).limit > 0
}

// rateLimit is the state of a host's rate limit, from the RateLimit-* headers of a response. The zero value has no limit.
type rateLimit struct {
	limit, remaining int64
	resetAt          time.Time // On the monotonic clock.
}

// parseRateLimit accepts RateLimit-Reset as a Unix time, as the reference PDS sends it, or as a number of seconds.
func parseRateLimit(header http.Header, now time.Time) rateLimit {
	var values [3]int64
	for index, name := range [...]string{"Ratelimit-Limit", "Ratelimit-Remaining", "Ratelimit-Reset"} {
		text := header.Get(name)
		if text == "" {
			return rateLimit{}
		}
		value, err := strconv.ParseUint(text, 10, 40)
		if err != nil {
			return rateLimit{}
		}
		values[index] = int64(value)
	}
	const minUnixTime = 100_000_000
	resetSeconds := values[2]
	if resetSeconds >= minUnixTime {
		hostTime, err := http.ParseTime(header.Get("Date"))
		if err != nil {
			hostTime = now
		}
		resetSeconds -= hostTime.Unix()
	}
	resetSeconds = min(resetSeconds, int64(maxRetryAfter/time.Second))
	return rateLimit{limit: values[0], remaining: values[1], resetAt: now.Add(time.Duration(resetSeconds) * time.Second)}
}

// update takes the state of another response, unless that has none. Responses of one window can arrive in any order.
func (l *rateLimit) update(observed rateLimit) {
	const resetTolerance = 2 * time.Second // The header and the host's date are rounded to seconds.
	isSameWindow := observed.limit == l.limit && observed.resetAt.Sub(l.resetAt).Abs() < resetTolerance
	if observed.limit > 0 && (!isSameWindow || observed.remaining < l.remaining) {
		*l = observed
	}
}

// getResumeTime returns the time before which no request may start that must leave reservedPercent of the limit, or the zero time.
func (l *rateLimit) getResumeTime(reservedPercent int64) time.Time {
	if l.remaining*100 < l.limit*reservedPercent {
		return l.resetAt
	}
	return time.Time{}
}
