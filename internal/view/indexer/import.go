package indexer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	importRetryDelay = 50 * time.Millisecond
	// maxImportRetryDelay is short, because the slots are unavailable from the source's retirement to the next attempt.
	maxImportRetryDelay = time.Second
	describeTimeout     = 2 * time.Second
	// maxImportBarrierAge is how recently a successor must have read the directory.
	maxImportBarrierAge = 2 * time.Second
)

// importer copies this partition's slots from a source partition and follows its changes, until
// the source retires. No host is contacted, and every record keeps its sort time.
type importer struct {
	*session
	metadata *repostore.Metadata
	cursor   scan.Cursor
	status   remote.ImportStatus
	history  *historyCopier
}

func (s *session) runImporting(ctx context.Context, metadata *repostore.Metadata) error {
	i := &importer{session: s, metadata: metadata, cursor: scan.Cursor{IsCopying: true}}
	progress, err := repostore.LoadImportProgress(s.indexer.group.Store())
	if err == nil && progress != nil {
		err = json.Unmarshal(progress, &i.cursor)
	}
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.runJobs(ctx) })
	i.history = &historyCopier{session: s, metadata: metadata, done: make(chan struct{})}
	tasks.Go(func() error { return i.history.run(ctx) })
	tasks.Go(func() error { return i.pollDirectory(ctx) })
	tasks.Go(func() error { return i.run(ctx) })
	return tasks.Wait()
}

// pollDirectory keeps describeImport's knowledge of the directory current.
func (i *importer) pollDirectory(ctx context.Context) error {
	for {
		if err := cmp.Or(i.indexer.directoryReplica.StartBarrier().Wait(ctx), syncutil.Sleep(ctx, maxImportBarrierAge/4, nil)); err != nil {
			return err
		}
	}
}

// describeImport reports a copy as complete only while the partition could verify commits, since the source then retires.
func (s *session) describeImport() *remote.ImportStatus {
	directoryReplica, status := s.indexer.directoryReplica, *cmp.Or(s.importStatus.Load(), new(remote.ImportStatus))
	status.IsCopied = status.IsCopied && directoryReplica.Ready() == nil && time.Since(directoryReplica.LastBarrierStart()) < maxImportBarrierAge
	if err := directoryReplica.GetBarrierError(); err != nil {
		status.LastError = "the directory cannot be read: " + err.Error()
	}
	if s.indexer.group.CheckGrowth() != nil {
		status.LastError = "the disk of the new partition is full; its copy continues when there is space"
	}
	return &status
}

// localError is a failure of this partition, as opposed to one of the source, which is retried.
type localError struct{ error }

func (i *importer) run(ctx context.Context) error {
	for retryDelay := importRetryDelay; ; retryDelay = min(2*retryDelay, maxImportRetryDelay) {
		err := i.followSource(ctx)
		if i.status.LastError == "" { // The attempt was the first, or has made progress.
			retryDelay = importRetryDelay
		}
		if local, ok := errors.AsType[localError](err); ok {
			return local.error
		}
		if errors.Is(err, viewstate.ErrFeedReset) {
			err = fmt.Errorf("%w; delete this partition's data directories and start the split again", err)
		}
		i.status.LastError = err.Error()
		i.importStatus.Store(new(i.status))
		if err := syncutil.Sleep(ctx, retryDelay, nil); err != nil {
			return err
		}
	}
}

// followSource makes one attempt, and never returns nil.
func (i *importer) followSource(ctx context.Context) error {
	connector := i.indexer.newConnector()
	describeCtx, cancel := context.WithTimeout(ctx, describeTimeout)
	member, source, err := connector.DescribeAny(describeCtx, i.metadata.Source)
	cancel()
	if err != nil {
		return err
	}
	if source.Phase == repostore.PhaseRetired {
		if !slices.ContainsFunc(source.Successors, func(successor repostore.Successor) bool { return successor.ID == i.metadata.ID }) {
			return errors.New("the source has retired in favor of other partitions")
		}
		if !i.cursor.IsCopying && i.cursor.Position.Offset >= source.FinalOffset {
			return i.activate(ctx, member)
		}
	}
	partition := connector.NewPartition(source.Slots, i.metadata.Source)
	return scan.Run(ctx, partition, scan.Scope{Slots: i.metadata.Slots}, i.cursor, func(steps []scan.Step) error {
		signatures, err := i.fetchSignatures(ctx, partition, steps)
		if err != nil {
			return err
		}
		if err := i.applySteps(ctx, steps, signatures); err != nil {
			return localError{err}
		}
		return nil
	})
}

