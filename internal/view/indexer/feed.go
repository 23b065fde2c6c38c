package indexer

import (
	"context"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// feedBatchBytes is the size at which a batch of the change feed ends.
const feedBatchBytes = 256 << 10

// A batch costs both sides a packet and its acknowledgment, whatever its size. A partition therefore merges the changes of a short time,
// so that a query node gets about briefBatchesPerSecond from all partitions together, and the partition sends about as many to all readers.
const (
	briefBatchesPerSecond = 2000
	maxBriefBatchInterval = 16 * time.Millisecond
)

// computeBriefBatchInterval returns zero for the only reader of a partition that has all slots.
func computeBriefBatchInterval(slots ids.SlotRange, readerCount int) time.Duration {
	partitionCount := ids.SlotCount / (slots.Last - slots.First + 1)
	return min(time.Duration(max(partitionCount, readerCount)-1)*time.Second/briefBatchesPerSecond, maxBriefBatchInterval)
}

// Follow implements viewstate.Partition. Its changes include entries of an index that is being built,
// which no result of Fill precedes.
func (x *Indexer) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	reader, err := x.openFeed(ctx, after, func(metadata *repostore.Metadata, _ int64) []repostore.StoredID { return metadata.Layout.StoredIDs })
	if err != nil {
		return err
	}
	translator := remote.NewEntryTranslator(reader.storedIDs)
	reader.turns = scheduler.NewContextTurns(ctx)
	return reader.deliverBatches(ctx, func(encoded remote.FeedBatch) error {
		var turn scheduler.Ticket
		if reader.turns.GetClient() == "" {
			turn = x.acquireLiveTurn("feed")
		}
		batch, err := encoded.Decode(translator)
		turn.Release()
		if reader.turns.Release(); err != nil { // apply may wait for a subscriber.
			return err
		}
		batch.IdentityAge += time.Since(encoded.BuildTime)
		return apply(batch)
	})
}

// deliverBatches is Follow without decoding. deliver must not retain the slice of events, and releases r.turns before it waits.
func (r *feedReader) deliverBatches(ctx context.Context, deliver func(remote.FeedBatch) error) error {
	x := r.indexer
	x.metrics.feedReaders.Inc()
	defer x.metrics.feedReaders.Dec()
	defer r.turns.Release()
	for events := []eventlog.Event(nil); ; {
		batch, err := r.buildBatch(events)
		if err != nil {
			return err
		}
		if err := deliver(batch); err != nil {
			return err
		}
		if len(events) > 0 && r.getBatchInterval != nil && !isFullBatch(events) {
			time.Sleep(time.Until(batch.BuildTime.Add(r.getBatchInterval())))
		}
		if events, err = r.readEvents(ctx); err != nil {
			return err
		}
	}
}

// readEvents is waitForEvents, and returns with a turn of r.turns unless there are none.
func (r *feedReader) readEvents(ctx context.Context) ([]eventlog.Event, error) {
	if r.cursor.Seq() < min(r.replayEndOffset, r.indexer.group.Events().LastSeq()) { // The read does not wait.
		if err := r.turns.Take(ctx, scheduler.Bulk); err != nil {
			return nil, err
		}
		return r.waitForEvents(ctx)
	}
	events, err := r.waitForEvents(ctx)
	if err == nil && len(events) > 0 {
		err = r.turns.Take(ctx, scheduler.Live)
	}
	return events, err
}

// isFullBatch reports whether the reader may be behind, so that a pause would limit its throughput.
func isFullBatch(events []eventlog.Event) bool {
	sizeBytes := 0
	for index := range events {
		sizeBytes += len(events[index].Payload)
	}
	return sizeBytes >= feedBatchBytes/8
}

// feedReader is the state of one call of Follow.
type feedReader struct {
	indexer  *Indexer
	cursor   *eventlog.Cursor
	position viewstate.FeedPosition // Of the last batch.
	// turns are zero for the feed of a cache. The events up to replayEndOffset precede the call.
	turns           scheduler.Turns
	replayEndOffset int64
	// identityTime and watermark hold at position. pending is a later report, whose offset was not reached yet.
	identityTime time.Time
	watermark    int64
	pending      *progress
	openTime     time.Time
	// getBatchInterval, if set, returns the pause after a small batch of events.
	getBatchInterval func() time.Duration
	// advanceTime is when the feed last had events.
	advanceTime time.Time
	// storedIDs are those of the reader's indexes. The feed ends if they change.
	storedIDs []repostore.StoredID
	// checkIndexes reports whether storedIDs hold for a state. They do for checkedMetadata.
	checkIndexes    func(*repostore.Metadata) bool
	checkedMetadata *repostore.Metadata
	// withheldKeys is the last set that was delivered. A query node of release 68e91c97 cannot decode one.
	withheldKeys             *viewstate.KeySet
	ignoresWithheldKeys      bool
	ignoresUnconfirmedDigest bool // True of a query node of an earlier release.
}

// mapIndexesFunc returns the StoredID of each index of a reader that starts after an offset.
type mapIndexesFunc func(metadata *repostore.Metadata, afterOffset int64) []repostore.StoredID

