package relays

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

const retryInterval = 250 * time.Millisecond

// recoveryKey is present from the detection of an old state to the end of its recovery, because recovery itself
// moves the seq past the relays' cursors.
var recoveryKey = state.MetadataKey("recovering")

// getUnconfirmedKey returns the key that is present while a relay has not been compared with a state that may be old.
// Its value is the Unix time in microseconds of the earliest such start.
func getUnconfirmedKey(relayURL string) []byte { return state.MetadataKey("unconfirmed " + relayURL) }

// Recovery holds the parameters of Recover.
type Recovery struct {
	// IsRestored means that the state is known to be from a backup.
	IsRestored bool
	// Timeout, if positive, ends the wait for relays and a directory that do not respond.
	Timeout time.Duration
	// FollowDirectory fences the accounts that have moved since the state was saved.
	FollowDirectory func(context.Context) error
}

// Recover starts the term of a leader whose group's state may be old, and catches up from the relays. It must run
// before the host answers anything. It waits for every relay, since each may have events that the others
// lack. CheckUnconfirmedRelays later compares those that Recovery.Timeout has skipped.
func (s *Service) Recover(ctx context.Context, recovery Recovery) error {
	startedAt, lastSeq := s.Committer.Clock.Now(), s.Store.Group.Events().LastSeq()
	isEmpty := !s.Store.HasSecrets()
	if err := s.beginRecovery(ctx, startedAt); err != nil || isEmpty { // New secrets can verify nothing.
		return err
	}
	defer s.recoveryError.Store(nil)
	subscriptions := subscriptionTracker{observed: make(map[string]observedSeq), drainCounts: make([]int64, len(s.relayURLs))}
	attempts, logging := rate.NewLimiter(rate.Every(retryInterval), 1), rate.Sometimes{Interval: 10 * time.Second}
	for deadline := time.Now().Add(recovery.Timeout); attempts.Wait(ctx) == nil; {
		err := s.attemptRecovery(ctx, recovery, subscriptions, startedAt, lastSeq, recovery.Timeout > 0 && time.Now().After(deadline))
		if err == nil {
			return nil
		}
		s.recoveryError.Store(&err)
		logging.Do(func() { s.Logger.Warn("this host's state may be old, and it waits for its relays", "error", err) })
	}
	return ctx.Err()
}

// GetRecoveryError returns what a running Recover waits for, or nil.
func (s *Service) GetRecoveryError() error {
	if err := s.recoveryError.Load(); err != nil {
		return fmt.Errorf("the state may be old, and is not caught up (start the peer; or, giving up what only it has, remove its --relay or set --recovery-timeout): %w", *err)
	}
	return nil
}

func (s *Service) beginRecovery(ctx context.Context, startedAt time.Time) error {
	// No seq that any subscriber has seen may name a second event. Microseconds outrun every earlier seq.
	begin := state.Command{MinSeq: startedAt.UnixMicro()}
	if err := s.markUnconfirmed(&begin, startedAt); err != nil {
		return err
	}
	return s.Store.StartTerm(ctx, &begin)
}

// beginLateRecovery executes command, with the rows that make CheckUnconfirmedRelays compare every relay.
func (s *Service) beginLateRecovery(ctx context.Context, command *state.Command, startedAt time.Time) error {
	command.MinSeq = s.Committer.Clock.Now().UnixMicro() // As in beginRecovery. checkUnconfirmedRelay relies on it too.
	command.BeginSealDeferral(startedAt)
	if err := s.markUnconfirmed(command, startedAt); err != nil {
		return err
	}
	return s.Store.Execute(ctx, command)
}

// markUnconfirmed makes command set each getUnconfirmedKey that is absent.
func (s *Service) markUnconfirmed(command *state.Command, startedAt time.Time) error {
	if isUnconfirmed, err := s.hasUnconfirmedRelay(); err != nil {
		return err
	} else if !isUnconfirmed {
		command.Delete(rollbackProofKey)
	}
	for _, relayURL := range s.relayURLs {
		row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL))
		if err != nil {
			return err
		}
		if row == nil {
			command.Set(getUnconfirmedKey(relayURL), binary.BigEndian.AppendUint64(nil, uint64(startedAt.UnixMicro())))
		}
	}
	return nil
}

