package changestream

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxLiveChangeAge is the age up to which a change is delivered without a check for later takedowns.
	maxLiveChangeAge = time.Second
	// maxSubjectsPerCall fit in a request to an indexer, even with the longest DID and path.
	maxSubjectsPerCall = 1200
	maxConcurrentCalls = 16
)

// takedownFinder is implemented by every partition of a view.
type takedownFinder interface {
	FindTakedowns(ctx context.Context, subjects []repostore.Takedown) (repostore.FoundTakedowns, error)
}

// redactedPartition applies the current takedowns to the changes that precede them. The feed repeats what was withheld
// when a takedown is reversed, so every subscriber converges.
type redactedPartition struct {
	delayedPartition
	// keepsCopy is for a subscriber that deletes its copy of a hidden account. That account then stays hidden up to its
	// reversal in the feed, because no earlier change can apply to the deleted copy.
	keepsCopy bool
}

func (p redactedPartition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	var checkedOffset int64 // The changes after it are younger than checkTime.
	var checkTime time.Time
	requiresCheck := func(batch *viewstate.ChangeBatch) bool {
		return len(batch.Changes) > 0 && (batch.Changes[0].Offset <= checkedOffset || time.Since(checkTime) >= maxLiveChangeAge)
	}
	budget := newReadAheadBudget()
	redactBatches := func(batches []*viewstate.ChangeBatch) error {
		callTime := time.Now()
		found, roundTripTime, err := p.findTakedowns(ctx, listSubjects(batches))
		if err != nil {
			return err
		}
		budget.setRoundTripTime(roundTripTime)
		// After a redaction, every change up to the takedown needs a check. Otherwise an unexpired checkedOffset
		// is kept, because advancing it makes the batches that arrived during this call require another.
		mustAdvance := callTime.Sub(checkTime) >= maxLiveChangeAge || len(found.Subjects) > 0 || len(found.Versions) > 0
		for _, offset := range found.ReversalOffsets {
			mustAdvance = mustAdvance || offset > checkedOffset
		}
		if mustAdvance {
			checkedOffset, checkTime = found.Offset, callTime
		}
		for _, batch := range batches {
			p.redactChanges(batch.Changes, &found)
		}
		return nil
	}
	return followWithReadAhead(ctx, p.delayedPartition, after, budget, func(batches []*viewstate.ChangeBatch) error {
		// A check of batches expires once it is maxLiveChangeAge old and the subscriber has received baseQueuedBytes.
		var expiryTime time.Time
		var remainingBytes int64
		for index, batch := range batches {
			if remainingBytes <= 0 && time.Now().After(expiryTime) && requiresCheck(batch) {
				if err := redactBatches(batches[index:]); err != nil {
					return err
				}
				expiryTime, remainingBytes = time.Now().Add(maxLiveChangeAge), baseQueuedBytes
			}
			remainingBytes -= estimateBatchBytes(batch)
			if err := apply(*batch); err != nil {
				return err
			}
		}
		return nil
	})
}

// findTakedowns returns the union of concurrent calls with their highest Offset, and the duration of the fastest. subjects must not be empty.
func (p redactedPartition) findTakedowns(ctx context.Context, subjects []repostore.Takedown) (repostore.FoundTakedowns, time.Duration, error) {
	chunks := slices.Collect(slices.Chunk(subjects, maxSubjectsPerCall))
	results, durations := make([]repostore.FoundTakedowns, len(chunks)), make([]time.Duration, len(chunks))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentCalls)
	for index, chunk := range chunks {
		calls.Go(func() (err error) {
			startTime := time.Now()
			results[index], err = p.Partition.(takedownFinder).FindTakedowns(ctx, chunk)
			durations[index] = time.Since(startTime)
			return err
		})
	}
	err := calls.Wait()
	union := repostore.FoundTakedowns{ReversalOffsets: make(map[ids.DID]int64)}
	for _, found := range results {
		union.Offset, union.Subjects = max(union.Offset, found.Offset), append(union.Subjects, found.Subjects...)
		union.Versions = append(union.Versions, found.Versions...)
		maps.Copy(union.ReversalOffsets, found.ReversalOffsets)
	}
	return union, slices.Min(durations), err
}

// listSubjects returns the takedowns that would withhold content of batches.
func listSubjects(batches []*viewstate.ChangeBatch) []repostore.Takedown {
	subjects := make(map[repostore.Takedown]bool)
	for _, batch := range batches {
		for index := range batch.Changes {
			did := batch.Changes[index].Account.DID
			subjects[repostore.Takedown{DID: did}] = true
			for _, record := range batch.Changes[index].Records {
				if !record.Deleted {
					subjects[repostore.Takedown{DID: did, Path: record.Path}] = true
				}
			}
		}
	}
	return slices.Collect(maps.Keys(subjects))
}

// redactChanges keeps the number of Jetstream events of each change, on which the times of later ones depend.
func (p redactedPartition) redactChanges(changes []viewstate.Change, found *repostore.FoundTakedowns) {
	isApplied := make(map[repostore.Takedown]bool)
	for _, subject := range found.Subjects {
		isApplied[subject] = true
	}
	isVersionApplied := make(map[repostore.TakenDownVersion]bool)
	for _, version := range found.Versions {
		isVersionApplied[version] = true
	}
	for index := range changes {
		change, did := &changes[index], changes[index].Account.DID
		if !change.Account.Active {
			continue // No stream sends its content.
		}
		if isApplied[repostore.Takedown{DID: did}] || p.keepsCopy && change.Offset < found.ReversalOffsets[did] {
			change.HasLaterTakedown = true
		}
		for index := range change.Records {
			record := &change.Records[index]
			if isApplied[repostore.Takedown{DID: did, Path: record.Path}] ||
				len(isVersionApplied) > 0 && !record.Deleted && isVersionApplied[repostore.TakenDownVersion{DID: did, Path: record.Path, CID: record.CID.String()}] {
				record.Deleted = true
			}
		}
	}
}
