// Package postings is an inverted index in a key range of a Pebble store. A writer only appends to
// two logs, of additions and of removals. A Maintainer seals the additions into immutable segments,
// marks the removals in their bitmaps, and merges them. Every state of the store is searchable, so the
// index needs nothing of its own for crashes, snapshots or backups. See journal/decisions/search-segments.md.
//
// The index is a multiset of documents. The key of a document is its position, by which results are
// sorted, and a version of its content. A removal deletes one document with the same key, so
// neither its terms nor the order of the two logs is needed.
//
// These keys follow the prefix of an index:
//
//	a count                  -> documents with their terms; count includes them and all earlier ones
//	m                        -> manifest
//	r count                  -> keys of removed documents
//	s segment b number       -> part of the bitmap of deleted documents
//	s segment d number       -> block of sorted document keys; their ranks are the document numbers
//	s segment k key number   -> empty: the last key of a block of documents
//	s segment p posting      -> block of sorted postings, up to this one
package postings

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/wire"
)

const (
	kindAdditions = 'a'
	kindManifest  = 'm'
	kindRemovals  = 'r'
	kindSegment   = 's'

	kindBitmap    = 'b'
	kindDocuments = 'd'
	kindLastKey   = 'k'
	kindPostings  = 'p'
)

var errCorrupt = errors.New("a row of a text index is missing or malformed")

func newNumberKey(prefix []byte, kind byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(slices.Clip(prefix), kind), number)
}

// parseKeyNumber returns the number that ends key.
func parseKeyNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// rowReader reads one state of an index through one iterator. After an error it finds no rows.
type rowReader struct {
	prefix    []byte
	iterator  *writeback.Iterator
	bounds    []byte // The prefix of the keys that iterator can visit.
	readCount int
	err       error
}

func openRows(reader writeback.Iterable, prefix []byte) (*rowReader, error) {
	iterator, err := reader.NewIter(store.PrefixBounds(prefix))
	return &rowReader{prefix: prefix, iterator: iterator}, err
}

// clone returns a reader of the same state, for a second sequence of ascending seeks.
func (r *rowReader) clone() *rowReader {
	return &rowReader{prefix: r.prefix, iterator: r.iterator.Clone()}
}

func (r *rowReader) fail(err error) { r.err = cmp.Or(r.err, err) }

func (r *rowReader) close() error { return cmp.Or(r.err, r.iterator.Close()) }

// seekRow returns the first row at or above start that shares prefixLength bytes with it, or a nil key.
// The row is valid until the next read.
func (r *rowReader) seekRow(start []byte, prefixLength int) (key, value []byte) {
	// Deleted segments follow most rows. Within unchanged bounds, the store finds a nearby row without a search.
	if !bytes.Equal(r.bounds, start[:prefixLength]) {
		r.bounds = append(r.bounds[:0], start[:prefixLength]...)
		r.iterator.SetBounds(r.bounds, store.PrefixEnd(r.bounds))
	}
	if r.readCount++; r.err != nil || !r.iterator.SeekGE(start) {
		r.fail(r.iterator.Error())
		return nil, nil
	}
	return r.iterator.Key(), r.iterator.Value()
}

// copyValue returns the value of key in buffer, which is empty if there is none.
func (r *rowReader) copyValue(buffer, key []byte) []byte {
	_, value := r.seekRow(key, len(key))
	return append(buffer[:0], value...)
}

// seekLog reports whether a log has a row after its first startCount items, and moves to that row.
func (r *rowReader) seekLog(kind byte, startCount uint64) bool {
	key, _ := r.seekRow(newNumberKey(r.prefix, kind, startCount+1), len(r.prefix)+1)
	return key != nil
}

// scanLog visits the rows of a log that follow its first startCount items, until visit returns false.
func (r *rowReader) scanLog(kind byte, startCount uint64, visit func(key []byte, items *wire.Decoder) bool) {
	for isValid := r.seekLog(kind, startCount); isValid; isValid = r.iterator.Next() {
		items := wire.NewDecoder(r.iterator.Value())
		needsMore := visit(r.iterator.Key(), items)
		if r.fail(items.Err()); !needsMore || r.err != nil {
			return
		}
	}
	r.fail(r.iterator.Error())
}

// countLogged returns the number of items that a log has ever had, given the number that have left it.
func (r *rowReader) countLogged(kind byte, startCount uint64) uint64 {
	// The first seek spares stepping back over the deleted rows of an empty log.
	if !r.seekLog(kind, startCount) || !r.iterator.Last() {
		r.fail(r.iterator.Error())
		return startCount
	}
	return parseKeyNumber(r.iterator.Key())
}

// manifest lists the segments, oldest first, and the numbers of items that have left the logs.
type manifest struct {
	sealedCount, appliedCount uint64
	nextSegmentID             uint64
	segments                  []segment
}

type segment struct {
	id                          uint64
	documentCount, deletedCount int
	firstKey, lastKey           []byte
}

func (s *segment) countLive() int { return s.documentCount - s.deletedCount }

func newManifestKey(prefix []byte) []byte { return append(slices.Clip(prefix), kindManifest) }

func (r *rowReader) loadManifest() (m manifest) {
	value := r.copyValue(nil, newManifestKey(r.prefix))
	if len(value) == 0 {
		return m
	}
	d := wire.NewDecoder(value)
	m.sealedCount, m.appliedCount, m.nextSegmentID = d.ReadUint64(), d.ReadUint64(), d.ReadUint64()
	m.segments = wire.ReadList(d, func(d *wire.Decoder, s *segment) {
		s.id, s.documentCount, s.deletedCount, s.firstKey, s.lastKey = d.ReadUint64(), int(d.ReadInt()), int(d.ReadInt()), d.ViewBytes(), d.ViewBytes()
	})
	r.fail(d.Finish())
	return m
}

func (m *manifest) encode() []byte {
	var e wire.Encoder
	e.PutUint64(m.sealedCount)
	e.PutUint64(m.appliedCount)
	e.PutUint64(m.nextSegmentID)
	wire.PutList(&e, m.segments, func(e *wire.Encoder, s *segment) {
		e.PutUint64(s.id)
		e.PutInt(int64(s.documentCount))
		e.PutInt(int64(s.deletedCount))
		e.PutBytes(s.firstKey)
		e.PutBytes(s.lastKey)
	})
	return e.Buffer
}
