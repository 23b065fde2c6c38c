package lyingrelay

import (
	"context"
	"errors"
	"sort"
	"time"

	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	seqSampleInterval = 100 * time.Millisecond
	// replayBatchBytes is the size of the runs of events within which a replay is shuffled.
	replayBatchBytes = 256 << 10
)

// seqSample is the last sequence number that had been published at a time.
type seqSample struct {
	time time.Time
	seq  int64
}

// addSeqSample also removes those that the log no longer reaches. The caller holds the mutex.
func (r *Relay) addSeqSample(seq int64) {
	if count := len(r.seqSamples); count > 0 && time.Since(r.seqSamples[count-1].time) < seqSampleInterval {
		return
	}
	r.seqSamples = append(r.seqSamples, seqSample{time.Now(), seq})
	for len(r.seqSamples) > 1 && r.seqSamples[0].seq < r.log.TrimmedSeq() {
		r.seqSamples = r.seqSamples[1:]
	}
}

// replay publishes again, renumbered and locally shuffled, every retained event within age of the newest, as fast as
// it can. New events wait until it is done.
func (r *Relay) replay(ctx context.Context, age time.Duration) (result ReplayResult, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.seqSamples) == 0 {
		return result, nil
	}
	since, lastSeq := r.seqSamples[len(r.seqSamples)-1].time.Add(-age), r.log.LastSeq()
	index := sort.Search(len(r.seqSamples), func(index int) bool { return r.seqSamples[index].time.After(since) })
	if index == len(r.seqSamples) {
		return result, nil
	}
	result.Age = time.Since(r.seqSamples[index].time)
	for cursor := r.log.NewCursor(r.seqSamples[index].seq); cursor.Seq() < lastSeq && ctx.Err() == nil; {
		events, err := cursor.Next(ctx, replayBatchBytes)
		if errors.Is(err, eventlog.ErrTrimmed) { // The replay's own events have displaced the oldest ones.
			cursor = r.log.NewCursor(r.log.TrimmedSeq())
			continue
		}
		if err != nil {
			return result, err
		}
		var frames [][]byte
		for _, position := range r.random.Perm(len(events)) {
			if event := events[position]; event.Seq <= lastSeq {
				frames, result.Bytes = append(frames, event.Payload), result.Bytes+len(event.Payload)
			}
		}
		if err := r.publish(frames); err != nil {
			return result, err
		}
		result.Events += len(frames)
	}
	return result, ctx.Err()
}
