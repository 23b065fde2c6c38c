package reposync

import (
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 10 * time.Second
	// maxHintAttempts is how often a check is tried when nothing proves that it is needed. The head
	// audit covers what such a check would have found.
	maxHintAttempts = 5
	// maxActivationAttempts is how often a new host is polled while it has not activated the account, about 23 s in
	// all, and for minActivationTime if hints hasten the attempts. After that a hint or the head audit resumes the repair.
	maxActivationAttempts = 9
	minActivationTime     = 20 * time.Second
)

// requestCheck schedules a comparison with the host.
func (m *repoMachine) requestCheck(dueAt time.Time, required bool) {
	m.repair.scheduleCheck(dueAt)
	m.repair.checkRequested = true
	m.repair.required = m.repair.required || required
}

// observeRevHint takes an unverified claim that the repository has reached rev.
func (m *repoMachine) observeRevHint(rev ids.TID, now time.Time) {
	if m.head.State == AwaitingHost {
		m.repair.retryAt = time.Time{}
		m.requestCheck(now, true)
	} else if rev > m.head.Rev {
		m.repair.expectRev(rev, now.Add(reorderTimeout))
	}
}

// observeStatusHint takes an unverified claim about the account's status.
func (m *repoMachine) observeStatusHint(status AccountStatus, now time.Time) {
	m.suspectStatus(status)
	// A host also announces an arriving account as deactivated. A view's hints come from relays, which can forge them.
	if !m.storesRecords && status == StatusActive {
		m.isActivated = true
	}
	switch {
	case !m.head.Exists() && status == StatusActive || m.head.State == AwaitingHost:
		m.observeRevHint(1, now) // A new account's first commit makes the check unnecessary.
	case status != m.head.Status || m.repair.inFlight != stepNone || m.repair.target != nil:
		m.requestCheck(now, status == StatusDeleted && m.head.Commit.Defined()) // A standard host's listing cannot repeat a deletion.
	}
}

// suspectStatus raises the priority of the next check if status differs from the stored one.
func (m *repoMachine) suspectStatus(status AccountStatus) {
	m.repair.isStatusSuspected = m.repair.isStatusSuspected || m.head.Exists() && status != m.head.Status
}

// observeIdentityHint takes an #identity event. The directory has no entry for a change in what the
// claimed handle resolves to, so the event is passed on, unless it has just revealed a new identity.
func (m *repoMachine) observeIdentityHint(now time.Time) {
	if !m.head.Exists() {
		m.observeRevHint(1, now)
	} else if index := slices.IndexFunc(m.transitions, func(step transition) bool { return step.Identity != nil }); index >= 0 {
		m.transitions[index].NeedsHandleCheck = true
	} else {
		m.emit(transition{Change: Change{Identity: new(m.identity), NeedsHandleCheck: true}}, m.head)
	}
}

// differsFromListing reports whether a head that the current host listed some time ago shows that
// ours is not up to date.
func differsFromListing(head *Head, status AccountStatus, rev ids.TID, commitCID cid.CID) bool {
	switch {
	case !head.Exists() || status != head.Status:
		return true
	case status != StatusActive:
		return status == StatusDeleted && head.Commit.Defined()
	case rev == 0: // The listing was malformed.
		return commitCID != head.Commit || !commitCID.Defined() || head.State == AwaitingHost
	default:
		return !isDuplicate(head, rev, commitCID)
	}
}

// observeListing takes a head that the current host listed at least a grace period ago.
func (m *repoMachine) observeListing(status AccountStatus, rev ids.TID, commitCID cid.CID, now time.Time) {
	m.suspectStatus(status)
	switch {
	case status != StatusActive && m.repair.target != nil:
		m.repair.finishTarget() // Reaching it would store the account as active.
		m.requestCheck(now, true)
	case !differsFromListing(&m.head, status, rev, commitCID):
		if m.repair.inFlight == stepHead {
			m.repair.abandonStep() // Its answer may be older than the listing, which will not be repeated.
			m.requestCheck(now, false)
		}
	case status == StatusActive && m.head.Active() && m.head.State != AwaitingHost && rev > m.head.Rev && m.repair.inFlight != stepHead:
		m.repair.expectRev(rev, now)
		m.repair.required = true
	default:
		m.requestCheck(now, true)
	}
}

// getNextStep returns the step to start and its due time, or stepNone.
func (m *repoMachine) getNextStep() (repairStep, time.Time) {
	repair := &m.repair
	switch {
	case repair.inFlight != stepNone || repair.recordsLocked:
		return stepNone, time.Time{}
	case repair.fetchStep != stepNone:
		return repair.fetchStep, repair.retryAt
	case !repair.needsCheck():
		return stepNone, time.Time{}
	case repair.retryAt.After(repair.checkAt):
		return stepHead, repair.retryAt
	default:
		return stepHead, repair.checkAt
	}
}

