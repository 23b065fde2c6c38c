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
)

const (
	// The last rejection is remembered for between this many and twice as many repositories.
	rememberedRejections = 8192
	maxDetailBytes       = 512
)

// Rejection is the refusal of an input, or the failure of a repair.
type Rejection struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"` // The URL of the relay or host.
	Reason string    `json:"reason"`
	Detail string    `json:"detail"`
}

// Evidence shows that a host signed two histories, or went back to an earlier one.
type Evidence struct {
	Rejection
	StoredCommit cid.CID       `json:"storedCommit,omitzero"`
	Block        hostapi.Bytes `json:"block"` // The signed commit that conflicts with StoredCommit.
}

// RepoStatus says why a repository may be behind its host.
type RepoStatus struct {
	// RepairStep is the next or current request to the host: head, commits, snapshot or purge.
	RepairStep      string     `json:"repairStep,omitempty"`
	RepairAttempts  int        `json:"repairAttempts,omitempty"`  // Consecutive failures.
	PendingInputs   int        `json:"pendingInputs,omitempty"`   // Events that wait for verification or the directory.
	DeferredCommits int        `json:"deferredCommits,omitempty"` // Bulk or old commits that wait for idle capacity.
	HeldCommits     int        `json:"heldCommits,omitempty"`     // Verified commits that follow a gap.
	Restriction     string     `json:"restriction,omitempty"`     // The ban or quota that keeps its content out.
	HostError       string     `json:"hostError,omitempty"`       // Why the host's last audit failed.
	LastRejection   *Rejection `json:"lastRejection,omitempty"`   // Since the engine started.
	Equivocation    *Evidence  `json:"equivocation,omitempty"`    // The latest; it survives restarts.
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
	// IsStandard says that neither the host's stream nor its listing has the extensions.
	IsStandard bool `json:"-"`
	IsListed   bool `json:"-"` // A complete listing of the host has been stored.
}

// rejectionLog keeps the last rejection of the repositories that had one recently.
type rejectionLog struct{ current, previous map[ids.DID]*Rejection }

func (l *rejectionLog) add(did ids.DID, rejection *Rejection) {
	if l.current == nil || len(l.current) >= rememberedRejections {
		l.current, l.previous = make(map[ids.DID]*Rejection), l.current
	}
	l.current[did] = rejection
}

// reject counts and remembers a rejection. did is empty if it is unknown.
func (e *core) reject(did ids.DID, sourceURL, reason, detail string) *Rejection {
	if len(detail) > maxDetailBytes {
		detail = detail[:maxDetailBytes] + "..."
	}
	rejection := &Rejection{Time: e.wallClock(), Source: sourceURL, Reason: reason, Detail: detail}
	e.rejections.add(did, rejection)
	if src := e.ingestion.sources[sourceURL]; src != nil {
		src.load.rejectedCount++
	}
	e.metrics.rejections.WithLabelValues(reason).Inc()
	e.logger.Debug("input rejected", "did", did, "source", sourceURL, "reason", reason, "detail", detail)
	return rejection
}

func (e *core) recordFinding(entry *repoEntry, found repostate.Finding, now time.Time) {
	sourceURL := entry.Identity.Host
	if src, isFromStream := found.Source.(*source); isFromStream {
		sourceURL = src.url
		e.ingestion.blameSource(src, found.Reason, now)
	}
	rejection := e.reject(entry.DID, sourceURL, found.Reason, found.Detail)
	if found.Block == nil {
		return
	}
	e.logger.Warn("host contradicts its own signed commits", "did", entry.DID, "host", sourceURL, "reason", found.Reason, "detail", found.Detail)
	if value, err := json.Marshal(Evidence{*rejection, found.StoredCommit, found.Block}); err == nil {
		e.output.queueCheckpoint(entry, repostate.CheckpointEntry{Key: evidencePrefix + string(entry.DID), Value: value})
	}
}

