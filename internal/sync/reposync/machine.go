package reposync

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	// reorderTimeout is how long a gap may wait for another source before the host is asked.
	reorderTimeout = 300 * time.Millisecond
	// maxHeldCommits bounds one repository's reorder buffer.
	maxHeldCommits = 1024
)

// signedCommit is a commit object whose signature was verified with the key of the current epoch.
type signedCommit struct {
	cid   cid.CID
	rev   ids.TID
	data  cid.CID
	prev  cid.CID // Undefined in the chain of a standard host.
	block []byte
}

// provenCommit is a signedCommit whose operations turn the MST prevData into data. prevData, since
// and ops are unsigned, so they are trusted only once prevData equals the stored root.
type provenCommit struct {
	signedCommit
	prevData  cid.CID // Undefined for a #sync.
	since     ids.TID
	ops       []repo.Op
	frame     []byte // Nil if no field refers to it.
	sizeBytes int    // The memory that it retains.

	fromHost      bool   // The account's current host delivered or confirmed it.
	mayBeOutdated bool   // It must not be the account's first without fromHost.
	generation    uint64 // repairState.generation when the machine received it.

	// The machine only passes these on.
	source *source // Nil if the commit was fetched for a repair.
	isBulk bool
}

// cause says why a transition happened.
type cause uint8

const (
	causeMetadata cause = iota // Only the identity, status or sync state changed.
	causeCommit
	causeAdoption // The host's head was taken without content: the root is unchanged, or no records are stored.
	causeSnapshot
	causePurge
)

// transition is a Change with its cause.
type transition struct {
	Change
	cause  cause
	commit *provenCommit // Set for causeCommit.
	block  []byte        // The signed head, unless commit is set.
}

// Reasons of the findings that the machine reports.
const (
	reasonWrongRoot    = "wrong_previous_root"
	reasonEquivocation = "equivocation"
	reasonRollback     = "host_rollback"
	reasonStaleExport  = "stale_export"
)

// finding is evidence that a source or a host misbehaved.
type finding struct {
	reason string
	detail string
	source *source // The source to blame, if any.
	// block, if set, is a signed commit that conflicts with storedCommit.
	block        []byte
	storedCommit cid.CID
}

// repoMachine decides what happens to one repository. It is deterministic and does no I/O: the
// caller supplies verified inputs and the time, collects transitions and findings, and executes
// the repair steps (see repairState).
//
// The caller must call observeIdentity, with an identity read after the input's barrier, before
// each input, and must have verified the input with that identity's key.
type repoMachine struct {
	did           ids.DID
	storesRecords bool
	head          Head
	identity      identity.Identity

	// held is the reorder buffer: commits that do not extend head yet, sorted by revision.
	held      []*provenCommit
	heldBytes int
	repair    repairState
	// statusRev is a revision that is no later than the host's last report of an inactive status.
	statusRev ids.TID
	// isActivated says that the current host is past the account's arrival, so that "deactivated" is its owner's choice.
	isActivated bool
	// childRev is the revision of a commit of the new epoch whose parent is the head, or zero.
	childRev ids.TID
	// lastImport is the host's report, until the first head of the epoch.
	lastImport *hostapi.Import
	// lostRevs is the host's report, until the next transition.
	lostRevs []hostapi.RevRange
	// isErasedAhead says that the host last served the account below the revision at which it was erased here.
	isErasedAhead bool

	transitions []transition
	findings    []finding
}

// computeIdentityVersion returns a value that changes with every change inside one epoch.
func computeIdentityVersion(id *identity.Identity) uint64 {
	if id.DID.IsPLC() {
		return uint64(id.Seq)
	}
	digest := fnv.New64a()
	digest.Write([]byte(id.Handle))
	return digest.Sum64()
}

// getHostURL returns the host that answers for the account, or "" if it is tombstoned or lacks a
// host or a key.
func getHostURL(id *identity.Identity) string {
	if id.Tombstoned || !id.SigningKey.Defined() {
		return ""
	}
	return id.Host
}

