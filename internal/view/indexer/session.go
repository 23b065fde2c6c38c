package indexer

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// sessionRetryDelay separates a session that lost a proposal from the next one.
	sessionRetryDelay = 100 * time.Millisecond
	// publishPollInterval is how often a starting leader checks whether it has caught up.
	publishPollInterval = 10 * time.Millisecond
)

// errPhaseChanged ends a session, so that the next one does the work of the new phase.
var errPhaseChanged = errors.New("the partition changed its phase")

// session is the only writer of a partition, for a part of one term of its leader. The state
// machine rejects the commands of every earlier session.
type session struct {
	indexer *Indexer
	id      uint64
	end     context.CancelCauseFunc
	// engine is nil unless the partition is active.
	engine atomic.Pointer[reposync.Engine]
	// batchNumber belongs to the importer, or to the holder of submitMutex.
	batchNumber int64
	clock       commandClock
	jobSignal   chan struct{}
	// submitMutex is held while a batch of the engine is proposed, and to keep those from starting jobs.
	submitMutex sync.Mutex
	handles     *handleVerifier
	policies    *policyKeeper
	diskAge     diskAge
	digests     *hostDigests // Nil without an archive.
	fetchMarks  *fetchMarks  // Nil without an archive.
	// fetchedHosts are those of the record's mark at the start, if the disk may lack their changes.
	fetchedHosts []repostate.HostID
	// isRecordChecked is false while the state may be behind a record that the archive has not returned yet.
	isRecordChecked bool
	// withdrawalCount is the number of commands of this session that removed the takedowns of a labeler.
	withdrawalCount atomic.Int64
	labelerClaims   labelerClaims
	// importStatus is nil unless the partition is importing.
	importStatus atomic.Pointer[remote.ImportStatus]
}

func (x *Indexer) getEngine() *reposync.Engine {
	if session := x.session.Load(); session != nil {
		return session.engine.Load()
	}
	return nil
}

// leadTerm runs sessions until the term ends or storage fails.
func (x *Indexer) leadTerm(ctx context.Context) error {
	for ctx.Err() == nil {
		switch err := x.runSession(ctx); {
		case ctx.Err() != nil, errors.Is(err, errPhaseChanged):
		case errors.Is(err, replication.ErrNotLeader), errors.Is(err, replication.ErrOutcomeUnknown), errors.Is(err, repostore.ErrRejected), errors.Is(err, errDiskBehind):
			x.node.Logger.Warn("restarting ingestion", "error", err)
			_ = syncutil.Sleep(ctx, sessionRetryDelay, nil) // The loop's condition checks ctx.
		default:
			return err
		}
	}
	return nil
}

func (x *Indexer) runSession(ctx context.Context) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	s := &session{indexer: x, id: rand.Uint64() | 1, end: end, jobSignal: make(chan struct{}, 1)}
	s.handles, s.policies = newHandleVerifier(s), newPolicyKeeper(s)
	if err := s.beginTerm(ctx); err != nil {
		return err
	}
	if err := s.markReusedOffsets(ctx); err != nil {
		return err
	}
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return err
	}
	x.session.Store(s)
	defer x.session.Store(nil)
	if metadata.Phase != repostore.PhaseActive {
		reposync.RemoveSpool(x.node)
	}
	switch metadata.Phase {
	case repostore.PhaseActive:
		err = s.runActive(ctx, metadata)
	case repostore.PhaseImporting:
		err = s.runImporting(ctx, metadata)
	default:
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// beginTerm makes s the partition's writer, and records the changes that readers may have seen and the disk may lack.
func (s *session) beginTerm(ctx context.Context) error {
	x := s.indexer
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return err
	}
	recorded, err := s.checkDisk(ctx, metadata)
	if err != nil {
		return err
	}
	if x.archive != nil {
		if s.fetchedHosts, err = x.listOpenHosts(recorded.FetchMark); err != nil {
			return err
		}
		s.digests, s.fetchMarks = newHostDigests(recorded.HostDigests), newFetchMarks(s.id, x.isCaughtUp())
		s.digests.discardRecorded(s.fetchedHosts)
	}
	s.clock.continueAfter(x.leaderProgress.Load(), recorded.Time)
	term := &repostore.BeginTerm{Slots: x.config.Slots, Phase: repostore.PhaseActive, Schema: metadata.Schema, IsRestart: !x.isCaughtUp()}
	if x.config.Standby {
		term.Phase = repostore.PhaseStandby
	}
	if s.diskAge == diskOld || s.diskAge == diskUnverified && metadata.ID != 0 {
		term.Rollback = &viewstate.Rollback{End: s.clock.getWatermark(x.node.Now().UnixMicro()), IsRestore: s.diskAge == diskOld}
		if term.Rollback.Start, err = repostore.LoadFeedTime(x.group.Store()); err != nil {
			return err
		}
	}
	if err := s.executeControl(ctx, repostore.Control{BeginTerm: term}); err != nil || term.Rollback == nil || recorded.Time <= term.Rollback.End {
		return err
	}
	return s.storeResumeStateEntries(ctx, repostate.ResumeStateEntry{Key: lostTimeKey, Value: strconv.AppendInt(nil, recorded.Time, 10)})
}

