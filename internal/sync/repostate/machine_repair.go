package repostate

import (
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	maxRetryDelay = 10 * time.Second
	// MaxHintAttempts is how often a check is tried when nothing proves that it is needed. The head
	// audit covers what such a check would have found.
	MaxHintAttempts = 5
	// maxActivationAttempts is how often a new host is polled while it has not activated the account, about 23 s in
	// all, and for minActivationTime if hints hasten the attempts. After that a hint or the head audit resumes the repair.
	maxActivationAttempts = 9
	minActivationTime     = 20 * time.Second
	// maxPolledMoveAge exceeds that time. A node that saw an older move at once has stopped polling too, and believes the host.
	maxPolledMoveAge = 30 * time.Second
)

// RequestCheck schedules a comparison with the host.
func (m *Machine) RequestCheck(dueAt time.Time, required bool) {
	m.repair.scheduleCheck(dueAt)
	m.repair.isCheckRequested = true
	m.repair.isRequired = m.repair.isRequired || required
}

// ObserveRevHint takes an unverified claim that the repository has reached rev.
func (m *Machine) ObserveRevHint(rev ids.TID, now time.Time) {
	if m.Head.State == AwaitingHost {
		m.repair.retryAt = time.Time{}
		m.RequestCheck(now, true)
	} else if rev > m.Head.Rev {
		m.repair.expectRev(rev, now.Add(ReorderTimeout))
	}
}

// ObserveStatusHint takes an unverified claim about the account's status.
func (m *Machine) ObserveStatusHint(status AccountStatus, now time.Time) {
	m.suspectStatus(status)
	// A host also announces an arriving account as deactivated. A view's hints come from relays, which can forge them.
	if !m.storesRecords && status == StatusActive {
		m.isActivated = true
	}
	switch {
	case !m.Head.Exists() && status == StatusActive || m.Head.State == AwaitingHost:
		m.ObserveRevHint(1, now) // A new account's first commit makes the check unnecessary.
	case status != m.Head.Status || m.repair.inFlight != StepNone || m.repair.target != nil:
		m.RequestCheck(now, status == StatusDeleted && m.Head.Commit.Defined()) // A standard host's listing cannot repeat a deletion.
	}
}

// suspectStatus raises the priority of the next check if status differs from the stored one.
func (m *Machine) suspectStatus(status AccountStatus) {
	m.repair.isStatusSuspected = m.repair.isStatusSuspected || m.Head.Exists() && status != m.Head.Status
	m.repair.isListedActive = m.repair.isListedActive && status == StatusActive
}

// ObserveIdentityHint takes an #identity event. The directory has no entry for a change in what the
// claimed handle resolves to, so the event is passed on, unless it has just revealed a new identity.
func (m *Machine) ObserveIdentityHint(now time.Time) {
	if !m.Head.Exists() {
		m.ObserveRevHint(1, now)
	} else if index := slices.IndexFunc(m.Transitions, func(step Transition) bool { return step.Identity != nil }); index >= 0 {
		m.Transitions[index].NeedsHandleCheck = true
	} else {
		m.emit(Transition{Change: Change{Identity: new(m.Identity), NeedsHandleCheck: true}}, m.Head)
	}
}

// DiffersFromListing reports whether a head that the current host listed some time ago shows that
// ours is not up to date.
func DiffersFromListing(head *Head, status AccountStatus, rev ids.TID, commitCID cid.CID) bool {
	switch {
	case !head.Exists() || status != head.Status:
		return true
	case status != StatusActive:
		return status == StatusDeleted && head.Commit.Defined()
	case rev == 0: // The listing was malformed.
		return commitCID != head.Commit || !commitCID.Defined() || head.State == AwaitingHost
	default:
		return !IsDuplicate(head, rev, commitCID)
	}
}

// ObserveListing takes a head that the current host listed at least a grace period ago.
func (m *Machine) ObserveListing(status AccountStatus, rev ids.TID, commitCID cid.CID, now time.Time) {
	m.suspectStatus(status)
	switch {
	case status != StatusActive && m.repair.target != nil:
		m.repair.finishTarget() // Reaching it would store the account as active.
		m.RequestCheck(now, true)
	case !DiffersFromListing(&m.Head, status, rev, commitCID):
		if m.repair.inFlight == StepHead {
			m.repair.abandonStep() // Its answer may be older than the listing, which will not be repeated.
			m.repair.wasOvertaken = true
			m.RequestCheck(now, false)
		}
	case status == StatusActive && m.Head.Active() && m.Head.State != AwaitingHost && rev > m.Head.Rev && m.repair.inFlight != StepHead:
		m.repair.expectRev(rev, now)
		m.repair.isRequired = true
	default:
		m.RequestCheck(now, true)
	}
}

