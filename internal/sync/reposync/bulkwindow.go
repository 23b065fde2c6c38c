package reposync

import (
	"cmp"
	"time"
)

// Lanes only order the work. Bulk work that a view's sink has taken still delays the live commits behind it, and
// competes with them for processors. So its amount follows the delay, as a TCP window does.
// See journal/purge-margin.md.
const (
	minBulkWindow = 256
	// maxBatchDelay is how much longer than the fastest recent batch one may take before the window is halved.
	maxBatchDelay = 250 * time.Millisecond
	// The fastest batch is remembered for one to two times latencyPeriod.
	latencyPeriod = time.Minute
)

// bulkWindow limits the bulk weight in the sink. Its zero value is fully open. Engine.mu guards it.
type bulkWindow struct {
	reduction int // Of maxBulkWeightInSink.
	// lowestLatencies are those of the current period and of the previous one, or zero. They are what the
	// disk and the other members need whatever the load, which a smaller window would not shorten.
	lowestLatencies [2]time.Duration
	periodStart     time.Time
}

func (w *bulkWindow) getLimit() int { return maxBulkWeightInSink - w.reduction }

// observeBatch takes the time from building a batch until it was stored. isStreamLate says that live
// commits are late before they even reach the sink.
func (w *bulkWindow) observeBatch(latency time.Duration, isStreamLate bool, now time.Time) {
	lowest := &w.lowestLatencies
	if now.Sub(w.periodStart) > latencyPeriod {
		w.periodStart, lowest[0], lowest[1] = now, 0, lowest[0]
	}
	lowest[0] = min(latency, cmp.Or(lowest[0], latency))
	isDelayed := latency-min(lowest[0], cmp.Or(lowest[1], latency)) > maxBatchDelay
	limit := min(w.getLimit()+minBulkWindow, maxBulkWeightInSink)
	if isDelayed || isStreamLate {
		limit = max(w.getLimit()/2, minBulkWindow)
	}
	w.reduction = maxBulkWeightInSink - limit
}
