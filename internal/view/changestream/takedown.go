package changestream

import (
	"context"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxLiveChangeAge is the age up to which a change is delivered without a check for later takedowns.
	maxLiveChangeAge = time.Second
	// maxSubjectsPerCall fit in a request to an indexer, even with the longest DID and path.
	maxSubjectsPerCall = 1200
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
	return p.delayedPartition.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		if len(batch.Changes) == 0 || batch.Changes[0].Offset > checkedOffset && time.Since(checkTime) < maxLiveChangeAge {
			return apply(batch)
		}
		for subjects := range slices.Chunk(listSubjects(batch.Changes), maxSubjectsPerCall) {
			checkTime = time.Now()
			found, err := p.Partition.(takedownFinder).FindTakedowns(ctx, subjects)
			if err != nil {
				return err
			}
			checkedOffset = found.Offset
			p.redactChanges(batch.Changes, &found)
		}
		return apply(batch)
	})
}

// listSubjects returns the takedowns that would withhold content of changes.
func listSubjects(changes []viewstate.Change) []repostore.Takedown {
	subjects := make(map[repostore.Takedown]bool)
	for index := range changes {
		did := changes[index].Account.DID
		subjects[repostore.Takedown{DID: did}] = true
		for _, record := range changes[index].Records {
			if !record.Deleted {
				subjects[repostore.Takedown{DID: did, Path: record.Path}] = true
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
	for index := range changes {
		change, did := &changes[index], changes[index].Account.DID
		if !change.Account.Active {
			continue // No stream sends its content.
		}
		if isApplied[repostore.Takedown{DID: did}] || p.keepsCopy && change.Offset < found.ReversalOffsets[did] {
			change.HasLaterTakedown = true
		}
		for index := range change.Records {
			if record := &change.Records[index]; isApplied[repostore.Takedown{DID: did, Path: record.Path}] {
				record.Deleted = true
			}
		}
	}
}
