package repostate

import (
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// Step is a request that the machine asks its caller to make.
type Step uint8

const (
	StepNone     Step = iota
	StepHead          // Fetch the status and the signed head; answer with ObserveHostHead.
	StepCommits       // Fetch the commits after the head; answer with ObserveFetchedCommits.
	StepSnapshot      // Download the repository; LockRecords, then ObserveSnapshot.
	StepPurge         // Prepare an empty snapshot; LockRecords, then ObserveSnapshot.
)

func (s Step) String() string {
	return [...]string{"none", "head", "commits", "snapshot", "purge"}[s]
}

// repairState is the progress of one repository's repair. At most one step is in flight, so the
// host's answers are observed in the order in which it gave them. Any step may end with FailStep.
type repairState struct {
	// Reasons for a StepHead, all cleared when one starts.
	isCheckRequested bool      // Unconditionally.
	expectedRev      ids.TID   // Unless the head reaches this revision first.
	checkAt          time.Time // When the earliest of those reasons is due.
	// gapDeadline is set if a signed commit, not only a hint, set expectedRev. A gap that is still open
	// then is damage, not reordering.
	gapDeadline time.Time

	// isRequired is set once damage is certain. Such a repair is stored in the resume state, and is
	// retried until it succeeds.
	isRequired bool
	// isStatusDisputed holds commits back until the next StepHead is answered, so that none overtakes it.
	isStatusDisputed bool
	// isStatusSuspected says that the next StepHead may reveal a change of status, such as a takedown.
	isStatusSuspected bool
	// wasOvertaken says that a listing has made a StepHead obsolete, and none has been answered since.
	wasOvertaken bool
	// isListedActive says that a standard host has just listed the unknown account as active, so the next step need not ask for its status.
	isListedActive bool

	target    *SignedCommit // The host's head, while it differs from ours. After ObserveStandardListing it has only a Rev.
	fetchStep Step          // The step that follows a successful StepHead, or StepNone.
	attempts  int           // Consecutive failures.
	retryAt   time.Time     // No step starts before it.

	// activationDeadline is the earliest end of the wait for a new host.
	activationDeadline time.Time
	// linkedTarget is the last target whose prev links were seen to reach the head.
	linkedTarget *SignedCommit

	inFlight Step
	// stepID identifies the step in flight. An answer with another stepID is ignored.
	stepID uint64
	// recordsLocked is set while the sink compares a snapshot with the stored records.
	recordsLocked bool
}

// StepToken identifies a started step.
type StepToken struct {
	Step           Step
	stepID         uint64
	Head           Head          // Our head when the step started.
	Target         *SignedCommit // Nil for StepHead and StepPurge.
	Attempts       int
	IsListedActive bool // That of repairState.
	isActivated    bool // That of the machine when the step started. An answer can be older than a later hint.
}

// HostHead is the current host's answer to StepHead.
type HostHead struct {
	Status              AccountStatus
	IsNotFound          bool          // With StatusDeleted: the host may also have lost the account, or not have it yet.
	IsStandard          bool          // With IsNotFound: the host gives the same answer after a deletion.
	IsMigrationComplete bool          // With StatusDeactivated: the host says that no activation is pending.
	MoveAge             time.Duration // With StatusDeactivated: the move preceded the request by at least this.
	Commit              *SignedCommit // Set if the account is active.
	Rev                 ids.TID       // The head's revision at the time of status; 0 if the host does not say.
	IsHeadUnconfirmed   bool          // The stored head may come from an old disk.
	LastImport          hostapi.Import
	LostRevs            []hostapi.RevRange
	IsProvisional       bool // The host may have lost the stored head, and has neither recovered it nor signed above it yet.
}

func (r *repairState) needsCheck() bool { return r.isCheckRequested || r.expectedRev != 0 }

func (r *repairState) scheduleCheck(dueAt time.Time) {
	if !r.needsCheck() || dueAt.Before(r.checkAt) {
		r.checkAt = dueAt
	}
}

func (r *repairState) expectRev(rev ids.TID, dueAt time.Time) {
	r.scheduleCheck(dueAt)
	r.expectedRev = max(r.expectedRev, rev)
}

func (r *repairState) hasGap() bool { return !r.gapDeadline.IsZero() }

// openGap notes that the host has signed rev, which the streams have until deadline to reach.
func (r *repairState) openGap(rev ids.TID, deadline time.Time) {
	if !r.hasGap() || deadline.Before(r.gapDeadline) {
		r.gapDeadline = deadline
	}
	r.expectRev(rev, deadline)
}

// extendGap restarts the reorder timeout, because the streams are closing the gap.
func (r *repairState) extendGap(now time.Time) {
	if r.hasGap() && !r.isRequired && !r.isCheckRequested {
		r.gapDeadline = now.Add(ReorderTimeout)
		r.checkAt = r.gapDeadline
	}
}

// abandonStep makes the answer to the step in flight obsolete.
func (r *repairState) abandonStep() {
	r.inFlight = StepNone
	r.stepID++
}

func (r *repairState) finishTarget() {
	r.target, r.fetchStep, r.attempts, r.retryAt = nil, StepNone, 0, time.Time{}
	r.abandonStep()
}

// restart begins any unfinished work again, with a StepHead.
func (r *repairState) restart(now time.Time) {
	if r.isActive() {
		r.isCheckRequested, r.checkAt = true, now
	}
	r.expectedRev, r.gapDeadline, r.activationDeadline, r.isListedActive = 0, time.Time{}, time.Time{}, false
	r.finishTarget()
}

func (r *repairState) isActive() bool {
	return r.needsCheck() || r.fetchStep != StepNone || r.inFlight != StepNone
}
