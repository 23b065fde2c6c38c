package cache_test

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

// Reads of two rounds, like pages of followers, need every partition. They arrive at three times the rate that the slow ones can serve,
// and wait with one of a limited number of turns. Nearly all the time of a slow partition must go to reads that are answered.
func TestOverloadedPartitionsWorkForReadsThatAreAnswered(t *testing.T) {
	for _, slowCount := range []int{1, 5} {
		synctest.Test(t, func(t *testing.T) {
			const turnCount, roundCount, readCount, readInterval = 32, 2, 3000, 4 * time.Millisecond
			network := querytest.NewNetwork(t, 12, bsky.Indexes())
			var mu sync.Mutex
			var queryCount, answerCount, waitingCount atomic.Int64
			for index, partition := range network.Partitions[:slowCount] {
				var idleTime time.Time
				partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
					if index == 0 {
						queryCount.Add(int64(len(queries)))
					}
					mu.Lock()
					idleTime = time.Now().Add(max(time.Until(idleTime), 0) + time.Duration(len(queries))*3*readInterval/roundCount)
					delay := time.Until(idleTime)
					mu.Unlock()
					time.Sleep(delay)
				}})
			}
			cells := cache.New(cache.Config{
				Routing: network.Routing, Indexes: bsky.Indexes(), CapacityBytes: 2 << 30, MaxReadsForStraggler: turnCount * 5 / 8,
				Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
			})
			var reads, tasks sync.WaitGroup
			tasks.Go(func() { cells.Run(t.Context()) })
			t.Cleanup(tasks.Wait)
			for number := range readCount {
				time.Sleep(readInterval)
				reads.Go(func() {
					hasTurn := false
					err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
						for round := 0; round < roundCount && !reader.HasMissed(); round++ {
							reader.ResolveHandle(fmt.Sprintf("user%d-%d.test", number, round))
						}
					}, func() error {
						if !hasTurn {
							if hasTurn = true; waitingCount.Add(1) > turnCount {
								return errors.New("no turn")
							}
						}
						return nil
					}})
					if waitingCount.Add(-1); err == nil {
						answerCount.Add(1)
					}
				})
			}
			reads.Wait()
			if answerCount.Load() < readCount/3*9/10 || roundCount*answerCount.Load() < queryCount.Load()*95/100 {
				t.Errorf("slowCount=%d: %d of %d reads were answered with %d queries of a slow partition, expected a third, with %d each", slowCount, answerCount.Load(), readCount, queryCount.Load(), roundCount)
			}
		})
	}
}
