package hostclient

import (
	"net/http"
	"strconv"
	"time"
)

// RateLimit is the state of a host's rate limit, from the RateLimit-* headers of a response. The zero value has no limit.
type RateLimit struct {
	limit, remaining int64
	resetAt          time.Time // On the monotonic clock.
}

// parseRateLimit accepts RateLimit-Reset as a Unix time, as the reference PDS sends it, or as a number of seconds.
func parseRateLimit(header http.Header, now time.Time) RateLimit {
	var values [3]int64
	for index, name := range [...]string{"Ratelimit-Limit", "Ratelimit-Remaining", "Ratelimit-Reset"} {
		text := header.Get(name)
		if text == "" {
			return RateLimit{}
		}
		value, err := strconv.ParseUint(text, 10, 40)
		if err != nil {
			return RateLimit{}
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
	return RateLimit{limit: values[0], remaining: values[1], resetAt: now.Add(time.Duration(resetSeconds) * time.Second)}
}

// Update takes the state of another response, unless that has none. Responses of one window can arrive in any order.
func (l *RateLimit) Update(observed RateLimit) {
	const resetTolerance = 2 * time.Second // The header and the host's date are rounded to seconds.
	isSameWindow := observed.limit == l.limit && observed.resetAt.Sub(l.resetAt).Abs() < resetTolerance
	if observed.limit > 0 && (!isSameWindow || observed.remaining < l.remaining) {
		*l = observed
	}
}

// GetResumeTime returns the time before which no request may start that must leave reservedPercent of the limit, or the zero time.
func (l *RateLimit) GetResumeTime(reservedPercent int64) time.Time {
	if l.remaining*100 < l.limit*reservedPercent {
		return l.resetAt
	}
	return time.Time{}
}
