package repostore

import (
	"cmp"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/postings"
	"mumble.social/mumble/internal/view/viewstate"
)

// repoWriter changes one repository at a time, between openAccount and closeAccount, and buffers
// the change for the feed. It belongs to one goroutine at a time. Its buffers are reused.
type repoWriter struct {
	// These fields hold for one command.
	branch            cachingBranch
	tx                writeback.ReadWriter // branch, or a bundleWriter over it.
	schema            *Schema
	workers           parallel.Workers
	versions          *recordVersions
	unknown           *unknownAccounts
	time, feedTime    int64
	catalog           *Catalog
	storedIDs         []StoredID
	isPublished       bool
	hasFormat4        bool
	hasFormat5        bool
	hasFormat6        bool
	hasFormat7        bool
	deferredBuckets   int
	hasEarlyTakedowns bool
	lists             listBuffer
	documents         []postings.Changes // By viewstate.IndexID.
	events            eventBuffer
	budget            int // The cost of job work that the command may still do.
	outcome           Outcome
	// These describe what the command has removed of deleted accounts.
	erasedDIDs       []ids.DID
	erasedEntryCount int64

	// These fields hold for one repository.
	account          *account
	hadJob           bool
	wasHidden        bool
	wasLeaving       bool
	hasErasedRecords bool
	previous         viewstate.Account // Zero if the account is new.
	change           viewstate.Change

	loadedAccount account // The memory of the last openAccount.
	holders       holderTable
	duplicates    duplicateTable
	bundle        bundleWriter
	recordPrefix  []byte // The account's key in tableRecord, with spare capacity for a path.

	buffer, keyBuffer []byte
}

func (w *repoWriter) openAccount(did ids.DID) (found bool, err error) {
	account := &w.loadedAccount
	*account = account.reuseFor(did)
	w.keyBuffer = compact.AppendDID(append(w.keyBuffer[:0], tableAccount), did)
	if found, err = store.View(w.tx, w.keyBuffer, account.decode); err == nil {
		w.openLoadedAccount(account, found)
	}
	return found, err
}

// openLoadedAccount starts a change.
func (w *repoWriter) openLoadedAccount(account *account, found bool) {
	w.account = account
	if w.previous = (viewstate.Account{}); found {
		w.previous = account.toPublic()
	}
	w.hadJob, w.wasHidden = found && account.hasJob(), found && !w.previous.Visible()
	w.wasLeaving = found && account.isLeavingCounts()
	w.hasErasedRecords = w.hadJob && account.head.Status == repostate.StatusDeleted
	w.recordPrefix = compact.AppendDID(append(w.recordPrefix[:0], tableRecord), account.did)
	w.holders.open(w.tx, account, w.recordPrefix[1:])
	w.change = viewstate.Change{Records: w.change.Records[:0], Entries: w.change.Entries[:0]}
}

// closeAccount stores the account, and emits the change unless it is invisible to readers.
func (w *repoWriter) closeAccount(isVisibleChange bool) {
	account := w.account
	w.holders.flush()
	w.duplicates.close()
	if w.previous.IsUnknown() || account.isUnknown() {
		w.unknown.superseded.observeAccount(account, w.previous.Rev != 0)
	}
	w.unknown.leaving.countChange(w.wasLeaving, account.isLeavingCounts())
	w.buffer = account.encode(w.buffer[:0])
	w.keyBuffer = append(append(w.keyBuffer[:0], tableAccount), w.recordPrefix[1:]...)
	w.tx.Set(w.keyBuffer, w.buffer)
	if account.isUnconfirmed {
		w.tx.Set(newDIDKey(tableWithheld, account.did), account.head.Append(nil))
	}
	if hasJob := account.hasJob(); hasJob && !w.hadJob {
		w.tx.Set(newDIDKey(tableJob, account.did), nil)
		w.outcome.HasJobs = true
	} else if !hasJob && w.hadJob {
		w.tx.Delete(newDIDKey(tableJob, account.did))
	}
	if w.hasErasedRecords && !account.hasJob() {
		w.erasedDIDs = append(w.erasedDIDs, account.did)
	}
	if w.isPublished && isVisibleChange {
		w.change.Account = account.toPublic()
		w.change.IsRevealed = w.wasHidden && w.change.Account.Visible()
		w.change.HasSameIdentity = w.previous.DID != "" && w.change.Account.WithIdentityOf(&w.previous) == w.change.Account
		w.change.HasNewStatus = w.previous.DID == "" || w.previous.Active != w.change.Account.Active || w.previous.Status != w.change.Account.Status
		w.change.Time, w.change.HasSpacedTimes, w.change.HasRecordedReplays = w.feedTime, w.hasFormat5, w.hasFormat6
		w.events.add(&w.change)
	}
}

