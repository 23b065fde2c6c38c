package blobs

import (
	"context"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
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
func CheckReference(b *backend.Backend, account *state.Repo, reference schema.BlobReference) (state.Row, error) {
	reader := b.Store.Group.Reader()
	stored, row, err := readMetadata(reader, account.DID, reference.CID)
	hasType := stored.mimeType == reference.MimeType
	if err == nil && !hasType {
		hasType, err = service{Backend: b}.openReferences(reader, account.Storage).hasType(reference.CID, reference.MimeType)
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

func isUploaded(reader store.Getter, did ids.DID, blob cid.CID) (bool, error) {
	_, found, err := store.Get(reader, state.BlobKey(did, blob))
	return found, err
}

// CountBlobs returns how many blobs the repository's records refer to, and how many of those are stored.
func CountBlobs(ctx context.Context, snapshot pebble.Reader, repo *state.Repo) (referencedCount, uploadedCount int, err error) {
	err = references{reader: snapshot, storage: repo.Storage}.scan(ctx, cid.CID{}, func(blob cid.CID, _ string) (bool, error) {
		uploaded, err := isUploaded(snapshot, repo.DID, blob)
		if referencedCount++; uploaded {
			uploadedCount++
		}
		return true, err
	})
	return referencedCount, uploadedCount, err
}
