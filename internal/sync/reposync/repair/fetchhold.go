package repair

import (
	"cmp"
	"slices"
	"time"

	"mumble.social/mumble/internal/sync/repostate"
)

// Env.BeginFetch waits for the archive unless a fetch from the same host is still open. So a host's last fetch stays open while
// further answers are expected, and a backfill or a mass repair waits once, instead of once for each round of requests.

// maxFetchHoldTime ends a fetch whose host has stopped answering. A reboot with an open fetch waits for that host.
const maxFetchHoldTime = time.Second

// heldFetch is a host's open fetch. It requires the engine's mutex.
type heldFetch struct {
	end   repostate.EndFetchFunc
	timer *time.Timer
}

// beginFetch calls Env.BeginFetch for the hosts whose accounts the answers may change. It returns nil if there are none.
func (r *repairRequest) beginFetch(jobs []*repairJob) repostate.EndFetchFunc {
	p := r.owner
	var hostIDs []repostate.HostID // A named view answers for several.
	for _, job := range jobs {
		if hostID := cmp.Or(job.token.Head.Host, r.host.ID); job.failure == nil && job.observe != nil && !job.isReplayable && !slices.Contains(hostIDs, hostID) {
			hostIDs = append(hostIDs, hostID)
		}
	}
	if p.env.BeginFetch == nil || len(hostIDs) == 0 {
		return nil
	}
	return p.env.BeginFetch(r.runCtx, hostIDs)
}

// finishDelivery takes the result of beginFetch after the delivery of those answers. It requires the engine's mutex.
func (r *repairRequest) finishDelivery(end repostate.EndFetchFunc) {
	p, h := r.owner, r.host
	r.isDelivered = r.deliveredCount == len(r.jobs)
	if end != nil {
		p.endHeldFetch(h)
		held := &heldFetch{end: end}
		held.timer = time.AfterFunc(maxFetchHoldTime, func() {
			p.env.WithLock(func() {
				if h.heldFetch == held {
					p.endHeldFetch(h)
				}
			})
		})
		h.heldFetch = held
	}
	if h.heldFetch != nil && !h.hasUndeliveredRequest() && !h.hasDueTask(time.Now()) {
		p.endHeldFetch(h)
	}
}

func (p *Repairer) endHeldFetch(h *hostQueues) {
	if held := h.heldFetch; held != nil {
		held.timer.Stop()
		h.heldFetch = nil
		p.Output.QueueAfterAll(held.end())
	}
}

func (h *hostQueues) hasUndeliveredRequest() bool {
	for request := range h.requests {
		if !request.isDelivered {
			return true
		}
	}
	return false
}

func (h *hostQueues) hasDueTask(now time.Time) bool {
	for priority := range priorityCount {
		for kind := range kindCount {
			if queue := &h.queues[priority][kind]; queue.Len() > 0 && !queue.tasks[0].dueAt.After(now) {
				return true
			}
		}
	}
	return false
}
