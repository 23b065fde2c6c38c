// Package recovery brings a host whose state may be old up to date before it serves.
//
// The archive has everything that public data cannot replace, so a restore from it lacks only the last signed commits.
// The host fetches those from its relays and its view, verifies that it has signed them, and replays them. A backup file
// or an old disk can lack any change, so the host also disables every credential. Histories are never merged: what
// cannot be recovered is listed. The state is one stored record. A Service is safe for concurrent use.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/recovery/seals"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

const retryInterval = 250 * time.Millisecond

// Service runs the recoveries of one member.
type Service struct {
	*backend.Backend
	relayURLs []string
	viewURL   string // May be empty.
	forkCount prometheus.Counter
	// reportCursor runs recordLostCursor on the leader.
	reportCursor xrpc.HandlerFunc

	recordMutex sync.Mutex // Serializes updateRecord.
	// waitReason is why the latest attempt of StartTerm did not finish.
	waitReason atomic.Pointer[error]
	// diskCheck is nil unless a relay has not responded since the restart of a sole voter.
	diskCheck atomic.Pointer[diskCheck]
	// omittedRelayURLs are those for which the present recovery does not wait. It is nil unless there have been any.
	omittedRelayURLs atomic.Pointer[[]string]
	// isKnownNew is set once CheckIsNew has passed.
	isKnownNew  atomic.Bool
	copyLogging rate.Sometimes

	lateMutex       sync.Mutex // Held by CompleteRecovery, and guards the remaining fields.
	lateWaiter      relayWaiter
	lateAttemptedAt time.Time
	// cursorSeenAt is when this member first read a cursor or a claim from the lost history in the record, or zero.
	cursorSeenAt time.Time
}

// Register adds the package's routes. viewURL may be empty.
func Register(b *backend.Backend, relayURLs []string, viewURL string) *Service {
	s := &Service{Backend: b, relayURLs: relayURLs, viewURL: viewURL, copyLogging: rate.Sometimes{Interval: time.Minute}}
	s.forkCount = promauto.With(b.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "host_forks_total", Help: "Repositories whose history has skipped commits that a relay or a view had.",
	})
	b.Store.IsPeer = s.isPeer
	b.MayLackCommits = func() bool { return len(s.listPendingRelays()) > 0 }
	b.Store.Group.SetDiskCheck(s.hasLaterRelay)
	s.reportCursor = b.Store.ServeWrite(s.recordLostCursor)
	b.Router.HandleFunc("GET "+lostCursorPath, s.reportCursor)
	b.Router.Query(hostapi.MethodGetIncarnation, s.getIncarnation)
	b.Router.HandleFunc("GET "+copyCheckPath, s.serveCopyCheck)
	b.Router.Query(MethodGetRecovery, b.RequireAdmin(s.getRecovery))
	return s
}

// Ready returns what the host waits for before it serves, or nil.
func (s *Service) Ready() error {
	if reason := s.waitReason.Load(); reason != nil {
		return *reason
	}
	if err := cmp.Or(s.checkNotSuperseded(), s.Store.Ready()); err != nil {
		return err
	}
	stored, err := s.readRecord()
	isMergePending, mergeErr := seals.IsMergePending(s.Store, s.relayURLs)
	if stored.Phase == PhaseRecovering || isMergePending {
		return errors.New("the host is recovering commits from its relays")
	}
	return cmp.Or(err, mergeErr)
}

// IsMigrated reports whether the state has no recovery of an earlier release left, and so is fit for a first snapshot.
func (s *Service) IsMigrated() bool {
	stored, err := s.readRecord()
	isMergePending, mergeErr := seals.IsMergePending(s.Store, s.relayURLs)
	return err == nil && mergeErr == nil && !stored.isAbsent && !stored.MergesSeals && !isMergePending
}

// FollowDirectory brings every account whose identity has changed, and those of dids, up to the directory.
type FollowDirectory func(ctx context.Context, dids []ids.DID) error