// ObserveStandardListing is ObserveListing for a host that answers each question with a request of its own. An unknown, active
// account then takes only one: the export has its signed head. Any failure leads to the usual steps.
func (m *Machine) ObserveStandardListing(status AccountStatus, rev ids.TID, commitCID cid.CID, now time.Time) {
	switch {
	case m.repair.wasOvertaken && m.repair.inFlight == StepHead && !DiffersFromListing(&m.Head, status, rev, commitCID):
		// Sweeps repeat. If each restarted the check, one that is slower than they are would use up the host's rate limit.
	case !m.Head.Exists() && m.repair.isActive() && status == StatusActive && rev != 0:
		// Its backfill will probably reach rev. An unconditional check would follow that, with the priority of a stored account.
		m.repair.expectRev(rev, now)
		m.repair.isRequired = true
	case m.Head.Exists() || m.repair.isActive() || m.repair.recordsLocked || status != StatusActive || rev == 0:
		m.ObserveListing(status, rev, commitCID, now)
	case m.storesRecords:
		m.repair.target, m.repair.fetchStep, m.repair.isRequired = &SignedCommit{Rev: rev}, StepSnapshot, true
	default:
		m.repair.isListedActive = true
		m.RequestCheck(now, true)
	}
}

// GetNextStep returns the step to start and its due time, or StepNone.
func (m *Machine) GetNextStep() (Step, time.Time) {
	repair := &m.repair
	switch {
	case repair.inFlight != StepNone || repair.recordsLocked:
		return StepNone, time.Time{}
	case repair.fetchStep != StepNone:
		return repair.fetchStep, repair.retryAt
	case !repair.needsCheck():
		return StepNone, time.Time{}
	case repair.retryAt.After(repair.checkAt):
		return StepHead, repair.retryAt
	default:
		return StepHead, repair.checkAt
	}
}

// PreferCheck cancels a fetch that the caller postpones if a check is waiting behind it, which may reveal
// a takedown. It reports whether it did.
func (m *Machine) PreferCheck() bool {
	if !m.repair.isCheckRequested || m.repair.target == nil {
		return false
	}
	m.repair.finishTarget()
	return true
}

// StartStep marks the step of GetNextStep as in flight.
func (m *Machine) StartStep(now time.Time) StepToken {
	repair := &m.repair
	step, _ := m.GetNextStep()
	repair.stepID++
	repair.inFlight = step
	isDamaged := step == StepCommits || step == StepSnapshot
	if step == StepHead {
		isDamaged = repair.hasGap() && !now.Before(repair.gapDeadline)
		repair.isCheckRequested, repair.expectedRev, repair.gapDeadline = false, 0, time.Time{}
	}
	if isDamaged {
		repair.isRequired = true
		m.setRepairing()
	}
	isListedActive := repair.isListedActive
	repair.isListedActive = false
	return StepToken{IsListedActive: isListedActive, Step: step, stepID: repair.stepID, Head: m.Head, Target: repair.target, Attempts: repair.attempts, isActivated: m.isActivated}
}

func (m *Machine) setRepairing() {
	if m.Head.Exists() && m.Head.State == Synchronized {
		next := m.Head
		next.State = Repairing
		m.emit(Transition{}, next)
	}
}

// IsCurrent reports whether the step of token is still in flight, so that its answer counts.
func (m *Machine) IsCurrent(token StepToken) bool {
	return m.repair.inFlight != StepNone && m.repair.stepID == token.stepID
}

// FailStep retries the repair from its first step after a delay.
func (m *Machine) FailStep(token StepToken, now time.Time) {
	if !m.IsCurrent(token) {
		return
	}
	repair := &m.repair
	repair.inFlight, repair.target, repair.fetchStep = StepNone, nil, StepNone
	repair.retryAt = now.Add(syncutil.ComputeRetryDelay(repair.attempts, maxRetryDelay))
	repair.attempts++
	repair.isRequired = repair.isRequired || m.AwaitsAccountConfirmation() // A marker frees the cursors of the buffered commits.
	if repair.isRequired || repair.attempts < MaxHintAttempts {
		m.RequestCheck(now, false)
	}
	m.Settle(now)
}

// RepeatStep makes the step of token due again, without counting a failure.
func (m *Machine) RepeatStep(token StepToken, now time.Time) {
	if !m.IsCurrent(token) {
		return
	}
	if m.repair.inFlight = StepNone; token.Step == StepHead {
		m.RequestCheck(now, m.AwaitsAccountConfirmation())
	}
}

