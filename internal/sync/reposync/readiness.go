package reposync

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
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
	// maxUnconfirmedAccounts is how many of a host's accounts are listed one by one. With more failed
	// repairs, the whole host is unconfirmed.
	maxUnconfirmedAccounts = 256
)

// ReadyKey is the checkpoint key that each Engine stores just before it becomes ready.
const ReadyKey = "ready"

// confirmationState says what is known of one host's accounts.
type confirmationState struct {
	isStale bool // The stored accounts may come from an old disk.
	// isListed says that all of its accounts have been stored or found failing, by this engine or an earlier one.
	isListed   bool
	isCaughtUp bool // The same, since this engine started.
	isRelayed  bool // A relay whose backlog is applied carries it.
}

// readiness decides which accounts are confirmed, and when the engine is ready.
type readiness struct {
	*core
	stored atomic.Pointer[Unconfirmed]
	// The remaining fields are guarded by core.mu.
	inherited  Unconfirmed // The set of the previous engine, until this one has caught up.
	queued     Unconfirmed
	wasReady   bool      // An earlier engine became ready with this sink.
	mayBeOld   bool      // The hosts that are added before the catch-up ends are stale.
	waitStart  time.Time // When readiness last waited for anything but hosts.
	relayedAt  time.Time // The start of the last attempt to confirm hosts by the relays.
	isCaughtUp bool      // All that readiness needs is applied, but perhaps not stored.
	reason     error     // Nil once the engine is ready.
}

func (r *readiness) load() error {
	var values [3]string
	for index, key := range []string{UnconfirmedKey, ReadyKey, directoryCursorKey} {
		var err error
		if values[index], err = r.loadValue(key); err != nil {
			return err
		}
	}
	r.inherited, r.wasReady, r.mayBeOld = Unconfirmed(values[0]), values[1] != "", values[2] != "" && !r.config.IsSinkCurrent
	r.queued, r.reason = r.inherited, errors.New("waiting for the directory")
	r.stored.Store(new(r.inherited))
	return r.scanCheckpoint(listedPrefix, func(hostURL string, _ []byte) error {
		r.hosts.listedHosts[hostURL] = true
		return nil
	})
}

func (r *readiness) newConfirmation(h *host) confirmationState {
	isStale := r.mayBeOld && !r.isCaughtUp || r.inherited.hasElement(newHostElement(h.id, kindStaleHost))
	return confirmationState{isStale: isStale, isListed: r.hosts.listedHosts[h.url] || h.url == ""}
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
func (e *Engine) GetUnconfirmed() Unconfirmed { return *e.readiness.stored.Load() }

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
		if err := sleep(ctx, interval, nil); err != nil {
			return err
		}
	}
}

func (r *readiness) update(now time.Time) {
	for _, h := range r.hosts.byURL {
		r.confirmHost(h)
	}
	if unconfirmed := r.collectUnconfirmed(); !bytes.Equal(unconfirmed, r.queued) {
		r.queued = unconfirmed
		r.output.queueAfterAll(CheckpointEntry{UnconfirmedKey, unconfirmed}, func() { r.stored.Store(&unconfirmed) })
	}
	if r.isCaughtUp {
		return
	}
	if r.reason = r.checkCaughtUp(now); r.reason == nil {
		r.isCaughtUp, r.inherited, r.reason = true, nil, errors.New("storing the last changes")
		r.output.queueAfterAll(CheckpointEntry{ReadyKey, []byte{1}}, func() { r.reason = nil })
	}
}

// confirmHost confirms h once its listing, or a relay in its place, has revealed all damage, and each
// repair has been tried.
func (r *readiness) confirmHost(h *host) {
	state := &h.confirmation
	isCompared := h.audit.isComplete && h.audit.deferredCount == 0 && !(h.audit.hasOmissions && state.isStale) && (h.source == nil || h.source.health.hasAttempted)
	if state.isCaughtUp || !isCompared && !state.isRelayed || !h.hasTriedRepairs() || len(h.failedRepairs) > maxUnconfirmedAccounts {
		return
	}
	for entry := range h.failedRepairs {
		entry.isUnconfirmed = entry.isUnconfirmed || state.isStale
	}
	state.isStale, state.isCaughtUp = false, isCompared
	if isCompared && !state.isListed {
		state.isListed, r.hosts.listedHosts[h.url] = true, true
		r.output.queueAfterAll(CheckpointEntry{listedPrefix + h.url, []byte{1}}, nil)
	}
}

