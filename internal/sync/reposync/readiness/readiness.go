// Package readiness decides, host by host, which accounts the sink may answer for, and when the engine is ready.
package readiness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Readiness waits for a host for a base time plus readinessTimePerAccount for each account that the
// directory gives it, and for the base time without progress. So a host cannot extend the wait by anything
// that it sends. Its accounts stay unconfirmed for as long as it takes. See journal/decisions/readiness-per-host.md.
const (
	backfillBaseTime        = 30 * time.Second
	restartBaseTime         = 5 * time.Second
	readinessTimePerAccount = 100 * time.Millisecond
	// unseenHostTime is how long a restart waits for the first answer of a host that has never been listed.
	unseenHostTime        = 500 * time.Millisecond
	readinessPollInterval = 10 * time.Millisecond
	// MaxUnfetchedAccounts is how many of a host's accounts that are not stored are listed one by one. With more failed
	// repairs, all such accounts of the host are unconfirmed.
	MaxUnfetchedAccounts = 256
)

// Repairs is the state of the repairs. See repair.Repairer for its methods.
type Repairs interface {
	ListFailed(h *peer.Host) map[*repotable.Entry]struct{}
	GetRepairedAt() time.Time
	GetBackfillResumeTime(h *peer.Host) time.Time
}

// Dependencies are the other parts that readiness reads.
type Dependencies struct {
	Peers   *peer.Table
	Repos   *repotable.Table
	Output  *output.Writer
	Repairs Repairs
	// Unresolved yields the listed accounts that are not stored because their identity is unavailable.
	Unresolved iter.Seq[ids.DID]
	// KnownHosts is that of reposync.Config.
	KnownHosts map[repostate.HostID]bool
}

// Tracker maintains the set of unconfirmed accounts. The engine's mutex guards it, apart from stored.
type Tracker struct {
	Dependencies
	env    *env.Env
	stored atomic.Pointer[repostate.Unconfirmed]

	inherited        repostate.Unconfirmed // The set of the previous engine, until this one has caught up.
	queued           repostate.Unconfirmed
	staleGoneHosts   map[string]bool                // By URL: the stale hosts that the set has omitted because they were declared gone.
	outages          map[string]storedOutage        // By URL.
	uncertainHosts   map[repostate.HostID]time.Time // The dormant hosts whose accounts are unconfirmed, until that wall time.
	importedHosts    map[string]bool                // By URL: the named views have been asked for their accounts.
	restoredHosts    map[repostate.HostID]bool      // Those of ConfirmHost.
	goneAccounts     map[ids.DID]bool               // Those of Repos.Unconfirmed that the set has omitted because their host was declared gone.
	awaitsReplay     map[string]bool                // By URL: the stale hosts that a relay's replay confirms. Nil without ExpectReplay.
	fetchedHosts     []repostate.HostID             // Those of ExpectReplay.
	importProgressAt time.Time
	importTime       time.Duration // What readiness gives the named views beyond its base time.
	wasReady         bool          // An earlier engine became ready with this sink.
	mayBeOld         bool          // The hosts that are added before the catch-up ends are stale.
	needsRelayHosts  bool          // No relay had listed its hosts for this sink at the start.
	waitStart        time.Time     // When readiness last waited for anything but hosts.
	isCaughtUp       bool          // All that readiness needs is applied, but perhaps not stored.
	reason           error         // Nil once the engine is ready.
}

// NewTracker continues from the resume state. isSinkCurrent says that the sink is known not to come from an old disk.
func NewTracker(environment *env.Env, dependencies Dependencies, isSinkCurrent bool) (*Tracker, error) {
	r := &Tracker{Dependencies: dependencies, env: environment, importedHosts: make(map[string]bool), restoredHosts: make(map[repostate.HostID]bool)}
	var values [3]string
	for index, key := range []string{repostate.UnconfirmedKey, repostate.ReadyKey, resumestate.DirectoryCursorKey} {
		var err error
		if values[index], err = r.env.LoadValue(key); err != nil {
			return nil, err
		}
	}
	r.inherited, r.wasReady, r.mayBeOld = repostate.Unconfirmed(values[0]), values[1] != "", values[2] != "" && !isSinkCurrent
	r.queued, r.reason = r.inherited, errors.New("waiting for the directory")
	r.stored.Store(new(r.inherited))
	r.needsRelayHosts = len(r.env.Relays) > 0 && (!r.wasReady || r.inherited.HasElement(repostate.ElementRelayHosts))
	if err := errors.Join(r.loadGoneState(), r.loadOutages()); err != nil || !r.inherited.HasAccounts() && len(r.goneAccounts) == 0 {
		return r, err
	}
	return r, r.env.ScanResumeState(resumestate.MarkerPrefix, func(name string, _ []byte) error {
		_, text, _ := strings.Cut(name, "/")
		if did := ids.DID(text); (r.goneAccounts[did] || r.inherited.HasElement(repostate.NewAccountElement(did))) && r.env.Slots.Contains(did.Slot()) {
			r.Repos.Unconfirmed[did] = struct{}{}
		}
		return nil
	})
}

