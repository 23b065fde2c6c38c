package repostore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// MaxResponseBytes bounds the variable-size content of one fill's results.
	MaxResponseBytes = 96 << 20
	// maxQueryKeyBytes is above any key that a request to a query node can contain. A key above
	// viewstate.MaxKeyBytes is valid, and has no entries.
	maxQueryKeyBytes = 64 << 10
	// A fill uses one goroutine per queriesPerWorker queries, so that the disk reads of a cold fill overlap.
	queriesPerWorker = 256
)

// Reader answers queries from snapshots of one store.
type Reader struct {
	// ExpectsCounts says that a ListFilter answers for most absent lists. It is set before the first Fill.
	ExpectsCounts bool

	schema   *Schema
	owners   *ownerCache
	metadata atomic.Pointer[cachedMetadata]
	// deletedRanges is unbuffered, so that a range is not compacted for an outdated report.
	deletedRanges    chan keyRange
	slowSearchSignal chan struct{}
}

type cachedMetadata struct {
	encoded []byte
	decoded *Metadata
}

// NewReader returns a reader for a store that a Machine with the same schema maintains.
func NewReader(schema *Schema) *Reader {
	return &Reader{schema: schema, owners: new(ownerCache), deletedRanges: make(chan keyRange), slowSearchSignal: make(chan struct{}, 1)}
}

