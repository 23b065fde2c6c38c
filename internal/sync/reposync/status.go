package reposync

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
	"mumble.social/mumble/internal/sync/reposync/identitysync"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Evidence shows that a host signed two histories, or went back to an earlier one.
type Evidence struct {
	peer.Rejection
	StoredCommit cid.CID       `json:"storedCommit,omitzero"`
	Block        hostapi.Bytes `json:"block"` // The signed commit that conflicts with StoredCommit.
}

// RepoStatus says why a repository may be behind its host.
type RepoStatus struct {
	// RepairStep is the next or current request to the host: head, commits, snapshot or purge.
	RepairStep      string          `json:"repairStep,omitempty"`
	RepairAttempts  int             `json:"repairAttempts,omitempty"`  // Consecutive failures.
	PendingInputs   int             `json:"pendingInputs,omitempty"`   // Events that wait for verification or the directory.
	DeferredCommits int             `json:"deferredCommits,omitempty"` // Bulk or old commits that wait for idle capacity.
	HeldCommits     int             `json:"heldCommits,omitempty"`     // Verified commits that follow a gap.
	Restriction     string          `json:"restriction,omitempty"`     // The ban or quota that keeps its content out.
	HostError       string          `json:"hostError,omitempty"`       // Why the host's last audit failed.
	LastRejection   *peer.Rejection `json:"lastRejection,omitempty"`   // Since the engine started.
	Equivocation    *Evidence       `json:"equivocation,omitempty"`    // The latest; it survives restarts.
}

// SourceStatus describes one subscription.
type SourceStatus struct {
	URL       string `json:"url"`
	Connected bool   `json:"connected"`
	Seq       int64  `json:"seq"`   // The last event received.
	LagMs     int64  `json:"lagMs"` // The age on arrival of its newest recent commit; 0 if it is idle.
	Demoted   bool   `json:"demoted,omitempty"`
	Reason    string `json:"reason,omitempty"` // Of the demotion.
	LastError string `json:"lastError,omitempty"`

	// PendingBytes is the size of the received events that are not in a batch yet, or for a host not stored yet.
	// It excludes those that wait for a repair.
	PendingBytes int `json:"pendingBytes,omitempty"`

	// For a relay's hosts only.
	AccountCount int64 `json:"accountCount,omitempty"`
	// PendingSeq is the last seq of the oldest batch of events in PendingBytes that is not verified, or 0.
	PendingSeq int64 `json:"-"`
	// SubscribedSeq is the highest cursor that this engine has subscribed with.
	SubscribedSeq int64 `json:"-"`
	// InitialSeq is the highest seq that earlier engines had received. Events up to it need not be stored.
	// It is nil if an earlier release has stored only a cursor.
	InitialSeq *int64 `json:"-"`
	// ExchangeCount is the number of subscriptions and repair requests that this engine has begun.
	ExchangeCount int64 `json:"-"`
	Throttled     bool  `json:"throttled,omitempty"` // Accounts were refused because of Policy.AccountLimit.
	Banned        bool  `json:"banned,omitempty"`
	// ExceedsHostQuota says that commits wait for Policy.HostQuota.
	ExceedsHostQuota bool `json:"-"`
	// IsStandard says that neither the host's stream nor its listing has the extensions.
	IsStandard bool `json:"-"`
	// OfflineTime is how long the source has been without a connection, since the engine started.
	OfflineTime time.Duration `json:"-"`
	IsListed    bool          `json:"-"` // A complete listing of the host has been stored.
}