// observeIdentity takes the account's current identity. A new epoch withholds the account and
// discards everything that was verified or requested in the old one.
func (m *repoMachine) observeIdentity(id identity.Identity, now time.Time) {
	if id == m.identity {
		return
	}
	isFirst, endsEpoch := !m.identity.Epoch.Defined(), m.identity.Epoch != id.Epoch
	m.identity = id
	if endsEpoch && !isFirst {
		m.dropHeld(func(*provenCommit) bool { return true })
		m.repair.restart(now)
		m.statusRev = 0
	}
	if !m.head.Exists() {
		m.settle(now)
		return
	}
	next := m.head
	if next.Epoch != id.Epoch {
		m.isActivated = next.Host == NewHostID(getHostURL(&id)) && (next.State != AwaitingHost || m.isActivated)
		next.State, m.childRev = AwaitingHost, 0
	}
	m.emit(transition{}, next)
	if endsEpoch && (next.Epoch != id.Epoch || m.hasUnfinishedRepair()) {
		m.requestCheck(now, true)
	}
	m.settle(now)
}

// hasUnfinishedRepair reports whether the stored head alone shows that a repair must run. An
// inactive account's repair resumes when its status changes.
func (m *repoMachine) hasUnfinishedRepair() bool {
	return m.head.State != Synchronized && m.head.Active()
}

// isDuplicate reports whether a commit that claims rev and commitCID is useless whatever it contains.
func isDuplicate(head *Head, rev ids.TID, commitCID cid.CID) bool {
	return head.State != AwaitingHost && (rev < head.Rev || rev == head.Rev && commitCID == head.Commit)
}

// observeCommit applies commit if it extends the head. Otherwise it is held, if mayHold is set and
// the repository's buffer has room, and a repair starts unless the gap closes in time.
func (m *repoMachine) observeCommit(commit *provenCommit, mayHold bool, now time.Time) {
	if m.head.State != AwaitingHost && commit.rev <= m.head.Rev {
		m.observeUnproven(&commit.signedCommit, now)
		return
	}
	commit.generation = m.repair.generation
	switch {
	case m.canApply(commit):
		if m.storesRecords && commit.data == m.head.Data && commit.prev.Defined() {
			m.requestCheck(now, false) // A restored host signs its head again when it lists lost revisions.
		}
		m.applyCommit(commit)
		m.repair.extendGap(now)
	case m.hasWrongRoot(commit):
		m.reportWrongRoot(commit)
		m.repair.openGap(commit.rev, now.Add(reorderTimeout))
	default:
		if mayHold {
			m.hold(commit)
		}
		m.observeGap(commit, now)
	}
	if !m.head.Active() && commit.rev > m.statusRev {
		m.requestCheck(now, false) // An account that writes has probably been reactivated.
	}
	m.settle(now)
}

// observeGap schedules the repair that a commit which cannot be applied calls for.
func (m *repoMachine) observeGap(commit *provenCommit, now time.Time) {
	needsHost := m.identity.KeyReused && !commit.fromHost || !m.head.Exists() && m.identity.Rotated
	switch {
	case m.head.State == AwaitingHost && m.repair.target == nil:
		m.repair.retryAt = time.Time{} // The commit shows that the new host has become active.
		m.requestCheck(now, true)
	case m.awaitsAccountConfirmation():
		if m.repair.inFlight == stepNone { // Nothing is missing, so this is no gap.
			m.requestCheck(now, false)
		}
	case needsHost:
		m.repair.openGap(commit.rev, now)
	default:
		m.repair.openGap(commit.rev, now.Add(reorderTimeout))
	}
}

// observeSync takes a #sync, which has only signed fields. A relay holds it, for resumeAtEqualRoot.
func (m *repoMachine) observeSync(commit *provenCommit, mayHold bool, now time.Time) {
	if mayHold && commit.fromHost && (m.head.State == AwaitingHost || commit.rev > m.head.Rev) {
		commit.generation = m.repair.generation
		m.hold(commit)
	}
	// A relay's #sync says that it will not deliver the commits, so the repair must not wait for them.
	m.repair.required = m.repair.required || m.storesRecords && commit.rev > m.head.Rev
	m.observeUnproven(&commit.signedCommit, now)
}