// ObserveHostHead takes the answer to StepHead, and chooses the cheapest way to reach it.
func (m *Machine) ObserveHostHead(token StepToken, answer HostHead, now time.Time) {
	if !m.IsCurrent(token) {
		return
	}
	m.repair.wasOvertaken = false
	mayBeArriving := !token.isActivated && !answer.IsMigrationComplete && answer.MoveAge <= maxPolledMoveAge
	isActivating := m.Head.State == AwaitingHost && (answer.IsNotFound || answer.Status == StatusDeactivated && mayBeArriving)
	if isActivating && m.repair.activationDeadline.IsZero() {
		m.repair.activationDeadline = now.Add(minActivationTime)
	}
	if isActivating && (m.repair.attempts < maxActivationAttempts || now.Before(m.repair.activationDeadline)) {
		m.FailStep(token, now)
		return
	}
	// Only a new epoch could take a head below the stored one, and the host is about to replace this one.
	if answer.IsProvisional && m.Head.State == AwaitingHost {
		m.repair.isRequired = true
		m.FailStep(token, now)
		return
	}
	// Neither the erased revision nor a lower one can be shown, and the account is not deleted either.
	if m.isErasedAhead = answer.Commit != nil && !m.Head.Commit.Defined() && m.Head.State != AwaitingHost && answer.Commit.Rev < m.Head.Rev; m.isErasedAhead {
		m.repair.isRequired = true
		m.FailStep(token, now)
		return
	}
	m.repair.inFlight, m.repair.retryAt, m.repair.isStatusDisputed = StepNone, time.Time{}, false
	m.repair.isStatusSuspected = m.repair.isStatusSuspected && m.repair.isCheckRequested
	if m.repeatsStatus {
		m.checkedStatus = new(answer.Status)
	}
	if answer.Status != StatusActive {
		m.observeInactiveHead(token, answer, now)
	}
	// The host knew every commit that arrived before the request, so those above its head are orphans.
	m.dropBuffered(func(commit *ProvenCommit) bool {
		return commit.stepID < token.stepID && (answer.Commit == nil || commit.Rev > answer.Commit.Rev)
	})
	if answer.Status == StatusActive {
		if m.lastImport = nil; answer.LastImport.NextRev != 0 && (m.Head.State == AwaitingHost || m.Head.Rev == 0) {
			m.lastImport = new(answer.LastImport)
		}
		if m.storesRecords && len(answer.LostRevs) > 0 {
			m.lostRevs = answer.LostRevs
		}
		m.observeActiveHead(token, answer.Commit, now)
	}
	m.Settle(now)
}

func (m *Machine) observeInactiveHead(token StepToken, answer HostHead, now time.Time) {
	m.repair.attempts, m.statusRev = 0, max(answer.Rev, token.Head.Rev)
	for _, commit := range m.buffered {
		if commit.stepID < token.stepID && (commit.IsFromHost || !m.Identity.KeyReused) {
			m.statusRev = max(m.statusRev, commit.Rev)
		}
	}
	if m.Head.Rev > m.statusRev { // A commit overtook the answer, and may follow a reactivation.
		m.repair.isStatusDisputed = true
		m.RequestCheck(now, true)
		return
	}
	// A deletion is stored even for an unknown account, whose commits may still be in transit.
	if !m.Head.Exists() && (answer.IsNotFound || getHostURL(&m.Identity) == "") {
		return
	}
	next := m.Head
	next.Status = answer.Status
	isErased := !answer.IsNotFound || answer.IsStandard && next.State != AwaitingHost
	if answer.Status == StatusDeleted && isErased && next.Commit.Defined() {
		if m.storesRecords {
			m.repair.fetchStep, m.repair.isRequired = StepPurge, true
		} else {
			next.Commit, next.Data = cid.CID{}, cid.CID{}
		}
	}
	m.emit(Transition{}, next)
	m.drainBuffered()
	// The sink may have reported the missing revisions before it lost them, and a host serves no commit of an inactive account.
	if next = m.Head; answer.IsHeadUnconfirmed && m.storesRecords && next.Rev != 0 && (answer.Rev == 0 || answer.Rev > next.Rev) {
		next.State = AwaitingHost
		m.emit(Transition{}, next)
	}
}

