// Package fillcache keeps the encoded results of fill queries in an indexer, because every query
// node of a view asks for the same cells.
//
// A table of versions, derived from the member's change feed, bounds the offset at which each
// query's result last changed. It validates cached results without ever removing one, and it finds
// the earliest position at which a response is exact, so that the caller rarely has to wait for
// its own feed. A filter answers the queries for lists that the partition does not have, and a table
// those for the counts of short lists. A Cache is safe for concurrent use and starts no goroutine.
package fillcache

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"mumble.social/mumble/internal/platform/offheap"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// bytesPerVersion gives the version table a sixteenth of the memory.
	bytesPerVersion = 128
	// queriesPerGroup is the number of lookups whose cache misses overlap.
	queriesPerGroup = 32
	// maxPooledBytes bounds the buffer that one fill leaves to the next.
	maxPooledBytes = 1 << 20
	// positionBytes is the size of the position that precedes a cached result.
	positionBytes = 16
	// maxResponseBytes bounds the cached results in one response. The rest are read from the store,
	// which enforces the limit of a response.
	maxResponseBytes = 16 << 20
)

var (
	emptyResult    = wire.AppendResult(nil, new(viewstate.Query), new(viewstate.Result))
	deferredResult = wire.AppendResult(nil, new(viewstate.Query), &viewstate.Result{More: true})
)

// Cache holds the results of one member.
type Cache struct {
	versions versionTable
	// results maps an encoded query to the position of a snapshot and the encoded result in it.
	results resultTable
}

// New returns an empty cache over a member's change feed. Its memory is paged in on demand, up to
// about capacityBytes, or 1 MiB if that is more, and extraBytes for results and counts alone. The caller must call Run.
func New(events *eventlog.Log, capacityBytes, extraBytes int64) *Cache {
	return &Cache{
		versions: versionTable{
			events: events, seed: maphash.MakeSeed(), offsets: make([]atomic.Int64, max(1, capacityBytes/bytesPerVersion)),
			keys: repostore.NewListFilter(capacityBytes / 4), countBytes: capacityBytes/8 + extraBytes/3,
		},
		results: newResultTable(capacityBytes/16*9 + extraBytes/3*2),
	}
}

// GetListFilter returns the filter of lists. If it isComplete, it has those of every state from firstOffset through position, whose layout is given.
func (c *Cache) GetListFilter(ctx context.Context, position viewstate.FeedPosition, layout *repostore.Layout) (_ repostore.ListFilter, firstOffset int64, isComplete bool, _ error) {
	covered, err := c.versions.advance(ctx, position, layout)
	return c.versions.keys, covered.keysFirst, covered.hasAllKeys, err
}

// Request is one fill.
type Request struct {
	Queries []viewstate.Query
	// MinPosition is the argument of viewstate.Partition.Fill. It is at or before Position.
	MinPosition viewstate.FeedPosition
	// Position is that of the snapshot from which Read answers the queries that are not cached.
	Position viewstate.FeedPosition
	Layout   *repostore.Layout // Of that snapshot.
	Read     func([]viewstate.Query) ([]viewstate.Result, error)
	// IsUnconfirmed, if set, decides that field of a result. The feed does not report its changes, so it is not cached.
	IsUnconfirmed func(*viewstate.Query, *viewstate.Result) bool
	// MayBecomeUnconfirmed, if set, decides that field of each result that has no account and is confirmed.
	MayBecomeUnconfirmed func() (mayBecome bool, unconfirmedDigest uint32)
}

// span is the location of one key or encoded result in a buffer.
type span struct{ start, end int }

// fill is the state of one call of Cache.Fill.
type fill struct {
	*Cache
	Request
	covered coverage
	// changedOffset is the offset from which, up to Position, no result has changed.
	changedOffset int64
	*fillBuffers
}

// fillBuffers is the memory that successive fills reuse.
type fillBuffers struct {
	buffer  []byte   // The keys and the encoded results.
	lookups []lookup // Parallel to Queries.
	missed  []viewstate.Query
	value   []byte
	counts  []int64
}

var bufferPool = sync.Pool{New: func() any { return new(fillBuffers) }}

