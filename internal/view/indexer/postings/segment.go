package postings

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"mumble.social/mumble/internal/view/indexer/wire"
)

const (
	documentsPerBlock = 128
	// postingBlockBytes holds about 400 postings, which a seek decodes in about a microsecond.
	postingBlockBytes  = 1 << 10
	documentsPerBitmap = 8 << 12

	// A posting is the hash of a term, followed by documentBits with the number of a document.
	documentBits = 24
	documentMask = 1<<documentBits - 1
	// noPosting is above every posting.
	noPosting = math.MaxUint64
)

func newPosting(term uint32, document int) uint64 {
	return uint64(term)<<documentBits | uint64(document)
}

// documentBlock has the keys of consecutive documents. It is immutable, unless its reader is sequential.
type documentBlock struct {
	number int
	value  []byte
	keys   [][]byte
}

func (b *documentBlock) endsAtOrAbove(target []byte) bool {
	return b != nil && len(b.keys) > 0 && bytes.Compare(target, b.keys[len(b.keys)-1]) <= 0
}

// segmentReader reads one segment, and keeps the last block of documents and the last part of the bitmap.
type segmentReader struct {
	segment
	rows, lastKeyRows *rowReader
	prefix            []byte
	// isSequential means that the reader has no forks, and that a key is used only until its next read.
	isSequential bool

	block *documentBlock
	// sharedBlock is the last that this reader or one of its forks has loaded.
	sharedBlock **documentBlock

	bitmap       []byte
	bitmapNumber int
}

func (r *rowReader) openSegment(s segment) *segmentReader {
	return &segmentReader{segment: s, rows: r, lastKeyRows: r, prefix: newNumberKey(r.prefix, kindSegment, s.id), sharedBlock: new(*documentBlock), bitmapNumber: -1}
}

// openSequentialSegment returns a reader with iterators of its own, which keep their positions. The caller closes it.
func (r *rowReader) openSequentialSegment(s segment) *segmentReader {
	reader := r.clone().openSegment(s)
	reader.lastKeyRows, reader.isSequential = r.clone(), true
	return reader
}

// closeSequentialSegment takes over the error of s.
func (r *rowReader) closeSequentialSegment(s *segmentReader) {
	r.fail(errors.Join(s.rows.close(), s.lastKeyRows.close()))
}

// fork copies a reader that has read nothing. The groups of a search leapfrog, so each seeks in the block that another has just loaded.
func (s *segmentReader) fork() *segmentReader { return new(*s) }

func (s *segmentReader) loadBlock(number int) {
	if s.block != nil && s.block.number == number {
		return
	}
	if s.block = *s.sharedBlock; s.block != nil && s.block.number == number {
		return
	}
	if s.block == nil || !s.isSequential {
		s.block = new(documentBlock)
	}
	keyCount := min(documentsPerBlock, max(0, s.documentCount-number*documentsPerBlock))
	start := newNumberKey(s.prefix, kindDocuments, uint64(number))
	key, value := s.rows.seekRow(start, len(s.prefix)+1)
	if !bytes.Equal(key, start) {
		value = nil
	}
	*s.block = documentBlock{number, append(s.block.value[:0], value...), slices.Grow(s.block.keys[:0], keyCount)[:keyCount]}
	decoder := wire.NewDecoder(s.block.value)
	for index := range s.block.keys {
		s.block.keys[index] = decoder.ViewBytes()
	}
	if *s.sharedBlock = s.block; decoder.Finish() != nil {
		s.rows.fail(errCorrupt)
	}
}

// getKey returns the key of a document, or nil at the end.
func (s *segmentReader) getKey(document int) []byte {
	if document >= s.documentCount {
		return nil
	}
	s.loadBlock(document / documentsPerBlock)
	return s.block.keys[document%documentsPerBlock]
}

// findDocument returns the first document whose key is at least target, or documentCount. target must not decrease.
func (s *segmentReader) findDocument(target []byte) int {
	switch shared := *s.sharedBlock; {
	case bytes.Compare(target, s.firstKey) <= 0:
		return 0
	case bytes.Compare(target, s.lastKey) > 0:
		return s.documentCount
	case s.block.endsAtOrAbove(target):
	case shared.endsAtOrAbove(target) && bytes.Compare(target, shared.keys[0]) > 0:
		s.block = shared
	default:
		key, _ := s.lastKeyRows.seekRow(slices.Concat(s.prefix, []byte{kindLastKey}, target), len(s.prefix)+1)
		if key == nil {
			s.rows.fail(errCorrupt)
			return s.documentCount
		}
		s.loadBlock(int(parseKeyNumber(key)))
	}
	index, _ := slices.BinarySearchFunc(s.block.keys, target, bytes.Compare)
	return s.block.number*documentsPerBlock + index
}

