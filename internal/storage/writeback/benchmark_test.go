package writeback

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/storage/store"
)

// BenchmarkScatteredDeletes commits the tombstones of a purge: sorted batches of random keys of 90 lists. Run it with -benchtime 1500000x.
func BenchmarkScatteredDeletes(b *testing.B) {
	const listCount, keysPerBatch = 90, 200
	s := New(openDatabase(b, store.Options{FS: vfs.NewMem(), Tune: TuneOptions}), Options{TableBytes: 128 << 20, KeyHints: KeyHints{UniformPrefixes: testPrefixes}})
	defer s.Close()
	random, numbers, key := rand.New(rand.NewPCG(1, 2)), make([]uint64, keysPerBatch), make([]byte, 44)
	for range b.N / keysPerBatch {
		for index := range numbers {
			numbers[index] = random.Uint64()
		}
		slices.Sort(numbers)
		batch := s.NewBatch()
		key[0], key[1] = 'd', byte(random.IntN(listCount))
		for _, number := range numbers {
			binary.BigEndian.PutUint64(key[36:], number)
			_ = batch.Delete(key) // The commit reports an error.
		}
		checkError(b, errors.Join(s.Commit(batch), batch.Close()))
	}
}