// LoadMetadata returns the stored metadata, which the caller must not modify.
func (r *Reader) LoadMetadata(snapshot store.Getter) (*Metadata, error) {
	cached, isCached := r.metadata.Load(), false
	var encoded []byte
	_, err := store.View(snapshot, metadataKey, func(value []byte) error {
		if isCached = cached != nil && bytes.Equal(cached.encoded, value); !isCached {
			encoded = bytes.Clone(value)
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if isCached {
		return cached.decoded, nil
	}
	decoded, err := decodeMetadata(encoded)
	if err == nil {
		decoded.Layout = newLayout(r.schema, &decoded.Catalog)
		r.metadata.Store(&cachedMetadata{encoded, decoded})
	}
	return decoded, err
}

// AcquireFunc blocks until one more goroutine may read the store.
type AcquireFunc func(ctx context.Context) (scheduler.Ticket, error)

// Fill answers queries from snapshot, whose Metadata has layout. Each of its goroutines runs under acquireWorker.
func (r *Reader) Fill(ctx context.Context, snapshot writeback.Reader, layout *Layout, queries []viewstate.Query, acquireWorker AcquireFunc) ([]viewstate.Result, error) {
	if err := r.ValidateQueries(queries, layout); err != nil {
		return nil, err
	}
	order, results := orderQueries(queries), make([]viewstate.Result, len(queries))
	var responseBytes atomic.Int64
	workerCount := countWorkers(len(queries), queriesPerWorker)
	return results, runInParallel(parallel.Workers{}, workerCount, 1, func(worker int) error {
		ticket, err := acquireWorker(ctx)
		if err != nil {
			return err
		}
		defer ticket.Release()
		fill := &fill{Reader: r, storedIDs: layout.StoredIDs, snapshot: &iteratorReader{Reader: snapshot}, queries: queries, results: results, responseBytes: &responseBytes}
		err = fill.answerQueries(ctx, &ticket, order[len(order)*worker/workerCount:len(order)*(worker+1)/workerCount])
		return errors.Join(err, fill.snapshot.Close())
	})
}

// ValidateQueries returns an error if Fill refuses queries. It wraps viewstate.ErrInvalidQuery, or
// viewstate.ErrUnavailable if an index is not ready.
func (r *Reader) ValidateQueries(queries []viewstate.Query, layout *Layout) error {
	if err := r.checkQueries(queries); err != nil {
		return fmt.Errorf("%w: %w", viewstate.ErrInvalidQuery, err)
	}
	for position := 0; position < len(queries) && len(layout.Unready) > 0; position++ {
		if index, isUnready := FindReadIndex(&queries[position], layout.Unready); isUnready {
			return r.schema.NewUnreadyError(index)
		}
	}
	return nil
}

func (r *Reader) checkQueries(queries []viewstate.Query) error {
	if len(queries) > viewstate.MaxFillQueries {
		return fmt.Errorf("%d queries are more than %d", len(queries), viewstate.MaxFillQueries)
	}
	rowCount := 0
	for index := range queries {
		if err := r.validateQuery(&queries[index]); err != nil {
			return fmt.Errorf("query %d: %w", index, err)
		}
		rowCount += queries[index].RowCount()
	}
	if rowCount > viewstate.MaxFillRows {
		return fmt.Errorf("the queries ask for %d rows, more than %d", rowCount, viewstate.MaxFillRows)
	}
	return nil
}

func (r *Reader) validateQuery(query *viewstate.Query) error {
	if query.Kind < viewstate.QueryAccount || query.Kind > viewstate.QueryTakedownPaths {
		return fmt.Errorf("kind=%d is unknown", query.Kind)
	}
	for _, text := range [...]string{string(query.DID), query.Path, string(query.After.Source), query.After.Path} {
		if strings.IndexByte(text, 0) >= 0 {
			return fmt.Errorf("%.100q contains NUL", text)
		}
	}
	if len(query.Key) > maxQueryKeyBytes {
		return fmt.Errorf("the key has %d bytes, more than %d", len(query.Key), maxQueryKeyBytes)
	}
	minLimit := 0
	switch query.Kind {
	case viewstate.QueryList, viewstate.QuerySourceEntries, viewstate.QueryPaths, viewstate.QueryAccounts, viewstate.QuerySearch, viewstate.QueryTakedownPaths:
		minLimit = 1
	}
	if query.Limit < minLimit || query.Limit > viewstate.MaxQueryLimit {
		return fmt.Errorf("limit=%d is outside [%d, %d]", query.Limit, minLimit, viewstate.MaxQueryLimit)
	}
	if first, end := GetIndexRange(query); first == end {
		return nil
	}
	if int(query.Index) >= len(r.schema.indexes) {
		return fmt.Errorf("index=%d is not one of the %d that are defined", query.Index, len(r.schema.indexes))
	}
	index := r.schema.indexes[query.Index]
	if index.Text != (query.Kind == viewstate.QuerySearch) {
		return fmt.Errorf("index %q does not support kind=%d", index.Name, query.Kind)
	}
	if query.Kind == viewstate.QueryList && index.Unlisted {
		return fmt.Errorf("index %q has no lists", index.Name)
	}
	if query.Kind == viewstate.QueryCount && index.Uncounted {
		return fmt.Errorf("index %q has no counts", index.Name)
	}
	if query.Kind == viewstate.QueryCounts && slices.ContainsFunc(r.schema.indexes[:query.Index+1], func(other *indexSchema) bool { return other.Uncounted }) {
		return fmt.Errorf("an index up to %q has no counts", index.Name)
	}
	if query.Kind == viewstate.QueryLookup && !index.Distinct {
		return fmt.Errorf("index %q is not distinct, so it has no lookup", index.Name)
	}
	return nil
}

// fill is one worker of a Fill. All of them share queries, results and responseBytes.
type fill struct {
	*Reader
	storedIDs     []StoredID
	snapshot      *iteratorReader
	queries       []viewstate.Query
	results       []viewstate.Result
	responseBytes *atomic.Int64
	// lastAccount is the last result of loadAccount.
	lastAccount    *account
	hasLastAccount bool
}

func (f *fill) answerQueries(ctx context.Context, ticket *scheduler.Ticket, indexes []int) error {
	maxBytes := min(viewstate.GetMaxFillBytes(ctx), MaxResponseBytes)
	for _, index := range indexes {
		if err := cmp.Or(ctx.Err(), ticket.Yield(ctx)); err != nil {
			return err
		}
		result := &f.results[index]
		f.snapshot.expectsRows = f.expectsRows(f.queries[index].Kind)
		if err := f.answerQuery(&f.queries[index], result); err != nil {
			return err
		}
		if f.responseBytes.Add(int64(measureResult(result))) > maxBytes {
			return viewstate.ErrResponseTooLarge
		}
	}
	return nil
}

// expectsRows reports whether the point reads of a kind usually find their rows.
func (r *Reader) expectsRows(kind viewstate.QueryKind) bool {
	switch kind {
	case viewstate.QueryAccount, viewstate.QueryRecord, viewstate.QueryList, viewstate.QuerySourceCount:
		return true
	}
	return kind == viewstate.QueryCount && r.ExpectsCounts
}

func (f *fill) answerQuery(query *viewstate.Query, result *viewstate.Result) error {
	switch query.Kind {
	case viewstate.QueryAccount:
		return f.readAccount(query.DID, result)
	case viewstate.QueryHandle:
		return f.readHandle(query, result)
	case viewstate.QueryRecord:
		return f.readRecord(query, result)
	case viewstate.QueryList:
		return f.readList(query, result)
	case viewstate.QueryCount:
		return f.readCount(query, result)
	case viewstate.QueryCounts:
		return f.readCounts(query, result)
	case viewstate.QueryLookup:
		return f.readLookup(query, result)
	case viewstate.QuerySourceEntries:
		return f.readSourceEntries(query, result)
	case viewstate.QuerySourceCount:
		return f.readSourceCount(query, result)
	case viewstate.QueryPaths:
		return f.readPaths(query, result)
	case viewstate.QueryTakedownPaths:
		return f.readTakedownPaths(query, result)
	case viewstate.QuerySearch:
		return f.readSearch(query, result)
	default:
		return f.readAccounts(query, result)
	}
}

func measureResult(result *viewstate.Result) (sizeBytes int) {
	sizeBytes = len(result.Edges) * edgeBytes
	if result.Record != nil {
		sizeBytes += len(result.Record.Value)
	}
	for index := range result.Records {
		sizeBytes += len(result.Records[index].Path) + len(result.Records[index].Value)
	}
	for index := range result.Entries {
		sizeBytes += len(result.Entries[index].Path) + len(result.Entries[index].Value)
	}
	return sizeBytes
}
