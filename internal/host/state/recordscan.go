package state

import (
	"bytes"
	"encoding/binary"
	"errors"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

// maxScannedBytes keeps one step of a migration to a few milliseconds.
const maxScannedBytes = 4 << 20

var recordScanCursorKey = append([]byte{tableMetadata}, "record-scan-cursor"...)

// MigrateRecords returns the migration that calls visit with the row of every stored record.
func MigrateRecords(visit func(tx *replication.Transaction, storage StorageID, path string, row []byte) error) replication.Migration {
	return func(tx *replication.Transaction) (isDone bool, err error) {
		cursor, _, err := store.Get(tx, recordScanCursorKey)
		if err != nil {
			return false, err
		}
		iterator, err := tx.NewIter(store.PrefixBounds([]byte{tableStorage}))
		if err != nil {
			return false, err
		}
		defer func() { err = errors.Join(err, iterator.Close()) }()
		subtableIndex, byteCount := len(StorageID(0).Prefix()), 0
		for iterator.SeekGE(cursor); iterator.Valid(); {
			key := iterator.Key()
			if byteCount += len(key) + len(iterator.Value()); byteCount > maxScannedBytes {
				return false, tx.Set(recordScanCursorKey, bytes.Clone(key))
			}
			storage := StorageID(binary.BigEndian.Uint64(key[1:]))
			if len(key) == subtableIndex || key[subtableIndex] != subtableRecord { // Records are the last subtable.
				iterator.SeekGE(storage.RecordKey(""))
				continue
			}
			if err := visit(tx, storage, string(key[subtableIndex+1:]), iterator.Value()); err != nil {
				return false, err
			}
			iterator.Next()
		}
		return true, tx.Delete(recordScanCursorKey)
	}
}