// observeUnproven takes a signed commit whose operations cannot be used.
func (m *repoMachine) observeUnproven(commit *signedCommit, now time.Time) {
	switch {
	case m.head.State == AwaitingHost:
		if commit.prev.Defined() && commit.prev == m.head.Commit && !m.identity.KeyReused {
			m.childRev = commit.rev // A host announces its first commit after a move only by a #sync.
		}
		m.requestCheck(now, true)
	case commit.rev > m.head.Rev:
		m.repair.openGap(commit.rev, now.Add(reorderTimeout))
	case commit.rev == m.head.Rev && commit.cid != m.head.Commit && m.head.Commit.Defined():
		m.reportEquivocation(commit)
		m.requestCheck(now, false)
	}
	m.settle(now)
}

// canApply reports whether commit is the next state of the repository.
func (m *repoMachine) canApply(commit *provenCommit) bool {
	head := &m.head
	switch {
	case m.repair.recordsLocked || !commit.prevData.Defined():
		return false
	case m.identity.KeyReused && !commit.fromHost:
		return false // A former host has the same key.
	case head.State == AwaitingHost && (!commit.fromHost || m.repair.target == nil):
		return false
	case head.State != AwaitingHost && commit.rev <= head.Rev:
		return false
	case !m.isStatusKnown(commit):
		return false
	case !head.Commit.Defined():
		return m.canStartWith(commit)
	case commit.prevData != head.Data:
		return false
	case commit.prev.Defined():
		return commit.prev == head.Commit
	default:
		// Equal roots can hide a create and its delete, so an unsigned chain also needs since to
		// match, unless the host itself names this commit as its head.
		return commit.since == head.Rev || m.repair.target != nil && m.repair.target.cid == commit.cid
	}
}

// isStatusKnown reports whether the status that would be stored with commit is at least as recent as
// commit. One that follows an inactive status suggests a reactivation, which only the host can confirm.
func (m *repoMachine) isStatusKnown(commit *provenCommit) bool {
	if m.head.Active() || m.repair.target != nil {
		return !m.repair.isStatusDisputed
	}
	// A relay does not redistribute the content of an inactive account.
	return m.storesRecords && m.head.Status != StatusDeleted && commit.rev <= m.statusRev
}

// canStartWith reports whether commit can be the first that is stored. Anyone can name any host in the directory, so a
// relay's copy also needs that host to have reported the account.
func (m *repoMachine) canStartWith(commit *provenCommit) bool {
	if !m.storesRecords {
		return commit.fromHost
	}
	return m.isInitialCommit(commit) && (commit.fromHost || m.head.Exists() || m.repair.target != nil)
}

// isInitialCommit reports whether commit starts the history of the current epoch's repository.
func (m *repoMachine) isInitialCommit(commit *provenCommit) bool {
	return commit.prevData == mst.EmptyRoot && (commit.fromHost || !m.identity.Rotated && !commit.mayBeOutdated)
}

// awaitsAccountConfirmation reports whether the held commits of a new account lack only its host's report that it exists.
func (m *repoMachine) awaitsAccountConfirmation() bool {
	return m.storesRecords && !m.head.Exists() && m.repair.target == nil && len(m.held) > 0 && m.isInitialCommit(m.held[0])
}

// hasWrongRoot reports whether commit follows the head by its signed chain, while its operations
// start from another tree. Then somebody altered them.
func (m *repoMachine) hasWrongRoot(commit *provenCommit) bool {
	return commit.prevData.Defined() && commit.prev.Defined() && commit.prev == m.head.Commit && commit.prevData != m.head.Data
}

func (m *repoMachine) applyCommit(commit *provenCommit) {
	applied := transition{cause: causeCommit, commit: commit}
	if m.storesRecords {
		applied.Ops = commit.ops
	}
	m.advance(applied, &commit.signedCommit)
}