func (s *session) runActive(ctx context.Context, metadata *repostore.Metadata) error {
	x := s.indexer
	if err := s.restorePolicies(ctx, metadata); err != nil {
		return err
	}
	config := reposync.Config{Role: repostate.RoleView, Replica: x.directoryReplica, Metrics: x.engineMetrics, Slots: x.config.Slots, Relays: x.config.Relays, CacheBytes: x.config.CacheBytes / 10}
	config.IsSinkUnread = func() bool { return !x.isCurrent.Load() }
	config.AuditGateway = xrpc.Client{HTTP: x.node.Network.HTTP(), BaseURL: x.config.GatewayURL, Token: remote.DeriveToken(x.config.Replication.Secret)}
	config.IsSinkCurrent, config.NamedViews = s.diskAge == diskCurrent, x.config.NamedViews
	if s.digests != nil {
		config.KnownHosts, config.FetchedHosts, config.BeginFetch = s.digests.knownHosts, s.fetchedHosts, s.fetchMarks.beginFetch
	}
	config.IsSinkAtRecord = s.diskAge == diskAtRecord
	config.CheckGrowth = x.group.CheckGrowth
	config.RetainsSpool = len(x.config.Replication.Members) == 0 // In a group, another member continues.
	var err error
	if config.Selection, err = s.loadSelection(ctx); err != nil {
		return err
	}
	sink := newSink(s)
	engine, err := reposync.NewEngine(x.node, config, pausableSink{sink, &s.submitMutex})
	if err != nil {
		return err
	}
	s.engine.Store(engine)
	tasks, ctx := errgroup.WithContext(ctx)
	if s.digests != nil {
		loadHeads, err := s.startDigests(ctx, engine)
		if err != nil {
			return err
		}
		tasks.Go(loadHeads)
		defer func() { x.finalDigests.Store(&finalDigests{s.encodeDigests(true), x.group.Events().LastSeq()}) }()
	}
	tasks.Go(func() error { return engine.Run(ctx) })
	tasks.Go(func() error { return s.runJobs(ctx) })
	tasks.Go(func() error { return s.handles.run(ctx) })
	tasks.Go(func() error { return s.storeDirectoryMembers(ctx) })
	tasks.Go(func() error {
		if err := s.publishWhenCaughtUp(ctx, engine); err != nil {
			return err
		}
		tasks.Go(func() error { return s.completeSignatures(ctx) })
		if x.archive != nil {
			tasks.Go(func() error { return s.maintainRecord(ctx) })
		}
		tasks.Go(func() error { return s.unlistOverdueAccounts(ctx) })
		tasks.Go(func() error { return s.endDeclarations(ctx, engine) })
		return s.revealConfirmed(ctx)
	})
	return tasks.Wait()
}

// publishWhenCaughtUp lets the partition answer reads once the engine has caught up.
func (s *session) publishWhenCaughtUp(ctx context.Context, engine *reposync.Engine) error {
	x := s.indexer
	for {
		metadata, err := x.loadMetadata(x.group.Store())
		if err != nil {
			return err
		}
		// Without the directory nothing can be applied, so a disk that is known to be current has all that can be served.
		lacksDirectory := x.directoryReplica.GetBarrierError() != nil && engine.GetStaleness().Cause == reposync.CauseDirectory
		// The same holds without space.
		cannotApply := lacksDirectory || x.group.CheckGrowth() != nil
		if x.isCaughtUp() || engine.Ready() == nil || cannotApply && metadata.IsPublished && s.diskAge == diskCurrent {
			if !metadata.IsPublished && metadata.Source != nil || s.diskAge != diskCurrent {
				err = s.withholdUnconfirmed(ctx)
			}
			if err == nil && !metadata.IsPublished {
				err = s.publish(ctx)
			}
			if err == nil && x.group.Continuity() != replication.StateCurrent {
				err = x.group.ConfirmCurrent(ctx)
			}
			if !errors.Is(err, repostore.ErrRejected) { // A rejection means that jobs are unfinished.
				if err == nil {
					s.recordCatchUp(ctx)
				}
				x.isCurrent.CompareAndSwap(false, err == nil)
				return err
			}
		}
		if err := syncutil.Sleep(ctx, publishPollInterval, nil); err != nil {
			return err
		}
	}
}

