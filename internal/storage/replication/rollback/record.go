package rollback

// Raft keeps every acknowledged command only while enough disks are current to meet every majority. A member that
// starts, and cannot show that, suspects a rollback of the whole group. The others learn of the suspicion before any of
// its votes. It lasts until a leader's role has caught up from the copies that other services hold.

// Continuity says whether the group's state has every command that the group ever acknowledged.
type Continuity int32

const (
	// StateUnverified means that the disks may be old copies, for example after a reboot of a majority.
	// It is also the value until the member has joined its group.
	StateUnverified Continuity = iota
	// StateRestored means that the state is from a backup or the archive.
	StateRestored
	// StateCurrent means that nothing is missing, or that the role has confirmed that it has caught up.
	StateCurrent
)

// Record numbers the suspected rollbacks. Each field only rises, so members merge records in any order.
type Record struct {
	LastSuspected uint64 `json:"lastSuspected"`
	LastRestored  uint64 `json:"lastRestored"`           // The last one that a restore caused.
	LastUnproven  uint64 `json:"lastUnproven,omitempty"` // The last one of disks that have the archive's end.
	LastRecovered uint64 `json:"lastRecovered"`
	// LastEmptied is the last one that a member with an empty disk has suspected. That member accepts any log, also one
	// that ends with entries which the group had replaced. UndisputedSeq is the last event that a member had applied before.
	LastEmptied   uint64 `json:"lastEmptied,omitempty"`
	UndisputedSeq int64  `json:"undisputedSeq,omitempty"`
}

// Merge returns the record that has every rollback of r and of other.
func (r Record) Merge(other Record) Record {
	return Record{
		LastSuspected: max(r.LastSuspected, other.LastSuspected),
		LastRestored:  max(r.LastRestored, other.LastRestored),
		LastUnproven:  max(r.LastUnproven, other.LastUnproven),
		LastRecovered: max(r.LastRecovered, other.LastRecovered),
		LastEmptied:   max(r.LastEmptied, other.LastEmptied),
		UndisputedSeq: max(r.UndisputedSeq, other.UndisputedSeq),
	}
}

// GetContinuity returns StateCurrent once every rollback is recovered.
func (r Record) GetContinuity() Continuity {
	switch {
	case r.LastRestored > r.LastRecovered:
		return StateRestored
	case r.LastSuspected > r.LastRecovered:
		return StateUnverified
	}
	return StateCurrent
}

// IsDisputed reports whether the events after UndisputedSeq may have the numbers of others that were published.
func (r Record) IsDisputed() bool { return r.LastEmptied > r.LastRecovered }

// IsCheckPending reports whether disks with the archive's end, but without a proof, still have to be checked by a leader.
func (r Record) IsCheckPending() bool {
	return r.LastUnproven > max(r.LastRecovered, r.LastRestored)
}