func (s *Service) attemptRecovery(ctx context.Context, recovery Recovery, subscriptions subscriptionTracker, startedAt time.Time, lastSeq int64, hasTimedOut bool) error {
	marker, err := s.Store.ReadRow(recoveryKey)
	if err != nil {
		return err
	}
	statuses := s.fetchStatuses(ctx, subscriptions.drainCounts)
	isOld := recovery.IsRestored || marker != nil || slices.ContainsFunc(statuses, func(status RelayStatus) bool { return status.Seq > lastSeq })
	var readableURLs []string
	var unreadable error
	receivedSeq := lastSeq
	for _, status := range statuses {
		receivedSeq = max(receivedSeq, status.Seq)
		lacksRev, err := s.lacksRevision(status.PendingRev)
		// After an interrupted recovery, lastSeq says nothing about what the disk has.
		if err := cmp.Or(err, status.checkReadable(marker != nil || status.Seq > lastSeq || lacksRev), subscriptions.checkDrained(status)); err != nil {
			unreadable = errors.Join(unreadable, err)
		} else {
			readableURLs = append(readableURLs, status.URL)
		}
	}
	if isOld && marker == nil {
		var mark state.Command
		mark.Set(recoveryKey, []byte{1})
		if err := s.Store.Execute(ctx, &mark); err != nil {
			return err
		}
	}
	if isOld && !hasTimedOut && !hasCompleteRelay(statuses) {
		return errors.Join(unreadable, errors.New("every relay that has followed this host has banned or throttled it, so none has all of its events; add a --relay that has"))
	}
	for {
		if unreadable != nil && !hasTimedOut {
			return unreadable
		}
		unconfirmedSince, err := s.readEarliestStart(readableURLs, startedAt)
		if err != nil {
			return err
		}
		options := comparisonOptions{startedAt: startedAt, unconfirmedSince: unconfirmedSince, isRestored: recovery.IsRestored, requiresEverySeal: isOld && !hasTimedOut}
		err = s.newComparison(options).catchUp(ctx, readableURLs)
		if err == nil {
			break
		}
		failure, isOfRelay := errors.AsType[relayError](err)
		if !isOfRelay || isOld { // A relay that responds to an old state has what it lacks, so no timeout applies.
			return err
		}
		unreadable = errors.Join(unreadable, err)
		readableURLs = slices.DeleteFunc(readableURLs, func(relayURL string) bool { return relayURL == failure.url })
	}
	if unreadable != nil {
		var command state.Command
		command.BeginSealDeferral(startedAt)
		if err := s.Store.Execute(ctx, &command); err != nil {
			return err
		}
	}
	// A current host also writes while the directory is down.
	if err := recovery.FollowDirectory(ctx); err != nil && isOld && !hasTimedOut {
		return fmt.Errorf("following the directory: %w", err)
	}
	if isOld && !slices.ContainsFunc(statuses, func(status RelayStatus) bool { return status.Status != statusUnknown }) {
		s.Logger.Error("no relay has crawled this host, so nothing after its stored state could be recovered")
	}
	if unreadable != nil {
		s.Logger.Warn("starting without some relays, which will be compared with this host when they respond", "error", unreadable)
	}
	if err := s.storeUnreturnedSeqs(ctx, seqRange{After: receivedSeq, Before: startedAt.UnixMicro()}); err != nil {
		return err
	}
	return s.confirmRelays(ctx, readableURLs...)
}

// readEarliestStart returns the minimum of startedAt and the times at the getUnconfirmedKey of relayURLs.
func (s *Service) readEarliestStart(relayURLs []string, startedAt time.Time) (time.Time, error) {
	earliest := startedAt.UnixMicro()
	for _, relayURL := range relayURLs {
		row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL))
		if err != nil {
			return time.Time{}, err
		}
		if row != nil {
			earliest = min(earliest, int64(binary.BigEndian.Uint64(row)))
		}
	}
	return time.UnixMicro(earliest), nil
}

// hasCompleteRelay reports whether the events that a relay has refused, if any has, can be at another. That one must have
// read the host's stream, at least up to each ban.
func hasCompleteRelay(statuses []RelayStatus) bool {
	isRestricted := func(status RelayStatus) bool { return status.Status == "banned" || status.Status == "throttled" }
	requiredSeq := int64(1)
	for _, status := range statuses {
		if status.Status == "banned" {
			requiredSeq = max(requiredSeq, status.Seq)
		}
	}
	return !slices.ContainsFunc(statuses, isRestricted) ||
		slices.ContainsFunc(statuses, func(status RelayStatus) bool { return !isRestricted(status) && status.Seq >= requiredSeq })
}

// checkReadable returns nil if the relay's copy has all that the relay has received and this disk may lack.
func (status RelayStatus) checkReadable(isAhead bool) error {
	if status.Error != "" {
		return errors.New(status.Error)
	}
	if status.PendingBytes > 0 && isAhead {
		return fmt.Errorf("relay %s has not verified %d bytes of this host's events yet", status.URL, status.PendingBytes)
	}
	if status.PendingRev != 0 && isAhead {
		return fmt.Errorf("relay %s has not verified this host's answers up to revision %s yet", status.URL, status.PendingRev)
	}
	return nil
}

