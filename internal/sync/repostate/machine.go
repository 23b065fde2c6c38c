package repostate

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
	// ReorderTimeout is how long a gap may wait for another source before the host is asked.
	ReorderTimeout = 300 * time.Millisecond
	// maxBufferedCommits bounds one repository's reorder buffer.
	maxBufferedCommits = 1024
	// maxBufferedDuringSnapshot replaces that while an export is in flight. The commits that it lacks would otherwise
	// need another export, without end if the account keeps writing. The caller bounds their memory.
	maxBufferedDuringSnapshot = 1 << 20
)

// SignedCommit is a commit object whose signature was verified with the key of the current epoch.
type SignedCommit struct {
	CID   cid.CID
	Rev   ids.TID
	Data  cid.CID
	Prev  cid.CID // Undefined in the chain of a standard host.
	Block []byte
}

// ProvenCommit is a SignedCommit whose operations turn the MST PrevData into Data. PrevData, Since
// and Ops are unsigned, so they are trusted only once PrevData equals the stored root.
type ProvenCommit struct {
	SignedCommit
	PrevData cid.CID // Undefined for a #sync.
	Since    ids.TID
	Ops      []repo.Op
	// PreparedOps is nil, or what an OpsPreparer has made of Ops.
	PreparedOps any
	Frame       []byte // Nil if no field refers to it.
	SizeBytes   int    // The memory that it retains.

	IsFromHost    bool   // The account's current host delivered or confirmed it.
	MayBeOutdated bool   // It must not be the account's first without IsFromHost.
	stepID        uint64 // repairState.stepID when the machine received it.

	// The machine only passes these on.
	Source         any // The stream that delivered it, or nil if it was fetched for a repair.
	IsBulk         bool
	IsProvenByTree bool // Ops were applied to a copy of the whole tree, instead of being inverted.
}

// Cause says why a transition happened.
type cause uint8

const (
	CauseMetadata cause = iota // Only the identity, status or sync state changed.
	CauseCommit
	CauseFastForward // The host's head was taken without content: the root is unchanged, or no records are stored.
	CauseSnapshot
	CausePurge
)

// Transition is a Change with its cause.
type Transition struct {
	Change
	Cause  cause
	Commit *ProvenCommit // Set for CauseCommit.
	Block  []byte        // The signed head, unless commit is set.
}

// Reasons of the findings that the machine reports.
const (
	reasonWrongRoot    = "wrong_previous_root"
	reasonEquivocation = "equivocation"
	ReasonRollback     = "host_rollback"
	ReasonStaleExport  = "stale_export"
)

// Finding is evidence that a source or a host misbehaved.
type Finding struct {
	Reason string
	Detail string
	Source any // The ProvenCommit.source to penalize, if any.
	// Block, if set, is a signed commit that conflicts with StoredCommit.
	Block        []byte
	StoredCommit cid.CID
}

