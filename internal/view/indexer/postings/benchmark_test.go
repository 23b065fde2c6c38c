package postings

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

// BenchmarkIndex adds b.N documents of 20 Zipf terms in no order of position, and then searches. Run it with -benchtime 3000000x.
func BenchmarkIndex(b *testing.B) {
	x := newTestIndex(b, 1)
	zipf, terms := rand.NewZipf(x.random, 1.1, 2, 1<<22), make([]uint32, 20)
	newTerm := func() uint32 { return uint32(zipf.Uint64()) * 0x9e3779b1 }
	var changes Changes
	var maintenanceTime time.Duration
	for number := range b.N {
		for index := range terms {
			terms[index] = newTerm()
		}
		changes.Add(binary.BigEndian.AppendUint64(encodePosition(x.random.Uint32()), uint64(number)), 0, NewTerms(terms))
		if number%maintenanceItems == 0 {
			x.check(x.commit(func(tx writeback.ReadWriter) { x.log.Append(tx, &changes) }))
			start := time.Now()
			x.finishMaintenance()
			maintenanceTime += time.Since(start)
		}
	}
	b.ReportMetric(float64(maintenanceTime.Microseconds())/float64(b.N), "maintenance-µs/document")
	for termCount, unit := range map[int]string{1: "µs/1-term-page", 3: "µs/3-term-page"} {
		const searchCount = 500
		start := time.Now()
		for range searchCount {
			query := Query{MaxReads: math.MaxInt}
			for range termCount {
				query.Clauses = append(query.Clauses, []uint32{newTerm()})
			}
			search, err := NewSearch(x.db, testPrefix, query)
			x.check(err)
			for count, position := 0, search.FindNext(nil); count < 25 && position != nil; count++ {
				position = search.FindNext(store.PrefixEnd(position))
			}
			x.check(search.Close())
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/searchCount, unit)
	}
}
