package state

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
)

func computeTestDigest(index int) RequestDigest {
	sum := sha256.Sum256(fmt.Append(nil, index))
	return RequestDigest(sum[:])
}

// storeRequests returns a store whose last level has the digests of the indexes below requestCount.
func storeRequests(t *testing.T, requestCount int, executedAt time.Time) *pebble.DB {
	db, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "state", DisableWAL: true, Tune: TuneStore})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	var command Command
	for index := range requestCount {
		command.MarkExecuted(computeTestDigest(index), executedAt)
	}
	for _, row := range command.Rows {
		if err := db.Set(row.Key, row.Value, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
	if err := db.Compact(t.Context(), []byte{tableRequest}, []byte{tableRequest + 1}, false); err != nil {
		t.Fatal(err)
	}
	return db
}

func TestLookupOfANewRequestReadsNoDataBlock(t *testing.T) {
	const requestCount, lookupCount = 100_000, 100
	now := time.Unix(1_800_000_000, 0)
	db := storeRequests(t, requestCount, now)
	initialMissCount := db.Metrics().BlockCache.Misses
	for index := range lookupCount {
		if isExecuted, err := hasExecuted(db, computeTestDigest(requestCount+index), now); isExecuted || err != nil {
			t.Fatalf("hasExecuted returned %t, %v for a new digest, expected false", isExecuted, err)
		}
	}
	if blockCount := db.Metrics().BlockCache.Misses - initialMissCount; blockCount > lookupCount/4 {
		t.Errorf("%d lookups read %d blocks from the disk, expected at most %d", lookupCount, blockCount, lookupCount/4)
	}
}

func TestExecutedRequestIsFoundThroughoutItsRetention(t *testing.T) {
	periodStart := time.Unix(1_800_000_000, 0).Truncate(RequestRetention)
	for _, executedAt := range []time.Time{periodStart, periodStart.Add(-time.Second)} {
		const requestCount = 100
		db := storeRequests(t, requestCount, executedAt)
		for age, expected := range map[time.Duration]bool{-10 * time.Minute: true, 0: true, RequestRetention: true, 2 * RequestRetention: false} {
			for index := range requestCount {
				if isExecuted, err := hasExecuted(db, computeTestDigest(index), executedAt.Add(age)); isExecuted != expected || err != nil {
					t.Fatalf("hasExecuted returned %t, %v at the age %v, expected %t", isExecuted, err, age, expected)
				}
			}
		}
	}
}