// advance makes commit the head. If a target is set, the host has reported the account as active.
func (m *repoMachine) advance(step transition, commit *signedCommit) {
	next, target := m.head, m.repair.target
	if commit.prev.Defined() && commit.prev == next.Commit {
		m.childRev = commit.rev
	}
	step.ChildRev, m.childRev = m.childRev, 0
	step.LastImport, m.lastImport = m.lastImport, nil
	step.IsDescendant = step.IsDescendant || step.ChildRev != 0
	next.Rev, next.Commit, next.Data = commit.rev, commit.cid, commit.data
	if target != nil {
		next.Status = StatusActive
	}
	if next.State == AwaitingHost {
		next.State = Repairing
	}
	if target != nil && (commit.cid == target.cid || commit.rev > target.rev) {
		m.repair.finishTarget()
	}
	if m.repair.target == nil && m.repair.expectedRev <= next.Rev {
		next.State = Synchronized
	}
	m.emit(step, next)
}

// emit records the transition to next, completed with the current identity, unless nothing changes.
func (m *repoMachine) emit(step transition, next Head) {
	version := computeIdentityVersion(&m.identity)
	if next.Epoch != m.identity.Epoch || next.IdentityVersion != version {
		next.Epoch, next.IdentityVersion, next.Host = m.identity.Epoch, version, NewHostID(getHostURL(&m.identity))
		step.Identity = new(m.identity)
	}
	if step.LostRevs, m.lostRevs = m.lostRevs, nil; next == m.head && step.Snapshot == nil && !step.NeedsHandleCheck && step.LostRevs == nil {
		return
	}
	step.DID, step.Previous, step.Head = m.did, m.head, next
	m.head = next
	m.transitions = append(m.transitions, step)
}

// hold adds commit to the reorder buffer. Copies that differ in their unsigned fields are all
// kept, so that an altered copy cannot displace the valid one.
func (m *repoMachine) hold(commit *provenCommit) {
	index, _ := slices.BinarySearchFunc(m.held, commit.rev, func(held *provenCommit, rev ids.TID) int {
		return cmp.Compare(held.rev, rev)
	})
	for ; index < len(m.held) && m.held[index].rev == commit.rev; index++ {
		held := m.held[index]
		if held.cid == commit.cid && held.prevData == commit.prevData && held.since == commit.since {
			held.fromHost = held.fromHost || commit.fromHost
			return
		}
	}
	if len(m.held) < maxHeldCommits {
		m.held = slices.Insert(m.held, index, commit)
		m.heldBytes += commit.sizeBytes
	}
}

// drainHeld applies the held commits that have become applicable, and drops the obsolete ones.
func (m *repoMachine) drainHeld() {
	m.confirmHeld()
	m.dropHeld(func(commit *provenCommit) bool {
		switch {
		case m.canApply(commit):
			m.applyCommit(commit)
		case m.hasWrongRoot(commit):
			m.reportWrongRoot(commit)
		case m.head.State == AwaitingHost || commit.rev > m.head.Rev:
			return false
		case commit.rev == m.head.Rev && commit.cid != m.head.Commit && m.head.Commit.Defined():
			m.reportEquivocation(&commit.signedCommit)
		}
		return true
	})
}

// dropHeld removes the held commits that shouldDrop selects, visiting them in revision order.
func (m *repoMachine) dropHeld(shouldDrop func(*provenCommit) bool) {
	kept := m.held[:0]
	for _, commit := range m.held {
		if shouldDrop(commit) {
			m.heldBytes -= commit.sizeBytes
		} else {
			kept = append(kept, commit)
		}
	}
	clear(m.held[len(kept):])
	m.held = kept
}

func (m *repoMachine) reportWrongRoot(commit *provenCommit) {
	m.findings = append(m.findings, finding{
		reason: reasonWrongRoot, source: commit.source,
		detail: fmt.Sprintf("the operations of rev=%s start from root %s, expected %s", commit.rev, commit.prevData, m.head.Data),
	})
}

func (m *repoMachine) reportEquivocation(commit *signedCommit) {
	m.findings = append(m.findings, finding{
		reason: reasonEquivocation, block: commit.block, storedCommit: m.head.Commit,
		detail: fmt.Sprintf("signed commit %s at rev=%s (prev=%s) conflicts with the stored commit %s at rev=%s",
			commit.cid, commit.rev, commit.prev, m.head.Commit, m.head.Rev),
	})
}