func (b *fillBuffers) release() {
	if clear(b.missed); cap(b.buffer) <= maxPooledBytes {
		b.buffer, b.missed = b.buffer[:0], b.missed[:0]
		bufferPool.Put(b)
	}
}

// lookup is the state of one query of a fill.
type lookup struct {
	version     *atomic.Int64      // Nil unless the result may be cached.
	hash        uint64             // Of key.
	listHash    repostore.ListHash // If readsCountTable.
	key, result span
	isMissed    bool
}

// Fill returns the response in the form of wire.AppendFillResponse.
func (c *Cache) Fill(ctx context.Context, request Request) ([]byte, error) {
	covered, err := c.versions.advance(ctx, request.Position, request.Layout)
	if err != nil {
		return nil, err
	}
	f := fill{Cache: c, Request: request, covered: covered, changedOffset: covered.first, fillBuffers: bufferPool.Get().(*fillBuffers)}
	defer f.release()
	f.lookups = slices.Grow(f.lookups[:0], len(f.Queries))[:len(f.Queries)]
	for index := range request.Queries {
		if index%queriesPerGroup == 0 {
			f.prepareLookups(index, min(index+queriesPerGroup, len(f.Queries)))
		}
		if query := &request.Queries[index]; f.findResult(index) {
			continue
		} else if query.AllowsDeferral && query.ReadsList() {
			f.addResult(index, deferredResult)
		} else {
			f.missed, f.lookups[index].isMissed = append(f.missed, *query), true
		}
	}
	if err := f.readResults(); err != nil {
		return nil, err
	}
	encoder := wire.Encoder{Buffer: make([]byte, 0, 2*positionBytes+len(f.buffer))}
	encoder.PutFeedPosition(f.getEarliestPosition())
	for index := range f.lookups {
		query, encoded := &f.Queries[index], f.getBytes(f.lookups[index].result)
		if f.IsUnconfirmed != nil && wire.HasAccountResult(query) {
			wire.MarkIfUnconfirmed(encoded, query, f.IsUnconfirmed)
		}
		if f.MayBecomeUnconfirmed != nil && wire.HasAccountResult(query) && wire.IsEmptyResult(encoded) {
			if mayBecome, digest := f.MayBecomeUnconfirmed(); mayBecome {
				encoded = wire.AppendResult(nil, query, &viewstate.Result{MayBecomeUnconfirmed: true, UnconfirmedDigest: digest})
			}
		}
		encoder.Buffer = append(encoder.Buffer, encoded...)
	}
	return encoder.Buffer, nil
}

// prepareLookups starts to load the memory that findResult reads for the queries in [start, end).
func (f *fill) prepareLookups(start, end int) {
	for index := start; index < end; index++ {
		query, prepared := f.Queries[index], &f.lookups[index]
		subject, isTracked := getSubject(&query)
		if *prepared = (lookup{}); !isTracked {
			continue
		}
		if subject.kind == viewstate.QuerySourceEntries {
			subject.index = viewstate.IndexID(f.Layout.StoredIDs[query.Index]) // As in the feed.
		}
		prepared.version = f.versions.selectSlot(subject)
		offheap.PrefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(prepared.version)), 1))
		query.AllowsDeferral, prepared.key.start = false, len(f.buffer)
		f.buffer = wire.AppendQuery(f.buffer, &query)
		prepared.key.end = len(f.buffer)
		prepared.hash = maphash.Bytes(f.versions.seed, f.getBytes(prepared.key))
		if f.readsCountTable(&query) {
			prepared.listHash = repostore.NewListID(0, query.Key).Hash
			f.covered.counts.prefetchCount(prepared.listHash)
		} else {
			f.results.prefetchBucket(prepared.hash)
		}
	}
	for index := start; index < end; index++ {
		if prepared := &f.lookups[index]; prepared.version != nil && !f.readsCountTable(&f.Queries[index]) {
			f.results.prefetchEntry(prepared.hash)
		}
	}
}

func (f *fill) readsCountTable(query *viewstate.Query) bool {
	return (query.Kind == viewstate.QueryCount || query.Kind == viewstate.QueryCounts) && f.covered.counts != nil && f.covered.keysFirst <= f.Position.Offset
}