// StartTerm must be a leader's first call. It returns once the state is current, which can take as long as a relay is down.
func (s *Service) StartTerm(ctx context.Context, followDirectory FollowDirectory) (err error) {
	defer func() {
		if s.waitReason.Store(nil); isFatal(err) {
			s.waitReason.Store(&err)
		}
	}()
	group := s.Store.Group
	if !s.Store.HasSecrets() {
		return s.createService(ctx)
	}
	start := termStart{now: s.Committer.Clock.Now(), lastSeq: group.Events().LastSeq(), continuity: group.Continuity(), restoration: group.GetRestoration(), lastTermID: s.Store.GetTermID()}
	if first, end := group.GetSkippedSeqs(); first < end {
		start.skipped = seqRange{After: first - 1, Before: end}
	}
	stored, err := s.readRecord()
	if err == nil {
		start.isMergePending, err = seals.IsMergePending(s.Store, s.relayURLs)
	}
	if err != nil {
		return err
	}
	if err := s.checkNotSuperseded(); err != nil {
		return err
	}
	var term state.Command
	if err := s.noteStoreIdentity(&term); err != nil {
		return err
	}
	if start.continuity == replication.StateRestored {
		term.SetSuperseded("")
		if _, start.restoration.IsPointInTime, err = s.readCompletedPointInTime(); err != nil {
			return err
		}
		if start.lastSeq, err = group.FindLastSeqBeforeRestore(); err != nil {
			return err
		}
	}
	isRecovering := stored.beginTerm(start).Phase == PhaseRecovering
	if isRecovering && start.getCause() != CauseArchive {
		term.MinSeq = start.now.UnixMicro() // No seq may name a second event, and microseconds outrun every earlier seq.
	}
	// The record precedes the term, whose MinSeq hides that the state was behind the relays.
	if _, err = s.updateRecord(ctx, nil, func(r record) record { return r.beginTerm(start) }); err == nil {
		err = s.Store.StartTerm(ctx, &term)
	}
	if err == nil && isRecovering {
		err = s.recoverState(ctx, followDirectory)
	}
	if err != nil {
		return err
	}
	if _, err = s.updateRecord(ctx, nil, func(r record) record {
		r.Phase, r.RelayURLs = PhaseServing, s.relayURLs
		return s.setArchiveMode(r)
	}); err != nil || !isRecovering {
		return err
	}
	return group.ConfirmCurrent(ctx)
}

// repeatUntilDone calls attempt until it succeeds or returns a fatalError. Meanwhile Ready reports its failure after advice.
func (s *Service) repeatUntilDone(ctx context.Context, advice string, attempt func() error) error {
	attempts, logging := rate.NewLimiter(rate.Every(retryInterval), 1), rate.Sometimes{Interval: 10 * time.Second}
	for attempts.Wait(ctx) == nil {
		err := attempt()
		if err == nil || isFatal(err) {
			return err
		}
		s.waitReason.Store(new(fmt.Errorf("%s: %w", advice, err)))
		logging.Do(func() { s.Logger.Warn(advice, "error", err) })
	}
	return cmp.Or(ctx.Err(), context.DeadlineExceeded)
}

// fatalError stops the member.
type fatalError struct{ error }

func isFatal(err error) bool {
	_, isFatal := errors.AsType[fatalError](err)
	return isFatal
}

func (s *Service) recoverState(ctx context.Context, followDirectory FollowDirectory) error {
	nextSeq := s.Store.Group.GetNextSeq()
	if group := s.Store.Group; group.Continuity() == replication.StateRestored && group.IsRestoredFromArchive() {
		nextSeq = group.GetRestoredSeq() // An earlier leader may have served the seqs after it.
	}
	_, err := s.updateRecord(ctx, nil, func(r record) record {
		r.Unreturned.Before, r.Unreturned.IsSeen = nextSeq, r.Unreturned.IsSeen || r.IsPointInTime
		return r
	})
	if err != nil {
		return err
	}
	defer s.omittedRelayURLs.Store(nil)
	var waiter relayWaiter
	if s.Store.Group.Continuity() != replication.StateCurrent { // Otherwise the relays read this process's stream.
		waiter.drainCounts = make([]int64, len(s.relayURLs))
	}
	run := &recoveryRun{Service: s, followDirectory: followDirectory, waiter: waiter, sealedRevs: make(map[ids.DID]ids.TID)}
	const advice = "the state may be old, and is not caught up (start the peer, or remove its --relay and give up what only it has)"
	return s.repeatUntilDone(ctx, advice, func() error { return run.attempt(ctx) })
}

// recoveryRun is one term's attempts to leave PhaseRecovering. Each step can be repeated after a failure at any point.
type recoveryRun struct {
	*Service
	followDirectory FollowDirectory
	waiter          relayWaiter
	// incarnation is the last result of raiseIncarnation.
	incarnation ids.TID
	// sealedRevs accumulates the results of seals.Merge.Apply.
	sealedRevs map[ids.DID]ids.TID
	// viewFailedAt is when the view first failed.
	viewFailedAt time.Time
	// relayFailedAt is when a relay first failed to report its status.
	relayFailedAt time.Time
}

