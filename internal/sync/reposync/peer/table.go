// Package peer is what an engine knows of its hosts and of its streams' sources: their policies, health and positions.
// The engine's mutex guards every type, and is held in every method that does not take a context.
package peer

import (
	"context"
	"errors"
	"maps"
	"strconv"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

const (
	// A view follows up to maxHosts hosts that have fewer than minEstablishedAccounts accounts.
	minEstablishedAccounts = 100
)

// Table is the hosts that are followed, and the sources that are read.
type Table struct {
	env      *env.Env
	maxHosts int
	// startHost starts the tasks of a new host, which end with lifetime.
	startHost func(lifetime context.Context, h *Host)

	ByURL              map[string]*Host
	ByID               map[repostate.HostID]*Host
	Sources            map[string]*Source
	MeanAccountCount   int64
	HasHosts           bool              // The directory's hosts have been added once.
	HasUnfollowedHosts bool              // The table is full.
	HasRelayHosts      bool              // A relay has listed its hosts since the start.
	ConfirmedAt        time.Time         // When a periodic identity barrier last completed.
	Deadline           delivery.Deadline // For every wait for a source.
	SuspendedAt        time.Time         // When IsSuspended last held in a sample.
	// UnslowedDeadline ignores an overload. It ends the waits that this node's backlog does not explain.
	UnslowedDeadline delivery.Deadline
	rejections       rejectionLog
	dormant          dormantHosts
	declaredAt       map[string]time.Time // By URL: when Policy.Gone was last set, if that followed the start.

	// These are stored, by URL, also for hosts that are not followed now.
	HostPolicies    map[string]hostpolicy.Policy // A view's.
	ListedHosts     map[string]bool              // See confirmationState.IsListed.
	unindexedHosts  map[string]bool              // Those of ListedHosts whose did:web accounts the resume state may lack; see WebIndexKey.
	ComparisonTimes map[string]time.Time         // See confirmationState.ComparedAt.
}

// NewTable returns a table without hosts and sources, with what the resume state has about hosts.
func NewTable(environment *env.Env, maxHosts int, startHost func(lifetime context.Context, h *Host)) (*Table, error) {
	t := &Table{
		env: environment, maxHosts: maxHosts, startHost: startHost, ConfirmedAt: environment.StartedAt,
		ByURL: make(map[string]*Host), ByID: make(map[repostate.HostID]*Host), Sources: make(map[string]*Source),
		declaredAt:   make(map[string]time.Time),
		dormant:      dormantHosts{suspendedAt: make(map[string]time.Time)},
		HostPolicies: make(map[string]hostpolicy.Policy), ListedHosts: make(map[string]bool), ComparisonTimes: make(map[string]time.Time),
	}
	return t, errors.Join(t.loadHostPolicies(), t.loadListings())
}

func (t *Table) loadListings() error {
	listedError := t.env.ScanResumeState(resumestate.ListedPrefix, func(hostURL string, _ []byte) error {
		t.ListedHosts[hostURL] = true
		return nil
	})
	comparedError := t.env.ScanResumeState(resumestate.ComparedPrefix, func(hostURL string, value []byte) error {
		microseconds, err := strconv.ParseInt(string(value), 10, 64)
		t.ComparisonTimes[hostURL] = time.UnixMicro(min(microseconds, t.env.WallClock().UnixMicro()))
		return err
	})
	webIndex, err := t.env.LoadValue(resumestate.WebIndexKey)
	if webIndex == "" {
		t.unindexedHosts = maps.Clone(t.ListedHosts)
	}
	return errors.Join(listedError, comparedError, err)
}

// FindHost returns the host at hostURL, or nil. A view follows the hosts that identities name while its
// table has room, and a relay only those given to SetHost. The empty URL stands for accounts without a
// host, whose repairs need no request.
func (t *Table) FindHost(hostURL string) *Host {
	if h := t.ByURL[hostURL]; h != nil {
		return h
	}
	if hostURL != "" && (t.env.Role.SubscribesToHosts() || len(t.ByURL) >= t.maxHosts && !t.isEstablished(hostURL, 0)) {
		return nil
	}
	return t.AddHost(hostURL)
}

// isEstablished reports whether a host is followed even when the table is full.
func (t *Table) isEstablished(hostURL string, accountCount int64) bool {
	_, hasPolicy := t.HostPolicies[hostURL]
	return hasPolicy || t.ListedHosts[hostURL] || accountCount >= minEstablishedAccounts
}

// AddHost starts following a host that is not in the table.
func (t *Table) AddHost(hostURL string) *Host {
	h := &Host{
		URL: hostURL, ID: repostate.NewHostID(hostURL), Policy: t.GetPolicy(hostURL),
		Audit:        auditState{Cursor: resumestate.Window{Key: resumestate.AuditPrefix + hostURL}, Wake: syncutil.NewSignal(), IsComplete: hostURL == ""},
		Repairs:      repairStatus{Wake: syncutil.NewSignal(), HasSuspended: true},
		Confirmation: confirmationState{IsListed: t.ListedHosts[hostURL] || hostURL == "", ComparedAt: t.ComparisonTimes[hostURL]},
	}
	t.ByURL[hostURL], t.ByID[h.ID] = h, h
	delete(t.dormant.suspendedAt, hostURL)
	var lifetime context.Context
	lifetime, h.remove = context.WithCancel(context.Background())
	t.startHost(lifetime, h)
	return h
}

// UpdateHosts takes the number of accounts that the directory gives each host.
func (t *Table) UpdateHosts(accountCounts map[string]int64) {
	var replaceable []*Host
	var accountTotal int64
	for _, accountCount := range accountCounts {
		accountTotal += accountCount
	}
	t.MeanAccountCount = accountTotal / int64(max(1, len(accountCounts)))
	for _, h := range t.ByURL {
		wasUnused := h.IsUnused
		h.AccountCount = accountCounts[h.URL]
		if h.IsUnused = h.AccountCount == 0 && h.Source == nil && !t.mayHaveWebAccounts(h.URL); wasUnused && !h.IsUnused {
			h.Audit.Wake.Notify()
		}
		isDead := h.Audit.LastError != nil && !h.Audit.HasAnswered && !h.Confirmation.IsStale && !t.isEstablished(h.URL, h.AccountCount)
		if (h.IsUnused || isDead) && h.Repairs.Count == 0 && !h.Repairs.IsResuming && h.URL != "" {
			replaceable = append(replaceable, h)
		}
	}
	t.HasHosts, t.HasUnfollowedHosts = true, false
	if t.env.Role.SubscribesToHosts() {
		return
	}
	for hostURL, accountCount := range accountCounts { // The random order gives each host its turn.
		if t.ByURL[hostURL] != nil || t.IsDormant(hostURL) {
			continue
		}
		if len(t.ByURL) >= t.maxHosts && !t.isEstablished(hostURL, accountCount) {
			if t.HasUnfollowedHosts = true; len(replaceable) == 0 {
				continue
			}
			t.removeHost(replaceable[0])
			replaceable = replaceable[1:]
		}
		t.AddHost(hostURL).AccountCount = accountCount
	}
	for hostURL := range t.unindexedHosts {
		t.FindHost(hostURL)
	}
	t.probeDormantHosts(time.Now())
}

func (t *Table) removeHost(h *Host) {
	h.remove()
	delete(t.ByURL, h.URL)
	delete(t.ByID, h.ID)
	for _, src := range t.Sources {
		delete(src.Watermarks, h.ID)
	}
}
