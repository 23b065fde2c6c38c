package repair

import (
	"context"
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// recordAnswers records what a relay's request has received: commits up to rev, or a head for each job. isLast ends its
// exchange, since the delivery waits for the directory.
func (r *repairRequest) recordAnswers(rev ids.TID, heads []hostapi.SignedHead, isLast bool) {
	h := r.host
	r.owner.env.Lock()
	defer r.owner.env.Unlock()
	if h.Source == nil {
		return
	}
	for _, head := range heads {
		rev = max(rev, head.Rev, 1)
	}
	if h.answeredRevs[r] = max(rev, h.answeredRevs[r]); isLast {
		r.endExchange()
		h.pruneAnswers()
	}
}

const (
	// maxReadAheadBytes exceeds what the buffers of a connection hold after its host has stopped.
	maxReadAheadBytes  = 16 << 20
	drainCheckInterval = 250 * time.Millisecond
)

// finishCommitsJob is finishJob for a section of byteCount bytes. A delivery waits for the directory, so while that does
// not respond and DrainHost waits, it lets the request read the remaining sections first.
func (r *repairRequest) finishCommitsJob(weight, byteCount int) error {
	if r.undeliveredWeight >= maxUndeliveredWeight {
		r.readAheadBytes += byteCount
	} else if r.undeliveredWeight+weight < maxUndeliveredWeight || !r.waitForBarrierOrDrain() {
		return r.finishJob(weight)
	}
	if r.readAheadBytes > maxReadAheadBytes {
		return r.finishJob(weight)
	}
	r.answeredCount, r.undeliveredWeight = r.answeredCount+1, r.undeliveredWeight+weight
	return nil
}

// waitForBarrierOrDrain returns false immediately, except in a relay.
func (r *repairRequest) waitForBarrierOrDrain() (isDraining bool) {
	p, isCrawled := r.owner, false
	if p.env.WithLock(func() { isCrawled = r.host.Source != nil }); !isCrawled {
		return false
	}
	r.transport.WithoutProcessor(func() {
		for barrier, isBlocked := p.env.Identities.StartBarrier(), true; isBlocked && !isDraining; {
			ctx, cancel := context.WithTimeout(r.runCtx, drainCheckInterval)
			isBlocked = barrier.Wait(ctx) != nil && ctx.Err() != nil && r.runCtx.Err() == nil
			cancel()
			p.env.WithLock(func() { isDraining = isBlocked && r.host.Exchanges.DrainCount > 0 })
		}
	})
	return isDraining
}

func (h *hostQueues) pruneAnswers() {
	maps.DeleteFunc(h.answeredRevs, func(request *repairRequest, _ ids.TID) bool {
		_, isPending := h.requests[request]
		return !isPending
	})
}

// GetPendingRev returns the highest revision in a host's answers that have not passed their barrier, or 0 if there are none.
func (p *Repairer) GetPendingRev(answering *peer.Host) (pendingRev ids.TID) {
	h := p.hosts[answering]
	h.pruneAnswers()
	for _, rev := range h.answeredRevs {
		pendingRev = max(pendingRev, rev)
	}
	return pendingRev
}
