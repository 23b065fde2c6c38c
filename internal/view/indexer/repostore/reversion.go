package repostore

import (
	"cmp"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/viewstate"
)

// Reversion summarizes the diff of a snapshot, to tell whether it undoes writes of the stored head. A request
// names no epoch, so a minimum revision of such a write would otherwise be met by any higher revision.
type Reversion struct {
	hasReplaced bool
	// The lowest record keys that are TIDs, or zero.
	firstDeletedKey, firstCreatedKey ids.TID
}

// AddWrite takes a write of DiffRecords.
func (r *Reversion) AddWrite(write *Write) {
	r.hasReplaced = r.hasReplaced || !write.isNew
	_, recordKey, _ := strings.Cut(write.path, "/")
	switch key, err := ids.ParseTID(recordKey); {
	case err != nil || key == 0:
	case write.isDeleted:
		r.firstDeletedKey = min(key, cmp.Or(r.firstDeletedKey, key))
	case write.isNew:
		r.firstCreatedKey = min(key, cmp.Or(r.firstCreatedKey, key))
	}
}

// FindLostRevs returns the revisions whose writes may be lost if the diff leads from previous to the first head of a new
// epoch, at rev. A diff that only adds later records loses none. Otherwise those are the last revision, and all
// since the creation of a record that is gone.
func (r *Reversion) FindLostRevs(previous reposync.Head, rev ids.TID) viewstate.RevRange {
	hasRestored := r.firstCreatedKey != 0 && r.firstCreatedKey < previous.Rev
	lost := viewstate.RevRange{First: min(previous.Rev, cmp.Or(r.firstDeletedKey, previous.Rev)), Last: min(previous.Rev, rev-1)}
	if !isHeadSuperseded(previous) || !previous.Data.Defined() || !r.hasReplaced && !hasRestored || rev == 0 || lost.Last < lost.First {
		return viewstate.RevRange{}
	}
	return lost
}