// fetchSignatures returns the signatures of the source's current heads of the accounts in steps, by commit. The feed has none.
// A head that the source has replaced since is the subject of a later step.
func (i *importer) fetchSignatures(ctx context.Context, source *remote.Partition, steps []scan.Step) (map[cid.CID]repostore.Signature, error) {
	var dids []ids.DID
	for _, step := range steps {
		if account := getStepAccount(step); account != nil && i.indexer.hasFormat7() {
			dids = append(dids, account.DID)
		}
	}
	signatures := make(map[cid.CID]repostore.Signature)
	for batch := range slices.Chunk(slices.Compact(dids), hostapi.MaxBatchSize) {
		blocks, err := source.GetCommitBlocks(ctx, batch)
		if err != nil {
			return nil, err
		}
		for _, block := range blocks {
			signatures[cid.SumCBOR(block)] = repostore.NewSignature(block)
		}
	}
	return signatures, nil
}

// getStepAccount returns nil for a step that only advances the cursor.
func getStepAccount(step scan.Step) *viewstate.Account {
	if step.Page != nil {
		return &step.Page.Account
	} else if step.Change != nil {
		return &step.Change.Account
	}
	return nil
}

func (i *importer) applySteps(ctx context.Context, steps []scan.Step, signatures map[cid.CID]repostore.Signature) error {
	if err := i.awaitClaimedHandles(ctx, steps); err != nil {
		return err
	}
	var updates []repostore.Update
	cost := 0
	for index, step := range steps {
		if step.Page != nil || step.Change != nil {
			update := i.convertStep(step)
			update.Signature = signatures[update.Head.Commit]
			updates = append(updates, update)
			cost += repostore.MeasureWrites(update.Writes)
			i.status.RecordCount += int64(len(update.Writes))
		}
		if cost >= maxInlineCost || index == len(steps)-1 && (updates != nil || step.Cursor != i.cursor) {
			progress, err := json.Marshal(step.Cursor)
			if err != nil {
				return err
			}
			if err := i.waitForSpace(ctx); err != nil {
				return err
			}
			if _, err := i.proposeBatch(&repostore.Batch{Updates: updates, ImportProgress: progress})(ctx); err != nil {
				return err
			}
			updates, cost, i.cursor = nil, 0, step.Cursor
		}
	}
	if !i.cursor.IsCopying && !i.status.IsCopied {
		if err := i.buildLists(ctx); err != nil {
			return err
		}
	}
	i.status.IsCopied, i.status.SourceOffset, i.status.LastError = !i.cursor.IsCopying, min(i.cursor.Position.Offset, i.history.offset.Load()), ""
	i.importStatus.Store(new(i.status))
	return nil
}

// awaitClaimedHandles makes the directory replica current for the accounts without a verified handle, because the
// source does not send the handles that they claim.
func (i *importer) awaitClaimedHandles(ctx context.Context, steps []scan.Step) error {
	var dids []ids.DID
	for _, step := range steps {
		if account := getStepAccount(step); account != nil && account.Handle == "" {
			dids = append(dids, account.DID)
		}
	}
	if len(dids) == 0 {
		return nil
	}
	err := i.indexer.directoryReplica.StartBarrier().Wait(ctx, dids...)
	if _, isUnconfirmed := errors.AsType[*identity.UnconfirmedError](err); isUnconfirmed {
		return nil // The server of one did:web must not block the partition.
	}
	return err
}

