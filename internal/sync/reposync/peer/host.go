package peer

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Host is a host that is audited and asked for repairs.
type Host struct {
	URL    string
	ID     repostate.HostID
	Source *Source            // Nil in a view.
	remove context.CancelFunc // Ends its goroutines.

	Policy       hostpolicy.Policy
	Usage        hostpolicy.Usage
	UnbannedAt   time.Time
	AccountCount int64 // In the directory.
	IsUnused     bool  // No identity names it any longer, so it is not audited.
	IsStandard   bool  // It does not serve the extensions.
	// MayHaveExtensions means that IsStandard rests only on an error that an outage causes too.
	MayHaveExtensions bool
	UnstoredBytes     int // Of its accounts' frames that a relay has queued and not stored.
	Exchanges         exchangeTable

	// Packages audit, repair and readiness each publish their progress here, for the others.
	Audit        auditState
	Repairs      repairStatus
	Confirmation confirmationState
}

// repairStatus is the progress of one host's repairs.
type repairStatus struct {
	Wake         syncutil.Signal
	Count        int       // Repositories with a check or a repair in memory.
	UntriedCount int       // Those of them that are required and that readiness waits for.
	FailureCount int       // Consecutive failures of the whole host.
	RetryAt      time.Time // Only urgent requests start before it.
	// HasSuspended says that the resume state may have markers that are not in memory, and IsResuming that they are being loaded.
	HasSuspended, IsResuming bool
}

// auditState is the progress of one host's head audit.
type auditState struct {
	Cursor          resumestate.Window
	Wake            syncutil.Signal
	HasOmissions    bool // The first listing may have omitted stored accounts, which have not been looked for yet.
	NeedsRelisting  bool // The next listing must be a complete one.
	HasAnswered     bool
	HasPartialSweep bool // The last sweep ended at a failing page, so it may have omitted any account.
	// RetainedSpans keep the cursor from passing the complete listings that wait for a scan.
	RetainedSpans []*resumestate.Span
	// ListingCount numbers the complete listings that have needed a scan. NewAccounts has its value when each account was
	// first stored, so no listing up to that number can have omitted the account. It is nil unless one waits for a scan.
	ListingCount int
	NewAccounts  map[ids.DID]int
	// CheckedOmissions are the inactive accounts that were checked after a sweep omitted them.
	CheckedOmissions map[ids.DID]struct{}
	// HasDroppedAccounts says that unresolved accounts were forgotten since the last complete listing began.
	HasDroppedAccounts bool
	RequestedAt        time.Time // The start of the request in progress, or zero.
	IsComplete         bool      // A listing has reached its end.
	FailedAt           time.Time // The start of a failure that readiness does not wait for, or zero.
	IsBackfilling      bool      // The engine started without a cursor for the host, and the host has answered.
	ProgressAt         time.Time // When the host's data last changed the sink, or the audit was last deferred.
	ResumedAt          time.Time // When the host last answered after a failure or a long wait.
	LastError          error
	// CompletedAt is the start of the last request that reached the end of the listing. Heads that are
	// listed later have changed since about then. Only the auditor writes it.
	CompletedAt   time.Time
	MissingSince  time.Time // The creation of the oldest listed commit that is in transit, or zero.
	DeferredCount int       // Heads of the first listing whose commits are deferred.
	OverdueAt     time.Time // When a head was last fetched because no stream had delivered it in time.
}

// IsFailing reports whether the last listing has failed, or the current one is slow.
func (s *auditState) IsFailing(now time.Time) bool {
	return s.LastError != nil || !s.RequestedAt.IsZero() && now.Sub(s.RequestedAt) > delivery.FreshnessTarget
}

// GetComparedTime returns a time before which every commit of the host is applied or being repaired, or the zero time.
func (s *auditState) GetComparedTime() time.Time {
	if s.Cursor.Spans.Len() > 0 {
		return s.Cursor.Spans.Front().OpenedAt
	}
	return s.CompletedAt
}

// confirmationState says what is known of one host's accounts.
type confirmationState struct {
	IsStale bool // The stored accounts may come from an old disk.
	// IsListed says that all of its accounts have been stored or found failing, by this engine or an earlier one.
	IsListed     bool
	IsCaughtUp   bool // The same, since this engine started.
	IsInitial    bool // The first backfill of the sink has included it.
	AwaitsImport bool // The named views have not been asked for its accounts yet.
	IsOffered    bool // They have some.
	// OutageStart is the wall time since which its listing fails, also across restarts, or zero.
	OutageStart    time.Time
	IsPresumedGone bool // That has lasted so long that its accounts that are not stored count as absent.
	// BehindAt is when its audit was last failing, until a later one has found and tried the new accounts. Otherwise it is zero.
	BehindAt time.Time
	// ComparedAt is the wall time at which a complete listing began. That had every older account that still existed.
	ComparedAt time.Time
}

// NeedsImport reports whether the named views should supply the host's accounts now.
func (h *Host) NeedsImport() bool {
	return h.Confirmation.AwaitsImport && !h.IsUnused && !h.Policy.Banned && (h.Audit.LastError != nil || h.IsStandard && !h.Confirmation.IsListed)
}

// CountsAsGone reports whether the operator has declared the host gone, and it is not answering. The declaration ends only
// after the host has answered, and must not release an old disk that the host can confirm.
func (h *Host) CountsAsGone() bool {
	return h.Policy.Gone && (!h.Audit.HasAnswered || h.Audit.LastError != nil)
}

// HasTriedRepairs reports whether every known damage is repaired, or its repair has failed.
func (h *Host) HasTriedRepairs() bool {
	return h.Repairs.UntriedCount == 0 && !h.Repairs.HasSuspended && !h.Repairs.IsResuming
}

// RecordSuspendedRepair is called once the marker of a repair that is not in memory is stored.
func (h *Host) RecordSuspendedRepair() {
	h.Repairs.HasSuspended = true
	h.Repairs.Wake.Notify()
}

// GetRestriction returns why no content is taken from an account on h now, or "". h may be nil.
func (h *Host) GetRestriction(accountUsage *hostpolicy.Usage, now time.Time) string {
	if h == nil {
		return ""
	}
	return h.Policy.GetRestriction(&h.Usage, accountUsage, now)
}

// GetAllowance returns how much more is taken from an account on h before GetRestriction names a quota.
func (h *Host) GetAllowance(accountUsage *hostpolicy.Usage, now time.Time) hostpolicy.Allowance {
	return h.Policy.GetAllowance(&h.Usage, accountUsage, now)
}

// IsOutOfContact reports whether the host can be neither listed nor followed in its own stream.
func (h *Host) IsOutOfContact(now time.Time) bool {
	return h.Audit.IsFailing(now) && (h.Source == nil || !h.Source.Health.IsConnected)
}
