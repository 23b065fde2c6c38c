package repostore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// recordRow is a value of tableRecord. The CID is not stored: it is the hash of the unpacked record.
type recordRow struct {
	sortTime    int64
	hasRawCodec bool // The repository links to the record with the raw codec instead of DAG-CBOR.
	isTakenDown bool
	packed      []byte
}

// takedownMarker precedes the row of a record that is taken down. No header starts with it, because
// it is a varint that is not minimal.
var takedownMarker = []byte{0x80, 0}

func (row recordRow) encode(dst []byte, path string) []byte {
	header := (row.sortTime - compact.GetPathTime(path)) << 1
	if row.hasRawCodec {
		header |= 1
	}
	if row.isTakenDown {
		dst = append(dst, takedownMarker...)
	}
	return append(binary.AppendVarint(dst, header), row.packed...)
}

// decodeRecordRow returns a row that aliases value.
func decodeRecordRow(path string, value []byte) (recordRow, error) {
	value, isTakenDown := bytes.CutPrefix(value, takedownMarker)
	header, size := binary.Varint(value)
	if size <= 0 {
		return recordRow{}, fmt.Errorf("stored record %s is truncated", path)
	}
	return recordRow{sortTime: header>>1 + compact.GetPathTime(path), hasRawCodec: header&1 == 1, isTakenDown: isTakenDown, packed: value[size:]}, nil
}

func (row recordRow) unpackValue(did ids.DID, path string) ([]byte, error) {
	return row.appendValue(nil, did, path)
}

func (row recordRow) appendValue(dst []byte, did ids.DID, path string) ([]byte, error) {
	const usualGrowthBytes = 192
	value, err := compact.UnpackRecord(slices.Grow(dst, len(row.packed)+usualGrowthBytes), row.packed, compact.GetPathTime(path))
	if err != nil {
		return nil, fmt.Errorf("stored record %s/%s: %w", did, path, err)
	}
	return value, nil
}

func (row recordRow) unpack(did ids.DID, path string) (viewstate.Record, error) {
	value, err := row.unpackValue(did, path)
	if err != nil {
		return viewstate.Record{}, err
	}
	return viewstate.Record{DID: did, Path: path, CID: row.newCID(sha256.Sum256(value)), Value: value, SortTime: row.sortTime, IsTakenDown: row.isTakenDown}, nil
}

// newCID takes the hash of the unpacked record.
func (row recordRow) newCID(digest [sha256.Size]byte) cid.CID {
	if row.hasRawCodec {
		return cid.FromRawDigest(digest)
	}
	return cid.FromCBORDigest(digest)
}

// decodeRecord decodes a row of tableRecord. encodedPath is the key after the DID.
func decodeRecord(did ids.DID, encodedPath, value []byte) (viewstate.Record, error) {
	path, err := compact.DecodePath(encodedPath)
	if err != nil {
		return viewstate.Record{}, fmt.Errorf("stored path %x of %s: %w", encodedPath, did, err)
	}
	return decodeRecordValue(did, path, value)
}

func decodeRecordValue(did ids.DID, path string, value []byte) (viewstate.Record, error) {
	row, err := decodeRecordRow(path, value)
	if err != nil {
		return viewstate.Record{}, err
	}
	return row.unpack(did, path)
}

func loadRecord(reader store.Getter, did ids.DID, path string) (record viewstate.Record, found bool, err error) {
	found, err = store.View(reader, newPathKey(tableRecord, did, path), func(value []byte) (err error) {
		record, err = decodeRecordValue(did, path, value)
		return err
	})
	return record, found, err
}

// Write puts or deletes one record.
type Write struct {
	path      string
	isDeleted bool
	isNew     bool // The path is proven to be absent at the repository's previous head.
	// row.sortTime is the latest sort time that a new path may get.
	row recordRow
	// hasFinalTime means that row.sortTime was assigned by another partition, and is kept as it is.
	hasFinalTime bool

	// The remaining fields are derived from those above, and are not encoded.
	isPrepared bool
	record     viewstate.Record // Its Value may be nil.
	entries    []extractedEntry
	prefetched *prefetchedRecord // Optional, and possibly obsolete.
}

