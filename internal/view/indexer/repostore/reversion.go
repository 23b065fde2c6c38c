package repostore

import (
	"iter"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxKeyAge is how long before its commit a record key is usually chosen.
const maxKeyAge = 100 * time.Millisecond

// Reversion tells whether the first snapshot of an epoch undoes the last writes of the previous one. A request
// names no epoch, so a minimum revision of such a write would otherwise be met by any higher revision.
// A move loses only the end of a history, so a record that it keeps proves all earlier writes.
type Reversion struct {
	previousRev ids.TID
	// lastKeptKey is the highest record key of the snapshot that is a TID from before previousRev.
	lastKeptKey ids.TID
	// deletedKeys are the TIDs of the deleted records, up to maxDeletedKeys of the highest.
	deletedKeys []ids.TID
	// hasUndone means that the diff changes something that previousRev had decided.
	hasUndone bool
}

const maxDeletedKeys = 1 << 16

// NewReversion returns nil, which loses no revision, unless previous has records of a former epoch.
func NewReversion(previous repostate.Head) *Reversion {
	if !isHeadSuperseded(previous) || !previous.Data.Defined() {
		return nil
	}
	return &Reversion{previousRev: previous.Rev}
}

// parseEarlierKey returns zero unless the key of path is a TID from before previousRev.
func (r *Reversion) parseEarlierKey(path string) ids.TID {
	_, recordKey, _ := strings.Cut(path, "/")
	if key, err := ids.ParseTID(recordKey); err == nil && key <= r.previousRev {
		return key
	}
	return 0
}

// ObserveRecords returns records, the snapshot, and notes each that is read.
func (r *Reversion) ObserveRecords(records iter.Seq2[repostate.Record, error]) iter.Seq2[repostate.Record, error] {
	if r == nil {
		return records
	}
	return func(yield func(repostate.Record, error) bool) {
		records(func(record repostate.Record, err error) bool {
			r.lastKeptKey = max(r.lastKeptKey, r.parseEarlierKey(record.Path))
			return yield(record, err)
		})
	}
}

// AddWrite takes a write of DiffRecords.
func (r *Reversion) AddWrite(write *Write) {
	if r == nil {
		return
	}
	key := r.parseEarlierKey(write.path)
	r.hasUndone = r.hasUndone || !write.isNew || key != 0
	if write.isDeleted && key != 0 {
		if r.deletedKeys = append(r.deletedKeys, key); len(r.deletedKeys) == 2*maxDeletedKeys {
			slices.Sort(r.deletedKeys)
			r.deletedKeys = slices.Delete(r.deletedKeys, 0, maxDeletedKeys)
		}
	}
}

// FindLostRevs returns the revisions whose writes the snapshot, which is at rev, may lack: those since the
// creation of the newest records if they are gone, or else the last one unless it created a record that is kept.
func (r *Reversion) FindLostRevs(rev ids.TID) viewstate.RevSet {
	if r == nil || !r.hasUndone || rev == 0 {
		return viewstate.RevSet{}
	}
	lost := viewstate.RevRange{First: r.previousRev, Last: min(r.previousRev, rev-1)}
	isLastWriteKept := r.previousRev.Time().Sub(r.lastKeptKey.Time()) <= maxKeyAge
	for _, key := range r.deletedKeys {
		if key > r.lastKeptKey {
			lost.First, isLastWriteKept = min(lost.First, key), false
		}
	}
	if isLastWriteKept {
		return viewstate.RevSet{}
	}
	return viewstate.NewRevSet(lost)
}
