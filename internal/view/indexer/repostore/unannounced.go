package repostore

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/viewstate"
)

// A reader that keeps no copy, such as a Jetstream subscriber, is not told what an inactive account writes.
// From format 4 on, a job therefore repeats those records in the feed once the account is active.
//
// Each is a key of the resume state, which the successors of a partition receive. Its value is 1 if such
// readers have an earlier version of the record, and otherwise 0. The key with an empty path stands for all records
// from an encoded path on, which follows such a 0.
const unannouncedKeyPrefix = "viewUnannounced/"

func newUnannouncedKey(did ids.DID, path string) []byte {
	return slices.Concat(resumeStatePrefix, []byte(unannouncedKeyPrefix+string(did)+"/"+path))
}

// ParseUnannouncedKey returns the account of such a key, and false for any other key of the resume state.
func ParseUnannouncedKey(key string) (_ ids.DID, isUnannounced bool) {
	subject, isUnannounced := strings.CutPrefix(key, unannouncedKeyPrefix)
	did, _, _ := strings.Cut(subject, "/")
	return ids.DID(did), isUnannounced
}

// markUnannounced notes that the accounts have keys that were copied from a source partition.
func (w *repoWriter) markUnannounced(dids []ids.DID) error {
	for _, did := range dids {
		if found, err := w.openAccount(did); err != nil {
			return err
		} else if found {
			w.account.hasUnannounced = true
			w.closeAccount(false)
		}
	}
	return nil
}

// markAllUnannounced is for an account that its host had only lost for a while. Readers were told that it was deleted.
func (w *repoWriter) markAllUnannounced() {
	if w.hasFormat4 {
		w.account.hasUnannounced = true
		w.tx.Set(newUnannouncedKey(w.account.did, ""), []byte{0})
	}
}

// announceAllRecords works on the key of markAllUnannounced, and reports whether it is gone.
func (w *repoWriter) announceAllRecords() (isComplete bool, err error) {
	did, key := w.account.did, newUnannouncedKey(w.account.did, "")
	value, found, err := store.Get(w.tx, key)
	if !found || err != nil {
		return true, err
	}
	rows, isComplete, err := w.takeRows(newDIDKey(tableRecord, did), value[1:], false)
	if err != nil {
		return false, err
	}
	for _, row := range rows {
		record, err := decodeRecord(did, row.encodedPath, row.value)
		if err != nil {
			return false, err
		}
		if w.tx.Delete(newUnannouncedKey(did, record.Path)); !record.IsTakenDown {
			w.change.Records = append(w.change.Records, viewstate.RecordChange{Record: record})
		}
	}
	if isComplete {
		w.tx.Delete(key)
	} else {
		w.tx.Set(key, append([]byte{0}, newSuccessorKey(rows[len(rows)-1].encodedPath)...))
	}
	return isComplete, nil
}

// trackAnnouncement takes a change that is about to enter the feed.
func (w *repoWriter) trackAnnouncement(change *viewstate.RecordChange) error {
	account := w.account
	if !w.hasFormat4 || account.isActive() && !account.hasUnannounced {
		return nil
	}
	key := newUnannouncedKey(account.did, change.Path)
	value, found, err := store.Get(w.tx, key)
	if found {
		change.IsUpdate = value[0] == 1
	}
	switch {
	case !account.isActive() && !change.Deleted:
		value = []byte{0}
		if account.hasUnannounced = true; change.IsUpdate {
			value[0] = 1
		}
		w.tx.Set(key, value)
	case found:
		w.tx.Delete(key)
	}
	return err
}

func (w *repoWriter) announceRecords() error {
	account := w.account
	if isComplete, err := w.announceAllRecords(); !isComplete || err != nil {
		return err
	}
	rows, isComplete, err := w.takeRows(newUnannouncedKey(account.did, ""), nil, false)
	if err != nil {
		return err
	}
	cost := 0
	for index, row := range rows {
		path := string(row.encodedPath)
		record, found, err := loadRecord(w.tx, account.did, path)
		if err != nil {
			return err
		}
		w.tx.Delete(newUnannouncedKey(account.did, path))
		if found {
			w.change.Records = append(w.change.Records, viewstate.RecordChange{Record: record, IsUpdate: row.value[0] == 1})
		}
		// takeRows has charged only for the keys.
		if cost += measureCost(len(record.Value)); cost > commandBudget && index+1 < len(rows) {
			w.budget = 0
			return nil
		}
	}
	account.hasUnannounced = !isComplete
	return nil
}
