package peer

// exchangeTable numbers the subscriptions and repair requests to one host, from 1. The engine's mutex guards it.
type exchangeTable struct {
	Count int64
	Open  map[int64]struct{}
	// DrainCount is the number of calls of DrainHost in progress.
	DrainCount int
}

// BeginExchange returns the function that ends the exchange, which may be called again. Both require the engine's mutex.
func (t *Table) BeginExchange(h *Host) (end func()) {
	table := &h.Exchanges
	if table.Open == nil {
		table.Open = make(map[int64]struct{})
	}
	table.Count++
	number := table.Count
	table.Open[number] = struct{}{}
	return func() {
		delete(table.Open, number)
		t.env.NotifyProgress()
	}
}