func (r *readiness) collectUnconfirmed() Unconfirmed {
	var elements []uint64
	hasUnfetched := r.directory.hasUnfollowedHosts
	if hasUnfetched {
		elements = append(elements, elementUnfollowedHosts)
	}
	for _, h := range r.hosts.byURL {
		switch {
		case h.confirmation.isStale:
			elements, hasUnfetched = append(elements, newHostElement(h.id, kindStaleHost)), hasUnfetched || !h.isUnused
		case !h.confirmation.isListed && !h.isUnused || len(h.failedRepairs) > maxUnconfirmedAccounts:
			elements, hasUnfetched = append(elements, newHostElement(h.id, kindUnlistedHost)), true
		}
		for entry := range h.failedRepairs {
			entry.isUnconfirmed = entry.isUnconfirmed || !r.inherited.IsEmpty() && r.inherited.hasElement(newAccountElement(entry.did))
			isUnfetched := !entry.head.Exists() && len(h.failedRepairs) <= maxUnconfirmedAccounts
			if entry.isUnconfirmed || isUnfetched {
				elements, hasUnfetched = append(elements, newAccountElement(entry.did)), hasUnfetched || isUnfetched
			}
		}
	}
	return encodeUnconfirmed(elements, hasUnfetched)
}

func (r *readiness) checkCaughtUp(now time.Time) error {
	isBehind := r.ingestion.isCatchingUp(now) || r.ingestion.isConnecting()
	if isBehind || r.waitStart.IsZero() {
		r.waitStart = now
	}
	if isBehind {
		return errors.New("reading the backlog of the relays")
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
	progressAt := selectLatest(r.waitStart, audit.progressAt)
	if audit.lastError == nil && h.failureCount == 0 {
		progressAt = selectLatest(progressAt, r.repairs.repairedAt)
	}
	switch {
	case state.isCaughtUp || h.policy.Banned || h.isUnused:
		return false
	case r.wasReady && !state.isListed && !audit.hasAnswered && now.Sub(r.waitStart) > unseenHostTime:
		return false
	case now.Sub(r.waitStart) > baseTime+time.Duration(h.accountCount)*readinessTimePerAccount || now.Sub(progressAt) > baseTime:
		return false
	case audit.failedAt.IsZero() || audit.isBackfilling:
		return true
	default:
		return state.isStale && len(r.config.Relays) > 0 && (r.relayedAt.Before(selectLatest(audit.failedAt, r.waitStart)) || state.isRelayed && !h.hasTriedRepairs())
	}
}

func selectLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// runRelayConfirmation lets each relay whose backlog is applied confirm the unreachable hosts that it carries.
func (r *readiness) runRelayConfirmation(ctx context.Context) error {
	for {
		var relayURLs []string
		unreachable, now, interval := make(map[string]*host), time.Now(), r.config.AuditInterval
		r.withLock(func() {
			for _, h := range r.hosts.byURL {
				if h.confirmation.isStale && !h.confirmation.isRelayed && h.audit.lastError != nil {
					unreachable[netclient.Hostname(h.url)] = h
				}
			}
			for src := range r.audit.listStreams(nil) {
				if src.hasAppliedBacklog() && len(unreachable) > 0 {
					relayURLs = append(relayURLs, src.url)
				}
			}
			if !r.isCaughtUp {
				interval = readinessPollInterval * 10
			}
		})
		for _, relayURL := range relayURLs {
			if err := r.confirmByRelay(ctx, relayURL, unreachable); err != nil {
				r.logger.Debug("the relay does not list its hosts", "source", relayURL, "error", err)
			}
		}
		r.withLock(func() { r.relayedAt = now })
		if err := sleep(ctx, interval, nil); err != nil {
			return err
		}
	}
}

// confirmByRelay marks those of hosts, which are keyed by hostname, that the relay follows without restriction.
func (r *readiness) confirmByRelay(ctx context.Context, relayURL string, hosts map[string]*host) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	relay := xrpc.Client{HTTP: r.network.HTTP(), BaseURL: relayURL}
	for params := (url.Values{"limit": {"1000"}}); ; {
		var page struct {
			Cursor string `json:"cursor"`
			Hosts  []struct {
				Hostname string `json:"hostname"`
				Status   string `json:"status"`
				Seq      int64  `json:"seq"`
			} `json:"hosts"`
		}
		if err := relay.Query(ctx, "com.atproto.sync.listHosts", params, &page); err != nil {
			return err
		}
		r.withLock(func() {
			for _, listed := range page.Hosts {
				if h := hosts[listed.Hostname]; h != nil && listed.Seq > 0 && listed.Status != "banned" && listed.Status != "throttled" {
					h.confirmation.isRelayed = true
				}
			}
		})
		if page.Cursor == "" || len(page.Hosts) == 0 {
			return nil
		}
		params.Set("cursor", page.Cursor)
	}
}
