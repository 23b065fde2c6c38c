package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// Phase is the state of the host's recovery.
type Phase string

// A term whose state may be old moves from any phase but PhaseSuperseded to PhaseRecovering, and then to PhaseServing.
const (
	// PhaseServing accepts requests. A relay or a view that the last recovery did not reach is compared in the background.
	PhaseServing Phase = "serving"
	// PhaseRecovering answers nothing until every configured relay has been compared.
	PhaseRecovering Phase = "recovering"
	// PhaseSuperseded means that a restore has replaced this group. Every read checks for it, so it has a row of its
	// own: see state.Store.IsSuperseded.
	PhaseSuperseded Phase = "superseded"
)

// Cause says why the state may be old, and so what it can lack.
type Cause string

// The causes.
const (
	// CauseReboot is a disk that is probably current, but that nothing proves to be.
	CauseReboot Cause = "reboot"
	// CauseUpgrade is a recovery that 68e91c97 has left unfinished. The relays' seals have what the state lacks besides commits.
	CauseUpgrade Cause = "upgrade"
	// CauseArchive lacks only the last commits, and the last sign-ins and refreshes.
	CauseArchive Cause = "archive"
	// CauseOldDisk is CauseReboot after proof that the disk is old. It can lack any change.
	CauseOldDisk Cause = "oldDisk"
	// CauseBackup can lack any change.
	CauseBackup Cause = "backup"
)

// causes are in ascending order of what the state can lack.
var causes = []Cause{"", CauseReboot, CauseUpgrade, CauseArchive, CauseOldDisk, CauseBackup}

func (c Cause) isAtLeast(other Cause) bool {
	return slices.Index(causes, c) >= slices.Index(causes, other)
}

// isKnownOld reports whether the state is old whatever a relay claims.
func (c Cause) isKnownOld() bool { return c.isAtLeast(CauseUpgrade) }

// lacksPrivateState reports whether a stored credential or status may have been replaced.
func (c Cause) lacksPrivateState() bool { return c.isAtLeast(CauseOldDisk) }

// record is the stored state of the last recovery. Its methods are the transitions, and do no I/O.
type record struct {
	Phase Phase `json:"phase"`
	// Cause is empty if the host has never recovered.
	Cause Cause `json:"cause,omitempty"`
	// StartedAt separates the revisions of a lost history from those that the host has issued since.
	StartedAt time.Time `json:"startedAt,omitzero"`
	// EarlierStarts holds StartedAt of the earlier recoveries that have not reached every peer, in ascending order.
	EarlierStarts []time.Time `json:"earlierStarts,omitempty"`
	// LostBefore is StartedAt of the last earlier recovery whose state was old. A commit before it proves nothing new.
	LostBefore time.Time `json:"lostBefore,omitzero"`
	// LastSeq is the last seq that the state had before the recovery.
	LastSeq int64 `json:"lastSeq,omitempty"`
	// IsRestore raises the incarnation. IsPointInTime gives up the commits after the state on purpose.
	IsRestore     bool `json:"isRestore,omitempty"`
	IsPointInTime bool `json:"isPointInTime,omitempty"`
	// GivenUpBefore is StartedAt of the last earlier recovery with IsPointInTime.
	GivenUpBefore time.Time `json:"givenUpBefore,omitzero"`
	// MergesSeals is set if the state is that of an earlier release.
	MergesSeals bool `json:"mergesSeals,omitempty"`
	// IsArchived is set with CauseReboot if the archive shows that the state can lack only what CauseArchive can.
	IsArchived bool `json:"isArchived,omitempty"`
	// WaitsForArchive is set if the last term acknowledged only archived commits. HasAcknowledged is its value before the
	// recovery, unless an earlier one without it has left a peer uncompared.
	WaitsForArchive bool `json:"waitsForArchive,omitempty"`
	HasAcknowledged bool `json:"hasAcknowledged,omitempty"`
	// WaitingTermID is the term that has stored WaitsForArchive. A leader of 2ed7ce04 changes neither.
	WaitingTermID int64 `json:"waitingTermId,omitempty"`
	// SkippedSeq is termStart.skipped.After of the last term.
	SkippedSeq int64 `json:"skippedSeq,omitempty"`
	// RevokedCause is the Cause for which sessions and credentials have been revoked.
	RevokedCause Cause `json:"revokedCause,omitempty"`
	// Unreturned holds the seqs of a lost history that no relay has accounted for.
	Unreturned seqRange `json:"unreturned,omitzero"`
	// ClaimedRevs holds the revisions that consumers have reported above their accounts' heads, until the host has signed above them.
	ClaimedRevs map[ids.DID]ids.TID `json:"claimedRevs,omitempty"`

	// RelayURLs is the last configuration. FormerRelayURLs were in it before the recovery, and may have commits too.
	RelayURLs       []string `json:"relays,omitempty"`
	FormerRelayURLs []string `json:"formerRelays,omitempty"`
	// ComparedURLs are the relays and views that have been compared since StartedAt.
	ComparedURLs []string `json:"compared,omitempty"`

	// isAbsent marks the state of an earlier release, or an empty one.
	isAbsent bool
}

