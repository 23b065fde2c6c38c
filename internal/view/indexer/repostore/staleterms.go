package repostore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// Deleting the postings of a post would cost several times as much as the rest of its deletion. So a
// command only appends its terms to a queue in tableStaleTerms, and each member removes the postings
// later, at a bounded rate. Meanwhile a search skips the postings whose record is gone.

// staleRowBytes ends a row of the queue, which then holds about one step of RemoveStalePostings.
const staleRowBytes = 4 << 10

// queueStaleTerms records that the postings of terms at position may be obsolete.
func (w *repoWriter) queueStaleTerms(index *indexSchema, position viewstate.Position, terms []byte) {
	if len(w.staleRows) == 0 || len(w.staleRows[len(w.staleRows)-1].Buffer) >= staleRowBytes {
		w.staleRows = slices.Grow(w.staleRows, 1)[:len(w.staleRows)+1] // It keeps the buffer of an earlier command.
	}
	row := &w.staleRows[len(w.staleRows)-1]
	row.PutByte(byte(w.storedIDs[index.id]))
	row.PutInt(position.SortTime)
	row.PutDID(position.Source)
	row.PutString(position.Path)
	row.PutBytes(terms)
}

// writeStaleTerms appends the rows that the command's writers have collected to the queue.
func (m *Machine) writeStaleTerms(tx Transaction) {
	rowCount := uint32(0)
	for _, w := range m.writers {
		for index := range w.staleRows {
			row, key := &w.staleRows[index], binary.BigEndian.AppendUint64(newKey(tableStaleTerms), uint64(m.commandNumber))
			tx.Set(binary.BigEndian.AppendUint32(key, rowCount), row.Buffer)
			row.Buffer, rowCount = row.Buffer[:0], rowCount+1
			m.hasStaleTerms.Store(true)
		}
		w.staleRows = w.staleRows[:0]
	}
}

// reloadStaleTerms reads the state of the queue from the store.
func (m *Machine) reloadStaleTerms(reader store.Iterable) error {
	_, found, err := findFirstKey(reader, []byte{tableStaleTerms}, []byte{tableStaleTerms + 1})
	m.staleCursor = []byte{tableStaleTerms}
	m.hasStaleTerms.Store(found)
	return err
}

// HasStalePostings reports whether RemoveStalePostings may have work. It is safe for concurrent use.
func (m *Machine) HasStalePostings() bool { return m.hasStaleTerms.Load() }

// RemoveStalePostings works off a bounded part of the queue. It runs between commands, on one
// member, and emits no event. It does nothing during a bulk load, whose records are not readable yet.
func (m *Machine) RemoveStalePostings(tx Transaction) error {
	if err := m.beginTransaction(tx); err != nil || m.metadata.DeferredBuckets > 0 {
		return err
	}
	w, hasMore := m.addWriter(tx, m.feedTime), false
	w.budget = max(1, m.limits.budget/indexBudgetDivisor)
	err := store.Scan(w.tx, &pebble.IterOptions{LowerBound: m.staleCursor, UpperBound: []byte{tableStaleTerms + 1}}, func(key, value []byte) error {
		if hasMore = w.budget <= 0; hasMore {
			return store.ErrStopScan
		}
		tx.Delete(key)
		m.staleCursor = newSuccessorKey(key)
		return w.removeStaleRow(value)
	})
	m.hasStaleTerms.Store(hasMore)
	return cmp.Or(err, m.reclaimDeletedAccounts(tx, w), m.writeLists(tx))
}

func (w *repoWriter) removeStaleRow(row []byte) error {
	decoder := wire.NewDecoder(row)
	for !decoder.IsAtEnd() {
		id := slices.Index(w.storedIDs, StoredID(decoder.ReadUint8()))
		position := viewstate.Position{SortTime: decoder.ReadInt(), Source: decoder.ReadDID(), Path: decoder.ReadString()}
		terms := decoder.ViewBytes()
		if err := decoder.Err(); err != nil {
			return err
		}
		if w.budget -= 1 + measurePostings(terms); id < 0 || !w.schema.indexes[id].Text {
			continue // The index was dropped.
		}
		if err := w.removePostings(w.schema.indexes[id], position, terms); err != nil {
			return err
		}
	}
	return nil
}

// removePostings keeps the postings that an update, a reactivation or a reinstatement has made valid again.
func (w *repoWriter) removePostings(index *indexSchema, position viewstate.Position, terms []byte) error {
	account, _, err := loadAccount(w.tx, position.Source)
	if err != nil {
		return err
	}
	validTerms := index.extractHandleTerms(account)
	record, found, err := loadIndexedRecord(w.tx, account, index, position)
	if err != nil {
		return err
	}
	if found {
		for _, entry := range w.schema.extractFrom([]*indexSchema{index}, record) {
			validTerms = append(validTerms, entry.value...)
		}
	}
	validHashes, staleTerms := slices.SortedFunc(slices.Chunk(validTerms, termHashBytes), bytes.Compare), w.buffer[:0]
	for hash := range slices.Chunk(terms, termHashBytes) {
		if _, isValid := slices.BinarySearchFunc(validHashes, hash, bytes.Compare); !isValid {
			staleTerms = append(staleTerms, hash...)
		}
	}
	w.buffer = staleTerms
	w.setPostings(index, position, account.alias, staleTerms, false)
	if account.head.Status == repostate.StatusDeleted {
		w.erasedEntryCount += int64(len(staleTerms) / termHashBytes)
	}
	return nil
}