func (s *segmentReader) getBitmapKey() []byte {
	return newNumberKey(s.prefix, kindBitmap, uint64(s.bitmapNumber))
}

// locateBit returns the byte of s.bitmap that has the bit of document.
func (s *segmentReader) locateBit(document int) (_ *byte, mask byte) {
	if number := document / documentsPerBitmap; number != s.bitmapNumber {
		s.bitmapNumber, s.bitmap = number, make([]byte, (min(documentsPerBitmap, s.documentCount-number*documentsPerBitmap)+7)/8)
		s.rows.copyValue(s.bitmap, s.getBitmapKey())
	}
	return &s.bitmap[document%documentsPerBitmap/8], 1 << (document % 8)
}

func (s *segmentReader) isDeleted(document int) bool {
	if s.deletedCount == 0 {
		return false
	}
	bits, mask := s.locateBit(document)
	return *bits&mask != 0
}

// postingCursor moves forward through the postings of a segment.
type postingCursor struct {
	segment *segmentReader
	// current is the result of the last seek. The block has the differences to the following postings, up to last.
	current, last uint64
	block         []byte
	offset        int
}

// seek returns the first posting at or above target, or noPosting. target must not decrease.
func (c *postingCursor) seek(target uint64) uint64 {
	if c.block == nil && c.current != noPosting || target > c.last {
		prefix := c.segment.prefix
		key, value := c.segment.rows.seekRow(newNumberKey(prefix, kindPostings, target), len(prefix)+1)
		if key == nil {
			c.current, c.last = noPosting, noPosting
			return noPosting
		}
		c.block, c.last = append(c.block[:0], value...), parseKeyNumber(key)
		c.current, c.offset = binary.Uvarint(c.block)
	}
	for c.current < target {
		difference, size := binary.Uvarint(c.block[c.offset:])
		if size <= 0 {
			c.segment.rows.fail(errCorrupt)
			c.current, c.last = noPosting, noPosting
			break
		}
		c.current, c.offset = c.current+difference, c.offset+size
	}
	return c.current
}

// next returns the posting after the current one, which must exist, or noPosting.
func (c *postingCursor) next() uint64 {
	if c.current < c.last {
		if difference, size := binary.Uvarint(c.block[c.offset:]); size > 0 && difference > 0 {
			c.current, c.offset = c.current+difference, c.offset+size
			return c.current
		}
	}
	return c.seek(c.current + 1)
}

// segmentWriter takes the documents of a segment, and then its postings, both in ascending order.
type segmentWriter struct {
	segment
	prefix      []byte
	putRow      func(key, value []byte) // It copies value.
	documents   wire.Encoder
	postings    []byte
	lastPosting uint64
}

// addDocument returns the number of the document.
func (w *segmentWriter) addDocument(key []byte) int {
	if w.documentCount == 0 {
		w.firstKey = bytes.Clone(key)
	}
	w.documents.PutBytes(key)
	w.lastKey = append(w.lastKey[:0], key...)
	if w.documentCount++; w.documentCount%documentsPerBlock == 0 {
		w.writeDocuments()
	}
	return w.documentCount - 1
}

func (w *segmentWriter) writeDocuments() {
	if len(w.documents.Buffer) == 0 {
		return
	}
	number := uint64((w.documentCount - 1) / documentsPerBlock)
	w.putRow(newNumberKey(w.prefix, kindDocuments, number), w.documents.Buffer)
	w.putRow(binary.BigEndian.AppendUint64(slices.Concat(w.prefix, []byte{kindLastKey}, w.lastKey), number), nil)
	w.documents.Buffer = w.documents.Buffer[:0]
}

func (w *segmentWriter) addPosting(posting uint64) {
	w.postings, w.lastPosting = binary.AppendUvarint(w.postings, posting-w.lastPosting), posting
	if len(w.postings) >= postingBlockBytes {
		w.writePostings()
	}
}

func (w *segmentWriter) writePostings() {
	if len(w.postings) > 0 {
		w.putRow(newNumberKey(w.prefix, kindPostings, w.lastPosting), w.postings)
		w.postings, w.lastPosting = w.postings[:0], 0
	}
}

func (w *segmentWriter) finish() {
	w.writeDocuments()
	w.writePostings()
}
