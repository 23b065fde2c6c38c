// Package fillcache keeps the encoded results of fill queries in an indexer, because every query
// node of a view asks for the same cells.
//
// A table of versions, derived from the member's change feed, bounds the offset at which each
// query's result last changed. It validates cached results without ever removing one, and it finds
// the earliest position at which a response is exact, so that the caller rarely has to wait for
// its own feed. A filter answers the queries for lists that the partition does not have. A Cache is
// safe for concurrent use and starts no goroutine.
package fillcache

import (
	"context"
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"github.com/VictoriaMetrics/fastcache"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// bytesPerVersion gives the version table a sixteenth of the memory.
	bytesPerVersion = 128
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
	results *fastcache.Cache
}

// New returns an empty cache over a member's change feed. Its memory is paged in on demand, up to
// about capacityBytes, or 32 MiB if that is more. The caller must call Run and Close.
func New(events *eventlog.Log, capacityBytes int64) *Cache {
	return &Cache{
		versions: versionTable{
			events: events, seed: maphash.MakeSeed(), offsets: make([]atomic.Int64, max(1, capacityBytes/bytesPerVersion)),
			keys: repostore.NewListFilter(capacityBytes / 4),
		},
		results: fastcache.New(max(1, int(capacityBytes/2))), // Its index takes the rest.
	}
}

// Close releases the results.
func (c *Cache) Close() { c.results.Reset() }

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

// span is the location of one encoded result in a buffer.
type span struct{ start, end int }

// fill is the state of one call of Cache.Fill.
type fill struct {
	*Cache
	Request
	covered coverage
	// changedOffset is the offset from which, up to Position, no result has changed.
	changedOffset int64
	buffer        []byte
	spans         []span // Parallel to Queries.
	key, value    []byte // Scratch space.
}

// Fill returns the response in the form of wire.AppendFillResponse.
func (c *Cache) Fill(ctx context.Context, request Request) ([]byte, error) {
	covered, err := c.versions.advance(ctx, request.Position, request.Layout)
	if err != nil {
		return nil, err
	}
	f := fill{Cache: c, Request: request, covered: covered, changedOffset: covered.first, spans: make([]span, len(request.Queries))}
	var missedIndexes []int
	for index := range request.Queries {
		if query := &request.Queries[index]; f.findResult(index) {
			continue
		} else if query.AllowsDeferral && query.ReadsList() {
			f.addResult(index, deferredResult)
		} else {
			missedIndexes = append(missedIndexes, index)
		}
	}
	if err := f.readResults(missedIndexes); err != nil {
		return nil, err
	}
	encoder := wire.Encoder{Buffer: make([]byte, 0, 2*positionBytes+len(f.buffer))}
	encoder.PutFeedPosition(f.getEarliestPosition())
	for index, result := range f.spans {
		query, encoded := &f.Queries[index], f.buffer[result.start:result.end]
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

// findResult sets the span of a query, if a cached result equals the one at Position.
func (f *fill) findResult(index int) bool {
	query := &f.Queries[index]
	if f.covered.hasAllKeys && f.covered.keysFirst <= f.Position.Offset && f.versions.keys.IsEmpty(query, f.Layout) {
		f.changedOffset = max(f.changedOffset, f.covered.keysFirst)
		f.addResult(index, emptyResult)
		return true
	}
	subject, isTracked := getSubject(query)
	if !isTracked {
		f.changedOffset = f.Position.Offset
		return false
	}
	if subject.kind == viewstate.QuerySourceEntries {
		subject.index = viewstate.IndexID(f.Layout.StoredIDs[query.Index]) // As in the feed.
	}
	version := max(f.versions.selectSlot(subject).Load(), f.covered.first)
	f.changedOffset = max(f.changedOffset, version)
	if version > f.Position.Offset || len(f.buffer) > maxResponseBytes {
		return false
	}
	if f.value = f.results.Get(f.value[:0], f.encodeKey(*query)); len(f.value) < positionBytes {
		return false
	}
	feedID, offset := binary.BigEndian.Uint64(f.value), int64(binary.BigEndian.Uint64(f.value[8:]))
	if feedID != f.covered.feedID || offset < version || offset > f.covered.last {
		return false
	}
	f.addResult(index, f.value[positionBytes:])
	return true
}

// encodeKey returns the key of a query in results, which is valid until the next call.
func (f *fill) encodeKey(query viewstate.Query) []byte {
	query.AllowsDeferral = false
	f.key = wire.AppendQuery(f.key[:0], &query)
	return f.key
}

func (f *fill) addResult(index int, encoded []byte) {
	f.spans[index] = span{len(f.buffer), len(f.buffer) + len(encoded)}
	f.buffer = append(f.buffer, encoded...)
}

// readResults answers the queries at indexes from the snapshot, and caches the results.
func (f *fill) readResults(indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	queries := make([]viewstate.Query, len(indexes))
	for missIndex, index := range indexes {
		queries[missIndex] = f.Queries[index]
	}
	results, err := f.Read(queries)
	if err != nil {
		return err
	}
	f.value = binary.BigEndian.AppendUint64(f.value[:0], f.Position.FeedID)
	f.value = binary.BigEndian.AppendUint64(f.value, uint64(f.Position.Offset))
	for missIndex, index := range indexes {
		query := &queries[missIndex]
		f.value = wire.AppendResult(f.value[:positionBytes], query, &results[missIndex])
		f.addResult(index, f.value[positionBytes:])
		if _, isTracked := getSubject(query); isTracked {
			f.results.Set(f.encodeKey(*query), f.value) // It ignores an entry above 64 KiB.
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
