package reposync

import (
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// repairStep is a request that the machine asks its caller to make.
type repairStep uint8

const (
	stepNone     repairStep = iota
	stepHead                // Fetch the status and the signed head; answer with observeHostHead.
	stepCommits             // Fetch the commits after the head; answer with observeFetchedCommits.
	stepSnapshot            // Download the repository; lockRecords, then observeSnapshot.
	stepPurge               // Prepare an empty snapshot; lockRecords, then observeSnapshot.
)

func (s repairStep) String() string {
	return [...]string{"none", "head", "commits", "snapshot", "purge"}[s]
}

// repairState is the progress of one repository's repair. At most one step is in flight, so the
// host's answers are observed in the order in which it gave them. Any step may end with failStep.
type repairState struct {
	// Reasons for a stepHead, all cleared when one starts.
	checkRequested bool      // Unconditionally.
	expectedRev    ids.TID   // Unless the head reaches this revision first.
	checkAt        time.Time // When the earliest of those reasons is due.
	// gapDeadline is set if a signed commit, not only a hint, set expectedRev. A gap that is still open
	// then is damage, not reordering.
	gapDeadline time.Time

	// required is set once damage is certain. Such a repair is stored in the checkpoint, and is
	// retried until it succeeds.
	required bool
	// isStatusDisputed holds commits back until the next stepHead is answered, so that none overtakes it.
	isStatusDisputed bool
	// isStatusSuspected says that the next stepHead may reveal a change of status, such as a takedown.
	isStatusSuspected bool

	target    *signedCommit // The host's head, while it differs from ours.
	fetchStep repairStep    // The step that follows a successful stepHead, or stepNone.
	attempts  int           // Consecutive failures.
	retryAt   time.Time     // No step starts before it.

	// activationDeadline is the earliest end of the wait for a new host.
	activationDeadline time.Time
	// linkedTarget is the last target whose prev links were seen to reach the head.
	linkedTarget *signedCommit

	inFlight repairStep
	// generation identifies the step in flight. An answer with another generation is ignored.
	generation uint64
	// recordsLocked is set while the sink compares a snapshot with the stored records.
	recordsLocked bool
}

// repairTicket identifies a started step.
type repairTicket struct {
	step        repairStep
	generation  uint64
	head        Head          // Our head when the step started.
	target      *signedCommit // Nil for stepHead and stepPurge.
	attempts    int
	isActivated bool // That of the machine when the step started. An answer can be older than a later hint.
}

// hostHead is the current host's answer to stepHead.
type hostHead struct {
	status     AccountStatus
	notFound   bool          // With StatusDeleted: the host may also have lost the account, or not have it yet.
	isStandard bool          // With notFound: the host gives the same answer after a deletion.
	hasArrived bool          // With StatusDeactivated: the host says that no activation is pending.
	commit     *signedCommit // Set if the account is active.
	rev        ids.TID       // The head's revision at the time of status; 0 if the host does not say.
	lastImport hostapi.Import
	lostRevs   []hostapi.RevRange
}

func (r *repairState) needsCheck() bool { return r.checkRequested || r.expectedRev != 0 }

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
	if r.hasGap() && !r.required && !r.checkRequested {
		r.gapDeadline = now.Add(reorderTimeout)
		r.checkAt = r.gapDeadline
	}
}

// abandonStep makes the answer to the step in flight obsolete.
func (r *repairState) abandonStep() {
	r.inFlight = stepNone
	r.generation++
}

func (r *repairState) finishTarget() {
	r.target, r.fetchStep, r.attempts, r.retryAt = nil, stepNone, 0, time.Time{}
	r.abandonStep()
}

// restart begins any unfinished work again, with a stepHead.
func (r *repairState) restart(now time.Time) {
	if r.isActive() {
		r.checkRequested, r.checkAt = true, now
	}
	r.expectedRev, r.gapDeadline, r.activationDeadline = 0, time.Time{}, time.Time{}
	r.finishTarget()
}

func (r *repairState) isActive() bool {
	return r.needsCheck() || r.fetchStep != stepNone || r.inFlight != stepNone
}
