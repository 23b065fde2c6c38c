package contents

import (
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// IndexLegacyBlobs is the migration that adds the references of the form {cid, mimeType}, which format 2 lacks.
var IndexLegacyBlobs = state.MigrateRecords(func(tx *replication.Transaction, storage state.StorageID, path string, row []byte) error {
	record, err := DecodeRecord(row)
	for _, blob := range schema.FindAllBlobs(record.Value) {
		if blob.IsLegacy && err == nil {
			err = tx.Set(storage.BlobReferenceKey(blob.CID, path), record.CID.Bytes())
		}
	}
	return err
})
