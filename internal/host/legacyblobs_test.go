package host_test

import (
	"bytes"
	"strconv"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

func TestFormatMigrationIndexesEveryLegacyBlobReference(t *testing.T) {
	f, blob := newFixture(t), cid.SumRaw(nil)
	record := repotest.EncodeRecord(testCollection, object{"padding": make([]byte, 100_000), "image": object{"cid": blob.String(), "mimeType": "image/png"}})
	group, id := f.host.Service.GetGroup(), cid.SumCBOR(record)
	var expectedKeys [][]byte
	f.check(group.ApplyLocally(t.Context(), func(tx *replication.Transaction) error {
		for index := range 100 {
			storage, path := state.StorageID(1+index%3), testCollection+"/"+strconv.Itoa(index)
			row := contents.AppendRecordRows(nil, storage, path, id, record)[0]
			_, _, _ = tx.Set(row.Key, row.Value), tx.Set(storage.Prefix(), nil), tx.Set(storage.ChunkKey(index), nil)
			expectedKeys = append(expectedKeys, storage.BlobReferenceKey(blob, path))
		}
		return nil
	}))
	stepCount := 0
	for isDone := false; !isDone; stepCount++ {
		f.check(group.ApplyLocally(t.Context(), func(tx *replication.Transaction) (err error) {
			isDone, err = contents.IndexLegacyBlobs(tx)
			return err
		}))
	}
	if stepCount < 2 {
		t.Errorf("the migration of 10 MB took %d steps, expected several", stepCount)
	}
	for _, key := range expectedKeys {
		if value, _, err := store.Get(group.Reader(), key); !bytes.Equal(value, id.Bytes()) {
			t.Fatalf("reference %q = %x, %v; expected the record's CID", key, value, err)
		}
	}
}
