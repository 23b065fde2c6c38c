package repostore

import (
	"bytes"
	"errors"
	"iter"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// ErrDraining means that staged writes of a repository are still being applied, so that its stored
// records are not yet those of its head.
var ErrDraining = errors.New("an earlier snapshot is still being applied")

// DiffRecords calls visit with each write that turns the stored records of did into records, which
// are in path order, and with the cost of applying it, in units of one small record. visit may
// copy the write. It returns the first error of records or of visit, so nothing is inferred from a truncated snapshot.
// It returns ErrDraining or ErrBundled before it reads any record.
func DiffRecords(reader writeback.Reader, did ids.DID, records iter.Seq2[repostate.Record, error], visit func(write *Write, cost int) error) (err error) {
	account, _, err := loadAccount(reader, did)
	if err != nil {
		return err
	}
	if account.isDraining {
		return ErrDraining
	}
	if _, isBundled, err := store.Get(reader, newDIDKey(tableBundle, did)); err != nil {
		return err
	} else if isBundled {
		return ErrBundled
	}
	prefix := newDIDKey(tableRecord, did)
	iterator, err := reader.NewIter(store.PrefixBounds(prefix))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	if account.head.Data.Defined() { // Otherwise there are no records, and a seek would read every level.
		iterator.First()
	}
	differ := recordDiffer{stored: iterator, prefixLength: len(prefix), visit: visit}
	return differ.mergeRecords(did, records)
}

// DiffNewRecords is DiffRecords for an account that is not stored.
func DiffNewRecords(did ids.DID, records iter.Seq2[repostate.Record, error], visit func(write *Write, cost int) error) error {
	differ := recordDiffer{visit: visit}
	return differ.mergeRecords(did, records)
}

func (d *recordDiffer) mergeRecords(did ids.DID, records iter.Seq2[repostate.Record, error]) error {
	for record, err := range records {
		if err != nil {
			return err
		}
		if err := d.putRecord(viewstate.Record{DID: did, Path: record.Path, CID: record.CID, Value: record.Value}); err != nil {
			return err
		}
	}
	return d.deleteBelow(indexedFromEnd)
}

// recordDiffer merges the stored records of one repository with its new ones.
type recordDiffer struct {
	stored       *writeback.Iterator // Nil if the account is not stored.
	prefixLength int
	visit        func(write *Write, cost int) error
	write        Write
	encodedPath  []byte
}

func (d *recordDiffer) deleteBelow(encodedPath []byte) error {
	if d.stored == nil {
		return nil
	}
	for ; d.stored.Valid() && bytes.Compare(d.stored.Key()[d.prefixLength:], encodedPath) < 0; d.stored.Next() {
		path, err := compact.DecodePath(d.stored.Key()[d.prefixLength:])
		if err != nil {
			return err
		}
		if err := d.visit(new(NewDelete(path)), measureCost(len(d.stored.Value()))); err != nil {
			return err
		}
	}
	return d.stored.Error()
}

func (d *recordDiffer) putRecord(record viewstate.Record) error {
	d.encodedPath = compact.AppendPath(d.encodedPath[:0], record.Path)
	if err := d.deleteBelow(d.encodedPath); err != nil {
		return err
	}
	write := &d.write
	*write = packRecord(record)
	write.record = record
	size := len(write.row.packed)
	write.isNew = d.stored == nil || !d.stored.Valid() || !bytes.Equal(d.stored.Key()[d.prefixLength:], d.encodedPath)
	if !write.isNew {
		row, err := decodeRecordRow(record.Path, d.stored.Value())
		if err != nil {
			return err
		}
		isUnchanged := row.hasRawCodec == write.row.hasRawCodec && bytes.Equal(row.packed, write.row.packed)
		size += len(row.packed)
		if d.stored.Next(); isUnchanged {
			return nil
		}
	}
	return d.visit(write, measureCost(size))
}

// PrepareWrite extracts the entries of a write from DiffRecords, during the call of visit. It is
// optional, and takes that work from Machine.Apply.
func (s *Schema) PrepareWrite(write *Write) {
	if !write.isDeleted {
		s.attachRecord(write, write.record)
		write.record.Value = nil // Only the feed needs it, which a backfill does not write.
	}
}
