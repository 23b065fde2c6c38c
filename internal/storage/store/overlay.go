package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// Overlay holds a database's newest writes in memory, for a caller whose log can reproduce them. Flush writes each key once
// and in order, which costs Pebble a fraction of the writes themselves. It is safe for concurrent use.
type Overlay struct {
	db         *pebble.DB
	flushMutex sync.Mutex // Is taken before mutex.

	mutex          sync.Mutex
	rows, flushing map[string]overlayRow // Those of rows are newer.
	byteCount      int                   // Of the batches that rows refers to.
}

type overlayRow struct {
	value     []byte
	isDeleted bool
}

// NewOverlay returns an empty overlay of db.
func NewOverlay(db *pebble.DB) *Overlay { return &Overlay{db: db, rows: make(map[string]overlayRow)} }

// Commit atomically adds a copy of the writes of batch. One with other operations than Set and Delete is committed to the
// database, after a Flush. Calls must not overlap.
func (o *Overlay) Commit(batch *pebble.Batch) error {
	for reader := batch.Reader(); ; {
		kind, _, _, ok, err := reader.Next()
		if err != nil {
			return err
		} else if !ok {
			break
		}
		if kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindDelete {
			if err := o.Flush(); err != nil {
				return err
			}
			return batch.Commit(pebble.NoSync)
		}
	}
	reader := batch.Reader()
	reader = bytes.Clone(reader)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.byteCount += len(reader); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			return err
		}
		o.rows[string(key)] = overlayRow{value, kind == pebble.InternalKeyKindDelete}
	}
}

// SizeBytes returns the size of the batches that no Flush has taken.
func (o *Overlay) SizeBytes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.byteCount
}

// View is the function View for the database with the overlay.
func (o *Overlay) View(key []byte, visit func(value []byte) error) (found bool, err error) {
	o.mutex.Lock()
	row, found := o.rows[string(key)]
	if !found {
		row, found = o.flushing[string(key)]
	}
	o.mutex.Unlock()
	switch {
	case !found:
		return View(o.db, key, visit)
	case row.isDeleted:
		return false, nil
	default:
		return true, visit(row.value)
	}
}

// Flush atomically commits every write that was added before the call, without a sync. A scan of the database must follow one.
func (o *Overlay) Flush() error {
	o.flushMutex.Lock()
	defer o.flushMutex.Unlock()
	o.mutex.Lock()
	rows, byteCount := o.rows, o.byteCount
	if len(rows) == 0 {
		o.mutex.Unlock()
		return nil
	}
	o.rows, o.flushing, o.byteCount = make(map[string]overlayRow, len(rows)), rows, 0
	o.mutex.Unlock()
	batch := o.db.NewBatchWithSize(byteCount)
	defer batch.Close()
	var err error
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if row := rows[key]; row.isDeleted {
			err = errors.Join(err, batch.Delete([]byte(key), nil))
		} else {
			err = errors.Join(err, batch.Set([]byte(key), row.value, nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.flushing = nil; err != nil { // The writes remain, so that no later flush skips them.
		maps.Copy(rows, o.rows)
		o.rows = rows
	}
	return err
}
