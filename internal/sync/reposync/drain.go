package reposync

import (
	"context"
	"maps"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// exchangeTable numbers the subscriptions and repair requests to one host, from 1. core.mu guards it.
type exchangeTable struct {
	count int64
	open  map[int64]struct{}
	// drainCount is the number of calls of DrainHost in progress.
	drainCount int
	// answeredRevs holds the highest revision in the answers of a request. They are pending while it is in host.requests.
	answeredRevs map[*repairRequest]ids.TID
}

// beginExchange returns the function that ends the exchange, which may be called again. Both require core.mu.
func (e *core) beginExchange(h *host) (end func()) {
	table := &h.exchanges
	if table.open == nil {
		table.open, table.answeredRevs = make(map[int64]struct{}), make(map[*repairRequest]ids.TID)
	}
	table.count++
	number := table.count
	table.open[number] = struct{}{}
	return func() {
		delete(table.open, number)
		e.notifyProgress()
	}
}

// noteAnswers records what a relay's request has received: commits up to rev, or a head for each job. isLast ends its
// exchange, since the delivery waits for the directory.
func (r *repairRequest) noteAnswers(rev ids.TID, heads []hostapi.SignedHead, isLast bool) {
	h, table := r.host, &r.host.exchanges
	r.engine.mu.Lock()
	defer r.engine.mu.Unlock()
	if h.source == nil {
		return
	}
	for _, head := range heads {
		rev = max(rev, head.Rev, 1)
	}
	if table.answeredRevs[r] = max(rev, table.answeredRevs[r]); isLast {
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

// waitForBarrierOrDrain returns false at once, except in a relay.
func (r *repairRequest) waitForBarrierOrDrain() (isDraining bool) {
	e, isCrawled := r.engine, false
	if e.withLock(func() { isCrawled = r.host.source != nil }); !isCrawled {
		return false
	}
	r.transport.withoutProcessor(func() {
		for ticket, isBlocked := e.mirror.StartBarrier(), true; isBlocked && !isDraining; {
			ctx, cancel := context.WithTimeout(r.runCtx, drainCheckInterval)
			isBlocked = ticket.Wait(ctx) != nil && ctx.Err() != nil && r.runCtx.Err() == nil
			cancel()
			e.withLock(func() { isDraining = isBlocked && r.host.exchanges.drainCount > 0 })
		}
	})
	return isDraining
}

func (h *host) pruneAnswers() {
	maps.DeleteFunc(h.exchanges.answeredRevs, func(request *repairRequest, _ ids.TID) bool {
		_, isPending := h.requests[request]
		return !isPending
	})
}

// GetPendingRev returns the highest revision in a host's answers that have not passed their barrier, or 0 if there are none.
func (e *Engine) GetPendingRev(hostURL string) (pendingRev ids.TID) {
	e.withLock(func() {
		if h := e.hosts.byURL[hostURL]; h != nil {
			h.pruneAnswers()
			for _, rev := range h.exchanges.answeredRevs {
				pendingRev = max(pendingRev, rev)
			}
		}
	})
	return pendingRev
}

// DrainHost returns once the first exchangeCount exchanges with a host have ended; see SourceStatus.ExchangeCount. Whatever
// the host has sent in them is then stored, or counted in GetPendingRev or, after that, in SourceStatus.PendingBytes.
// It ends no connection itself.
func (e *Engine) DrainHost(ctx context.Context, hostURL string, exchangeCount int64) error {
	var drained *host
	e.withLock(func() {
		if drained = e.hosts.byURL[hostURL]; drained != nil {
			drained.exchanges.drainCount++
		}
	})
	if drained != nil {
		defer e.withLock(func() { drained.exchanges.drainCount-- })
	}
	return e.lockAndWaitUntil(ctx, func() bool {
		if h := e.hosts.byURL[hostURL]; h != nil {
			for number := range h.exchanges.open {
				if number <= exchangeCount {
					return false
				}
			}
		}
		return true
	})
}