func (m *Machine) observeActiveHead(token StepToken, target *SignedCommit, now time.Time) {
	repair := &m.repair
	// A relay's subscribers may have erased an account that it announced as deleted. Only a #sync makes them fetch it again.
	hasReturned := !m.storesRecords && m.Head.Status == StatusDeleted && m.Head.Rev != 0
	if hasReturned && (target.Rev > m.Head.Rev || target.CID == m.Head.Commit || m.Head.State == AwaitingHost) {
		repair.target = target
		m.advance(Transition{Cause: CauseFastForward, Block: target.Block}, target)
		return
	}
	if m.Head.State != AwaitingHost {
		if m.Head.Commit.Defined() {
			next, step := m.Head, Transition{}
			if next.Status = StatusActive; m.storesRecords && target.CID == next.Commit {
				step.Block = target.Block
			}
			m.emit(step, next)
		}
		if target.Rev < token.Head.Rev {
			// Revisions never decrease within an epoch. The host's next commit ends the divergence.
			m.Findings = append(m.Findings, Finding{Reason: ReasonRollback, Block: target.Block, StoredCommit: token.Head.Commit,
				Detail: fmt.Sprintf("the host's head has rev=%s, below the stored rev=%s", target.Rev, token.Head.Rev)})
		}
		if IsDuplicate(&m.Head, target.Rev, target.CID) {
			repair.attempts = 0
			return
		}
		if target.Rev == m.Head.Rev && m.Head.Commit.Defined() {
			m.reportEquivocation(target)
		}
	}
	repair.target, repair.fetchStep = target, StepCommits
	for _, commit := range m.buffered {
		commit.IsFromHost = commit.IsFromHost || commit.CID == target.CID
	}
	m.drainBuffered()
	switch {
	case repair.target == nil:
	case target.CID == m.Head.Commit || m.storesRecords && target.Data == m.Head.Data:
		m.advance(Transition{Cause: CauseFastForward, Block: target.Block}, target)
	case target.Rev <= m.Head.Rev || m.storesRecords && !m.Head.Commit.Defined():
		m.escalate()
	case repair.isRequired || !m.Head.Commit.Defined():
	default: // Only a hint revealed the commits. The caller waits further while they are in transit.
		repair.retryAt = now.Add(ReorderTimeout)
	}
}

// NeedsEpochStart reports whether a relay lacks the first commit of a new epoch in which the records have changed.
// resumeAtEqualRoot needs that commit, and getCommits cannot supply it across a gap or a commit of a previous key.
func (m *Machine) NeedsEpochStart() bool {
	isEnteringEpoch := !m.storesRecords && m.Head.State == AwaitingHost && m.Head.Commit.Defined()
	return isEnteringEpoch && len(m.buffered) == 0 && m.repair.target != nil && m.repair.target.Data != m.Head.Data
}

// resumeAtEqualRoot bridges a gap in which the records did not change, as after rotations of the key. A
// relay then republishes the buffered commits behind it, instead of one #sync for all of them.
func (m *Machine) resumeAtEqualRoot() {
	for m.repair.target != nil && !m.storesRecords {
		index := slices.IndexFunc(m.buffered, func(commit *ProvenCommit) bool {
			return commit.IsFromHost && commit.Data == m.Head.Data && commit.Rev < m.repair.target.Rev
		})
		if index < 0 {
			return
		}
		m.advance(Transition{Cause: CauseFastForward, Block: m.buffered[index].Block}, &m.buffered[index].SignedCommit)
		m.drainBuffered()
	}
}

// escalate gives up on the missing commits.
func (m *Machine) escalate() {
	if target := m.repair.target; m.storesRecords && target.Data != m.Head.Data {
		m.repair.fetchStep = StepSnapshot
	} else {
		m.advance(Transition{Cause: CauseFastForward, Block: target.Block}, target)
	}
}

// ObserveFetchedCommits takes the answer to StepCommits, oldest first. It may be empty.
func (m *Machine) ObserveFetchedCommits(token StepToken, commits []*ProvenCommit, now time.Time) {
	m.observeFetched(token, commits, false, now)
}

// ObserveFetchedPrefix is ObserveFetchedCommits for the first commits of an answer whose rest a quota has refused. If they
// advance the head, the step is repeated for the rest, instead of being replaced by a snapshot.
func (m *Machine) ObserveFetchedPrefix(token StepToken, commits []*ProvenCommit, now time.Time) {
	m.observeFetched(token, commits, true, now)
}

