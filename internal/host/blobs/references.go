package blobs

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/store"
)

// A reference row is stale once its record is deleted or replaced, because a commit does not read the former record.
// The collection prunes long runs of such rows. Until then, a hint lets each run be searched only once.
const (
	// minSkippedRowCount is the number of stale rows from which a search leaves a hint, and the collection prunes them.
	minSkippedRowCount = 16
	// maxCachedRecordCount bounds the CIDs that a scan keeps, since a large record can have thousands of references.
	maxCachedRecordCount = 16 << 10
)

// references reads which blobs the current records of one repository refer to.
type references struct {
	reader    pebble.Reader
	storage   state.StorageID
	hints     *backend.ReferenceHints // May be nil.
	scheduler *scheduler.Scheduler    // May be nil.
	// turns is set by hasType, whose callers have no turn. A search takes them once it proves long.
	turns scheduler.Turns
}

func (s service) openReferences(reader pebble.Reader, storage state.StorageID) references {
	return references{reader: reader, storage: storage, hints: s.ReferenceHints, scheduler: s.Scheduler}
}

// find returns how a current record describes blob. Its CID is undefined if no record refers to blob.
func (r references) find(ctx context.Context, blob cid.CID) (found schema.BlobReference, err error) {
	err = r.scanRange(ctx, r.getBounds(blob), func(_ cid.CID, path string) (bool, error) {
		record, err := contents.ReadRecord(r.reader, r.storage, path)
		for _, reference := range schema.FindAllBlobs(record.Value) {
			if reference.CID == blob {
				found = reference
			}
		}
		return false, err
	})
	return found, err
}

// hasType reports whether mimeType is well formed, and is the type that a current record gives blob.
func (r references) hasType(blob cid.CID, mimeType string) (bool, error) {
	r.turns = r.scheduler.NewTurns(fmt.Sprint("storage ", r.storage))
	reference, err := r.find(context.Background(), blob)
	return !reference.IsLegacy && reference.MimeType == mimeType && selectMimeType(mimeType, nil) == mimeType, err
}

// contains reports whether a current record refers to blob.
func (r references) contains(ctx context.Context, blob cid.CID) (isReferenced bool, err error) {
	err = r.scanRange(ctx, r.getBounds(blob), func(cid.CID, string) (bool, error) {
		isReferenced = true
		return false, nil
	})
	return isReferenced, err
}

// hasRow reports whether blob has a reference row, even a stale one.
func (r references) hasRow(blob cid.CID) (isFound bool, err error) {
	err = store.Scan(r.reader, r.getBounds(blob), func(_, _ []byte) error {
		isFound = true
		return store.ErrStopScan
	})
	return isFound, err
}

// noteUpload makes awaitsRecord true of blob whenever no record refers to it. isRepeated says that an app has uploaded
// a stored blob again. No commit that could add a current row may be in flight.
func (r references) noteUpload(command *state.Command, blob cid.CID, isRepeated bool) error {
	if isFound, err := r.hasRow(blob); !isFound {
		return err
	}
	isReferenced, err := r.contains(context.Background(), blob)
	if prefix := r.storage.BlobReferenceKey(blob, ""); !isReferenced {
		command.DeletePrefix(prefix)
	} else if isRepeated { // No record has the empty path, so every release reads this row as a stale one.
		command.Set(prefix, []byte{1})
	}
	return err
}

// awaitsRecord reports whether no record refers to blob, and its last upload may be for one that is still to come.
func (r references) awaitsRecord(ctx context.Context, blob cid.CID) (bool, error) {
	if isFound, err := r.hasRow(blob); !isFound {
		return err == nil, err
	}
	if _, isRepeated, err := store.Get(r.reader, r.storage.BlobReferenceKey(blob, "")); !isRepeated {
		return false, err
	}
	isReferenced, err := r.contains(ctx, blob)
	return err == nil && !isReferenced, err
}

// scan calls visit for each blob above after that a record refers to, in CID order, with
// the path of one such record. It stops when visit returns false.
func (r references) scan(ctx context.Context, after cid.CID, visit func(blob cid.CID, path string) (bool, error)) error {
	bounds := store.PrefixBounds(r.storage.BlobReferencePrefix())
	if after.Defined() {
		bounds.LowerBound = r.getBounds(after).UpperBound
	}
	return r.scanRange(ctx, bounds, visit)
}

func (r references) getBounds(blob cid.CID) *pebble.IterOptions {
	return store.PrefixBounds(r.storage.BlobReferenceKey(blob, ""))
}