// termStart is what a new leader knows about its state.
type termStart struct {
	now         time.Time
	lastSeq     int64
	continuity  replication.Continuity
	restoration replication.Restoration
	// skipped holds the seqs that the last start after a power loss has skipped.
	skipped seqRange
	// isMergePending is the result of seals.IsMergePending.
	isMergePending bool
	lastTermID     int64
}

func (t termStart) getCause() Cause {
	switch {
	case t.continuity == replication.StateRestored && t.restoration.IsFromArchive:
		return CauseArchive
	case t.continuity == replication.StateRestored:
		return CauseBackup
	case t.isMergePending:
		return CauseUpgrade
	case t.continuity == replication.StateUnverified:
		return CauseReboot
	}
	return ""
}

// beginTerm returns r in PhaseRecovering if the state may be old, or if an earlier leader has not finished a recovery.
func (r record) beginTerm(start termStart) record {
	cause, mergesSeals := start.getCause(), r.isAbsent || start.isMergePending
	r.WaitsForArchive = r.WaitsForArchive && r.WaitingTermID == start.lastTermID
	// Until every head is signed again, a commit that a point-in-time restore has given up still extends its head.
	hasSkipped := start.skipped.After != r.SkippedSeq && !(r.IsPointInTime && r.Unreturned.IsSeen)
	r.SkippedSeq = start.skipped.After
	switch {
	case r.Phase != PhaseRecovering && cause == "":
		if r.Phase = PhaseServing; hasSkipped && start.skipped.Before > 0 { // A silent relay or the view may have later commits.
			r = r.beginComparison(start.now, start.skipped.After)
			r.IsArchived, r.Unreturned.Before = true, start.skipped.Before
		}
		return r
	case r.Phase != PhaseRecovering:
		r = r.beginComparison(start.now, start.lastSeq)
	case start.continuity == replication.StateRestored: // Its clock or its seqs may be ahead of the earlier attempt's.
		r = r.keepPointInTime()
		r.StartedAt = start.now
	}
	if r.Phase = PhaseRecovering; !r.Cause.isAtLeast(cause) {
		r.Cause = cause
	}
	if r.MergesSeals = r.MergesSeals || mergesSeals; start.continuity == replication.StateRestored {
		r.IsRestore, r.IsPointInTime = true, start.restoration.IsPointInTime
	}
	return r
}

// beginComparison forgets the last recovery, except for what that has yet to do.
func (r record) beginComparison(now time.Time, lastSeq int64) record {
	next := record{
		Phase: r.Phase, Cause: CauseReboot, StartedAt: now, LastSeq: lastSeq, SkippedSeq: r.SkippedSeq, RelayURLs: r.RelayURLs, ClaimedRevs: r.ClaimedRevs,
		GivenUpBefore:   r.keepPointInTime().GivenUpBefore,
		FormerRelayURLs: joinURLs(r.listUncompared(r.FormerRelayURLs), r.RelayURLs),
		Unreturned:      seqRange{After: lastSeq, IsSeen: r.Unreturned.IsSeen || r.Unreturned.contains(r.Unreturned.Cursor)},
	}
	if next.LostBefore = r.LostBefore; r.Cause.isKnownOld() || r.isAbsent {
		next.LostBefore = r.StartedAt
	}
	if r.needsRevocation() {
		next.Cause = r.Cause
	}
	if len(r.listUncompared(next.FormerRelayURLs)) > 0 {
		starts := slices.Concat(r.EarlierStarts, []time.Time{r.StartedAt})
		next.EarlierStarts = starts[max(0, len(starts)-maxEarlierStarts):]
	}
	next.WaitsForArchive, next.HasAcknowledged = r.WaitsForArchive, r.WaitsForArchive && (len(next.EarlierStarts) == 0 || r.HasAcknowledged)
	return next
}