// GetRepoStatus describes the work in progress for a repository, and what was last refused.
func (e *Engine) GetRepoStatus(did ids.DID) (RepoStatus, error) {
	var status RepoStatus
	evidence, err := e.env.LoadValue(resumestate.EvidencePrefix + string(did))
	if err != nil {
		return status, err
	}
	if evidence != "" {
		if err := json.Unmarshal([]byte(evidence), &status.Equivocation); err != nil {
			return status, fmt.Errorf("decode the stored evidence of did=%s: %w", did, err)
		}
	}
	id, _ := e.env.Identities.Lookup(did)
	e.env.Lock()
	defer e.env.Unlock()
	status.LastRejection = e.peers.GetLastRejection(did)
	if h := e.peers.ByURL[id.Host]; h != nil && h.Audit.LastError != nil {
		status.HostError = h.Audit.LastError.Error()
	}
	usage := e.repos.AccountUsage[did]
	if entry := e.repos.Entries[did]; entry != nil {
		usage = entry.Usage
		nextStep, _ := entry.GetNextStep()
		if step := cmp.Or(entry.GetStepInFlight(), nextStep); step != repostate.StepNone {
			status.RepairStep = step.String()
		}
		status.DeferredCommits = e.backlog.CountCommits(entry)
		status.RepairAttempts, status.PendingInputs, status.HeldCommits = entry.GetAttempts(), entry.Inputs.Len(), len(entry.ListBuffered())
	}
	status.Restriction = e.peers.ByURL[id.Host].GetRestriction(&usage, time.Now())
	return status, nil
}

// ListSources returns the status of every source, sorted by URL.
func (e *Engine) ListSources() []SourceStatus {
	e.env.Lock()
	defer e.env.Unlock()
	statuses := make([]SourceStatus, 0, len(e.peers.Sources))
	for _, src := range e.peers.Sources {
		statuses = append(statuses, e.describeSource(src))
	}
	slices.SortFunc(statuses, func(a, b SourceStatus) int { return cmp.Compare(a.URL, b.URL) })
	return statuses
}

// GetSource returns the status of the source at a normalized URL.
func (e *Engine) GetSource(sourceURL string) (SourceStatus, bool) {
	e.env.Lock()
	defer e.env.Unlock()
	src := e.peers.Sources[sourceURL]
	if src == nil {
		return SourceStatus{}, false
	}
	return e.describeSource(src), true
}

// ReserveAccounts is accountlimit.Limiter.ReserveAccounts. Call it before Run.
func (e *Engine) ReserveAccounts(hostID repostate.HostID, hashes []accountlimit.AccountHash) {
	e.env.Lock()
	defer e.env.Unlock()
	e.limiter.ReserveAccounts(hostID, hashes)
}

// SetPredecessor describes the lost sink that a relay's sink replaces, or takes nil. It must precede Run.
func (e *Engine) SetPredecessor(predecessor *identitysync.Predecessor) {
	e.directory.SetPredecessor(predecessor)
}

func (e *Engine) describeSource(src *peer.Source) SourceStatus {
	health, now := &src.Health, time.Now()
	status := SourceStatus{URL: src.URL, Connected: health.IsConnected, Demoted: health.IsUnhealthy(now)}
	status.PendingBytes, status.SubscribedSeq = src.Memory.ByteCount, src.SubscribedSeq
	status.InitialSeq = e.ingest.GetInitialSeq(src.URL)
	if src.Seq != nil {
		status.Seq = *src.Seq
	}
	if src.IsDelivering(now) && e.isLagPlausible(src, now) {
		status.LagMs = health.Lag.Milliseconds()
	}
	if !health.IsConnected {
		status.OfflineTime = now.Sub(cmp.Or(health.DisconnectedAt, e.env.StartedAt))
	}
	if status.Demoted {
		status.Reason = health.UnhealthyReason
	}
	if health.LastError != nil {
		status.LastError = health.LastError.Error()
	}
	if h := src.Host; h != nil {
		status.AccountCount, status.Throttled = e.limiter.GetUsage(h)
		status.Banned, status.ExceedsHostQuota = h.Policy.Banned, h.Policy.IsHostThrottled(&h.Usage, now)
		status.PendingBytes, status.ExchangeCount = status.PendingBytes+h.UnstoredBytes, h.Exchanges.Count
		status.PendingSeq = src.Cursor.FindPendingSeq()
		status.IsStandard, status.IsListed = h.IsStandard && !health.HasExtensions, h.Confirmation.IsListed
	}
	return status
}