// Machine decides what happens to one repository. It is deterministic and does no I/O: the
// caller supplies verified inputs and the time, collects transitions and findings, and executes
// the repair steps (see repairState).
//
// The caller must call ObserveIdentity, with an identity read after the input's barrier, before
// each input, and must have verified the input with that identity's key.
type Machine struct {
	DID           ids.DID
	storesRecords bool
	Head          Head
	Identity      identity.Identity

	// buffered is the reorder buffer: commits that do not extend head yet, sorted by revision.
	buffered      []*ProvenCommit
	bufferedBytes int
	repair        repairState
	// statusRev is a revision that is no later than the host's last report of an inactive status.
	statusRev ids.TID
	// isActivated says that the current host is past the account's arrival, so that "deactivated" is its owner's choice.
	isActivated bool
	// childRev is the revision of a commit of the new epoch whose parent is the head, or zero.
	childRev ids.TID
	// LastImport is the host's report, until the first head of the epoch.
	lastImport *hostapi.Import
	// LostRevs is the host's report, until the next transition without a target.
	lostRevs []hostapi.RevRange
	// isErasedAhead says that the host last served the account below the revision at which it was erased here.
	isErasedAhead bool
	// repeatsStatus is set by RepeatStatus, until a transition has checkedStatus, the host's answer since then.
	repeatsStatus bool
	checkedStatus *AccountStatus

	Transitions []Transition
	Findings    []Finding
	// Skipped has the buffered commits of a relay that a signed link of the host has passed over.
	Skipped []*ProvenCommit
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

// ObserveIdentity takes the account's current identity. A new epoch withholds the account and
// discards everything that was verified or requested in the old one.
func (m *Machine) ObserveIdentity(id identity.Identity, now time.Time) {
	if id == m.Identity {
		return
	}
	isFirst, endsEpoch := !m.Identity.Epoch.Defined(), m.Identity.Epoch != id.Epoch
	m.Identity = id
	if endsEpoch && !isFirst {
		m.dropBuffered(func(*ProvenCommit) bool { return true })
		m.repair.restart(now)
		m.statusRev = 0
	}
	if !m.Head.Exists() {
		m.Settle(now)
		return
	}
	next := m.Head
	if next.Epoch != id.Epoch {
		m.isActivated = next.Host == NewHostID(getHostURL(&id)) && (next.State != AwaitingHost || m.isActivated)
		next.State, m.childRev = AwaitingHost, 0
	}
	m.emit(Transition{}, next)
	if endsEpoch && (next.Epoch != id.Epoch || m.HasUnfinishedRepair()) {
		m.RequestCheck(now, true)
	}
	m.Settle(now)
}

// HasUnfinishedRepair reports whether the stored head alone shows that a repair must run. An
// inactive account's repair resumes when its status changes.
func (m *Machine) HasUnfinishedRepair() bool {
	return m.Head.State != Synchronized && m.Head.Active()
}

// IsDuplicate reports whether a commit that claims rev and commitCID is useless whatever it contains.
func IsDuplicate(head *Head, rev ids.TID, commitCID cid.CID) bool {
	return head.State != AwaitingHost && (rev < head.Rev || rev == head.Rev && commitCID == head.Commit)
}

// ObserveCommit applies commit if it extends the head. Otherwise it is buffered, if mayBuffer is set and
// the repository's buffer has room, and a repair starts unless the gap closes in time.
func (m *Machine) ObserveCommit(commit *ProvenCommit, mayBuffer bool, now time.Time) {
	if m.Head.State != AwaitingHost && commit.Rev <= m.Head.Rev {
		m.ObserveUnproven(&commit.SignedCommit, now)
		return
	}
	commit.stepID = m.repair.stepID
	m.checkForLostRevs(&commit.SignedCommit, commit.Data == commit.PrevData, now)
	switch {
	case m.canApply(commit):
		m.applyCommit(commit)
		m.repair.extendGap(now)
	case m.hasWrongRoot(commit):
		m.reportWrongRoot(commit)
		m.repair.openGap(commit.Rev, now.Add(ReorderTimeout))
	default:
		if mayBuffer {
			m.bufferCommit(commit)
		}
		m.observeGap(commit, now)
	}
	if !m.Head.Active() && commit.Rev > m.statusRev {
		m.RequestCheck(now, false) // An account that writes has probably been reactivated.
	}
	m.Settle(now)
}

// checkForLostRevs asks the host again if commit may be, or may follow, the empty commit with which a restored host
// announces that it lists lost revisions. The answer that set the target has the list up to that revision.
func (m *Machine) checkForLostRevs(commit *SignedCommit, mayAnnounce bool, now time.Time) {
	if mayAnnounce && m.storesRecords && commit.Prev.Defined() && (m.repair.target == nil || commit.Rev > m.repair.target.Rev) {
		m.RequestCheck(now, false)
	}
}

// observeGap schedules the repair that a commit which cannot be applied calls for.
func (m *Machine) observeGap(commit *ProvenCommit, now time.Time) {
	needsHost := m.Identity.KeyReused && !commit.IsFromHost || !m.Head.Exists() && m.Identity.Rotated
	switch {
	case m.Head.State == AwaitingHost && m.repair.target == nil:
		m.repair.retryAt = time.Time{} // The commit shows that the new host has become active.
		m.RequestCheck(now, true)
	case m.AwaitsAccountConfirmation():
		if m.repair.inFlight == StepNone { // Nothing is missing, so this is no gap.
			m.RequestCheck(now, false)
		}
	case needsHost:
		m.repair.openGap(commit.Rev, now)
	default:
		m.repair.openGap(commit.Rev, now.Add(ReorderTimeout))
	}
}

// ObserveSync takes a #sync, which has only signed fields. A relay holds it, for resumeAtEqualRoot.
func (m *Machine) ObserveSync(commit *ProvenCommit, mayBuffer bool, now time.Time) {
	if mayBuffer && commit.IsFromHost && (m.Head.State == AwaitingHost || commit.Rev > m.Head.Rev) {
		commit.stepID = m.repair.stepID
		m.bufferCommit(commit)
	}
	// A relay's #sync says that it will not deliver the commits, so the repair must not wait for them.
	m.repair.isRequired = m.repair.isRequired || m.storesRecords && commit.Rev > m.Head.Rev
	m.ObserveUnproven(&commit.SignedCommit, now)
}

// ObserveUnproven takes a signed commit whose operations cannot be used.
func (m *Machine) ObserveUnproven(commit *SignedCommit, now time.Time) {
	switch {
	case m.Head.State == AwaitingHost:
		if commit.Prev.Defined() && commit.Prev == m.Head.Commit && !m.Identity.KeyReused {
			m.childRev = commit.Rev // A host announces its first commit after a move only by a #sync.
		}
		m.RequestCheck(now, true)
	case commit.Rev > m.Head.Rev:
		m.repair.openGap(commit.Rev, now.Add(ReorderTimeout))
	case commit.Rev == m.Head.Rev && commit.CID != m.Head.Commit && m.Head.Commit.Defined():
		m.reportEquivocation(commit)
		m.RequestCheck(now, false)
	}
	m.Settle(now)
}

// canApply reports whether commit is the next state of the repository.
func (m *Machine) canApply(commit *ProvenCommit) bool {
	head := &m.Head
	switch {
	case m.repair.recordsLocked || !commit.PrevData.Defined():
		return false
	case m.Identity.KeyReused && !commit.IsFromHost:
		return false // A previous host has the same key.
	case head.State == AwaitingHost && (!commit.IsFromHost || m.repair.target == nil):
		return false
	case head.State != AwaitingHost && commit.Rev <= head.Rev:
		return false
	case !m.isStatusKnown(commit):
		return false
	case !head.Commit.Defined():
		return m.canStartWith(commit)
	case commit.PrevData != head.Data:
		return false
	case commit.Prev.Defined():
		return commit.Prev == head.Commit
	default:
		// Equal roots can hide a create and its delete, so an unsigned chain also needs since to
		// match, unless the host itself names this commit as its head.
		return commit.Since == head.Rev || m.repair.target != nil && m.repair.target.CID == commit.CID
	}
}

// isStatusKnown reports whether the status that would be stored with commit is at least as recent as
// commit. One that follows an inactive status suggests a reactivation, which only the host can confirm.
func (m *Machine) isStatusKnown(commit *ProvenCommit) bool {
	if m.Head.Active() || m.repair.target != nil {
		return !m.repair.isStatusDisputed
	}
	// A relay does not redistribute the content of an inactive account.
	return m.storesRecords && m.Head.Status != StatusDeleted && commit.Rev <= m.statusRev
}

// canStartWith reports whether commit can be the first that is stored. Anyone can name any host in the directory, so a
// relay's copy also needs that host to have reported the account.
func (m *Machine) canStartWith(commit *ProvenCommit) bool {
	if !m.storesRecords {
		return commit.IsFromHost
	}
	return m.isInitialCommit(commit) && (commit.IsFromHost || m.Head.Exists() || m.repair.target != nil)
}

// isInitialCommit reports whether commit starts the history of the current epoch's repository.
func (m *Machine) isInitialCommit(commit *ProvenCommit) bool {
	return commit.PrevData == mst.EmptyRoot && (commit.IsFromHost || !m.Identity.Rotated && !commit.MayBeOutdated)
}

// AwaitsAccountConfirmation reports whether the buffered commits of a new account lack only its host's report that it exists.
func (m *Machine) AwaitsAccountConfirmation() bool {
	return m.storesRecords && !m.Head.Exists() && m.repair.target == nil && len(m.buffered) > 0 && m.isInitialCommit(m.buffered[0])
}

// hasWrongRoot reports whether commit follows the head by its signed chain, while its operations
// start from another tree. Then somebody altered them.
func (m *Machine) hasWrongRoot(commit *ProvenCommit) bool {
	return commit.PrevData.Defined() && commit.Prev.Defined() && commit.Prev == m.Head.Commit && commit.PrevData != m.Head.Data
}

func (m *Machine) applyCommit(commit *ProvenCommit) {
	applied := Transition{Cause: CauseCommit, Commit: commit}
	if m.storesRecords {
		applied.Ops, applied.PreparedOps = commit.Ops, commit.PreparedOps
	}
	m.advance(applied, &commit.SignedCommit)
}

// advance makes commit the head. If a target is set, the host has reported the account as active.
func (m *Machine) advance(step Transition, commit *SignedCommit) {
	next, target := m.Head, m.repair.target
	if commit.Prev.Defined() && commit.Prev == next.Commit {
		m.childRev = commit.Rev
		m.collectSkipped(commit.Rev)
	}
	step.ChildRev, m.childRev = m.childRev, 0
	step.LastImport, m.lastImport = m.lastImport, nil
	step.IsDescendant = step.IsDescendant || step.ChildRev != 0
	next.Rev, next.Commit, next.Data = commit.Rev, commit.CID, commit.Data
	if target != nil {
		next.Status = StatusActive
	}
	if next.State == AwaitingHost {
		next.State = Repairing
	}
	if target != nil && (commit.CID == target.CID || commit.Rev > target.Rev) {
		m.repair.finishTarget()
	}
	if m.repair.target == nil && m.repair.expectedRev <= next.Rev {
		next.State = Synchronized
	}
	m.emit(step, next)
}

// collectSkipped takes the revision of the head's child. During dropBuffered, it can see a commit twice.
func (m *Machine) collectSkipped(childRev ids.TID) {
	for index := 0; !m.storesRecords && index < len(m.buffered) && m.buffered[index].Rev < childRev; index++ {
		if commit := m.buffered[index]; commit.Rev > m.Head.Rev && !slices.Contains(m.Skipped, commit) {
			m.Skipped = append(m.Skipped, commit)
		}
	}
}

// emit records the transition to next, completed with the current identity, unless nothing changes.
func (m *Machine) emit(step Transition, next Head) {
	version := computeIdentityVersion(&m.Identity)
	if next.Epoch != m.Identity.Epoch || next.IdentityVersion != version {
		next.Epoch, next.IdentityVersion, next.Host = m.Identity.Epoch, version, NewHostID(getHostURL(&m.Identity))
		step.Identity = new(m.Identity)
	}
	if step.LostRevs = m.lostRevs; m.repair.target == nil { // The report also belongs to the head that the host has named with it.
		m.lostRevs = nil
	}
	if m.checkedStatus != nil && *m.checkedStatus == next.Status && next.Exists() {
		step.RepeatsStatus, m.repeatsStatus, m.checkedStatus = true, false, nil
	}
	if next == m.Head && step.Snapshot == nil && !step.NeedsHandleCheck && step.LostRevs == nil && !step.RepeatsStatus {
		return
	}
	step.DID, step.Previous, step.Head = m.DID, m.Head, next
	m.Head = next
	m.Transitions = append(m.Transitions, step)
}

// bufferCommit adds commit to the reorder buffer. Copies that differ in their unsigned fields are all
// kept, so that an altered copy cannot displace the valid one.
func (m *Machine) bufferCommit(commit *ProvenCommit) {
	index, _ := slices.BinarySearchFunc(m.buffered, commit.Rev, func(buffered *ProvenCommit, rev ids.TID) int {
		return cmp.Compare(buffered.Rev, rev)
	})
	for ; index < len(m.buffered) && m.buffered[index].Rev == commit.Rev; index++ {
		buffered := m.buffered[index]
		if buffered.CID == commit.CID && buffered.PrevData == commit.PrevData && buffered.Since == commit.Since {
			buffered.IsFromHost = buffered.IsFromHost || commit.IsFromHost
			return
		}
	}
	if len(m.buffered) < maxBufferedCommits || m.repair.inFlight == StepSnapshot && len(m.buffered) < maxBufferedDuringSnapshot {
		m.buffered = slices.Insert(m.buffered, index, commit)
		m.bufferedBytes, commit.PreparedOps = m.bufferedBytes+commit.SizeBytes, nil // SizeBytes does not include those.
	}
}

// drainBuffered applies the buffered commits that have become applicable, and drops the obsolete ones.
func (m *Machine) drainBuffered() {
	m.confirmBuffered()
	m.dropBuffered(func(commit *ProvenCommit) bool {
		switch {
		case m.canApply(commit):
			m.applyCommit(commit)
		case m.hasWrongRoot(commit):
			m.reportWrongRoot(commit)
		case m.Head.State == AwaitingHost || commit.Rev > m.Head.Rev:
			return false
		case commit.Rev == m.Head.Rev && commit.CID != m.Head.Commit && m.Head.Commit.Defined():
			m.reportEquivocation(&commit.SignedCommit)
		}
		return true
	})
}

// dropBuffered removes the buffered commits that shouldDrop selects, visiting them in revision order.
func (m *Machine) dropBuffered(shouldDrop func(*ProvenCommit) bool) {
	kept := m.buffered[:0]
	for _, commit := range m.buffered {
		if shouldDrop(commit) {
			m.bufferedBytes -= commit.SizeBytes
		} else {
			kept = append(kept, commit)
		}
	}
	clear(m.buffered[len(kept):])
	m.buffered = kept
}

func (m *Machine) reportWrongRoot(commit *ProvenCommit) {
	m.Findings = append(m.Findings, Finding{
		Reason: reasonWrongRoot, Source: commit.Source,
		Detail: fmt.Sprintf("the operations of rev=%s start from root %s, expected %s", commit.Rev, commit.PrevData, m.Head.Data),
	})
}

func (m *Machine) reportEquivocation(commit *SignedCommit) {
	m.Findings = append(m.Findings, Finding{
		Reason: reasonEquivocation, Block: commit.Block, StoredCommit: m.Head.Commit,
		Detail: fmt.Sprintf("signed commit %s at rev=%s (prev=%s) conflicts with the stored commit %s at rev=%s",
			commit.CID, commit.Rev, commit.Prev, m.Head.Commit, m.Head.Rev),
	})
}
