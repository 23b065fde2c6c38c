package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/scheduler"
)

// countingDatabase counts the records that are read.
type countingDatabase struct {
	*pebble.DB
	readCount int
}

func (d *countingDatabase) Get(key []byte) ([]byte, io.Closer, error) {
	d.readCount++
	return d.DB.Get(key)
}

const testStorage = state.StorageID(1)

func openDatabase(t *testing.T) *countingDatabase {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	return &countingDatabase{DB: database}
}

// putReference stores a record that refers to blob, and deletes it again unless isCurrent.
func (d *countingDatabase) putReference(t *testing.T, blob cid.CID, number int, isCurrent bool) {
	path, record := fmt.Sprintf("com.example.note/%05d", number), []byte{0xa0}
	row := contents.AppendRecordRows(nil, testStorage, path, cid.SumCBOR(record), record)[0]
	err := errors.Join(d.Set(row.Key, row.Value, pebble.NoSync), d.Set(testStorage.BlobReferenceKey(blob, path), cid.SumCBOR(record).Bytes(), pebble.NoSync))
	if !isCurrent {
		err = errors.Join(err, d.Delete(row.Key, pebble.NoSync))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestDeletedRecordsOfABlobAreSearchedOnce(t *testing.T) {
	const recordCount = 2000
	database, blob := openDatabase(t), cid.SumRaw(nil)
	for number := range recordCount {
		database.putReference(t, blob, number, number == recordCount-1)
	}
	search := references{reader: database, storage: testStorage, hints: backend.NewReferenceHints()}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := search.contains(canceled, blob); !errors.Is(err, context.Canceled) || database.readCount > 1 {
		t.Errorf("for a client that has left, the search read %d records, error = %v", database.readCount, err)
	}
	for _, expected := range []int{recordCount, 1, 1} {
		database.readCount = 0
		if isReferenced, err := search.contains(t.Context(), blob); !isReferenced || err != nil || database.readCount != expected {
			t.Errorf("isReferenced=%t after %d records, error = %v; expected true after %d", isReferenced, database.readCount, err, expected)
		}
	}
}

func TestPruningKeepsTheRowOfARepeatedUpload(t *testing.T) {
	database, blob := openDatabase(t), cid.SumRaw(nil)
	for number := range 2 * minSkippedRowCount {
		database.putReference(t, blob, number, false)
	}
	search := references{reader: database, storage: testStorage}
	setErr := database.Set(testStorage.BlobReferenceKey(blob, ""), []byte{1}, pebble.NoSync) // As noteUpload does.
	keys, err := search.listPrunableKeys(blob, maxPrunedRowsPerCommand)
	for _, key := range keys {
		err = errors.Join(err, database.Delete(key, pebble.NoSync))
	}
	isAwaiting, awaitErr := search.awaitsRecord(t.Context(), blob)
	if err := errors.Join(setErr, err, awaitErr); err != nil || !isAwaiting || len(keys) != 2*minSkippedRowCount-1 {
		t.Errorf("isAwaiting=%t after %d pruned rows, error = %v; expected true after %d", isAwaiting, len(keys), err, 2*minSkippedRowCount-1)
	}
}

func TestHintsChangeNoResult(t *testing.T) {
	const recordsPerBlob = 5 * minSkippedRowCount
	for seed := range uint64(5) {
		random, database := rand.New(rand.NewPCG(seed, 0)), openDatabase(t)
		search, blobs := references{reader: database, storage: testStorage, hints: backend.NewReferenceHints()}, []cid.CID{cid.SumRaw([]byte{0}), cid.SumRaw([]byte{1}), cid.SumRaw([]byte{2})}
		var currentNumbers [3][]int
		for number := range len(blobs) * recordsPerBlob {
			database.putReference(t, blobs[number/recordsPerBlob], number, false)
		}
		for range 100 {
			index := random.IntN(len(blobs))
			if numbers := currentNumbers[index]; len(numbers) > random.IntN(2) {
				database.putReference(t, blobs[index], numbers[0], false)
				currentNumbers[index] = slices.DeleteFunc(numbers[1:], func(number int) bool { return number == numbers[0] })
			} else {
				number := index*recordsPerBlob + random.IntN(recordsPerBlob)
				database.putReference(t, blobs[index], number, true)
				currentNumbers[index] = append(numbers, number)
			}
			listed := make(map[cid.CID]bool)
			scanErr := search.scan(t.Context(), cid.CID{}, func(blob cid.CID, _ string) (bool, error) { listed[blob] = true; return true, nil })
			for index, blob := range blobs {
				isReferenced, err := search.contains(t.Context(), blob)
				if expected := len(currentNumbers[index]) > 0; errors.Join(scanErr, err) != nil || isReferenced != expected || listed[blob] != expected {
					t.Fatalf("seed %d: isReferenced=%t, listed=%t, error = %v; the records are %v", seed, isReferenced, listed[blob], errors.Join(scanErr, err), currentNumbers[index])
				}
			}
		}
	}
}

func TestLongSearchForTheTypeOfABlobWaitsForItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, blob, processors := openDatabase(t), cid.SumRaw(nil), scheduler.New(1)
		for number := range 10 * minSkippedRowCount {
			database.putReference(t, blob, number, false)
		}
		ticket, err := processors.Acquire(t.Context(), scheduler.Key{Class: scheduler.Live})
		if err != nil {
			t.Fatal(err)
		}
		result := make(chan error, 1)
		go func() {
			_, err := references{reader: database, storage: testStorage, scheduler: processors}.hasType(blob, "text/plain")
			result <- err
		}()
		if synctest.Wait(); len(result) > 0 {
			t.Errorf("the search has read %d records without a turn", database.readCount)
		}
		if ticket.Release(); <-result != nil {
			t.Error("the search has failed")
		}
	})
}
