package repostore

import (
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// A reader that keeps no copy, such as a Jetstream subscriber, is not told what an inactive account writes.
// From format 4 on, a job therefore repeats those records in the feed once the account is active.
// A row of tableUnannounced is 1 if such readers have an earlier version of the record, and otherwise 0.

// trackAnnouncement takes a change that is about to enter the feed.
func (w *repoWriter) trackAnnouncement(change *viewstate.RecordChange) error {
	account := w.account
	if !w.hasFormat4 || account.isActive() && !account.hasUnannounced {
		return nil
	}
	key := newPathKey(tableUnannounced, account.did, change.Path)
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
	rows, isComplete, err := w.takeRows(tableUnannounced, nil, false)
	if err != nil {
		return err
	}
	cost := 0
	for index, row := range rows {
		path, err := compact.DecodePath(row.encodedPath)
		if err != nil {
			return err
		}
		record, found, err := loadRecord(w.tx, account.did, path)
		if err != nil {
			return err
		}
		w.tx.Delete(newPathKey(tableUnannounced, account.did, path))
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