func (m *Machine) observeFetched(token StepToken, commits []*ProvenCommit, isPrefix bool, now time.Time) {
	if !m.IsCurrent(token) {
		return
	}
	m.repair.inFlight = StepNone
	for _, commit := range commits {
		commit.IsFromHost = true
		if m.canApply(commit) {
			m.checkForLostRevs(&commit.SignedCommit, commit.Data == commit.PrevData, now)
			m.applyCommit(commit)
		} else if commit.Rev > m.Head.Rev {
			if m.Head.State != AwaitingHost && commit.Prev.Defined() && commit.Since < m.Head.Rev {
				m.reportEquivocation(&commit.SignedCommit)
			}
			break
		}
	}
	m.drainBuffered()
	gapStart := m.Head.Commit
	m.resumeAtEqualRoot()
	// If the head has passed the gap, StepCommits is repeated from there.
	if m.repair.target != nil && m.Head.Commit == gapStart && !(isPrefix && m.Head.Commit != token.Head.Commit) {
		m.escalate()
	}
	m.Settle(now)
}

// LockRecords reports whether the snapshot of token is still needed. If so, the records do not
// change until UnlockRecords or ObserveSnapshot.
func (m *Machine) LockRecords(token StepToken) bool {
	if !m.IsCurrent(token) {
		return false
	}
	m.repair.recordsLocked = true
	return true
}

// UnlockRecords ends a snapshot step that failed after LockRecords.
func (m *Machine) UnlockRecords(token StepToken, now time.Time) {
	m.repair.recordsLocked = false
	m.FailStep(token, now)
	m.Settle(now)
}

// ObserveSnapshot takes a prepared snapshot at commit, which is nil for StepPurge. It returns false
// if the snapshot must be discarded, after which the caller calls UnlockRecords.
func (m *Machine) ObserveSnapshot(token StepToken, commit *SignedCommit, prepared any, now time.Time) bool {
	isCurrent := m.IsCurrent(token)
	if isCurrent && commit != nil && commit.Rev < token.Target.Rev {
		isCurrent = false
		m.Findings = append(m.Findings, Finding{Reason: ReasonStaleExport,
			Detail: fmt.Sprintf("the export has rev=%s, below the host's head rev=%s", commit.Rev, token.Target.Rev)})
	}
	if !isCurrent {
		return false
	}
	m.repair.recordsLocked = false
	if commit == nil {
		next := m.Head
		next.Commit, next.Data = cid.CID{}, cid.CID{}
		m.repair.finishTarget()
		m.emit(Transition{Change: Change{Snapshot: prepared}, Cause: CausePurge}, next)
	} else {
		change := Change{Snapshot: prepared, IsDescendant: m.repair.linkedTarget == token.Target}
		m.checkForLostRevs(commit, true, now)
		m.repair.target = commit // The export is the host's latest word.
		m.advance(Transition{Change: change, Cause: CauseSnapshot, Block: commit.Block}, commit)
	}
	m.Settle(now)
	return true
}

// Settle applies what has become applicable, and ends the repair if nothing is left to do.
func (m *Machine) Settle(now time.Time) {
	repair := &m.repair
	// A pass over a larger buffer for each further commit would take quadratic time. The end of the step makes one.
	if len(m.buffered) > 0 && (len(m.buffered) <= maxBufferedCommits || repair.inFlight != StepSnapshot) {
		m.drainBuffered()
	}
	if repair.expectedRev <= m.Head.Rev && m.Head.State != AwaitingHost {
		repair.expectedRev, repair.gapDeadline = 0, time.Time{}
	}
	if repair.isActive() || repair.recordsLocked {
		return
	}
	if len(m.buffered) > 0 {
		m.observeGap(m.buffered[len(m.buffered)-1], now)
		return
	}
	repair.isRequired, repair.isStatusSuspected, repair.attempts, repair.retryAt = false, false, 0, time.Time{}
	if m.Head.State == Repairing {
		next := m.Head
		next.State = Synchronized
		m.emit(Transition{}, next)
	}
}

// IsOnlyRevHinted reports whether the repair has no other reason than ObserveRevHint, and has not started.
func (m *Machine) IsOnlyRevHinted() bool {
	repair := &m.repair
	return repair.inFlight == StepNone && repair.fetchStep == StepNone && !repair.isRequired && !repair.isCheckRequested && !repair.hasGap() && len(m.buffered) == 0
}

// SuspendRepair forgets a repair that has no step in flight, to free its memory. It reports
// whether the repair must be resumed later, with RequestCheck.
func (m *Machine) SuspendRepair() (required bool) {
	required = m.repair.isRequired || m.repair.hasGap() || m.AwaitsAccountConfirmation()
	if m.repair.hasGap() {
		m.setRepairing()
	}
	m.dropBuffered(func(*ProvenCommit) bool { return true })
	m.repair = repairState{stepID: m.repair.stepID + 1}
	return required
}