func (w *repoWriter) applyUpdate(update *Update) error {
	if identity := update.Identity; identity != nil && identity.IsHandleVerified {
		if err := w.releaseHandle(identity.ClaimedHandle, update.DID); err != nil {
			return err
		}
	}
	found, err := w.openAccount(update.DID)
	if err != nil {
		return err
	}
	account := w.account
	if update.PreviousHash != 0 && update.PreviousHash != HashHead(account.head) {
		return fmt.Errorf("%w: %s is at rev=%s, which is not the previous head of rev=%s", ErrRejected, update.DID, account.head.Rev, update.Head.Rev)
	}
	wasActive := account.head.Active()
	if account.head.Status == repostate.StatusDeleted && update.Head.Status != repostate.StatusDeleted && account.head.Commit.Defined() {
		w.markAllUnannounced()
	}
	if update.Head.Status == repostate.StatusDeleted && account.head.Commit.Defined() && !update.Head.Commit.Defined() {
		// Even if the purge finds no record, the files can have the records and entries that the owner deleted earlier.
		w.hasErasedRecords = true
		w.erasedEntryCount++
	}
	if update.Head.Commit != account.head.Commit || len(update.Signature) > 0 {
		account.signature = append(account.signature[:0], update.Signature...)
	}
	account.head = update.Head
	awaitsControl := w.hasFormat7 && found && wasActive && account.head.Active() && !account.isSuperseded // See Control.Superseded.
	account.isSuperseded = w.hasFormat4 && isHeadSuperseded(account.head) && !awaitsControl
	account.lostRevs = account.lostRevs.RemoveAncestors(update.KeptRevs).Union(update.LostRevs)
	if !found {
		if err := w.initializeAccount(); err != nil {
			return err
		}
	}
	if update.Identity != nil {
		w.applyIdentity(update.Identity)
	}
	if !wasActive && account.head.Active() && !account.isHandleVerified {
		w.restartHandleVerification()
	}
	if update.UsesStaged {
		account.isDraining, account.drainFrom = true, nil
	}
	if !found && isBucketDeferred(update.DID, w.deferredBuckets) && canBundle(update) {
		err = w.bundleWrites(update.Writes)
	} else if err = w.expandOwnBundle(); err == nil {
		err = w.applyWrites(update.Writes)
	}
	if err != nil {
		return err
	}
	// A commit does not work on an older job of its account: Advance does.
	if !w.hadJob {
		if err := w.runJob(); err != nil {
			return err
		}
	}
	w.closeAccount(true)
	return nil
}

func (w *repoWriter) initializeAccount() error {
	account := w.account
	alias, hasOwner, err := findAlias(w.tx, account.did)
	if err := cmp.Or(err, w.adoptEarlyTakedowns()); err != nil {
		return err
	}
	if !hasOwner {
		w.tx.Set(newPrefixOwnerKey(compact.GetDIDPrefix(account.did)), compact.AppendDID(nil, account.did))
	}
	account.alias, account.indexedFrom = alias, account.getIndexTarget()
	return nil
}

func (w *repoWriter) applyWrites(writes []Write) error {
	if err := w.schema.prepareWrites(w.workers, w.account.did, writes); err != nil {
		return err
	}
	loadVersionSlots(writes)
	for index := range writes {
		write := &writes[index]
		isNew := write.isNew
		if w.account.isDraining {
			// The write supersedes a staged one, and the stored records are not yet the head's.
			w.tx.Delete(newPathKey(tableStaged, w.account.did, write.path))
			isNew = false
		}
		if err := w.applyWrite(write, isNew); err != nil {
			return err
		}
	}
	return nil
}