func (r references) scanRange(ctx context.Context, bounds *pebble.IterOptions, visit func(cid.CID, string) (bool, error)) (err error) {
	iterator, err := r.reader.NewIter(bounds)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, iterator.Close()) }()
	search := referenceSearch{references: r, iterator: iterator, recordCIDs: make(map[string]cid.CID)}
	defer search.turns.Release()
	prefixLength := len(r.storage.BlobReferencePrefix())
	for isValid := iterator.First(); isValid; {
		prefix := bytes.Clone(iterator.Key()[:prefixLength+cid.Size])
		blob, keyErr := cid.FromBytes(prefix[prefixLength:])
		path, searchErr := search.findCurrentPath(ctx, prefix)
		if err := cmp.Or(keyErr, searchErr); err != nil {
			return err
		}
		if path != "" {
			if proceed, err := visit(blob, path); err != nil || !proceed {
				return err
			}
		}
		isValid = iterator.SeekGE(store.PrefixEnd(prefix))
	}
	return nil
}

// referenceSearch is the state of one call of scanRange.
type referenceSearch struct {
	references
	iterator   *pebble.Iterator
	recordCIDs map[string]cid.CID // By path.
}

// findCurrentPath returns the path of a current row that starts with prefix, or "". The iterator is at the first such row.
func (s *referenceSearch) findCurrentPath(ctx context.Context, prefix []byte) (path string, err error) {
	var hint string
	if s.hints != nil {
		hint, _ = s.hints.GetIfPresent(string(prefix))
	}
	start := append(bytes.Clone(prefix), hint...)
	if hint != "" {
		s.iterator.SeekGE(start)
	}
	path, skippedCount, err := s.skipStaleRows(ctx, len(prefix), store.PrefixEnd(prefix))
	if path == "" && hint != "" && err == nil {
		s.iterator.SeekGE(prefix)
		path, _, err = s.skipStaleRows(ctx, len(prefix), start)
	}
	if s.hints != nil && path != "" && path != hint && (hint != "" || skippedCount >= minSkippedRowCount) {
		s.hints.Set(string(prefix), path)
	}
	return path, err
}

// skipStaleRows advances the iterator to the next current row below end, and returns its path or "".
func (s *referenceSearch) skipStaleRows(ctx context.Context, prefixLength int, end []byte) (path string, skippedCount int, err error) {
	for ; s.iterator.Valid() && bytes.Compare(s.iterator.Key(), end) < 0; s.iterator.Next() {
		path = string(s.iterator.Key()[prefixLength:])
		recordCID, valueErr := s.iterator.ValueAndErr()
		current, isCached := s.recordCIDs[path]
		if !isCached {
			if current, err = s.readRecordCID(path); len(s.recordCIDs) < maxCachedRecordCount {
				s.recordCIDs[path] = current
			}
		}
		if err = cmp.Or(valueErr, err, backend.YieldTurn(ctx)); err != nil || bytes.Equal(current.Bytes(), recordCID) {
			return path, skippedCount, err
		}
		if skippedCount++; skippedCount >= minSkippedRowCount {
			if err := s.turns.Take(ctx, scheduler.Bulk); err != nil {
				return "", skippedCount, err
			}
		}
	}
	return "", skippedCount, s.iterator.Error()
}

// readRecordCID returns an undefined CID if there is no record at path.
func (r references) readRecordCID(path string) (recordCID cid.CID, err error) {
	_, err = store.View(r.reader, r.storage.RecordKey(path), func(row []byte) error {
		record, err := contents.DecodeRecord(row)
		recordCID = record.CID
		return err
	})
	return recordCID, err
}

// listPrunableKeys returns up to maxCount of the stale rows that precede the first current one of blob. It omits the last
// row, by which listUnreferenced knows that the blob has had a record, and the row of a repeated upload, which awaitsRecord needs.
func (r references) listPrunableKeys(blob cid.CID, maxCount int) (keys [][]byte, err error) {
	bounds := r.getBounds(blob)
	err = store.Scan(r.reader, bounds, func(key, recordCID []byte) error {
		if len(key) == len(bounds.LowerBound) {
			return nil
		}
		keys = append(keys, bytes.Clone(key))
		current, err := r.readRecordCID(string(key[len(bounds.LowerBound):]))
		if err == nil && (len(keys) > maxCount || bytes.Equal(current.Bytes(), recordCID)) {
			return store.ErrStopScan
		}
		return err
	})
	return keys[:max(0, len(keys)-1)], err
}
