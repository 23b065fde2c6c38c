package relay

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// overlay holds the store's newest updates in memory, since the log can reproduce them. A flush writes each key once
// and in order, which costs Pebble a fraction of the updates themselves. It is safe for concurrent use.
type overlay struct {
	db         *pebble.DB
	flushMutex sync.Mutex // Is taken before mutex.

	mutex          sync.Mutex
	rows, flushing map[string]overlayRow // Those of rows are newer.
	byteCount      int                   // Of the updates that rows refers to.
}

type overlayRow struct {
	value     []byte
	isDeleted bool
}

// add retains the bytes of update, and returns the size of the updates that no flush has taken.
func (o *overlay) add(update *pebble.Batch) (byteCount int, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.rows == nil {
		o.rows = make(map[string]overlayRow)
	}
	o.byteCount += update.Len()
	for reader := update.Reader(); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			return o.byteCount, err
		}
		o.rows[string(key)] = overlayRow{value, kind == pebble.InternalKeyKindDelete}
	}
}

// view is store.View for the store with the overlay.
func (o *overlay) view(key []byte, visit func(value []byte) error) (found bool, err error) {
	o.mutex.Lock()
	row, found := o.rows[string(key)]
	if !found {
		row, found = o.flushing[string(key)]
	}
	o.mutex.Unlock()
	switch {
	case !found:
		return store.View(o.db, key, visit)
	case row.isDeleted:
		return false, nil
	default:
		return true, visit(row.value)
	}
}

// flush atomically writes every update that was added before the call. A scan of the store must follow one.
func (o *overlay) flush(options *pebble.WriteOptions) error {
	o.flushMutex.Lock()
	defer o.flushMutex.Unlock()
	o.mutex.Lock()
	rows, byteCount := o.rows, o.byteCount
	o.rows, o.flushing, o.byteCount = make(map[string]overlayRow, len(rows)), rows, 0
	o.mutex.Unlock()
	if len(rows) == 0 && !options.Sync {
		return nil
	}
	batch := o.db.NewBatchWithSize(byteCount)
	defer batch.Close()
	err := batch.LogData(nil, nil) // An empty batch would not be synced.
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if row := rows[key]; row.isDeleted {
			err = errors.Join(err, batch.Delete([]byte(key), nil))
		} else {
			err = errors.Join(err, batch.Set([]byte(key), row.value, nil))
		}
	}
	if err == nil {
		err = batch.Commit(options)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.flushing = nil; err != nil { // The updates remain, so that no later flush skips them.
		maps.Copy(rows, o.rows)
		o.rows = rows
	}
	return err
}
