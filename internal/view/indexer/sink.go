package indexer

import (
	"context"
	"errors"
	"iter"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// Costs are in units of one small record, which takes about 10 µs to apply.
const (
	// maxInlineCost is the size of the largest snapshot diff that is applied in one command. A
	// larger one is staged in chunks of this size.
	maxInlineCost = 4000
	// maxCommandCost keeps a command at about a quarter of replication.MaxCommandBytes.
	maxCommandCost = replication.MaxCommandBytes / 4 / 512
	// maxStagingChunks bounds the staged chunks that a live commit can wait behind. The engine
	// bounds the other snapshots.
	maxStagingChunks = 2
	// changesPerWorker is the number of commits to convert that justifies waking another goroutine.
	changesPerWorker = 128
	// drainPollInterval is how often a snapshot checks whether the previous one is fully applied.
	drainPollInterval = 20 * time.Millisecond
)

// sink implements repostate.RecordSink, OpsPreparer and RecordLister for one session.
type sink struct {
	*session
	stagingChunks *semaphore.Weighted
}

func newSink(s *session) *sink {
	return &sink{session: s, stagingChunks: semaphore.NewWeighted(maxStagingChunks)}
}

// PrepareOps implements repostate.OpsPreparer. It converts the operations to writes, and reads the records that they replace.
func (s *sink) PrepareOps(commits []repostate.AccountCommit) error {
	prefetcher := s.indexer.machine.NewPrefetcher(s.indexer.group.Store())
	var err error
	var run [][]repostore.Write // Of consecutive commits of one account.
	for index := 0; index < len(commits) && err == nil; index++ {
		commit := commits[index]
		writes := s.convertOps(commit.DID, commit.Ops)
		commit.PreparedOps, run = writes, append(run, writes)
		if index+1 == len(commits) || commits[index+1].DID != commit.DID {
			err, run = prefetcher.PrefetchCommits(commit.DID, run), run[:0]
		}
	}
	return errors.Join(err, prefetcher.Close())
}

// ListRecordCIDs implements repostate.RecordLister.
func (s *sink) ListRecordCIDs(did ids.DID, afterPath string, maxBytes int, visit func(string, cid.CID) error) (lastPath string, err error) {
	return repostore.ListRecordCIDs(s.indexer.group.Store(), did, afterPath, maxBytes, visit)
}

// preparedSnapshot is the diff between a snapshot and the stored records.
type preparedSnapshot struct {
	isStaged  bool
	writes    []repostore.Write // The whole diff, unless isStaged.
	cost      int               // Of writes.
	reversion *repostore.Reversion
}

func (s *sink) LoadHead(did ids.DID) (repostate.Head, error) {
	return s.indexer.machine.LoadHead(s.indexer.group.Store(), did)
}

func (s *sink) ScanResumeState(start, end string, limit int) (repostate.ResumeState, error) {
	return repostore.ScanResumeState(s.indexer.group.Store(), start, end, limit)
}

func (s *sink) Submit(_ context.Context, batch *repostate.Batch) (func(context.Context) error, error) {
	updates := s.convertChanges(batch.Changes)
	var writeCount int
	var handleCheckDIDs []ids.DID
	for index := range updates {
		writeCount += len(updates[index].Writes)
		if change := &batch.Changes[index]; change.NeedsHandleCheck {
			if handleCheckDIDs = append(handleCheckDIDs, change.DID); change.Head.IdentityVersion == change.Previous.IdentityVersion && change.Head.Epoch == change.Previous.Epoch {
				updates[index].Identity = nil
			}
		}
	}
	start := time.Now()
	var waits []waitFunc
	if len(handleCheckDIDs) > 0 { // It precedes the cursor of the events, so a crash cannot lose it.
		waits = append(waits, s.requestHandleChecks(handleCheckDIDs...))
	}
	waits = append(waits, s.proposeUpdates(updates, batch.ResumeState)...)
	return func(ctx context.Context) error {
		for _, wait := range waits {
			if _, err := wait(ctx); err != nil {
				return err
			}
		}
		s.indexer.metrics.observeBatch(len(updates), writeCount, time.Since(start))
		return nil
	}, nil
}

// proposeUpdates uses one command, unless the updates have so many large records that it would be
// refused. The resume state is then in the last, so a crash between them only repeats inputs.
func (s *sink) proposeUpdates(updates []repostore.Update, resumeState repostate.ResumeState) (waits []waitFunc) {
	start, cost := 0, 0
	for index := range updates {
		if cost >= maxCommandCost {
			waits = append(waits, s.proposeBatch(&repostore.Batch{Updates: updates[start:index]}))
			start, cost = index, 0
		}
		cost += repostore.MeasureWrites(updates[index].Writes)
	}
	return append(waits, s.proposeBatch(&repostore.Batch{Updates: updates[start:], ResumeState: resumeState}))
}

// convertChanges is concurrent, because the engine submits all batches on one goroutine.
func (s *sink) convertChanges(changes []repostate.Change) []repostore.Update {
	updates := make([]repostore.Update, len(changes))
	workerCount := max(1, min(len(changes)/changesPerWorker, runtime.GOMAXPROCS(0)))
	_ = s.indexer.workers.Run(workerCount, func(worker int) error { // The work returns no error.
		for index := len(changes) * worker / workerCount; index < len(changes)*(worker+1)/workerCount; index++ {
			updates[index] = s.convertChange(&changes[index])
		}
		return nil
	})
	return updates
}

func (s *sink) convertChange(change *repostate.Change) repostore.Update {
	update := repostore.Update{DID: change.DID, PreviousHash: repostore.HashHead(change.Previous), Head: change.Head}
	if identity := change.Identity; identity != nil {
		update.Identity = &repostore.Identity{Host: identity.Host, SigningKey: identity.SigningKey, ClaimedHandle: identity.Handle}
	}
	if s.indexer.hasFormat7() {
		update.Signature = repostore.NewSignature(change.Block)
	}
	if update.LostRevs = s.findLostRevs(change); len(change.LostRevs) > 0 && s.indexer.group.FormatVersion() >= 8 {
		update.KeptRevs = findKeptRevs(change)
	}
	if snapshot, ok := change.Snapshot.(*preparedSnapshot); ok {
		update.Writes, update.UsesStaged = snapshot.writes, snapshot.isStaged
		return update
	}
	if update.Writes, _ = change.PreparedOps.([]repostore.Write); update.Writes == nil {
		update.Writes = s.convertOps(change.DID, change.Ops)
	}
	return update
}

func (s *sink) convertOps(did ids.DID, ops []repo.Op) []repostore.Write {
	if collections := s.indexer.config.Collections; collections.IsPartial() {
		ops = slices.DeleteFunc(slices.Clone(ops), func(op repo.Op) bool { return !collections.StoresPath(op.Path) })
	}
	writes := make([]repostore.Write, len(ops))
	for index, op := range ops {
		if op.Action == repo.ActionDelete {
			writes[index] = repostore.NewDelete(op.Path)
			continue
		}
		record := viewstate.Record{DID: did, Path: op.Path, CID: op.CID, Value: op.Record}
		writes[index] = s.indexer.schema.NewPut(record, op.Action == repo.ActionCreate)
	}
	return writes
}

func (s *sink) PrepareSnapshot(ctx context.Context, did ids.DID, records iter.Seq2[repostate.Record, error]) (any, error) {
	previous, err := s.LoadHead(did)
	if err != nil {
		return nil, err
	}
	snapshot := &preparedSnapshot{reversion: repostore.NewReversion(previous)}
	records = selectStoredRecords(s.indexer.config.Collections, snapshot.reversion.ObserveRecords(records))
	addWrite := func(write *repostore.Write, cost int) error {
		if snapshot.cost+cost > maxInlineCost {
			if err := s.stageWrites(ctx, did, snapshot); err != nil {
				return err
			}
		}
		snapshot.reversion.AddWrite(write)
		if !snapshot.isStaged {
			s.indexer.schema.PrepareWrite(write)
		}
		snapshot.writes, snapshot.cost = append(snapshot.writes, *write), snapshot.cost+cost
		return nil
	}
	err = s.diffRecords(did, records, addWrite)
	if errors.Is(err, repostore.ErrBundled) {
		if _, err = s.propose(&repostore.Command{Stage: &repostore.Stage{DID: did}})(ctx); err == nil {
			err = s.diffRecords(did, records, addWrite)
		}
	}
	for errors.Is(err, repostore.ErrDraining) && syncutil.Sleep(ctx, drainPollInterval, nil) == nil {
		err = s.diffRecords(did, records, addWrite)
	}
	if err == nil && snapshot.isStaged {
		err = s.stageWrites(ctx, did, snapshot)
	}
	if err != nil {
		return nil, errors.Join(err, s.discardStaged(ctx, did, snapshot))
	}
	return snapshot, nil
}

// diffRecords reads stored records from a snapshot, because a job may be finishing their last writes.
func (s *sink) diffRecords(did ids.DID, records iter.Seq2[repostate.Record, error], visit func(*repostore.Write, int) error) error {
	if !s.indexer.machine.MayHaveAccount(did) {
		return repostore.DiffNewRecords(did, records, visit)
	}
	snapshot, err := s.indexer.group.NewBranchedSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return repostore.DiffRecords(snapshot, did, records, visit)
}

// stageWrites moves the snapshot's writes from memory to the store.
func (s *sink) stageWrites(ctx context.Context, did ids.DID, snapshot *preparedSnapshot) error {
	if len(snapshot.writes) == 0 {
		return nil
	}
	stage := &repostore.Stage{DID: did, Writes: snapshot.writes}
	*snapshot = preparedSnapshot{isStaged: true, reversion: snapshot.reversion}
	if err := s.stagingChunks.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.stagingChunks.Release(1)
	if err := s.waitForSpace(ctx); err != nil {
		return err
	}
	s.indexer.metrics.stagedRecords.Add(float64(len(stage.Writes)))
	_, err := s.propose(&repostore.Command{Stage: stage})(ctx)
	return err
}

func (s *sink) DiscardSnapshot(ctx context.Context, did ids.DID, prepared any) error {
	return s.discardStaged(ctx, did, prepared.(*preparedSnapshot))
}

// discardStaged takes effect before any later command of the session, even if ctx has ended.
func (s *sink) discardStaged(ctx context.Context, did ids.DID, snapshot *preparedSnapshot) error {
	if !snapshot.isStaged {
		return nil
	}
	_, err := s.propose(&repostore.Command{Stage: &repostore.Stage{DID: did}})(context.WithoutCancel(ctx))
	return err
}