// applyWrite changes one record and its entries. write must be prepared. isNew promises that the path is not stored.
func (w *repoWriter) applyWrite(write *Write, isNew bool) error {
	did := w.account.did
	pathStart := len(w.recordPrefix)
	key := compact.AppendPath(w.recordPrefix, write.path)
	w.recordPrefix = key[:pathStart]

	var replaced replacedRecord
	if w.versions.isCurrent(key, write.prefetched) && write.prefetched.hasAllEntries(w.account) {
		replaced = write.prefetched.replacedRecord
	} else if !isNew {
		var err error
		if replaced, err = w.schema.loadReplacedRecord(w.tx, did, write.path); err != nil {
			return err
		}
	}
	if replaced.exists {
		w.versions.noteChange(key)
	}
	record, entries := viewstate.Record{DID: did, Path: write.path}, write.entries
	switch {
	case write.isDeleted && !replaced.exists:
		return nil
	case write.isDeleted:
		w.tx.Delete(key)
		w.hasErasedRecords = w.account.head.Status == repostate.StatusDeleted
	default:
		record, record.SortTime = write.record, write.assignSortTime(w.time)
		if replaced.exists && !write.hasFinalTime {
			record.SortTime = replaced.sortTime
		}
		var err error
		if record.IsTakenDown, err = w.isRecordTakenDown(&record); err != nil {
			return err
		} else if record.IsTakenDown {
			entries = nil
		} else if record.SortTime != write.record.SortTime && w.schema.readsSortTime(record.Collection()) {
			if record.Value, err = write.row.unpackValue(did, write.path); err != nil {
				return err
			}
			entries = w.schema.extractEntries(record)
		}
		row := write.row
		row.sortTime, row.isTakenDown = record.SortTime, record.IsTakenDown
		w.buffer = row.encode(w.buffer[:0], write.path)
		w.tx.Set(key, w.buffer)
	}
	if w.isPublished {
		if !write.isDeleted && record.Value == nil {
			var err error
			if record.Value, err = write.row.unpackValue(did, write.path); err != nil {
				return err
			}
		}
		change := viewstate.RecordChange{Record: record, Deleted: write.isDeleted || record.IsTakenDown, IsUpdate: replaced.exists && !replaced.isTakenDown, Stored: write.row.packed}
		if err := w.trackAnnouncement(&change); err != nil {
			return err
		}
		w.change.Records = append(w.change.Records, change)
	}
	if !w.account.isIndexed(key[pathStart:]) {
		isOmitted := func(entry extractedEntry) bool { return !entry.index.IncludesHidden }
		replaced.entries, entries = slices.DeleteFunc(slices.Clone(replaced.entries), isOmitted), slices.DeleteFunc(slices.Clone(entries), isOmitted)
	}
	return w.replaceEntries(&viewstate.Record{DID: did, Path: write.path, SortTime: replaced.sortTime}, replaced.entries, &record, entries)
}

// replaceEntries leaves alone the entries that an update does not change.
func (w *repoWriter) replaceEntries(previous *viewstate.Record, removed []extractedEntry, record *viewstate.Record, added []extractedEntry) error {
	hasSamePosition := previous.SortTime == record.SortTime
	for index := range removed {
		if entry := &removed[index]; w.isMaintained(entry.index, previous) && (!hasSamePosition || !slices.ContainsFunc(added, entry.equals)) {
			if err := w.removeEntry(previous, entry); err != nil {
				return err
			}
		}
	}
	for index := range added {
		if entry := &added[index]; w.isMaintained(entry.index, record) && (!hasSamePosition || !slices.ContainsFunc(removed, entry.equals)) {
			if err := w.addEntry(record, entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// setListed inserts an entry into its list, or removes it, and adjusts both of its counts.
func (w *repoWriter) setListed(record *viewstate.Record, extracted *extractedEntry, isListed bool) {
	index, storedID, entry := extracted.index, w.storedIDs[extracted.index.id], extracted.toEntry(record)
	if !index.Unlisted || !isListed && !w.catalog.Entries[storedID].HasNoList {
		w.keyBuffer = index.appendPosition(appendListKey(w.keyBuffer[:0], storedID, extracted.list), entry.Position, w.account.alias)
		w.lists.add(listChange{key: w.keyBuffer, value: entry.Value, isListed: isListed, isCounted: !index.Uncounted})
	}
	w.account.adjustEntryCount(storedID, isListed)
	w.countErasedEntry()
	if w.isPublished {
		entry.Index = viewstate.IndexID(storedID) // Readers of the feed translate it.
		w.change.Entries = append(w.change.Entries, viewstate.EntryChange{Entry: entry, Removed: !isListed})
	}
}
