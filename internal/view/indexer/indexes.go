package indexer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// catalogPollInterval is the delay with which the end of a bulk load, or a store from another member, is noticed.
const catalogPollInterval = 200 * time.Millisecond

// getMemberURL returns this member's URL in its group, or "" if it is standalone.
func (x *Indexer) getMemberURL() string {
	if len(x.config.Replication.Members) == 0 {
		return ""
	}
	return cmp.Or(x.config.Replication.MemberURL, x.node.PublicURL)
}

// hasOwnCatalog reports whether this member has adapted the catalog in metadata to its indexes.
func (x *Indexer) hasOwnCatalog(metadata *repostore.Metadata) bool {
	return metadata.Catalog.Member == x.getMemberURL() && !slices.Contains(metadata.Layout.StoredIDs, repostore.NoStoredID)
}

// maintainIndexes builds this member's new indexes and removes its dropped ones, until ctx is canceled.
func (x *Indexer) maintainIndexes(ctx context.Context) error {
	for ctx.Err() == nil {
		metadata, err := x.loadMetadata(x.group.Store())
		if err != nil {
			return err
		}
		x.metrics.buildingIndexes.Set(float64(len(metadata.Layout.Unready)))
		if err := x.reclaimEntriesIfDue(ctx, metadata.ErasedEntries); err != nil && ctx.Err() == nil {
			return err
		}
		if metadata.ID == 0 || x.hasOwnCatalog(metadata) && !metadata.HasIndexWork() {
			_ = syncutil.Sleep(ctx, catalogPollInterval, nil) // The loop's condition checks ctx.
			continue
		}
		x.metrics.indexSteps.Inc()
		if err := x.runIndexStep(ctx, x.machine.MaintainIndexes); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// maintainText does the background work of the Text indexes, until ctx is canceled.
func (x *Indexer) maintainText(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-x.machine.TextSignal():
		}
		if err := x.runInBackground(ctx, x.machine.MaintainText); err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// applyTextRemovals does that work early if searches need it, for a twentieth of the time at most, until ctx is canceled.
func (x *Indexer) applyTextRemovals(ctx context.Context) error {
	const pauseFactor = 19
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-x.reader.SlowSearchSignal():
		}
		start := time.Now()
		if err := x.runInBackground(ctx, x.machine.ApplyTextRemovals); err != nil && ctx.Err() == nil {
			return err
		}
		_ = syncutil.Sleep(ctx, min(pauseFactor*time.Since(start), time.Minute), nil) // The select checks ctx.
	}
}

func (x *Indexer) reclaimEntriesIfDue(ctx context.Context, erased repostore.ErasedEntries) error {
	if erased.Count == 0 {
		return nil
	}
	var totalBytes uint64
	for _, span := range repostore.EntryRanges() {
		tableBytes, err := x.group.Store().Database().EstimateDiskUsage(span.Start, span.End)
		if err != nil {
			return err
		}
		totalBytes += tableBytes
	}
	if !erased.IsDue(x.node.Now(), int64(totalBytes)) {
		return nil
	}
	return x.runInBackground(ctx, x.machine.EraseEntries)
}

// runInBackground gives work turns of the live class, as compactions have: searches slow down without it.
func (x *Indexer) runInBackground(ctx context.Context, work func(repostore.Background) error) error {
	var turn scheduler.Ticket
	hasTurn := false
	defer turn.Release()
	return work(repostore.Background{
		Reader: x.group.Store(),
		Apply: func(change func(repostore.Transaction) error) error {
			turn.Release()
			hasTurn = false
			if err := diskspace.WaitForSpace(ctx, x.node.Disk.CheckGrowth); err != nil {
				return err
			}
			return x.group.ApplyLocally(ctx, func(tx *replication.Transaction) error { return change(tx.Branched()) })
		},
		Yield: func() (err error) {
			if hasTurn {
				return cmp.Or(ctx.Err(), turn.Yield(ctx))
			}
			turn, err = x.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Live, Tenant: "text indexes"})
			hasTurn = err == nil
			return err
		},
	})
}

// runIndexStep is background work: it waits for the scheduler, and for the commands that are committed.
func (x *Indexer) runIndexStep(ctx context.Context, step func(repostore.Transaction) error) error {
	if err := diskspace.WaitForSpace(ctx, x.node.Disk.CheckGrowth); err != nil {
		return err
	}
	ticket, err := x.node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Repair, Tenant: "indexes"})
	if err != nil {
		return err
	}
	ticket.Charge(scheduler.Slice) // The step runs on the goroutine that applies commands.
	ticket.Release()
	return x.group.ApplyLocally(ctx, func(tx *replication.Transaction) error { return step(tx.Branched()) })
}

func (x *Indexer) listBuildingIndexes(metadata *repostore.Metadata) (names []string) {
	for _, index := range metadata.Layout.Unready {
		names = append(names, x.config.Indexes[index].Name)
	}
	return names
}

// translateQueries replaces the index numbers of a caller that has the given fingerprints with this member's.
func (x *Indexer) translateQueries(queries []viewstate.Query, fingerprints []string) error {
	own := x.schema.Fingerprints()
	if slices.Equal(own, fingerprints) {
		return nil
	}
	for position := range queries {
		query := &queries[position]
		first, end := repostore.GetIndexRange(query)
		if first == end {
			continue
		}
		if end > len(fingerprints) {
			return fmt.Errorf("%w: index=%d is not one of the caller's %d", viewstate.ErrInvalidQuery, query.Index, len(fingerprints))
		}
		index := slices.Index(own, fingerprints[query.Index])
		if index < 0 || query.Kind == viewstate.QueryCounts && !slices.Equal(own[:index+1], fingerprints[:end]) {
			return x.newUnavailableError(fmt.Sprintf("lacks the caller's index %d on this member", query.Index))
		}
		query.Index = viewstate.IndexID(index)
	}
	return nil
}
