package blobs

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// metadata is the row of an uploaded blob.
type metadata struct {
	location
	size       int64
	uploadedAt time.Time
	mimeType   string
}

func (m metadata) encode() []byte {
	row := dagcbor.AppendInt(dagcbor.AppendInt(nil, int64(m.storage)), m.size)
	if row = dagcbor.AppendText(dagcbor.AppendInt(row, m.uploadedAt.Unix()), m.mimeType); m.isObject() {
		row = dagcbor.AppendBytes(row, m.object[:])
	}
	return row
}

func decodeMetadata(row []byte) (metadata, error) {
	reader := dagcbor.NewReader(row)
	decoded := metadata{
		location: location{storage: state.StorageID(reader.ReadInt())}, size: reader.ReadInt(),
		uploadedAt: time.Unix(reader.ReadInt(), 0), mimeType: string(reader.ReadText()),
	}
	if decoded.storage == 0 {
		copy(decoded.object[:], reader.ReadBytes())
	}
	return decoded, reader.Finish()
}

// readMetadata returns a blob's metadata and its row, or a BlobNotFound error.
func readMetadata(reader store.Getter, did ids.DID, blob cid.CID) (metadata, state.Row, error) {
	key := state.BlobKey(did, blob)
	value, found, err := store.Get(reader, key)
	if err != nil {
		return metadata{}, state.Row{}, err
	}
	if !found {
		return metadata{}, state.Row{}, newBlobNotFound(did, blob)
	}
	decoded, err := decodeMetadata(value)
	return decoded, state.Row{Key: key, Value: value}, err
}

const (
	errorBlobNotFound  = "BlobNotFound"
	errorBlobTakendown = "BlobTakendown"
)

func newBlobNotFound(did ids.DID, blob cid.CID) error {
	return xrpc.NewError(http.StatusBadRequest, errorBlobNotFound, "Could not find blob %s of %s", blob, did)
}

// CheckReference checks that a new record describes an uploaded blob correctly. It returns the
// condition that keeps the record from being committed after the blob has been collected.
func CheckReference(hostStore *state.Store, account *state.Repo, reference schema.BlobReference) (state.Row, error) {
	reader := hostStore.Group.Reader()
	stored, row, err := readMetadata(reader, account.DID, reference.CID)
	hasType := stored.mimeType == reference.MimeType
	if err == nil && !hasType {
		hasType, err = hasReferenceOfType(reader, account.Storage, reference.CID, reference.MimeType)
	}
	if err == nil && (stored.size != reference.Size || !hasType) {
		err = xrpc.InvalidRequest("blob %s has size=%d and mimeType=%q, but the record says %d and %.200q",
			reference.CID, stored.size, stored.mimeType, reference.Size, reference.MimeType)
	}
	return row, err
}

// ReadSize returns the size of an uploaded blob, or 0 if the account has none with that CID.
func ReadSize(hostStore *state.Store, did ids.DID, blob cid.CID) (int64, error) {
	stored, _, err := readMetadata(hostStore.Group.Reader(), did, blob)
	if xrpc.HasErrorName(err, errorBlobNotFound) {
		return 0, nil
	}
	return stored.size, err
}

// findReference returns how a current record describes blob. Its CID is undefined if no record refers to blob.
func findReference(reader pebble.Reader, storage state.StorageID, blob cid.CID) (found schema.BlobReference, err error) {
	err = scanReferenceRange(context.Background(), reader, storage, store.PrefixBounds(storage.BlobReferenceKey(blob, "")), func(_ cid.CID, path string) (bool, error) {
		record, err := contents.ReadRecord(reader, storage, path)
		for _, reference := range schema.FindAllBlobs(record.Value) {
			if reference.CID == blob {
				found = reference
			}
		}
		return false, err
	})
	return found, err
}

// hasReferenceOfType reports whether mimeType is well formed, and is the type that a current record gives blob.
func hasReferenceOfType(reader pebble.Reader, storage state.StorageID, blob cid.CID, mimeType string) (bool, error) {
	reference, err := findReference(reader, storage, blob)
	return !reference.IsLegacy && reference.MimeType == mimeType && selectMimeType(mimeType, nil) == mimeType, err
}

// scanReferences calls visit for each blob above after that a record refers to, in CID order, with
// the path of one such record. It stops when visit returns false.
func scanReferences(ctx context.Context, reader pebble.Reader, storage state.StorageID, after cid.CID, visit func(blob cid.CID, path string) (bool, error)) error {
	bounds := store.PrefixBounds(storage.BlobReferencePrefix())
	if after.Defined() {
		bounds.LowerBound = store.PrefixEnd(storage.BlobReferenceKey(after, ""))
	}
	return scanReferenceRange(ctx, reader, storage, bounds, visit)
}

// maxCachedRecordCount bounds the CIDs that a scan keeps, since a large record can have thousands of references.
const maxCachedRecordCount = 16 << 10

func scanReferenceRange(ctx context.Context, reader pebble.Reader, storage state.StorageID, bounds *pebble.IterOptions, visit func(cid.CID, string) (bool, error)) error {
	prefixLength := len(storage.BlobReferencePrefix())
	var visited cid.CID
	recordCIDs := make(map[string]cid.CID) // By path.
	return store.Scan(reader, bounds, func(key, recordCID []byte) error {
		blob, err := cid.FromBytes(key[prefixLength : prefixLength+cid.Size])
		if err = cmp.Or(err, backend.YieldTurn(ctx)); err != nil || blob == visited {
			return err
		}
		path := string(key[prefixLength+cid.Size:])
		current, isCached := recordCIDs[path]
		if !isCached {
			_, err = store.View(reader, storage.RecordKey(path), func(row []byte) error {
				record, err := contents.DecodeRecord(row)
				current = record.CID
				return err
			})
			if len(recordCIDs) < maxCachedRecordCount {
				recordCIDs[path] = current
			}
		}
		if err != nil || !bytes.Equal(current.Bytes(), recordCID) {
			return err
		}
		visited = blob
		if proceed, err := visit(blob, path); err != nil || proceed {
			return err
		}
		return store.ErrStopScan
	})
}

// isReferenced reports whether a current record refers to blob.
func isReferenced(reader pebble.Reader, storage state.StorageID, blob cid.CID) (referenced bool, err error) {
	err = scanReferenceRange(context.Background(), reader, storage, store.PrefixBounds(storage.BlobReferenceKey(blob, "")), func(cid.CID, string) (bool, error) {
		referenced = true
		return false, nil
	})
	return referenced, err
}

func isUploaded(reader store.Getter, did ids.DID, blob cid.CID) (bool, error) {
	_, found, err := store.Get(reader, state.BlobKey(did, blob))
	return found, err
}

// CountBlobs returns how many blobs the repository's records refer to, and how many of those are stored.
func CountBlobs(ctx context.Context, snapshot pebble.Reader, repo *state.Repo) (referencedCount, uploadedCount int, err error) {
	err = scanReferences(ctx, snapshot, repo.Storage, cid.CID{}, func(blob cid.CID, _ string) (bool, error) {
		uploaded, err := isUploaded(snapshot, repo.DID, blob)
		if referencedCount++; uploaded {
			uploadedCount++
		}
		return true, err
	})
	return referencedCount, uploadedCount, err
}