// preferCheck cancels a fetch that the caller postpones if a check is waiting behind it, which may reveal
// a takedown. It reports whether it did.
func (m *repoMachine) preferCheck() bool {
	if !m.repair.checkRequested || m.repair.target == nil {
		return false
	}
	m.repair.finishTarget()
	return true
}

// startStep marks the step of getNextStep as in flight.
func (m *repoMachine) startStep(now time.Time) repairTicket {
	repair := &m.repair
	step, _ := m.getNextStep()
	repair.generation++
	repair.inFlight = step
	isDamaged := step == stepCommits || step == stepSnapshot
	if step == stepHead {
		isDamaged = repair.hasGap() && !now.Before(repair.gapDeadline)
		repair.checkRequested, repair.expectedRev, repair.gapDeadline = false, 0, time.Time{}
	}
	if isDamaged {
		repair.required = true
		m.setRepairing()
	}
	return repairTicket{step: step, generation: repair.generation, head: m.head, target: repair.target, attempts: repair.attempts, isActivated: m.isActivated}
}

func (m *repoMachine) setRepairing() {
	if m.head.Exists() && m.head.State == Synchronized {
		next := m.head
		next.State = Repairing
		m.emit(transition{}, next)
	}
}

func (m *repoMachine) isCurrent(ticket repairTicket) bool {
	return m.repair.inFlight != stepNone && m.repair.generation == ticket.generation
}

// failStep retries the repair from its first step after a delay.
func (m *repoMachine) failStep(ticket repairTicket, now time.Time) {
	if !m.isCurrent(ticket) {
		return
	}
	repair := &m.repair
	repair.inFlight, repair.target, repair.fetchStep = stepNone, nil, stepNone
	repair.retryAt = now.Add(computeRetryDelay(repair.attempts, maxRetryDelay))
	repair.attempts++
	repair.required = repair.required || m.awaitsAccountConfirmation() // A marker frees the cursors of the held commits.
	if repair.required || repair.attempts < maxHintAttempts {
		m.requestCheck(now, false)
	}
	m.settle(now)
}

// repeatStep makes the step of ticket due again, without counting a failure.
func (m *repoMachine) repeatStep(ticket repairTicket, now time.Time) {
	if !m.isCurrent(ticket) {
		return
	}
	if m.repair.inFlight = stepNone; ticket.step == stepHead {
		m.requestCheck(now, m.awaitsAccountConfirmation())
	}
}

// computeRetryDelay returns the exponential backoff after failureCount earlier failures.
func computeRetryDelay(failureCount int, maxDelay time.Duration) time.Duration {
	return min(minRetryDelay<<min(failureCount, 20), maxDelay)
}

// observeHostHead takes the answer to stepHead, and chooses the cheapest way to reach it.
func (m *repoMachine) observeHostHead(ticket repairTicket, answer hostHead, now time.Time) {
	if !m.isCurrent(ticket) {
		return
	}
	isActivating := m.head.State == AwaitingHost && (answer.notFound || answer.status == StatusDeactivated && !ticket.isActivated && !answer.hasArrived)
	if isActivating && m.repair.activationDeadline.IsZero() {
		m.repair.activationDeadline = now.Add(minActivationTime)
	}
	if isActivating && (m.repair.attempts < maxActivationAttempts || now.Before(m.repair.activationDeadline)) {
		m.failStep(ticket, now)
		return
	}
	// Neither the erased revision nor a lower one can be shown, and the account is not deleted either.
	if m.isErasedAhead = answer.commit != nil && !m.head.Commit.Defined() && m.head.State != AwaitingHost && answer.commit.rev < m.head.Rev; m.isErasedAhead {
		m.repair.required = true
		m.failStep(ticket, now)
		return
	}
	m.repair.inFlight, m.repair.retryAt, m.repair.isStatusDisputed = stepNone, time.Time{}, false
	m.repair.isStatusSuspected = m.repair.isStatusSuspected && m.repair.checkRequested
	if answer.status != StatusActive {
		m.observeInactiveHead(ticket, answer, now)
	}
	// The host knew every commit that arrived before the request, so those above its head are orphans.
	m.dropHeld(func(commit *provenCommit) bool {
		return commit.generation < ticket.generation && (answer.commit == nil || commit.rev > answer.commit.rev)
	})
	if answer.status == StatusActive {
		if m.lastImport = nil; answer.lastImport.NextRev != 0 && (m.head.State == AwaitingHost || m.head.Rev == 0) {
			m.lastImport = new(answer.lastImport)
		}
		if m.storesRecords && len(answer.lostRevs) > 0 {
			m.lostRevs = answer.lostRevs
		}
		m.observeActiveHead(ticket, answer.commit, now)
	}
	m.settle(now)
}