// AddHost sets what is unconfirmed of a new host. The engine's mutex is held.
func (r *Tracker) AddHost(h *peer.Host) {
	wasStale := r.staleGoneHosts[h.URL] || r.inherited.HasElement(repostate.NewHostElement(h.ID, repostate.KindStaleHost))
	h.Confirmation.IsStale = r.mayBeOld && !r.isCaughtUp || wasStale
	if r.awaitsReplay != nil && h.Confirmation.IsStale && !wasStale && !slices.Contains(r.fetchedHosts, h.ID) {
		r.awaitsReplay[h.URL] = true
	}
	wasUnlisted := r.inherited.HasElement(repostate.NewHostElement(h.ID, repostate.KindUnlistedHost))
	if wasUnlisted {
		h.Confirmation.BehindAt = r.env.StartedAt
	}
	h.Confirmation.IsInitial = !r.wasReady && !r.isCaughtUp || wasUnlisted && r.inherited.HasLostAccounts()
	h.Confirmation.AwaitsImport = len(r.env.NamedViews) > 0 && !r.importedHosts[h.URL] && (!h.Confirmation.IsListed || h.Confirmation.IsStale)
	r.resumeOutage(h)
}

// Check returns nil once the engine is ready, and otherwise what it waits for. The engine's mutex is held.
func (r *Tracker) Check() error { return r.reason }

// GetUnconfirmed returns the set that the sink has stored. It needs no lock.
func (r *Tracker) GetUnconfirmed() repostate.Unconfirmed { return *r.stored.Load() }