// NewDelete returns the write that deletes path.
func NewDelete(path string) Write { return Write{path: path, isDeleted: true} }

// NewPut returns the write that stores record, whose Value it retains and whose SortTime and
// IsTakenDown it ignores. isNew promises that the repository had no record at the path, which saves a read.
func (s *Schema) NewPut(record viewstate.Record, isNew bool) Write {
	write := packRecord(record)
	write.isNew, record.IsTakenDown = isNew, false
	s.attachRecord(&write, record)
	return write
}

// NewCopy returns the write that stores a record that was read from a partition, with its SortTime.
func (s *Schema) NewCopy(record viewstate.Record) Write {
	write := s.NewPut(record, false)
	write.row.sortTime, write.hasFinalTime = record.SortTime, true
	return write
}

// packRecord returns an unprepared write, which does not retain record.Value.
func packRecord(record viewstate.Record) Write {
	return Write{path: record.Path, row: recordRow{
		sortTime:    parseCreatedAt(record.Value),
		hasRawCodec: record.CID.Codec() == cid.CodecRaw,
		packed:      compact.AppendRecord(nil, record.Value, compact.GetPathTime(record.Path)),
	}}
}

// parseCreatedAt returns the record's own creation time, or the largest time if it has none.
func parseCreatedAt(record []byte) int64 {
	createdAt, err := time.Parse(time.RFC3339, string(dagcbor.Value(record).Get("createdAt").TextBytes()))
	if err != nil {
		return math.MaxInt64
	}
	return createdAt.UnixMicro()
}

// attachRecord extracts the entries for the sort time that a new record usually gets.
func (s *Schema) attachRecord(write *Write, record viewstate.Record) {
	record.SortTime = write.assignSortTime(compact.MaxTime)
	write.record, write.entries, write.isPrepared = record, s.extractEntries(record), true
}

// prepareWrites computes the derived fields of the puts that were only decoded or packed.
func (s *Schema) prepareWrites(workers parallel.Workers, did ids.DID, writes []Write) error {
	isUnprepared := func(write Write) bool { return !write.isDeleted && !write.isPrepared }
	if !slices.ContainsFunc(writes, isUnprepared) {
		return nil
	}
	return runInParallel(workers, len(writes), writesPerWorker, func(index int) error {
		write := &writes[index]
		if !isUnprepared(*write) {
			return nil
		}
		record, err := write.row.unpack(did, write.path)
		if err == nil {
			s.attachRecord(write, record)
		}
		return err
	})
}

// assignSortTime returns the sort time of a path that is first indexed at commandTime.
func (w *Write) assignSortTime(commandTime int64) int64 {
	if w.hasFinalTime {
		return w.row.sortTime
	}
	return max(0, min(w.row.sortTime, commandTime, compact.MaxTime))
}

func putWrite(e *wire.Encoder, write *Write) {
	e.PutString(write.path)
	putWriteContent(e, write)
}

func putWriteContent(e *wire.Encoder, write *Write) {
	e.PutFlags(write.isDeleted, write.isNew, write.row.hasRawCodec, write.hasFinalTime)
	if !write.isDeleted {
		e.PutInt(write.row.sortTime)
		e.PutBytes(write.row.packed)
	}
}

func readWrite(d *wire.Decoder, write *Write) {
	write.path = d.ReadString()
	readWriteContent(d, write)
}

func readWriteContent(d *wire.Decoder, write *Write) {
	d.ReadFlags(&write.isDeleted, &write.isNew, &write.row.hasRawCodec, &write.hasFinalTime)
	if !write.isDeleted {
		write.row.sortTime, write.row.packed = d.ReadInt(), d.ViewBytes()
	}
}

// MeasureWrites returns the cost of applying writes, in units of one small record.
func MeasureWrites(writes []Write) (cost int) {
	for index := range writes {
		cost += measureCost(len(writes[index].path) + len(writes[index].row.packed))
	}
	return cost
}

// measureCost returns the work that a row of sizeBytes counts for, in units of one small record.
func measureCost(sizeBytes int) int { return 1 + sizeBytes/512 }
