package replication

import "mumble.social/mumble/internal/platform/witness"

// diskWitness is the evidence outside this disk of whether it is current.
type diskWitness struct {
	*witness.Witness // Of the last durable record of the Raft log.
	generations      generationTable

	// Protected by Group.logWriteMutex.
	floor    entryID // The vote floor of a disk that may be old, until the log has reached it.
	eventSeq int64   // The last durable event of a standalone publisher, and otherwise zero.
}

// IsDiskCurrent reports whether this member's disk had, at Open, everything that its previous process stored.
func (g *Group) IsDiskCurrent() bool {
	return g.witness.IsDiskCurrent() || g.archiver.run.isProven.Load()
}

// isDiskOld reports whether the witness has refuted the disk, and the member has not caught up since, or whether a restore
// of the disk is unfinished. It requires mutex.
func (g *Group) isDiskOld() bool {
	return g.archiver.run.file.IsRestoring || g.witness.IsDiskOld() && !g.IsDiskCurrent() && !g.isRecovered()
}
