package remote

import (
	"context"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/view/viewstate"
)

// incompleteFeedDuration is how long a feed that lacks some index is read before the members are asked again.
const incompleteFeedDuration = time.Second

// maxFeedTransit is the delay of a cache's feed at which another member is tried.
const maxFeedTransit = 2 * time.Second

var (
	errIncompleteFeed = errors.New("the feed lacks an index")
	errSlowFeed       = errors.New("the connection is slower than the feed")
)

// feedCoverage says which results a cache can keep coherent: the feed that it reads has the changes
// of all indexes but the missing ones, after start.
type feedCoverage struct {
	missing []viewstate.IndexID
	start   viewstate.FeedPosition
}

// raisePosition returns the first position from minPosition on after which the feed has the changes of all indexes but the missing ones.
func (c *feedCoverage) raisePosition(minPosition viewstate.FeedPosition) viewstate.FeedPosition {
	if minPosition.FeedID == c.start.FeedID {
		minPosition.Offset = max(minPosition.Offset, c.start.Offset)
	}
	return minPosition
}

// Follow implements viewstate.Partition. It resumes on another member at the same offset, and
// returns once every member has failed without delivering a batch. Its changes lack the entries of
// an index that no member has built.
func (p *Partition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return (&follower{Partition: p, after: after, apply: apply}).followMembers(ctx)
}

// FollowBriefly implements viewstate.BriefFollower, for the one cache that the partition fills.
// Fill refuses the queries of an index that this feed lacks, and the feed is reset if it loses one.
func (p *Partition) FollowBriefly(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return (&follower{Partition: p, after: after, apply: apply, isBrief: true}).followMembers(ctx)
}

// follower is the state of one call of Follow or FollowBriefly.
type follower struct {
	*Partition
	after   viewstate.FeedPosition
	isBrief bool
	apply   func(viewstate.ChangeBatch) error
	lastErr error // Why the members of the current round failed.
}

// followMembers prefers a member that has all indexes, and then the one that lacks the fewest.
func (f *follower) followMembers(ctx context.Context) error {
	for maxMissingCount := 0; ; {
		hasDelivered, fewestMissingCount, err := f.followFirstMember(ctx, maxMissingCount)
		switch {
		case err != nil:
			return err
		case hasDelivered:
			maxMissingCount, f.lastErr = 0, nil
		case fewestMissingCount > viewstate.MaxIndexes:
			return f.newUnavailableError(f.lastErr)
		default:
			maxMissingCount = fewestMissingCount
		}
	}
}

// followFirstMember reads the first feed that lacks at most maxMissingCount indexes, until it ends.
// fewestMissingCount is that of the feeds that it declined, and above viewstate.MaxIndexes without any.
func (f *follower) followFirstMember(ctx context.Context, maxMissingCount int) (hasDelivered bool, fewestMissingCount int, _ error) {
	fewestMissingCount = viewstate.MaxIndexes + 1
	for _, member := range f.rankMembers(false) {
		var applyErr error
		openTime := time.Now()
		err := member.follow(ctx, f.after, f.isBrief, func(batch viewstate.ChangeBatch, transit time.Duration, missing []viewstate.IndexID) error {
			if f.isBrief && hasDelivered && transit > maxFeedTransit && len(*f.members.Load()) > 1 {
				return errSlowFeed
			}
			if len(missing) > maxMissingCount || hasDelivered && len(missing) > 0 && time.Since(openTime) > incompleteFeedDuration {
				fewestMissingCount = min(fewestMissingCount, len(missing))
				return errIncompleteFeed
			}
			if !hasDelivered && f.isBrief && !f.updateCoverage(missing, batch.Position) {
				return viewstate.ErrFeedReset
			}
			f.after, hasDelivered, applyErr = batch.Position, true, f.apply(batch)
			if f.isBrief && applyErr == nil {
				f.feedLag.appliedOffset.Store(batch.Position.Offset)
			}
			return applyErr
		})
		if applyErr != nil || ctx.Err() != nil || isFinal(err) {
			return hasDelivered, 0, err
		}
		if !errors.Is(err, errIncompleteFeed) {
			member.recordFailure(err)
		}
		if hasDelivered {
			break
		}
		if !errors.Is(f.lastErr, viewstate.ErrUnavailable) {
			f.lastErr = err
		}
	}
	return hasDelivered, fewestMissingCount, nil
}

// updateCoverage takes the first position of a connection. It returns false if the cache may hold
// results of an index that is now missing.
func (f *follower) updateCoverage(missing []viewstate.IndexID, start viewstate.FeedPosition) (isContinuous bool) {
	previous := f.coverage.Load()
	if !slices.Equal(previous.missing, missing) {
		f.coverage.Store(&feedCoverage{missing, start})
	}
	return f.after.IsZero() || !slices.ContainsFunc(missing, func(index viewstate.IndexID) bool { return !slices.Contains(previous.missing, index) })
}