func (m *repoMachine) observeInactiveHead(ticket repairTicket, answer hostHead, now time.Time) {
	m.repair.attempts, m.statusRev = 0, max(answer.rev, ticket.head.Rev)
	for _, commit := range m.held {
		if commit.generation < ticket.generation && (commit.fromHost || !m.identity.KeyReused) {
			m.statusRev = max(m.statusRev, commit.rev)
		}
	}
	if m.head.Rev > m.statusRev { // A commit overtook the answer, and may follow a reactivation.
		m.repair.isStatusDisputed = true
		m.requestCheck(now, true)
		return
	}
	// A deletion is stored even for an unknown account, whose commits may still be in transit.
	if !m.head.Exists() && (answer.notFound || getHostURL(&m.identity) == "") {
		return
	}
	next := m.head
	next.Status = answer.status
	isErased := !answer.notFound || answer.isStandard && next.State != AwaitingHost
	if answer.status == StatusDeleted && isErased && next.Commit.Defined() {
		if m.storesRecords {
			m.repair.fetchStep, m.repair.required = stepPurge, true
		} else {
			next.Commit, next.Data = cid.CID{}, cid.CID{}
		}
	}
	m.emit(transition{}, next)
	m.drainHeld()
}

func (m *repoMachine) observeActiveHead(ticket repairTicket, target *signedCommit, now time.Time) {
	repair := &m.repair
	// A relay's subscribers may have erased an account that it announced as deleted. Only a #sync makes them fetch it again.
	hasReturned := !m.storesRecords && m.head.Status == StatusDeleted && m.head.Rev != 0
	if hasReturned && (target.rev > m.head.Rev || target.cid == m.head.Commit || m.head.State == AwaitingHost) {
		repair.target = target
		m.advance(transition{cause: causeAdoption, block: target.block}, target)
		return
	}
	if m.head.State != AwaitingHost {
		if m.head.Commit.Defined() {
			next, step := m.head, transition{}
			if next.Status = StatusActive; m.storesRecords && target.cid == next.Commit {
				step.block = target.block
			}
			m.emit(step, next)
		}
		if target.rev < ticket.head.Rev {
			// Revisions never decrease within an epoch. The host's next commit ends the divergence.
			m.findings = append(m.findings, finding{reason: reasonRollback, block: target.block, storedCommit: ticket.head.Commit,
				detail: fmt.Sprintf("the host's head has rev=%s, below the stored rev=%s", target.rev, ticket.head.Rev)})
		}
		if isDuplicate(&m.head, target.rev, target.cid) {
			repair.attempts = 0
			return
		}
		if target.rev == m.head.Rev && m.head.Commit.Defined() {
			m.reportEquivocation(target)
		}
	}
	repair.target, repair.fetchStep = target, stepCommits
	for _, commit := range m.held {
		commit.fromHost = commit.fromHost || commit.cid == target.cid
	}
	m.drainHeld()
	switch {
	case repair.target == nil:
	case target.cid == m.head.Commit || m.storesRecords && target.data == m.head.Data:
		m.advance(transition{cause: causeAdoption, block: target.block}, target)
	case target.rev <= m.head.Rev || m.storesRecords && !m.head.Commit.Defined():
		m.escalate()
	case repair.required || !m.head.Commit.Defined():
	default: // Only a hint revealed the commits. The caller waits further while they are in transit.
		repair.retryAt = now.Add(reorderTimeout)
	}
}

// needsEpochStart reports whether a relay lacks the first commit of a new epoch in which the records have changed.
// resumeAtEqualRoot needs that commit, and getCommits cannot supply it across a gap or a commit of a former key.
func (m *repoMachine) needsEpochStart() bool {
	isEnteringEpoch := !m.storesRecords && m.head.State == AwaitingHost && m.head.Commit.Defined()
	return isEnteringEpoch && len(m.held) == 0 && m.repair.target != nil && m.repair.target.data != m.head.Data
}

// resumeAtEqualRoot bridges a gap in which the records did not change, as after rotations of the key. A
// relay then republishes the held commits behind it, instead of one #sync for all of them.
func (m *repoMachine) resumeAtEqualRoot() {
	for m.repair.target != nil && !m.storesRecords {
		index := slices.IndexFunc(m.held, func(commit *provenCommit) bool {
			return commit.fromHost && commit.data == m.head.Data && commit.rev < m.repair.target.rev
		})
		if index < 0 {
			return
		}
		m.advance(transition{cause: causeAdoption, block: m.held[index].block}, &m.held[index].signedCommit)
		m.drainHeld()
	}
}