func (i *importer) convertStep(step scan.Step) repostore.Update {
	schema := i.indexer.schema
	var writes []repostore.Write
	if page := step.Page; page != nil {
		for _, record := range page.Records {
			writes = append(writes, schema.NewCopy(record))
		}
		return i.newUpdate(&page.Account, writes)
	}
	for _, change := range step.Change.Records {
		if change.Deleted && !change.IsTakenDown {
			writes = append(writes, repostore.NewDelete(change.Path))
		} else {
			writes = append(writes, schema.NewCopy(change.Record))
		}
	}
	return i.newUpdate(&step.Change.Account, writes)
}

// newUpdate leaves Head.IdentityVersion zero, so the engine sends the identity again with the
// account's next change.
func (i *importer) newUpdate(account *viewstate.Account, writes []repostore.Write) repostore.Update {
	identity := &repostore.Identity{Host: account.Host, SigningKey: account.SigningKey, ClaimedHandle: account.Handle, IsHandleVerified: account.Handle != ""}
	if !identity.IsHandleVerified {
		current, _ := i.indexer.directoryReplica.Lookup(account.DID)
		identity.ClaimedHandle = current.Handle
	}
	head := repostate.Head{
		Rev: account.Rev, Commit: account.Commit, Data: account.Data, Epoch: account.Epoch, Host: repostate.NewHostID(account.Host),
		Status: repostate.ParseAccountStatus(account.Active, account.Status), State: repostate.SyncState(account.SyncState),
	}
	if account.IsActiveOnHost { // activate copies the takedown.
		head.Status = repostate.ParseAccountStatus(true, "")
	}
	return repostore.Update{DID: account.DID, Head: head, Identity: identity, Writes: writes, LostRevs: account.LostRevs}
}

// activate takes the retired source's takedowns and cursors, so that ingestion continues where it stopped.
func (i *importer) activate(ctx context.Context, source remote.Member) error {
	select {
	case <-i.history.done:
	case <-ctx.Done():
		return ctx.Err()
	}
	for start := ""; ; {
		pageCtx, cancel := context.WithTimeout(ctx, describeTimeout)
		resumeState, err := source.GetResumeState(pageCtx, start)
		cancel()
		if err != nil {
			return err
		}
		if len(resumeState) == 0 {
			break
		}
		if err := i.storeResumeState(ctx, resumeState); err != nil {
			return localError{err}
		}
		start = resumeState[len(resumeState)-1].Key + "\x00"
	}
	if err := i.executeControl(ctx, repostore.Control{Activate: true}); err != nil {
		return localError{err}
	}
	i.indexer.isCurrent.Store(true)
	return localError{errPhaseChanged}
}

func (i *importer) storeResumeState(ctx context.Context, resumeState repostate.ResumeState) error {
	var copied repostate.ResumeState
	var unannounced []ids.DID
	var labelTakedowns []viewstate.LabelTakedown
	for _, entry := range resumeState {
		if takedowns, err := repostore.ParseLabelTakedowns(entry.Key, entry.Value); err != nil {
			return err
		} else if len(takedowns) > 0 {
			if i.metadata.Slots.Contains(takedowns[0].DID.Slot()) {
				labelTakedowns = append(labelTakedowns, takedowns...)
			}
		} else if did, isUnannounced := repostore.ParseUnannouncedKey(entry.Key); isUnannounced {
			if i.metadata.Slots.Contains(did.Slot()) {
				copied, unannounced = append(copied, entry), append(unannounced, did)
			}
		} else if takedown, isTakedown := repostore.ParseTakedownKey(entry.Key); !isTakedown {
			copied = append(copied, entry)
		} else if i.metadata.Slots.Contains(takedown.DID.Slot()) {
			if err := i.executeControl(ctx, repostore.Control{Takedown: &takedown}); err != nil {
				return err
			}
		}
	}
	_, err := i.proposeBatch(&repostore.Batch{ResumeState: copied})(ctx)
	if err == nil && labelTakedowns != nil {
		err = i.executeControl(ctx, repostore.Control{LabelTakedowns: labelTakedowns})
	}
	if err == nil && unannounced != nil {
		err = i.executeControl(ctx, repostore.Control{Unannounced: slices.Compact(unannounced)})
	}
	return err
}
