package reposync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
)

// Readiness waits for a host for a base time plus readinessTimePerAccount for each account that the
// directory gives it, and for the base time without progress. So a host cannot extend the wait by anything
// that it sends. Its accounts stay unconfirmed for as long as it takes. See journal/readiness-per-host.md.
const (
	backfillBaseTime        = 30 * time.Second
	restartBaseTime         = 5 * time.Second
	readinessTimePerAccount = 100 * time.Millisecond
	// unseenHostTime is how long a restart waits for the first answer of a host that has never been listed.
	unseenHostTime        = 500 * time.Millisecond
	readinessPollInterval = 10 * time.Millisecond
	// maxUnfetchedAccounts is how many of a host's accounts that are not stored are listed one by one. With more failed
	// repairs, all such accounts of the host are unconfirmed.
	maxUnfetchedAccounts = 256
)

// confirmationState says what is known of one host's accounts.
type confirmationState struct {
	isStale bool // The stored accounts may come from an old disk.
	// isListed says that all of its accounts have been stored or found failing, by this engine or an earlier one.
	isListed   bool
	isCaughtUp bool // The same, since this engine started.
	// behindAt is when its audit was last failing, until a later one has found and tried the new accounts. Otherwise it is zero.
	behindAt time.Time
	// comparedAt is the wall time at which a complete listing began. That had every older account that still existed.
	comparedAt time.Time
}

// readiness decides which accounts are confirmed, and when the engine is ready.
type readiness struct {
	*core
	stored atomic.Pointer[repostate.Unconfirmed]
	// The remaining fields are guarded by core.mu.
	inherited repostate.Unconfirmed // The set of the previous engine, until this one has caught up.
	queued    repostate.Unconfirmed
	wasReady  bool      // An earlier engine became ready with this sink.
	mayBeOld  bool      // The hosts that are added before the catch-up ends are stale.
	waitStart time.Time // When readiness last waited for anything but hosts.
	// accounts holds those that stay unconfirmed, whatever their host's state, until their repair marker is removed.
	accounts        map[ids.DID]struct{}
	comparisonTimes map[string]time.Time // The stored comparedAt of each host URL.
	lacksRelayHosts bool                 // No relay has listed its hosts for this sink.
	isCaughtUp      bool                 // All that readiness needs is applied, but perhaps not stored.
	reason          error                // Nil once the engine is ready.
}

func (r *readiness) load() error {
	var values [4]string
	for index, key := range []string{repostate.UnconfirmedKey, repostate.ReadyKey, directoryCursorKey, webIndexKey} {
		var err error
		if values[index], err = r.loadValue(key); err != nil {
			return err
		}
	}
	r.inherited, r.wasReady, r.mayBeOld = repostate.Unconfirmed(values[0]), values[1] != "", values[2] != "" && !r.config.IsSinkCurrent
	r.queued, r.reason = r.inherited, errors.New("waiting for the directory")
	r.stored.Store(new(r.inherited))
	r.lacksRelayHosts = len(r.config.Relays) > 0 && (!r.wasReady || r.inherited.HasElement(repostate.ElementRelayHosts))
	err := r.scanCheckpoint(listedPrefix, func(hostURL string, _ []byte) error {
		r.hosts.listedHosts[hostURL] = true
		return nil
	})
	err = cmp.Or(err, r.loadComparisonTimes())
	if values[3] == "" {
		r.hosts.unindexedHosts = maps.Clone(r.hosts.listedHosts)
	}
	if err != nil || !r.inherited.HasAccounts() {
		return err
	}
	return r.scanCheckpoint(markerPrefix, func(name string, _ []byte) error {
		_, text, _ := strings.Cut(name, "/")
		if did := ids.DID(text); r.inherited.HasElement(repostate.NewAccountElement(did)) && r.config.Slots.Contains(did.Slot()) {
			r.accounts[did] = struct{}{}
		}
		return nil
	})
}

