package indexer

import (
	"context"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// The member that outlives the disks of a majority can be a deposed leader. Raft then commits the end of its log, under
// offsets that the others had used in the same feed. So a reader that resumes among those changes must start again.

// reusedOffsetsPrefix is followed by the ID of a feed. The value is its last offset that can have had only one change.
const reusedOffsetsPrefix = "viewReusedOffsets/"

func formatReusedOffsetsKey(feedID uint64) string {
	return reusedOffsetsPrefix + strconv.FormatUint(feedID, 16)
}

// markReusedOffsets follows BeginTerm, which has ended that feed, and precedes the first read.
func (s *session) markReusedOffsets(ctx context.Context) error {
	undisputedOffset, isDisputed := s.indexer.group.GetUndisputedSeq()
	if !isDisputed {
		return nil
	}
	metadata, err := s.indexer.loadMetadata(s.indexer.group.Store())
	if err != nil || metadata.Phase != repostore.PhaseActive {
		return err
	}
	index := slices.IndexFunc(metadata.Ancestors, func(end viewstate.FeedPosition) bool { return end.Offset > undisputedOffset })
	if index < 0 {
		return nil
	}
	key := formatReusedOffsetsKey(metadata.Ancestors[index].FeedID)
	return s.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: key, Value: strconv.AppendInt(nil, undisputedOffset, 10)})
}

// checkPositionIsUnique returns viewstate.ErrFeedReset if a reader may have reached position through other changes.
func checkPositionIsUnique(reader store.Getter, position viewstate.FeedPosition) error {
	value, err := repostore.LoadResumeStateValue(reader, formatReusedOffsetsKey(position.FeedID))
	if lastOffset, parseErr := strconv.ParseInt(string(value), 10, 64); parseErr == nil && position.Offset > lastOffset {
		return viewstate.ErrFeedReset
	}
	return err
}
