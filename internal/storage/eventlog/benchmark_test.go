package eventlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

// BenchmarkCommit commits one 5 KB event at a time to each of several logs on one disk.
func BenchmarkCommit(b *testing.B) {
	for _, logCount := range []int{1, 40} {
		b.Run(fmt.Sprintf("logs=%d", logCount), func(b *testing.B) {
			latencies := make([]time.Duration, b.N)
			payload := make([]byte, 5000)
			var writers sync.WaitGroup
			for first := range logCount {
				log := openLog(b, Options{Dir: b.TempDir()})
				writers.Go(func() {
					for index := first; index < b.N; index += logCount {
						startedAt := time.Now()
						if err := errors.Join(log.Append(Event{Seq: int64(index + 1), Payload: payload}), log.Commit()); err != nil {
							b.Error(err)
						}
						latencies[index] = time.Since(startedAt)
					}
				})
			}
			writers.Wait()
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

// BenchmarkReplay opens a log of 100 MB and reads all of it, as a restart does with the Raft log.
func BenchmarkReplay(b *testing.B) {
	options := Options{Dir: b.TempDir(), SegmentBytes: 16 << 20}
	log, payload := openLog(b, options), make([]byte, 5000)
	const eventCount = 20_000
	for seq := range int64(eventCount) {
		requireNoError(b, log.Append(Event{Seq: seq + 1, Payload: payload}))
	}
	requireNoError(b, log.Close())
	b.SetBytes(eventCount * int64(len(payload)))
	for b.Loop() {
		log := openLog(b, options)
		for cursor := log.NewCursor(0); cursor.Seq() < eventCount; {
			_, err := cursor.Poll(1 << 20)
			requireNoError(b, err)
		}
		requireNoError(b, log.Close())
	}
}
