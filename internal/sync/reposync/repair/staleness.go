package repair

import (
	"time"

	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

func (h *hostQueues) addFailedRepair(entry *repotable.Entry) {
	h.failedRepairs[entry] = struct{}{}
	if oldest := h.oldestFailure; oldest != nil && entry.BehindSince.Before(oldest.BehindSince) {
		h.oldestFailure = nil
	}
}

// findOldestFailure returns the entry of failedRepairs that has been behind for the longest time, or nil. An account that its
// host has yet to activate, or serves below its erased revision, lacks nothing that the host could supply.
func (h *hostQueues) findOldestFailure() *repotable.Entry {
	isBehind := func(entry *repotable.Entry) bool {
		_, isFailed := h.failedRepairs[entry]
		return isFailed && !entry.IsErasedAhead() && !entry.AwaitsActivation()
	}
	if !isBehind(h.oldestFailure) {
		h.oldestFailure = nil
		for entry := range h.failedRepairs {
			if isBehind(entry) && (h.oldestFailure == nil || entry.BehindSince.Before(h.oldestFailure.BehindSince)) {
				h.oldestFailure = entry
			}
		}
	}
	return h.oldestFailure
}

// measurePendingRepairs returns how far the repairs are behind that have taken longer than delivery.FreshnessTarget to reach a signed
// head, or 0. It examines those that are first in a queue, or last in a request.
func (p *Repairer) measurePendingRepairs(h *hostQueues, now time.Time) (age time.Duration) {
	if h.Repairs.UntriedCount == 0 {
		return 0
	}
	addEntry := func(entry *repotable.Entry) {
		if task := p.tasks[entry]; task != nil && task.isUntried && entry.GetTarget() != nil && entry.Head.State != repostate.AwaitingHost && now.Sub(task.startedAt) > delivery.FreshnessTarget {
			age = max(age, now.Sub(entry.BehindSince))
		}
	}
	for _, queues := range h.queues {
		for _, queue := range queues {
			if queue.Len() > 0 {
				addEntry(queue.tasks[0].entry)
			}
		}
	}
	for request := range h.requests {
		addEntry(request.jobs[len(request.jobs)-1].entry)
	}
	return age
}

// MeasureDelay returns how far the failing and the slow repairs of a host are behind it, or 0 if it has none.
func (p *Repairer) MeasureDelay(measured *peer.Host, now time.Time) time.Duration {
	h := p.hosts[measured]
	age := p.measurePendingRepairs(h, now)
	if entry := h.findOldestFailure(); entry != nil {
		age = max(age, now.Sub(entry.BehindSince))
	}
	return age
}