// lacksRevision reports whether rev, unless it is 0, is later than every stored head.
func (s *Service) lacksRevision(rev ids.TID) (bool, error) {
	const pageSize = 1000
	for after := ""; rev != 0; {
		accounts, err := s.Store.ListRepos(after, pageSize)
		if len(accounts) == 0 {
			return true, err
		}
		if slices.ContainsFunc(accounts, func(account *state.Repo) bool { return max(account.Rev, account.RevisionFloor) >= rev }) {
			break
		}
		after = string(accounts[len(accounts)-1].DID)
	}
	return false, nil
}

// drainTimeout is how long a relay that ignores the parameter drain, and still has a subscription, must report the same seq.
const drainTimeout = 2 * time.Second

// subscriptionTracker holds, by URL, the status that a relay has reported since some time. A recovering host refuses
// subscriptions, so one that is open is to a former process, and the relay may not have read all of it yet.
type subscriptionTracker struct {
	observed    map[string]observedSeq
	drainCounts []int64 // For fetchStatuses.
}

type observedSeq struct {
	seq     int64
	firstAt time.Time
}

// checkDrained returns nil if the relay's subscription has ended, or has been idle for drainTimeout.
func (t subscriptionTracker) checkDrained(status RelayStatus) error {
	if status.Status != "active" && status.Status != "throttled" {
		delete(t.observed, status.URL)
		return nil
	}
	observed, now := t.observed[status.URL], time.Now()
	if observed.firstAt.IsZero() || observed.seq != status.Seq {
		observed = observedSeq{seq: status.Seq, firstAt: now}
	}
	if t.observed[status.URL] = observed; now.Sub(observed.firstAt) < drainTimeout {
		return fmt.Errorf("relay %s may still be reading the stream of this host's former process", status.URL)
	}
	return nil
}

func (s *Service) confirmRelays(ctx context.Context, relayURLs ...string) error {
	var command state.Command
	command.Delete(recoveryKey)
	for _, relayURL := range relayURLs {
		command.Delete(getUnconfirmedKey(relayURL))
	}
	return s.Store.Execute(ctx, &command)
}

// CheckUnconfirmedRelays completes Recover for the relays that it did not wait for, while the host
// accepts writes. A repository that has been written since then cannot be recovered, and is reported.
// followIdentities brings accounts whose seals it has applied up to the directory.
func (s *Service) CheckUnconfirmedRelays(ctx context.Context, followIdentities func(context.Context, []ids.DID) error) error {
	failures := []error{s.repeatDiskCheck(ctx)}
	for index, relayURL := range s.relayURLs {
		row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL))
		if row != nil {
			err = s.checkUnconfirmedRelay(ctx, s.fetchStatuses(ctx, nil)[index], time.UnixMicro(int64(binary.BigEndian.Uint64(row))), followIdentities)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// checkUnconfirmedRelay waits only for the relay's backlog from before the host's start, since that of new events need never end.
func (s *Service) checkUnconfirmedRelay(ctx context.Context, status RelayStatus, startedAt time.Time, followIdentities func(context.Context, []ids.DID) error) error {
	if status.Error != "" {
		delete(s.lateSubscriptions.observed, status.URL)
		return errors.New(status.Error)
	}
	lastStart, err := s.Store.ReadDeferralStart()
	// An earlier release reports no PendingSeq.
	if err != nil || status.PendingBytes > 0 && cmp.Or(status.PendingSeq, status.Seq) < lastStart.Time().UnixMicro() {
		return cmp.Or(err, status.checkReadable(true))
	}
	if status.Seq < lastStart.Time().UnixMicro() && s.lateSubscriptions.checkDrained(status) != nil {
		return nil // The next call compares it.
	}
	c := s.newComparison(comparisonOptions{startedAt: startedAt, unconfirmedSince: startedAt, isLate: true})
	if err := c.catchUp(ctx, []string{status.URL}); err != nil {
		return err
	}
	dids, err := s.Store.ListDeferredSeals()
	if err := errors.Join(err, followIdentities(ctx, dids)); err != nil {
		return err
	}
	if err := c.findForks(ctx, status.URL); err != nil {
		return err
	}
	if err := s.excludeReturnedSeqs(ctx, status); err != nil {
		return err
	}
	return s.confirmRelays(ctx, status.URL)
}

// hasUnconfirmedRelay reports whether a relay may have seals or commits that a new one of this host would supersede.
func (s *Service) hasUnconfirmedRelay() (bool, error) {
	for _, relayURL := range s.relayURLs {
		if row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL)); row != nil || err != nil {
			return true, err
		}
	}
	return false, nil
}
