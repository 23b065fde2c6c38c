package state

import (
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/hostapi"
)

// summaryCacheSize covers the changes between two audits of a busy host.
const summaryCacheSize = 8 << 10

// summaryCache lets the relays and views that list the same changes share the decoding of each account. It is direct-mapped.
// The zero value is ready, and it is safe for concurrent use.
type summaryCache [summaryCacheSize]atomic.Pointer[cachedSummary]

type cachedSummary struct {
	// Rows are never modified, so their addresses identify their contents.
	accountRow, headRow *byte
	summary             hostapi.Head
}

// changedRepo is an account in a listing.
type changedRepo struct {
	seq  int64
	rows encodedRepo
}

func (c *summaryCache) summarize(changed changedRepo) hostapi.Head {
	slot, accountRow, headRow := &c[changed.seq%summaryCacheSize], &changed.rows.account[0], &changed.rows.head[0]
	cached := slot.Load()
	if cached == nil || cached.accountRow != accountRow || cached.headRow != headRow {
		cached = &cachedSummary{accountRow, headRow, changed.rows.decode().Summarize()}
		slot.Store(cached)
	}
	return cached.summary
}