// Run keeps the stored set current until ctx ends.
func (r *Tracker) Run(ctx context.Context) error {
	for {
		interval := env.TickInterval
		r.env.WithLock(func() {
			if r.Peers.HasHosts {
				r.Update(time.Now())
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

// Update confirms the hosts that have caught up, and queues the set if it has changed. The engine's mutex is held.
func (r *Tracker) Update(now time.Time) {
	wallTime := r.env.WallClock()
	r.confirmByReplay(now)
	for _, h := range r.Peers.ByURL {
		r.confirmByRecord(h)
		r.confirmHost(h)
		r.storeStaleness(h)
		if updateBehindAt(h, now); r.env.Role.StoresRecords() {
			r.updateOutage(h, now, wallTime)
		}
	}
	if unconfirmed := r.collectUnconfirmed(wallTime); !bytes.Equal(unconfirmed, r.queued) {
		r.queued = unconfirmed
		r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: repostate.UnconfirmedKey, Value: unconfirmed}, func() { r.stored.Store(&unconfirmed) })
	}
	if r.isCaughtUp {
		return
	}
	if r.reason = r.checkCaughtUp(now); r.reason == nil {
		r.isCaughtUp, r.inherited, r.reason = true, nil, errors.New("storing the last changes")
		r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.WebIndexKey, Value: []byte{1}}, nil)
		r.Output.QueueAfterAll(repostate.ResumeStateEntry{Key: repostate.ReadyKey, Value: []byte{1}}, func() { r.reason = nil })
	}
}

// confirmHost confirms h once its listing has revealed all damage, and each repair has been tried.
func (r *Tracker) confirmHost(h *peer.Host) {
	state := &h.Confirmation
	isCompared := h.Audit.IsComplete && h.Audit.DeferredCount == 0 && !(h.Audit.HasOmissions && state.IsStale) && (h.Source == nil || h.Source.Health.HasAttempted)
	if state.IsCaughtUp || !isCompared || !h.HasTriedRepairs() {
		return
	}
	if state.IsStale {
		for entry := range r.Repairs.ListFailed(h) {
			r.Repos.Unconfirmed[entry.DID] = struct{}{}
		}
	}
	state.IsStale, state.AwaitsImport, state.IsCaughtUp = false, false, true
	if !state.IsListed {
		state.IsListed = true
		r.storeListed(h.URL)
	}
}

func updateBehindAt(h *peer.Host, now time.Time) {
	audit, state := &h.Audit, &h.Confirmation
	if audit.IsFailing(now) || audit.HasDroppedAccounts {
		state.BehindAt = now
	} else if audit.CompletedAt.After(state.BehindAt) && h.HasTriedRepairs() {
		state.BehindAt = time.Time{}
	}
}

func (r *Tracker) collectUnconfirmed(wallTime time.Time) repostate.Unconfirmed {
	var elements []uint64
	areRelayHostsMissing := r.needsRelayHosts && !r.Peers.HasRelayHosts
	hasUnfetched := r.Peers.HasUnfollowedHosts || areRelayHostsMissing
	hasLostAccounts := areRelayHostsMissing
	if r.Peers.HasUnfollowedHosts {
		elements = append(elements, repostate.ElementUnfollowedHosts)
	}
	if areRelayHostsMissing {
		elements = append(elements, repostate.ElementRelayHosts)
	}
	for hostID, goneAt := range r.uncertainHosts {
		if wallTime.Before(goneAt) {
			elements, hasUnfetched = append(elements, repostate.NewHostElement(hostID, repostate.KindUnlistedHost)), true
		}
	}
	elements = r.appendUnconfirmedAccounts(elements)
	for did := range r.Unresolved {
		elements = append(elements, repostate.NewAccountElement(did))
	}
	for _, h := range r.Peers.ByURL {
		state := &h.Confirmation
		switch {
		case h.CountsAsGone():
		case state.IsStale:
			elements, hasUnfetched = append(elements, repostate.NewHostElement(h.ID, repostate.KindStaleHost)), hasUnfetched || !h.IsUnused
			hasLostAccounts = hasLostAccounts || !h.IsUnused
		case state.IsPresumedGone || h.Policy.Banned && r.env.Role.StoresRecords():
		case (!state.IsListed || !state.BehindAt.IsZero()) && !h.IsUnused || len(r.Repairs.ListFailed(h)) > MaxUnfetchedAccounts:
			elements, hasUnfetched = append(elements, repostate.NewHostElement(h.ID, repostate.KindUnlistedHost)), true
			hasLostAccounts = hasLostAccounts || state.IsInitial && !state.IsListed
		default:
			for entry := range r.Repairs.ListFailed(h) {
				if !entry.Head.Exists() {
					elements, hasUnfetched = append(elements, repostate.NewAccountElement(entry.DID)), true
				}
			}
		}
	}
	if len(elements) > 0 && !hasLostAccounts {
		elements = append(elements, repostate.ElementNoLostAccounts)
	}
	return repostate.EncodeUnconfirmed(elements, hasUnfetched)
}

func (r *Tracker) checkCaughtUp(now time.Time) error {
	isBehind := r.Peers.IsCatchingUp(now) || r.Peers.IsConnecting()
	if isBehind || r.waitStart.IsZero() {
		r.waitStart = now
	}
	if isBehind {
		return errors.New("reading the backlog of the relays")
	}
	if (!r.wasReady || r.mayBeOld) && r.Peers.IsDiscoveringHosts() && now.Sub(r.waitStart) < restartBaseTime {
		return errors.New("reading the hosts of the relays")
	}
	var pending []*peer.Host
	for _, h := range r.Peers.ByURL {
		if r.isAwaited(h, now) {
			pending = append(pending, h)
		}
	}
	if len(pending) > 0 {
		return fmt.Errorf("catching up with %d of %d hosts, such as %s (%d repairs pending)", len(pending), len(r.Peers.ByURL), pending[0].URL, pending[0].Repairs.Count)
	}
	return nil
}

// isAwaited reports whether readiness waits for h.
func (r *Tracker) isAwaited(h *peer.Host, now time.Time) bool {
	state, audit, baseTime := &h.Confirmation, &h.Audit, backfillBaseTime
	if r.wasReady {
		baseTime = restartBaseTime
	}
	// A host that answers may only be waiting for its turn at the sink.
	progressAt := syncutil.SelectLatest(r.waitStart, audit.ProgressAt)
	if audit.LastError == nil && h.Repairs.FailureCount == 0 {
		progressAt = syncutil.SelectLatest(progressAt, r.Repairs.GetRepairedAt())
	}
	switch {
	case r.isImportAwaited(h, now, baseTime):
		return true
	case state.IsCaughtUp || h.Policy.Banned || state.IsPresumedGone || h.IsUnused:
		return false
	case h.CountsAsGone(): // It may have returned.
		return audit.LastError == nil && now.Sub(r.waitStart) <= unseenHostTime
	case r.wasReady && !state.IsListed && !audit.HasAnswered && now.Sub(r.waitStart) > unseenHostTime:
		return false
	case now.Sub(r.waitStart) > baseTime+time.Duration(h.AccountCount)*readinessTimePerAccount || now.Sub(progressAt) > baseTime:
		return false
	case r.Repairs.GetBackfillResumeTime(h).Sub(now) > baseTime: // Its listings go on, but are no progress.
		return false
	default:
		return audit.FailedAt.IsZero() || audit.IsBackfilling
	}
}
