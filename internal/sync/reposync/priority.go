package reposync

import (
	"net/http"
	"strconv"
	"time"

	"mumble.social/mumble/internal/sync/repostate"
)

// priority is a class of repairs. Each has its own queues at a host, so a backlog of one class does not delay another.
// See journal/repair-priorities.md.
type priority uint8

const (
	priorityUrgent   priority = iota // The account is hidden until its new host answers, or a reader waits for it.
	priorityStatus                   // The stored status may be wrong, as after a takedown or a deletion.
	priorityRepair                   // The account is stored, or a stream has delivered commits of it.
	priorityBackfill                 // Only a listing or a hint has named the account.
	priorityCount
)

func (entry *repoEntry) getPriority() priority {
	switch {
	case entry.isPrioritized || entry.Head.State == repostate.AwaitingHost:
		return priorityUrgent
	case entry.IsStatusSuspected():
		return priorityStatus
	case entry.Head.Exists() || len(entry.ListBuffered()) > 0:
		return priorityRepair
	default:
		return priorityBackfill
	}
}

// reservedPercent is the part of a host's rate limit that each priority leaves to those above it and to the head audit.
var reservedPercent = [priorityCount]int64{priorityRepair: 5, priorityBackfill: 20}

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

// getResumeTime returns the time before which no request of a priority may start, which is zero if there is none.
func (l *rateLimit) getResumeTime(class priority) time.Time {
	if l.remaining*100 < l.limit*reservedPercent[class] {
		return l.resetAt
	}
	return time.Time{}
}