func (r *readiness) loadComparisonTimes() error {
	r.comparisonTimes = make(map[string]time.Time)
	return r.scanCheckpoint(comparedPrefix, func(hostURL string, value []byte) error {
		microseconds, err := strconv.ParseInt(string(value), 10, 64)
		r.comparisonTimes[hostURL] = time.UnixMicro(min(microseconds, r.wallClock().UnixMicro()))
		return err
	})
}

func (r *readiness) newConfirmation(h *host) confirmationState {
	isStale := r.mayBeOld && !r.isCaughtUp || r.inherited.HasElement(repostate.NewHostElement(h.id, repostate.KindStaleHost))
	state := confirmationState{isStale: isStale, isListed: r.hosts.listedHosts[h.url] || h.url == "", comparedAt: r.comparisonTimes[h.url]}
	if r.inherited.HasElement(repostate.NewHostElement(h.id, repostate.KindUnlistedHost)) {
		state.behindAt = r.startedAt
	}
	return state
}

// Ready returns nil once the sink has caught up since Run started: the directory and the streams'
// backlogs are applied, and each host is confirmed, has failed or has used up its time. The accounts
// of the latter are in the Unconfirmed set. After that it never fails again.
func (e *Engine) Ready() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.readiness.reason
}

// GetUnconfirmed returns the set that the sink has stored under UnconfirmedKey.
func (e *Engine) GetUnconfirmed() repostate.Unconfirmed { return *e.readiness.stored.Load() }

func (r *readiness) run(ctx context.Context) error {
	for {
		interval := tickInterval
		r.withLock(func() {
			if r.directory.hasHosts {
				r.update(time.Now())
			}
			if !r.isCaughtUp {
				interval = readinessPollInterval
			}
		})
		if err := syncutil.Sleep(ctx, interval, nil); err != nil {
			return err
		}
	}
}

func (r *readiness) update(now time.Time) {
	for _, h := range r.hosts.byURL {
		r.confirmHost(h)
		h.updateBehindAt(now)
	}
	if unconfirmed := r.collectUnconfirmed(); !bytes.Equal(unconfirmed, r.queued) {
		r.queued = unconfirmed
		r.output.queueAfterAll(repostate.CheckpointEntry{Key: repostate.UnconfirmedKey, Value: unconfirmed}, func() { r.stored.Store(&unconfirmed) })
	}
	if r.isCaughtUp {
		return
	}
	if r.reason = r.checkCaughtUp(now); r.reason == nil {
		r.isCaughtUp, r.inherited, r.reason = true, nil, errors.New("storing the last changes")
		r.output.queueAfterAll(repostate.CheckpointEntry{Key: webIndexKey, Value: []byte{1}}, nil)
		r.output.queueAfterAll(repostate.CheckpointEntry{Key: repostate.ReadyKey, Value: []byte{1}}, func() { r.reason = nil })
	}
}

// confirmHost confirms h once its listing has revealed all damage, and each repair has been tried.
func (r *readiness) confirmHost(h *host) {
	state := &h.confirmation
	isCompared := h.audit.isComplete && h.audit.deferredCount == 0 && !(h.audit.hasOmissions && state.isStale) && (h.source == nil || h.source.health.hasAttempted)
	if state.isCaughtUp || !isCompared || !h.hasTriedRepairs() {
		return
	}
	if state.isStale {
		for entry := range h.failedRepairs {
			r.accounts[entry.DID] = struct{}{}
		}
	}
	state.isStale, state.isCaughtUp = false, true
	if !state.isListed {
		state.isListed, r.hosts.listedHosts[h.url] = true, true
		r.output.queueAfterAll(repostate.CheckpointEntry{Key: listedPrefix + h.url, Value: []byte{1}}, nil)
	}
}