// recordTransition updates the metrics and the sources' health.
func (e *core) recordTransition(step *repostate.Transition) {
	previous := &step.Previous
	if previous.Exists() && previous.Epoch != step.Head.Epoch {
		e.metrics.epochChanges.Inc()
	}
	switch {
	case step.Cause == repostate.CauseMetadata:
	case step.Cause == repostate.CauseCommit && step.Commit.Source != nil:
		src, age := step.Commit.Source.(*source), e.wallClock().Sub(step.Head.Rev.Time())
		if src.load.appliedCount++; age <= maxCurrentLag && step.Head.Rev.Time().After(src.withholding.startedAt) {
			src.withholding.appliedCount++
		}
		e.metrics.appliedCommits.Inc()
		if age <= maxCommitAge {
			e.metrics.commitAge.Observe(age.Seconds())
		}
	case !previous.Exists():
		e.metrics.repairs.WithLabelValues("backfill").Inc()
	default:
		e.metrics.repairs.WithLabelValues([...]string{repostate.CauseCommit: "commit", repostate.CauseFastForward: "head", repostate.CauseSnapshot: "snapshot", repostate.CausePurge: "purge"}[step.Cause]).Inc()
	}
}

// GetRepoStatus describes the work in progress for a repository, and what was last refused.
func (e *Engine) GetRepoStatus(did ids.DID) (RepoStatus, error) {
	var status RepoStatus
	evidence, err := e.loadValue(evidencePrefix + string(did))
	if err != nil {
		return status, err
	}
	if evidence != "" {
		if err := json.Unmarshal([]byte(evidence), &status.Equivocation); err != nil {
			return status, fmt.Errorf("decode the stored evidence of did=%s: %w", did, err)
		}
	}
	id, _ := e.mirror.Lookup(did)
	e.mu.Lock()
	defer e.mu.Unlock()
	status.LastRejection = cmp.Or(e.rejections.current[did], e.rejections.previous[did])
	if h := e.hosts.byURL[id.Host]; h != nil && h.audit.lastError != nil {
		status.HostError = h.audit.lastError.Error()
	}
	usage := e.hosts.accountUsage[did]
	if entry := e.entries[did]; entry != nil {
		usage = entry.usage
		nextStep, _ := entry.GetNextStep()
		if step := cmp.Or(entry.GetStepInFlight(), nextStep); step != repostate.StepNone {
			status.RepairStep = step.String()
		}
		for _, pending := range entry.deferred.listQueues() {
			status.DeferredCommits = max(status.DeferredCommits, pending.frames.Len())
		}
		status.RepairAttempts, status.PendingInputs, status.HeldCommits = entry.GetAttempts(), entry.inputs.Len(), len(entry.ListBuffered())
	}
	status.Restriction = e.hosts.byURL[id.Host].getRestriction(&usage, time.Now())
	return status, nil
}

// ListSources returns the status of every source, sorted by URL.
func (e *Engine) ListSources() []SourceStatus {
	e.mu.Lock()
	defer e.mu.Unlock()
	statuses := make([]SourceStatus, 0, len(e.ingestion.sources))
	for _, src := range e.ingestion.sources {
		statuses = append(statuses, e.describeSource(src))
	}
	slices.SortFunc(statuses, func(a, b SourceStatus) int { return cmp.Compare(a.URL, b.URL) })
	return statuses
}

// GetSource returns the status of the source at a normalized URL.
func (e *Engine) GetSource(sourceURL string) (SourceStatus, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	src := e.ingestion.sources[sourceURL]
	if src == nil {
		return SourceStatus{}, false
	}
	return e.describeSource(src), true
}

func (e *core) describeSource(src *source) SourceStatus {
	health, now := &src.health, time.Now()
	status := SourceStatus{URL: src.url, Connected: health.isConnected, Demoted: health.isDemoted(now)}
	status.PendingBytes, status.SubscribedSeq = src.inputBytes, src.subscribedSeq
	status.InitialSeq = e.ingestion.getInitialSeq(src.url)
	if src.seq != nil {
		status.Seq = *src.seq
	}
	if src.isDelivering(now) && e.isLagPlausible(src, now) {
		status.LagMs = health.lag.Milliseconds()
	}
	if status.Demoted {
		status.Reason = health.demotionReason
	}
	if health.lastError != nil {
		status.LastError = health.lastError.Error()
	}
	if h := src.host; h != nil {
		quota := e.hosts.findQuota(h.id)
		status.AccountCount, status.Throttled, status.Banned = quota.countAdmitted(), quota.isThrottled, h.policy.Banned
		status.PendingBytes, status.ExchangeCount = status.PendingBytes+h.unstoredBytes, h.exchanges.count
		status.PendingSeq = src.cursor.findPendingSeq()
		status.IsStandard, status.IsListed = h.isStandard && !health.hasExtensions, h.confirmation.isListed
	}
	return status
}