// escalate gives up on the missing commits.
func (m *repoMachine) escalate() {
	if target := m.repair.target; m.storesRecords && target.data != m.head.Data {
		m.repair.fetchStep = stepSnapshot
	} else {
		m.advance(transition{cause: causeAdoption, block: target.block}, target)
	}
}

// observeFetchedCommits takes the answer to stepCommits, oldest first. It may be empty.
func (m *repoMachine) observeFetchedCommits(ticket repairTicket, commits []*provenCommit, now time.Time) {
	if !m.isCurrent(ticket) {
		return
	}
	m.repair.inFlight = stepNone
	for _, commit := range commits {
		commit.fromHost = true
		if m.canApply(commit) {
			m.applyCommit(commit)
		} else if commit.rev > m.head.Rev {
			if m.head.State != AwaitingHost && commit.prev.Defined() && commit.since < m.head.Rev {
				m.reportEquivocation(&commit.signedCommit)
			}
			break
		}
	}
	m.drainHeld()
	gapStart := m.head.Commit
	m.resumeAtEqualRoot()
	// If the head has passed the gap, stepCommits is repeated from there.
	if m.repair.target != nil && m.head.Commit == gapStart {
		m.escalate()
	}
	m.settle(now)
}

// lockRecords reports whether the snapshot of ticket is still needed. If so, the records do not
// change until unlockRecords or observeSnapshot.
func (m *repoMachine) lockRecords(ticket repairTicket) bool {
	if !m.isCurrent(ticket) {
		return false
	}
	m.repair.recordsLocked = true
	return true
}

// unlockRecords ends a snapshot step that failed after lockRecords.
func (m *repoMachine) unlockRecords(ticket repairTicket, now time.Time) {
	m.repair.recordsLocked = false
	m.failStep(ticket, now)
	m.settle(now)
}

// observeSnapshot takes a prepared snapshot at commit, which is nil for stepPurge. It returns false
// if the snapshot must be discarded, after which the caller calls unlockRecords.
func (m *repoMachine) observeSnapshot(ticket repairTicket, commit *signedCommit, prepared any, now time.Time) bool {
	isCurrent := m.isCurrent(ticket)
	if isCurrent && commit != nil && commit.rev < ticket.target.rev {
		isCurrent = false
		m.findings = append(m.findings, finding{reason: reasonStaleExport,
			detail: fmt.Sprintf("the export has rev=%s, below the host's head rev=%s", commit.rev, ticket.target.rev)})
	}
	if !isCurrent {
		return false
	}
	m.repair.recordsLocked = false
	if commit == nil {
		next := m.head
		next.Commit, next.Data = cid.CID{}, cid.CID{}
		m.repair.finishTarget()
		m.emit(transition{Change: Change{Snapshot: prepared}, cause: causePurge}, next)
	} else {
		change := Change{Snapshot: prepared, IsDescendant: m.repair.linkedTarget == ticket.target}
		m.repair.target = commit // The export is the host's latest word.
		m.advance(transition{Change: change, cause: causeSnapshot, block: commit.block}, commit)
	}
	m.settle(now)
	return true
}

// settle applies what has become applicable, and ends the repair if nothing is left to do.
func (m *repoMachine) settle(now time.Time) {
	repair := &m.repair
	if len(m.held) > 0 {
		m.drainHeld()
	}
	if repair.expectedRev <= m.head.Rev && m.head.State != AwaitingHost {
		repair.expectedRev, repair.gapDeadline = 0, time.Time{}
	}
	if repair.isActive() || repair.recordsLocked {
		return
	}
	if len(m.held) > 0 {
		m.observeGap(m.held[len(m.held)-1], now)
		return
	}
	repair.required, repair.isStatusSuspected, repair.attempts, repair.retryAt = false, false, 0, time.Time{}
	if m.head.State == Repairing {
		next := m.head
		next.State = Synchronized
		m.emit(transition{}, next)
	}
}

// suspendRepair forgets a repair that has no step in flight, to free its memory. It reports
// whether the repair must be resumed later, with requestCheck.
func (m *repoMachine) suspendRepair() (required bool) {
	required = m.repair.required || m.repair.hasGap() || m.awaitsAccountConfirmation()
	if m.repair.hasGap() {
		m.setRepairing()
	}
	m.dropHeld(func(*provenCommit) bool { return true })
	m.repair = repairState{generation: m.repair.generation + 1}
	return required
}