// findCounts is findResult for a query that readsCountTable.
func (f *fill) findCounts(index int) bool {
	query, prepared := &f.Queries[index], &f.lookups[index]
	first, end := repostore.GetIndexRange(query)
	f.counts = f.counts[:0]
	for _, storedID := range f.Layout.StoredIDs[first:end] {
		count, isKnown := f.covered.counts.getCount(repostore.ListID{Hash: prepared.listHash, Index: storedID})
		if f.counts = append(f.counts, count); !isKnown {
			return false
		}
	}
	// The counts include no later change than the version that is read after them.
	version := max(prepared.version.Load(), f.covered.first)
	if version > f.Position.Offset {
		return false
	}
	result := viewstate.Result{Count: f.counts[0]}
	if query.Kind == viewstate.QueryCounts {
		for result.Count, result.Counts = 0, f.counts; len(result.Counts) > 0 && result.Counts[len(result.Counts)-1] == 0; {
			result.Counts = result.Counts[:len(result.Counts)-1]
		}
	}
	f.changedOffset, f.value = max(f.changedOffset, version), wire.AppendResult(f.value[:0], query, &result)
	f.addResult(index, f.value)
	return true
}

func (f *fill) getBytes(s span) []byte { return f.buffer[s.start:s.end] }

// findResult sets the span of a query, if a cached result equals the one at Position.
func (f *fill) findResult(index int) bool {
	query, prepared := &f.Queries[index], &f.lookups[index]
	if f.readsCountTable(query) && f.findCounts(index) {
		return true
	}
	if f.covered.hasAllKeys && f.covered.keysFirst <= f.Position.Offset && f.versions.keys.IsEmpty(query, f.Layout) {
		f.changedOffset = max(f.changedOffset, f.covered.keysFirst)
		f.addResult(index, emptyResult)
		return true
	}
	if prepared.version == nil {
		f.changedOffset = f.Position.Offset
		return false
	}
	version := max(prepared.version.Load(), f.covered.first)
	f.changedOffset = max(f.changedOffset, version)
	if version > f.Position.Offset || len(f.buffer) > maxResponseBytes {
		return false
	}
	if f.value = f.results.appendValue(f.value[:0], prepared.hash, f.getBytes(prepared.key)); len(f.value) < positionBytes {
		return false
	}
	feedID, offset := binary.BigEndian.Uint64(f.value), int64(binary.BigEndian.Uint64(f.value[8:]))
	if feedID != f.covered.feedID || offset < version || offset > f.covered.last {
		return false
	}
	f.addResult(index, f.value[positionBytes:])
	return true
}

func (f *fill) addResult(index int, encoded []byte) {
	f.lookups[index].result = span{len(f.buffer), len(f.buffer) + len(encoded)}
	f.buffer = append(f.buffer, encoded...)
}

// readResults answers the missed queries from the snapshot, and caches the results.
func (f *fill) readResults() error {
	if len(f.missed) == 0 {
		return nil
	}
	results, err := f.Read(f.missed)
	if err != nil {
		return err
	}
	for index := range f.lookups {
		if missed := &f.lookups[index]; missed.isMissed && missed.version != nil {
			f.results.prefetchBucket(missed.hash)
		}
	}
	f.value = binary.BigEndian.AppendUint64(f.value[:0], f.Position.FeedID)
	f.value = binary.BigEndian.AppendUint64(f.value, uint64(f.Position.Offset))
	for index := range f.lookups {
		missed := &f.lookups[index]
		if !missed.isMissed {
			continue
		}
		f.value, results = wire.AppendResult(f.value[:positionBytes], &f.Queries[index], &results[0]), results[1:]
		if f.addResult(index, f.value[positionBytes:]); missed.version != nil {
			f.results.setValue(missed.hash, f.getBytes(missed.key), f.value)
		}
	}
	return nil
}

// getEarliestPosition returns the first position, not before MinPosition, at which every result holds.
func (f *fill) getEarliestPosition() viewstate.FeedPosition {
	position := f.Position
	if f.MinPosition.FeedID == position.FeedID {
		position.Offset = min(position.Offset, max(f.changedOffset, f.MinPosition.Offset))
	}
	return position
}
