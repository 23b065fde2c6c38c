package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
)

// drainTimeout is how long a relay that ignores the parameter drain, and still has a subscription, must report the same seq.
const drainTimeout = 2 * time.Second

// relayWaiter decides whether a relay has stored all that a former process of the host has sent it.
type relayWaiter struct {
	// drainCounts is for relays.FetchStatuses. It is nil if this process serves its stream.
	drainCounts []int64
	observed    map[string]observedSeq // By URL.
}

type observedSeq struct {
	seq     int64
	firstAt time.Time
}

// checkDrained returns nil if the relay's subscription has ended, or has been idle for drainTimeout. A recovering host
// refuses subscriptions, so one that is open is to a former process, and the relay may not have read all of it yet.
func (w *relayWaiter) checkDrained(status relays.Status, now time.Time) error {
	if status.Status != "active" && status.Status != "throttled" {
		delete(w.observed, status.URL)
		return nil
	}
	if observed, isKnown := w.observed[status.URL]; !isKnown || observed.seq != status.Seq {
		if w.observed == nil {
			w.observed = make(map[string]observedSeq)
		}
		w.observed[status.URL] = observedSeq{seq: status.Seq, firstAt: now}
	}
	if now.Sub(w.observed[status.URL].firstAt) < drainTimeout {
		return fmt.Errorf("relay %s may still be reading the stream of this host's former process", status.URL)
	}
	return nil
}

// checkServed is checkDrained, and the check of a backlog, for a relay that may read this process's stream by now. It
// waits only for what precedes firstSeq, since the backlog of new events need never end.
func (w *relayWaiter) checkServed(status relays.Status, firstSeq int64) error {
	if status.PendingBytes > 0 && cmp.Or(status.PendingSeq, status.Seq) < firstSeq {
		return newBacklogError(status)
	}
	if status.Seq < firstSeq {
		return w.checkDrained(status, time.Now())
	}
	return nil
}

func newBacklogError(status relays.Status) error {
	return fmt.Errorf("relay %s has not verified %d bytes of this host's events yet", status.URL, status.PendingBytes)
}

// silentRelayTimeout is how long a restore that lacks no acknowledged commit waits for a relay. Views may have shown a commit
// that only the relay has, so it is worth a brief wait.
const silentRelayTimeout = 10 * time.Second

func (s *Service) waitsForArchive() bool { return s.Archive != nil && s.Committer.WaitsForArchive }

// setArchiveMode returns r with the mode of the current term. The start of a later term can be lost together with its commits, so
// no possible leader may be asynchronous.
func (s *Service) setArchiveMode(r record) record {
	r.WaitsForArchive, r.WaitingTermID = s.waitsForArchive() && s.Store.Group.DoAllMembersWaitForArchive(), s.Store.GetTermID()
	return r
}

// StoreArchiveMode is the leader's periodic task for members that start, or change their mode, during its term. That is as safe as
// at the term's start, because an archive with this record also has every earlier commit.
func (s *Service) StoreArchiveMode(ctx context.Context) error {
	_, err := s.updateRecord(ctx, nil, s.setArchiveMode)
	return err
}

// hasAcknowledgedCommits reports whether the state can lack only commits whose requests got no success. The present mode
// must agree with the stored one, because a change to async can be lost together with its commits.
func (s *Service) hasAcknowledgedCommits(stored record) bool {
	return stored.HasAcknowledged && s.waitsForArchive() && (stored.Cause == CauseArchive || stored.Cause == CauseReboot && stored.IsArchived)
}

// omitSilentRelays returns the statuses of the relays that the recovery must compare. CompleteRecovery compares the others.
func (r *recoveryRun) omitSilentRelays(stored record, statuses []relays.Status) (awaited []relays.Status) {
	var silentURLs []string
	for _, status := range statuses {
		if status.Error == "" {
			awaited = append(awaited, status)
		} else {
			silentURLs, r.relayFailedAt = append(silentURLs, status.URL), cmp.Or(r.relayFailedAt, time.Now())
		}
	}
	if !r.hasAcknowledgedCommits(stored) || time.Since(r.relayFailedAt) < silentRelayTimeout {
		return statuses
	}
	r.omittedRelayURLs.Store(&silentURLs)
	return awaited
}

// checkRelays returns nil once every relay can return all that it has received and the state may lack.
func (r *recoveryRun) checkRelays(stored record, statuses []relays.Status) (err error) {
	isOld := stored.Cause.isKnownOld()
	for _, status := range statuses {
		isOld = isOld || status.Seq > stored.LastSeq
		err = errors.Join(err, r.checkRelay(stored, status))
	}
	// A restore from the archive lacks too little for a host that every relay has banned to wait for one.
	if isOld && stored.Cause != CauseArchive && !hasCompleteRelay(statuses) {
		return errors.Join(err, errors.New("every relay that has followed this host has banned or throttled it, so none has all of its events; add a --relay that has"))
	}
	return err
}

func (r *recoveryRun) checkRelay(stored record, status relays.Status) error {
	if status.Error != "" {
		return errors.New(status.Error)
	}
	if r.waiter.drainCounts == nil {
		return r.waiter.checkServed(status, stored.LastSeq)
	}
	lacksRev, err := r.lacksRevision(status.PendingRev)
	switch isAhead := status.Seq > stored.LastSeq || lacksRev || stored.Cause.isKnownOld(); {
	case err != nil:
		return err
	case isAhead && status.PendingBytes > 0:
		return newBacklogError(status)
	case isAhead && status.PendingRev != 0:
		return fmt.Errorf("relay %s has not verified this host's answers up to revision %s yet", status.URL, status.PendingRev)
	}
	return r.waiter.checkDrained(status, time.Now())
}

// hasCompleteRelay reports whether the events that a relay has refused, if any has, can be at another. That one must have
// read the host's stream, at least up to each ban.
func hasCompleteRelay(statuses []relays.Status) bool {
	isRestricted := func(status relays.Status) bool { return status.Status == "banned" || status.Status == "throttled" }
	requiredSeq := int64(1)
	for _, status := range statuses {
		if status.Status == "banned" {
			requiredSeq = max(requiredSeq, status.Seq)
		}
	}
	return !slices.ContainsFunc(statuses, isRestricted) ||
		slices.ContainsFunc(statuses, func(status relays.Status) bool { return !isRestricted(status) && status.Seq >= requiredSeq })
}

// lacksRevision reports whether rev, unless it is 0, is later than every stored head.
func (s *Service) lacksRevision(rev ids.TID) (bool, error) {
	if rev == 0 {
		return false, nil
	}
	for accounts, err := range s.Store.IterateRepoPages(pageSize) {
		if err != nil || slices.ContainsFunc(accounts, func(account *state.Repo) bool { return getStoredRev(account) >= rev }) {
			return false, err
		}
	}
	return true, nil
}