// maxEarlierStarts bounds the record of a host that reboots again and again while a relay is gone.
const maxEarlierStarts = 64

// getLastLostRev returns the highest revision that precedes the recovery.
func (r record) getLastLostRev() ids.TID { return ids.NewTID(r.StartedAt, 0) - 1 }

// getRestoreStart returns the first revision after the last start at which the state may have been old, or 0 if there has
// been none. A reboot counts, because nothing shows the loss of a commit that only its client has seen.
func (r record) getRestoreStart() ids.TID {
	startedAt := r.LostBefore
	if r.Cause != "" {
		startedAt = r.StartedAt
	}
	if startedAt.IsZero() {
		return 0
	}
	return ids.NewTID(startedAt, 0)
}

// findStartAfter returns the first revision of the history that may have skipped rev.
func (r record) findStartAfter(rev ids.TID) ids.TID {
	for _, startedAt := range r.EarlierStarts {
		if start := ids.NewTID(startedAt, 0); start > rev {
			return start
		}
	}
	return ids.NewTID(r.StartedAt, 0)
}

// noteProof takes something that only this host can have signed, and that the state lacks.
func (r record) noteProof() record {
	if r.Cause == CauseReboot && r.IsArchived {
		r.Cause = CauseArchive
	} else if r.Cause == CauseReboot {
		r.Cause = CauseOldDisk
	}
	return r
}

// noteCompared takes a relay or view whose commits have been recovered, and seqs that it has received from the host.
func (r record) noteCompared(serviceURL string, receivedSeqs ...int64) record {
	r.ComparedURLs = joinURLs(r.ComparedURLs, []string{serviceURL})
	for _, seq := range receivedSeqs {
		if r.Unreturned.contains(seq) {
			r.Unreturned.After = seq
		}
	}
	return r
}

func (r record) needsRevocation() bool { return r.Cause.isKnownOld() && r.RevokedCause != r.Cause }

// listUncompared returns those of serviceURLs that may have commits which the state lacks.
func (r record) listUncompared(serviceURLs []string) []string {
	return slices.DeleteFunc(slices.Clone(serviceURLs), func(serviceURL string) bool {
		return r.Cause == "" || r.IsPointInTime || slices.Contains(r.ComparedURLs, serviceURL)
	})
}

func joinURLs(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// seqRange holds the seqs above After and below Before.
type seqRange struct {
	After, Before int64
	// Cursor is the highest one that a consumer has sent. It is evidence of lost commits unless a relay returns them.
	Cursor int64 `json:"PendingCursor,omitempty"`
	// IsSeen is set from that evidence until every head has been signed again.
	IsSeen bool `json:",omitempty"`
}

func (r seqRange) contains(seq int64) bool { return r.After < seq && seq < r.Before }

var (
	recordKey = state.MetadataKey("recovery")
	// legacyUnreturnedKey is where 68e91c97 stored record.Unreturned, whose Before was also the time.
	legacyUnreturnedKey = state.MetadataKey("unreturned seqs")
)

func (s *Service) readRecord() (stored record, err error) {
	row, err := s.Store.ReadRow(recordKey)
	if row != nil || err != nil {
		return stored, cmp.Or(err, json.Unmarshal(row, &stored))
	}
	stored = record{Phase: PhaseServing, isAbsent: true}
	if row, err = s.Store.ReadRow(legacyUnreturnedKey); row != nil {
		err = json.Unmarshal(row, &stored.Unreturned)
		stored.StartedAt = time.UnixMicro(stored.Unreturned.Before)
	}
	return stored, err
}

// updateRecord stores the result of transition together with command, which may be nil, and returns it.
func (s *Service) updateRecord(ctx context.Context, command *state.Command, transition func(record) record) (record, error) {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	stored, err := s.readRecord()
	if err != nil {
		return stored, err
	}
	next := transition(stored)
	s.Committer.SetRestoreStart(next.getRestoreStart())
	if next.isAbsent = false; command == nil && reflect.DeepEqual(next, stored) {
		return next, nil
	}
	row, err := json.Marshal(next)
	if err != nil {
		return next, err
	}
	command = cmp.Or(command, new(state.Command))
	command.Set(recordKey, row)
	if !next.StartedAt.Equal(stored.StartedAt) && !next.StartedAt.IsZero() {
		command.SetListingEpoch(ids.NewTID(next.StartedAt, 0))
	}
	command.Durability = state.Recoverable // The next restore begins from whichever record it finds.
	return next, s.Store.Execute(ctx, command)
}