// pausableSink is the engine's sink.
type pausableSink struct {
	*sink
	mutex *sync.Mutex
}

func (p pausableSink) Submit(ctx context.Context, batch *repostate.Batch) (func(context.Context) error, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.digests != nil {
		defer p.engine.Load().ConfirmHosts(p.digests.observeChanges(batch.Changes))
	}
	return p.sink.Submit(ctx, batch)
}

func (s *session) publish(ctx context.Context) error {
	if err := s.buildLists(ctx); err != nil {
		return err
	}
	return s.executeWithoutJobs(ctx, repostore.Control{Publish: true})
}

// executeWithoutJobs pauses the engine until every job has finished, because some accounts may start new ones without end.
func (s *session) executeWithoutJobs(ctx context.Context, control repostore.Control) error {
	s.submitMutex.Lock()
	defer s.submitMutex.Unlock()
	if _, err := s.propose(&repostore.Command{Advance: &repostore.Advance{}})(ctx); err != nil { // It follows every batch.
		return err
	}
	for {
		hasJobs, err := repostore.HasJobs(s.indexer.group.Store())
		if err == nil && !hasJobs {
			return s.executeControl(ctx, control)
		}
		if err := cmp.Or(err, syncutil.Sleep(ctx, publishPollInterval, nil)); err != nil {
			return err
		}
	}
}

// buildLists waits for the jobs of a bulk load, and applies the changes to lists that it deferred.
func (s *session) buildLists(ctx context.Context) error {
	for execute := s.executeWithoutJobs; ; execute = s.executeControl {
		metadata, err := s.indexer.loadMetadata(s.indexer.group.Store())
		if err != nil || metadata.DeferredBuckets == 0 {
			return err
		}
		if err := s.waitForSpace(ctx); err != nil {
			return err
		}
		if err := execute(ctx, repostore.Control{BuildLists: true}); err != nil {
			return err
		}
	}
}

// runJobs proposes one bounded step at a time, so that live commits wait for one step at most.
func (s *session) runJobs(ctx context.Context) error {
	var cursor ids.DID
	for {
		if err := s.waitForSpace(ctx); err != nil {
			return err
		}
		outcome, err := s.propose(&repostore.Command{Advance: &repostore.Advance{After: cursor}})(ctx)
		if err != nil {
			return err
		}
		if cursor = outcome.JobCursor; outcome.HasJobs {
			s.indexer.metrics.jobSteps.Inc()
			continue
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.jobSignal:
		}
	}
}

// waitForSpace precedes each command that adds rows in bulk, except those of the engine, which checks the disks itself.
func (s *session) waitForSpace(ctx context.Context) error {
	return diskspace.WaitForSpace(ctx, s.indexer.group.CheckGrowth)
}

// waitFunc waits until a command is applied. A rejection is returned as the error.
type waitFunc func(ctx context.Context) (repostore.Outcome, error)

// propose submits a command after those submitted before it. The caller must call the result,
// which also wakes the goroutines for which the command left work.
func (s *session) propose(command *repostore.Command) waitFunc {
	command.Session, command.Time = s.id, s.clock.beginCommand(s.indexer.node.Now().UnixMicro())
	encoded, err := command.Encode()
	if err != nil {
		return func(context.Context) (repostore.Outcome, error) { return repostore.Outcome{}, err }
	}
	proposal := s.indexer.group.Propose(encoded, command)
	return func(ctx context.Context) (repostore.Outcome, error) {
		result, err := proposal.Wait(ctx)
		outcome, _ := result.(repostore.Outcome)
		s.clock.endCommand(outcome.FeedTime)
		if err != nil {
			return repostore.Outcome{}, err
		}
		if outcome.HasJobs && command.Advance == nil {
			signal(s.jobSignal)
		}
		if outcome.HandleDueTime != 0 {
			s.handles.noteScheduled(outcome.HandleDueTime)
		}
		return outcome, outcome.Rejection
	}
}

func (s *session) proposeBatch(batch *repostore.Batch) waitFunc {
	s.batchNumber++
	batch.Number = s.batchNumber
	return s.propose(&repostore.Command{Batch: batch})
}

// storeResumeStateEntries sets keys of the resume state that no running engine uses.
func (s *session) storeResumeStateEntries(ctx context.Context, entries ...repostate.ResumeStateEntry) error {
	s.submitMutex.Lock()
	wait := s.proposeBatch(&repostore.Batch{ResumeState: entries})
	s.submitMutex.Unlock()
	_, err := wait(ctx)
	return err
}

func (s *session) executeControl(ctx context.Context, control repostore.Control) error {
	_, err := s.propose(&repostore.Command{Control: &control})(ctx)
	return err
}

// signal wakes the receiver of a channel with capacity 1, without blocking.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
