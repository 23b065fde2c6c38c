package repostore

import (
	"bytes"
	"errors"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// A job is work on one account that can be too large for one command: applying staged writes
// (draining), or adding or removing the entries of all its records (sweeping). Readers do not see
// the account meanwhile, so for them the job is one step. Live commits run between its parts.

// commandBudget bounds the job work of one command, in units of measureCost. It takes about 15 ms.
const commandBudget = 1000

// unpublishedBudgetFactor raises the budget while no reader waits for live commits.
const unpublishedBudgetFactor = 8

func applyStage(tx Transaction, stage *Stage) {
	if len(stage.Writes) == 0 {
		deletePrefix(tx, newDIDKey(tableStaged, stage.DID))
	}
	var encoder wire.Encoder
	for index := range stage.Writes {
		write := &stage.Writes[index]
		encoder.Buffer = encoder.Buffer[:0]
		putWriteContent(&encoder, write)
		tx.Set(newPathKey(tableStaged, stage.DID, write.path), encoder.Buffer)
	}
}

// discardUnusedStaging removes the staged writes that no update of an earlier session used.
func discardUnusedStaging(tx Transaction) error {
	for did := ids.DID(""); ; {
		var found bool
		var err error
		if did, found, err = findNextDID(tx, tableStaged, did); !found || err != nil {
			return err
		}
		account, _, err := loadAccount(tx, did)
		if err != nil {
			return err
		}
		if !account.isDraining {
			deletePrefix(tx, newDIDKey(tableStaged, did))
		}
	}
}

// findNextDID returns the smallest DID above after that has a row in table.
func findNextDID(reader writeback.Iterable, table byte, after ids.DID) (did ids.DID, found bool, err error) {
	key, found, err := findFirstKey(reader, store.PrefixEnd(newDIDKey(table, after)), []byte{table + 1})
	if found && err == nil {
		did, _, err = compact.DecodeDID(key[1:])
	}
	return did, found, err
}

// HasJobs reports whether some account has an unfinished job.
func HasJobs(reader writeback.Iterable) (bool, error) {
	_, found, err := findNextDID(reader, tableJob, "")
	return found, err
}

// advanceJobs visits jobs in DID order, so that a very large one does not delay the others.
func (w *repoWriter) advanceJobs(after ids.DID) error {
	cursor, isAtEnd, err := w.runJobs(after)
	if isAtEnd {
		w.outcome.HasJobs = cursor != ""
	} else {
		w.outcome.HasJobs, w.outcome.JobCursor = true, cursor
	}
	return err
}

// runJobs spends the budget on the jobs of the accounts after a DID, and returns the last one that
// it visited.
func (w *repoWriter) runJobs(after ids.DID) (cursor ids.DID, isAtEnd bool, err error) {
	for cursor = after; w.budget > 0; w.budget-- {
		did, found, err := findNextDID(w.tx, tableJob, cursor)
		if !found || err != nil {
			return cursor, true, err
		}
		if _, err := w.openAccount(did); err != nil {
			return cursor, false, err
		}
		if err := w.expandOwnBundle(); err != nil {
			return cursor, false, err
		}
		if err := w.runJob(); err != nil {
			return cursor, false, err
		}
		w.closeAccount(true)
		cursor = did
	}
	return cursor, false, nil
}

// runJob works on the open account until its job is finished or the budget is spent.
func (w *repoWriter) runJob() error {
	if w.account.isDraining && w.budget > 0 {
		if err := w.drainStaged(); err != nil {
			return err
		}
	}
	if w.account.isSweeping() && w.budget > 0 {
		if err := w.sweepEntries(); err != nil {
			return err
		}
	}
	if w.account.isAnnouncing() && w.budget > 0 {
		return w.announceRecords()
	}
	return nil
}

// accountRow is a copy of a row whose key is a DID and a path.
type accountRow struct {
	encodedPath []byte
	value       []byte
}

// takeRows returns as many of the rows under prefix as the budget allows: those at or
// above bound in ascending order, or those below it in descending order.
func (w *repoWriter) takeRows(prefix, bound []byte, isDescending bool) (rows []accountRow, isComplete bool, err error) {

	bounds := store.PrefixBounds(prefix)
	first, next := selectDirection(isDescending)
	if isDescending {
		bounds.UpperBound = slices.Concat(prefix, bound)
	} else {
		bounds.LowerBound = slices.Concat(prefix, bound)
	}
	iterator, err := w.tx.NewIter(bounds)
	if err != nil {
		return nil, false, err
	}
	valid := first(iterator)
	for ; valid && w.budget > 0; valid = next(iterator) {
		row := accountRow{bytes.Clone(iterator.Key()[len(prefix):]), bytes.Clone(iterator.Value())}
		rows = append(rows, row)
		w.budget -= measureCost(len(row.value))
	}
	return rows, !valid, iterator.Close()
}

func (w *repoWriter) drainStaged() error {
	account := w.account
	rows, isComplete, err := w.takeRows(newDIDKey(tableStaged, account.did), account.drainFrom, false)
	if err != nil {
		return err
	}
	writes := make([]Write, len(rows))
	for index, row := range rows {
		write := &writes[index]
		decoder := wire.NewDecoder(row.value)
		readWriteContent(decoder, write)
		write.path, err = compact.DecodePath(row.encodedPath)
		if err := errors.Join(err, decoder.Finish()); err != nil {
			return err
		}
	}
	if err := w.schema.prepareWrites(w.workers, account.did, writes); err != nil {
		return err
	}
	for index := range writes {
		if err := w.applyWrite(&writes[index], writes[index].isNew); err != nil {
			return err
		}
	}
	if isComplete {
		deletePrefix(w.tx, newDIDKey(tableStaged, account.did))
		account.isDraining, account.drainFrom = false, nil
	} else {
		account.drainFrom = newSuccessorKey(rows[len(rows)-1].encodedPath)
	}
	return nil
}

// sweepEntries moves indexedFrom toward its target: down for an account that isListed, else up.
func (w *repoWriter) sweepEntries() error {
	account := w.account
	isAdding := account.isListed()
	rows, isComplete, err := w.takeRows(newDIDKey(tableRecord, account.did), account.indexedFrom, isAdding)
	if err != nil {
		return err
	}
	switch {
	case isComplete:
		account.indexedFrom = account.getIndexTarget()
	case isAdding:
		account.indexedFrom = rows[len(rows)-1].encodedPath
	default:
		account.indexedFrom = newSuccessorKey(rows[len(rows)-1].encodedPath)
	}
	extractEntries := w.schema.extractRemovedEntries
	if isAdding {
		extractEntries = w.schema.extractEntries
	}
	records, entries := make([]viewstate.Record, len(rows)), make([][]extractedEntry, len(rows))
	err = runInParallel(w.workers, len(rows), writesPerWorker, func(index int) (err error) {
		records[index], err = decodeRecord(account.did, rows[index].encodedPath, rows[index].value)
		entries[index] = slices.DeleteFunc(extractEntries(records[index]), func(entry extractedEntry) bool { return entry.index.IncludesHidden })
		return err
	})
	for index := 0; index < len(rows) && err == nil; index++ {
		if isAdding {
			err = w.replaceEntries(&viewstate.Record{}, nil, &records[index], entries[index])
		} else {
			err = w.replaceEntries(&records[index], entries[index], &viewstate.Record{}, nil)
		}
	}
	return err
}
