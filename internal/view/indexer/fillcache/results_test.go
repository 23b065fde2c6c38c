package fillcache

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
)

// The log wraps many times, and with the narrower mask many keys have the same hash.
func TestResultTableReturnsTheLatestValueOrNone(t *testing.T) {
	for _, hashMask := range []uint64{1<<64 - 1, 0xf << 60} {
		table, random, values := newResultTable(minShardBytes), rand.New(rand.NewPCG(1, 2)), map[string][]byte{}
		for step := range 100_000 {
			key := []byte(strconv.Itoa(random.IntN(5000)))
			hash, isWrite := xxhash.Sum64(key)&hashMask, random.IntN(2) == 0
			if isWrite {
				values[string(key)] = bytes.Repeat([]byte(strconv.Itoa(step)), 1+random.IntN(200))
				table.setValue(hash, key, values[string(key)])
			}
			table.prefaultLogs()
			table.prefetchBucket(hash)
			table.prefetchEntry(hash)
			if value := table.appendValue(nil, hash, key); (isWrite || value != nil) && !bytes.Equal(value, values[string(key)]) {
				t.Fatalf("step %d: value of %s = %.40q, expected %.40q", step, key, value, values[string(key)])
			}
		}
	}
}

func TestResultTableKeepsOnlyEntriesThatAreRead(t *testing.T) {
	table, value := newResultTable(minShardBytes), make([]byte, 1000)
	hasKey := func(key string) bool { return table.appendValue(nil, xxhash.Sum64String(key), []byte(key)) != nil }
	for number := range 5 * minShardBytes / len(value) {
		key := strconv.Itoa(number)
		if table.setValue(xxhash.Sum64String(key), []byte(key), value); !hasKey("0") {
			t.Fatalf("the entry that is always read was evicted by entry %d", number)
		}
	}
	if hasKey("1") {
		t.Error("an entry has outlived five times the capacity without a read")
	}
}
