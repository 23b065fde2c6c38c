package cache

import (
	"context"
	"slices"
	"time"
)

const (
	// A provisional cell lives for one to two expiryIntervals, so the read that missed it finds it.
	expiryInterval = 125 * time.Millisecond
	// maxPartialCells bounds the list of partial cells, which also has those that were evicted since.
	maxPartialCells = 1 << 20
)

// provisionalCells lists cells that record the lack of an answer. No change announces that the answer
// has become available, so they are removed, and the next read asks again.
type provisionalCells struct{ recent, due []Key }

func (p *provisionalCells) takeExpired() (expired []Key) {
	expired, p.due, p.recent = p.due, p.recent, nil
	return expired
}

// trackProvisionalCell must be called under writeMu, before the cell is inserted.
func (g *generation) trackProvisionalCell(published *flight) {
	if cause := published.omissionCause; cause != nil {
		g.omissionCause.Store(&cause)
	}
	if published.isUnconfirmed {
		g.unconfirmed.recent = append(g.unconfirmed.recent, published.key)
	} else if published.omissionCause != nil {
		g.partial.recent = append(g.partial.recent, published.key)
	}
}

func (g *generation) expireProvisionalCells(ctx context.Context) error {
	for ticks := time.Tick(expiryInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return nil
		}
		g.writeMu.Lock()
		expired := g.unconfirmed.takeExpired()
		// While a feed is down, a partial cell would only be loaded in part again.
		if len(g.partial.recent) > maxPartialCells || g.checkFeeds() == nil {
			expired = append(expired, g.partial.takeExpired()...)
		}
		g.writeMu.Unlock()
		for keys := range slices.Chunk(expired, maxSlotsPerLock) {
			g.removeCells(func() []location { return g.store.locateAll(keys) })
		}
		if len(expired) > 0 {
			g.cache.watchers.wakeAll()
		}
	}
}