func (r *recoveryRun) attempt(ctx context.Context) error {
	stored, err := r.readRecord()
	if err != nil {
		return err
	}
	if stored.IsRestore && r.incarnation == 0 {
		if err := r.checkNotCopy(ctx); err != nil {
			return err
		}
	}
	statuses := relays.FetchStatuses(ctx, r.Node, r.relayURLs, r.waiter.drainCounts)
	if stored.IsRestore { // A peer that answers only now may have a later incarnation.
		r.incarnation, err = r.raiseIncarnation(ctx, r.incarnation, statuses)
	} else {
		err = r.checkIncarnation(ctx, statuses)
	}
	if err != nil {
		return err
	}
	statuses = r.omitSilentRelays(stored, statuses)
	var comparedURLs []string
	if !stored.IsPointInTime {
		if comparedURLs, err = r.recoverCommits(ctx, stored, statuses); err != nil {
			return err
		}
	}
	if stored, err = r.readRecord(); err != nil {
		return err
	}
	// A current host also writes while the directory is down.
	if err := r.followDirectory(ctx, slices.Collect(maps.Keys(r.sealedRevs))); err != nil && stored.Cause.isKnownOld() {
		return fmt.Errorf("following the directory: %w", err)
	}
	if err := cmp.Or(r.revokeAccess(ctx), r.completePointInTime(ctx, stored)); err != nil {
		return err
	}
	var command state.Command
	seals.EndMerge(&command)
	_, err = r.updateRecord(ctx, &command, func(next record) record {
		pendingURLs := next.listUncompared(r.relayURLs)
		for _, status := range statuses {
			next = next.noteCompared(status.URL, status.Seq)
		}
		if len(next.EarlierStarts) > 0 { // Only a late comparison finds the commits that an earlier start has skipped.
			next.ComparedURLs = slices.DeleteFunc(next.ComparedURLs, func(relayURL string) bool { return slices.Contains(pendingURLs, relayURL) })
		}
		next.ComparedURLs, next.MergesSeals = joinURLs(next.ComparedURLs, comparedURLs), false
		return next
	})
	return err
}

// recoverCommits returns the URL of the view if that has been compared too.
func (r *recoveryRun) recoverCommits(ctx context.Context, stored record, statuses []relays.Status) (viewURLs []string, err error) {
	if err := r.checkRelays(stored, statuses); err != nil {
		return nil, err
	}
	if stored.MergesSeals {
		if stored, err = r.mergeSeals(ctx, stored); err != nil {
			return nil, err
		}
	}
	c := r.newComparison(stored)
	for did, rev := range r.sealedRevs {
		c.noteMissing(r.Store.GetRepo(did), rev, true)
	}
	disputed, err := c.readDisputedEvents()
	if err == nil {
		err = c.repeatDisplacedWrites(ctx, statuses, disputed)
	}
	if err != nil {
		return nil, err
	}
	if err := c.readRelays(ctx, statuses); err != nil {
		return nil, err
	}
	if r.viewURL != "" {
		err := c.readView(ctx, r.viewURL)
		if err == nil {
			viewURLs = []string{r.viewURL}
		} else if r.viewFailedAt = cmp.Or(r.viewFailedAt, time.Now()); time.Since(r.viewFailedAt) < c.getViewTimeout() {
			return nil, fmt.Errorf("view %s: %w", r.viewURL, err)
		}
		if err := c.replayStreams(ctx, statuses); err != nil { // A relay may retain the commits after an export.
			return nil, err
		}
	}
	if err := c.fenceIncompleteRepos(ctx); err != nil {
		return nil, err
	}
	return viewURLs, c.announceDisputedEvents(disputed)
}

func (r *recoveryRun) mergeSeals(ctx context.Context, stored record) (record, error) {
	merge, err := seals.Fetch(ctx, r.Backend, r.relayURLs)
	if err == nil && !stored.IsRestore {
		err = r.compareIncarnation(ctx, merge.Incarnation, slices.Concat(r.relayURLs, []string{""})[0])
	}
	if err == nil && !merge.IsEmpty() { // This precedes Apply, after which the seals prove nothing.
		stored, err = r.updateRecord(ctx, nil, record.noteProof)
	}
	if err != nil {
		return stored, err
	}
	revs, err := merge.Apply(ctx)
	for did, rev := range revs {
		r.sealedRevs[did] = max(rev, r.sealedRevs[did])
	}
	return stored, err
}