func (h *host) updateBehindAt(now time.Time) {
	audit, state := &h.audit, &h.confirmation
	if audit.isFailing(now) || audit.hasDroppedAccounts {
		state.behindAt = now
	} else if audit.completedAt.After(state.behindAt) && h.hasTriedRepairs() {
		state.behindAt = time.Time{}
	}
}

func (r *readiness) collectUnconfirmed() repostate.Unconfirmed {
	var elements []uint64
	hasUnfetched := r.directory.hasUnfollowedHosts || r.lacksRelayHosts
	if r.directory.hasUnfollowedHosts {
		elements = append(elements, repostate.ElementUnfollowedHosts)
	}
	if r.lacksRelayHosts {
		elements = append(elements, repostate.ElementRelayHosts)
	}
	for did := range r.accounts {
		elements = append(elements, repostate.NewAccountElement(did))
	}
	for did, account := range r.unresolved.accounts {
		if !account.isStored && !account.isAbsent {
			elements = append(elements, repostate.NewAccountElement(did))
		}
	}
	for _, h := range r.hosts.byURL {
		state := &h.confirmation
		switch {
		case state.isStale:
			elements, hasUnfetched = append(elements, repostate.NewHostElement(h.id, repostate.KindStaleHost)), hasUnfetched || !h.isUnused
		case (!state.isListed || !state.behindAt.IsZero()) && !h.isUnused || len(h.failedRepairs) > maxUnfetchedAccounts:
			elements, hasUnfetched = append(elements, repostate.NewHostElement(h.id, repostate.KindUnlistedHost)), true
		default:
			for entry := range h.failedRepairs {
				if !entry.Head.Exists() {
					elements, hasUnfetched = append(elements, repostate.NewAccountElement(entry.DID)), true
				}
			}
		}
	}
	return repostate.EncodeUnconfirmed(elements, hasUnfetched)
}

func (r *readiness) checkCaughtUp(now time.Time) error {
	isBehind := r.ingestion.isCatchingUp(now) || r.ingestion.isConnecting()
	if isBehind || r.waitStart.IsZero() {
		r.waitStart = now
	}
	if isBehind {
		return errors.New("reading the backlog of the relays")
	}
	if (!r.wasReady || r.mayBeOld) && r.hosts.isDiscoveringHosts() && now.Sub(r.waitStart) < restartBaseTime {
		return errors.New("reading the hosts of the relays")
	}
	var pending []*host
	for _, h := range r.hosts.byURL {
		if r.isAwaited(h, now) {
			pending = append(pending, h)
		}
	}
	if len(pending) > 0 {
		return fmt.Errorf("catching up with %d of %d hosts, such as %s (%d repairs pending)", len(pending), len(r.hosts.byURL), pending[0].url, pending[0].repairCount)
	}
	return nil
}

// isAwaited reports whether readiness waits for h.
func (r *readiness) isAwaited(h *host, now time.Time) bool {
	state, audit, baseTime := &h.confirmation, &h.audit, backfillBaseTime
	if r.wasReady {
		baseTime = restartBaseTime
	}
	// A host that answers may only be waiting for its turn at the sink.
	progressAt := syncutil.SelectLatest(r.waitStart, audit.progressAt)
	if audit.lastError == nil && h.failureCount == 0 {
		progressAt = syncutil.SelectLatest(progressAt, r.repairs.repairedAt)
	}
	switch {
	case state.isCaughtUp || h.policy.Banned || h.isUnused:
		return false
	case r.wasReady && !state.isListed && !audit.hasAnswered && now.Sub(r.waitStart) > unseenHostTime:
		return false
	case now.Sub(r.waitStart) > baseTime+time.Duration(h.accountCount)*readinessTimePerAccount || now.Sub(progressAt) > baseTime:
		return false
	case h.rateLimit.getResumeTime(priorityBackfill).Sub(now) > baseTime: // Its listings go on, but are no progress.
		return false
	default:
		return audit.failedAt.IsZero() || audit.isBackfilling
	}
}