func (x *Indexer) openFeed(ctx context.Context, after viewstate.FeedPosition, mapIndexes mapIndexesFunc) (*feedReader, error) {
	// The report is taken first, so that the state after the read barrier includes its offset.
	openTime, report := time.Now(), x.getProgress()
	if err := x.catchUpWithLeader(ctx); err != nil {
		return nil, err
	}
	snapshot, isCurrent, err := x.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	metadata, err := x.loadFeedMetadata(snapshot, isCurrent)
	if err != nil {
		return nil, err
	}
	if after.IsZero() {
		if metadata.Phase == repostore.PhaseRetired {
			return nil, x.newUnavailableError("is retired")
		}
		after = viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: snapshot.LastSeq}
	}
	events := x.group.Events()
	if !metadata.ContainsPosition(after) || after.Offset > snapshot.LastSeq || after.Offset < events.TrimmedSeq() {
		return nil, viewstate.ErrFeedReset
	}
	if err := checkPositionIsUnique(snapshot, after); err != nil {
		return nil, err
	}
	storedIDs := mapIndexes(metadata, after.Offset)
	return &feedReader{
		indexer: x, cursor: events.NewCursor(after.Offset), position: after, pending: report, openTime: openTime, advanceTime: time.Now(), storedIDs: storedIDs,
		replayEndOffset: snapshot.LastSeq,
		checkIndexes: func(metadata *repostore.Metadata) bool {
			return slices.Equal(storedIDs, mapIndexes(metadata, after.Offset))
		},
	}, nil
}

// waitForEvents returns the next events, or none after the heartbeat interval.
func (r *feedReader) waitForEvents(ctx context.Context) ([]eventlog.Event, error) {
	waitCtx, cancel := context.WithTimeout(ctx, viewstate.HeartbeatInterval)
	defer cancel()
	events, err := r.cursor.Next(waitCtx, feedBatchBytes)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case errors.Is(err, eventlog.ErrTrimmed):
		return nil, viewstate.ErrFeedReset
	case errors.Is(err, context.DeadlineExceeded):
		return nil, r.checkIdleFeed()
	}
	r.advanceTime = time.Now()
	return events, err
}

// checkIdleFeed ends a feed that may be idle only because this member is cut off, stalled, removed or retired.
func (r *feedReader) checkIdleFeed() error {
	x := r.indexer
	if x.group.IsStalled() {
		return x.newUnavailableError("has a stalled disk on this member")
	}
	if time.Since(r.openTime) < maxLeaderSilence || x.getMemberURL() == "" && x.getEngine() != nil {
		return nil
	}
	if report := x.leaderProgress.Load(); report == nil || time.Since(report.requestTime) > maxLeaderSilence {
		return x.newUnavailableError("has no serving leader that this member can reach")
	}
	if r.pending != nil && min(time.Since(r.pending.requestTime), time.Since(r.advanceTime)) > maxLeaderSilence && r.pending.offset > x.group.Events().LastSeq() {
		return x.newUnavailableError("has changes that this member does not apply")
	}
	return nil
}

// buildBatch reads the metadata after the events, so that the feed ID is one that covers them.
func (r *feedReader) buildBatch(events []eventlog.Event) (remote.FeedBatch, error) {
	x := r.indexer
	metadata, err := x.loadFeedMetadata(x.group.Store(), x.isCaughtUp())
	if err != nil {
		return remote.FeedBatch{}, err
	}
	if !metadata.ContainsPosition(r.position) {
		return remote.FeedBatch{}, viewstate.ErrFeedReset
	}
	if metadata != r.checkedMetadata && !r.checkIndexes(metadata) {
		return remote.FeedBatch{}, x.newUnavailableError("has changed its indexes")
	}
	withheldKeys, areKeysComplete := x.machine.GetWithheldKeys(r.position.Offset)
	r.position, r.checkedMetadata = viewstate.FeedPosition{FeedID: metadata.FeedID, Offset: r.cursor.Seq()}, metadata
	if metadata.Phase == repostore.PhaseRetired && len(events) == 0 && r.position.Offset >= metadata.FinalOffset {
		return remote.FeedBatch{}, x.newUnavailableError("is retired")
	}
	r.confirmPending()
	if r.pending == nil {
		r.pending = x.getProgress()
		r.confirmPending()
	}
	buildTime := time.Now()
	batch := remote.FeedBatch{
		Position: r.position, BuildTime: buildTime, IdentityAge: measureIdentityAge(r.identityTime), Watermark: r.watermark, Events: events,
		HasUnknownAccounts: x.machine.HasUnknownAccounts(r.position.Offset) || !areKeysComplete, HasPartialCounts: x.machine.HasPartialCounts(r.position.Offset),
	}
	if !r.ignoresUnconfirmedDigest {
		batch.UnconfirmedDigest = x.machine.GetUnconfirmedDigest()
	}
	if r.ignoresWithheldKeys {
		batch.HasUnknownAccounts = batch.HasUnknownAccounts || !withheldKeys.IsEmpty()
	} else if withheldKeys != r.withheldKeys {
		batch.WithheldKeys, r.withheldKeys = withheldKeys, withheldKeys
	}
	return batch, nil
}

func (r *feedReader) confirmPending() {
	if r.pending == nil || r.pending.offset > r.position.Offset {
		return
	}
	if r.pending.identityTime.After(r.identityTime) {
		r.identityTime = r.pending.identityTime
	}
	r.watermark, r.pending = max(r.watermark, r.pending.watermark), nil
}
