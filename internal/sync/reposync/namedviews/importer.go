// Package namedviews fills a view from the exports of the views that its operator names, for the hosts that fail or
// answer only one request at a time. It selects each account's highest revision. Package repair fetches and verifies that
// like a host's answer, and the audit compares it with the host once that answers. See journal/decisions/named-views.md.
//
// The importer keeps no list of work. Each round derives the unconfirmed accounts from the directory and the sink, so no
// outage, refusal or restart can make it forget one.
package namedviews

import (
	"context"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

const (
	// pauseFactor keeps the scans of the directory, and the repeated requests for heads, to a twentieth of the time.
	pauseFactor = 19
	// The delay between a host's rounds doubles from minRoundDelay to maxRoundDelay while accounts remain unconfirmed.
	minRoundDelay, maxRoundDelay = time.Second, 16 * time.Second
	// idleRoundDelay follows a round that has found every account confirmed.
	idleRoundDelay = 5 * time.Minute
)

// Confirmations is the part of readiness.Tracker that takes the results.
type Confirmations interface {
	FinishImport(hostURL string, hasAccounts, isIncomplete bool)
	RecordLateImport(hostURL string)
	NoteImportProgress(accountCount int, scanTime time.Duration)
}

// Repairs is the part of repair.Repairer that names the repairs which a host fails.
type Repairs interface {
	ListFailed(h *peer.Host) map[*repotable.Entry]struct{}
}

// Importer runs the imports of one engine.
type Importer struct {
	Env           *env.Env
	Peers         *peer.Table
	Repos         *repotable.Table
	Output        *output.Writer
	Repairs       Repairs
	Confirmations Confirmations
	// Views are served by package repair like hosts, and are not in Peers.
	Views []*peer.Host

	schedules map[string]*hostSchedule // By URL, for the hosts that fail. Only Run uses it.
}

// hostSchedule is the state of one failing host between rounds.
type hostSchedule struct {
	dueAt time.Time
	delay time.Duration
	// comparesAll includes the confirmed accounts. It is set from the host's first import until every view has answered in one round.
	comparesAll bool
	// isUnlisted says that the host has not said which of its accounts a view of selected collections needs.
	isUnlisted bool
}

// importedHost is a host of the current round.
type importedHost struct {
	*hostSchedule
	isFirstImport  bool // Readiness waits for it.
	isScanned      bool // Otherwise the host lists its accounts, and only those in round.failedDIDs are requested.
	candidateCount int
	hasAccounts    bool // A view has one.
	isIncomplete   bool // One that a view or an old disk has is still not stored, or not confirmed.
	// hasUnknownAccounts says that one is not stored. Beside hasAccounts, and unless isIncomplete, that is a sign-up during the outage.
	hasUnknownAccounts bool
}

// round is one pass over the unconfirmed accounts of some hosts.
type round struct {
	*Importer
	hosts          map[string]*importedHost
	failedDIDs     []ids.DID
	hasFirstImport bool
	failedViews    map[*peer.Host]bool // They are asked again only if no other view answers.
	// scanTime is that of reading the directory and the sink, and requestTime that of the answered requests for heads.
	scanTime, requestTime time.Duration
}

// Run imports the unconfirmed accounts of each host that fails, until ctx ends.
func (i *Importer) Run(ctx context.Context) error {
	i.schedules = make(map[string]*hostSchedule)
	for delay := env.TickInterval; syncutil.Sleep(ctx, delay, nil) == nil; {
		r := &round{Importer: i, hosts: make(map[string]*importedHost), failedViews: make(map[*peer.Host]bool)}
		i.Env.WithLock(func() { r.selectHosts(time.Now()) })
		if err := r.importHosts(ctx); err != nil {
			return err
		}
		i.Env.WithLock(func() { r.finishHosts(time.Now()) })
		delay = env.TickInterval + pauseFactor*r.scanTime
	}
	return ctx.Err()
}

// selectHosts is called with the engine's mutex held.
func (r *round) selectHosts(now time.Time) {
	maps.DeleteFunc(r.schedules, func(hostURL string, _ *hostSchedule) bool {
		return r.Peers.ByURL[hostURL] == nil && !r.Peers.IsDormant(hostURL)
	})
	for hostURL := range r.Peers.ListDormant() {
		r.addHostIfDue(hostURL, true, now)
	}
	for _, h := range r.Peers.ByURL {
		switch {
		case h.IsUnused || h.Policy.Banned:
			delete(r.schedules, h.URL)
		case h.NeedsImport():
			r.schedules[h.URL] = &hostSchedule{comparesAll: true, isUnlisted: true}
			r.hosts[h.URL], r.hasFirstImport = &importedHost{hostSchedule: r.schedules[h.URL], isFirstImport: true, isScanned: true}, true
		case h.Audit.LastError != nil:
			r.addHostIfDue(h.URL, true, now)
		case len(r.Repairs.ListFailed(h)) > 0:
			if r.addHostIfDue(h.URL, false, now) {
				for entry := range r.Repairs.ListFailed(h) {
					if _, isUnconfirmed := r.Repos.Unconfirmed[entry.DID]; isUnconfirmed || !entry.Head.Exists() {
						r.failedDIDs, r.hosts[h.URL].candidateCount = append(r.failedDIDs, entry.DID), r.hosts[h.URL].candidateCount+1
					}
				}
			}
		case h.Audit.HasAnswered:
			delete(r.schedules, h.URL)
		}
	}
}

func (r *round) addHostIfDue(hostURL string, isScanned bool, now time.Time) (isDue bool) {
	schedule := r.schedules[hostURL]
	if schedule == nil {
		h := r.Peers.ByURL[hostURL]
		schedule = &hostSchedule{dueAt: now.Add(minRoundDelay), isUnlisted: h == nil || h.Confirmation.ComparedAt.IsZero()}
		r.schedules[hostURL] = schedule
	}
	if isDue = !now.Before(schedule.dueAt); isDue {
		r.hosts[hostURL] = &importedHost{hostSchedule: schedule, isScanned: isScanned}
	}
	return isDue
}

// finishHosts is called with the engine's mutex held.
func (r *round) finishHosts(now time.Time) {
	for hostURL, h := range r.hosts {
		if h.isFirstImport {
			r.Confirmations.FinishImport(hostURL, h.hasAccounts, h.isIncomplete || h.hasUnknownAccounts && !h.hasAccounts)
		} else if h.hasAccounts && !h.isIncomplete && h.isScanned && (h.isUnlisted || r.Env.Selection == nil) {
			r.Confirmations.RecordLateImport(hostURL)
		}
		h.comparesAll = h.comparesAll && (len(r.failedViews) > 0 || !h.isScanned)
		switch h.delay = min(max(2*h.delay, minRoundDelay), maxRoundDelay); {
		case h.isFirstImport:
			h.dueAt = now.Add(h.delay)
		case h.isScanned && h.candidateCount == 0:
			h.dueAt = now.Add(idleRoundDelay)
		default:
			h.dueAt = now.Add(h.delay + pauseFactor*r.requestTime)
		}
	}
}

func (r *round) importHosts(ctx context.Context) error {
	pending := r.failedDIDs
	importPending := func(minCount int) error {
		for len(pending) >= minCount {
			batch := pending[:min(len(pending), hostapi.MaxBatchSize)]
			if err := r.importBatch(ctx, batch); err != nil {
				return err
			}
			pending = pending[len(batch):]
		}
		return nil
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(r.hosts)), func(h *importedHost) bool { return h.isScanned }) {
		pageStart := time.Now()
		if err := r.Env.ScanIdentities(ctx, func(identities []identity.Identity) error {
			candidates, err := r.selectCandidates(identities)
			if err != nil {
				return err
			}
			pageTime := time.Since(pageStart)
			r.Env.WithLock(func() { r.noteProgress(len(candidates), pageTime) })
			pending, r.scanTime = append(pending, candidates...), r.scanTime+pageTime
			defer func() { pageStart = time.Now() }()
			return importPending(hostapi.MaxBatchSize)
		}); err != nil {
			return err
		}
	}
	return importPending(1)
}

// noteProgress is called with the engine's mutex held.
func (r *round) noteProgress(accountCount int, scanTime time.Duration) {
	if r.hasFirstImport {
		r.Confirmations.NoteImportProgress(accountCount, scanTime)
	}
}

// selectCandidates returns the accounts that the views are asked about.
func (r *round) selectCandidates(identities []identity.Identity) (candidates []ids.DID, err error) {
	for _, id := range identities {
		h := r.hosts[id.Host]
		if h == nil || !h.isScanned || id.Tombstoned || !r.Env.Slots.Contains(id.DID.Slot()) || !h.isUnlisted && !r.Env.Selection.Contains(id.DID) {
			continue
		}
		isCandidate := h.comparesAll
		if !isCandidate {
			stored, err := r.Env.LoadHead(id.DID)
			if err != nil {
				return nil, err
			}
			r.Env.WithLock(func() { _, isCandidate = r.Repos.Unconfirmed[id.DID] })
			isCandidate = isCandidate || !stored.Exists()
		}
		if isCandidate {
			candidates, h.candidateCount = append(candidates, id.DID), h.candidateCount+1
		}
	}
	return candidates, nil
}
