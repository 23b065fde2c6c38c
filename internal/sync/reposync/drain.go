package reposync

import "context"

// exchangeTable numbers the subscriptions and repair requests to one host, from 1. core.mu guards it.
type exchangeTable struct {
	count int64
	open  map[int64]struct{}
}

// beginExchange returns the function that ends the exchange, which may be called again. Both require core.mu.
func (e *core) beginExchange(h *host) (end func()) {
	table := &h.exchanges
	if table.open == nil {
		table.open = make(map[int64]struct{})
	}
	table.count++
	number := table.count
	table.open[number] = struct{}{}
	return func() {
		delete(table.open, number)
		e.notifyProgress()
	}
}

// DrainHost returns once the first exchangeCount exchanges with a host have ended; see SourceStatus.ExchangeCount. Whatever
// the host has sent in them is then stored, or counted in SourceStatus.PendingBytes. It ends no connection itself.
func (e *Engine) DrainHost(ctx context.Context, hostURL string, exchangeCount int64) error {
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
