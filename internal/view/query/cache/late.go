package cache

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// A list that gains an item during every fill would never be read: each assembly would miss the cells
// of the newest item. A read therefore omits late items, those that arrived after it began, if their
// repository has only added records since. That is a state which the repository had.
//
// If the response shows that repository anywhere else, it is assembled again with the item. From then on
// the read pins each repository that it shows: it reports that revision, and omits the posts, reposts and likes
// of later ones. Any other change, except the deletion of those (and see undone.go), ends the pin. See journal/late-items.md.

// minItemsBeforeLate exempts a list that fits in a page, whose length a client can compare with its count.
const minItemsBeforeLate = 50

// pinnableCollections have records that a response can show only through a list or by their URI.
var pinnableCollections = []string{bsky.PostCollection, bsky.RepostCollection, bsky.LikeCollection}

// lateItems is the state of one read. Sources are identified by HashDID.
type lateItems struct {
	// The read's first assembly in startGeneration, after resetCount resets, saw startBatchCount batches.
	startGeneration *generation
	resetCount      uint64
	startBatchCount uint64
	isRepeated      bool
	fillCount       int
	// firstBatch was the latest at startBatchCount. batches is the last result of listBatches.
	firstBatch *changeLog
	batches    []*changeLog
	// requiredSources have no late items, unless they are pinned.
	requiredSources []Key
	pins            map[Key]pin // Nil before startPinning.
	restoresUndone  bool        // Set by AddUndoneReposts.

	// The remaining fields are those of the current assembly.
	batchCount     uint64
	omittedSources []Key
	usedSources    []usedSource
	viewer         Key
	// laterRecords has the source of each record, by the hash of its URI, that is newer than its pin.
	laterRecords  map[Key]Key
	replayedPosts map[string]*Post
	undoneEntries []undoneEntry
	hasConflict   bool
	// laterCounts has, by the key of a countCell, what the changes after all pins add to it. pinnedPosts lack that.
	laterCounts map[Key]int64
	pinnedPosts map[Key]*Post
}

type loggedChange struct {
	*viewstate.Change
	batchNumber uint64
}

type usedSource struct {
	key Key
	rev ids.TID // Zero if it has none.
}

// pin is a revision that the cache had while batchCount included the batch that was being applied.
type pin struct {
	rev        ids.TID
	batchCount uint64
}

// reset keeps only the buffers.
func (l *lateItems) reset() {
	*l = lateItems{requiredSources: l.requiredSources[:0], omittedSources: l.omittedSources[:0], usedSources: l.usedSources[:0]}
}

// beginAssembly must be called under the read lock.
func (l *lateItems) beginAssembly(current *generation) {
	latest, batchCount, resetCount := current.latestChanges.Load(), current.batchCount.Load(), current.resetCount.Load()
	if l.isRepeated = l.startGeneration == current && l.resetCount == resetCount; !l.isRepeated {
		l.reset()
		l.startGeneration, l.resetCount, l.startBatchCount, l.firstBatch = current, resetCount, batchCount, latest
	}
	l.batchCount, l.omittedSources, l.usedSources, l.hasConflict = batchCount, l.omittedSources[:0], l.usedSources[:0], false
	l.undoneEntries = nil
	clear(l.laterRecords)
	clear(l.replayedPosts)
	clear(l.pinnedPosts)
	for source, pinned := range l.pins {
		if !l.collectLaterRecords(source, pinned) {
			l.endPin(source)
		}
	}
}

// endPin must precede the first read of the assembly.
func (l *lateItems) endPin(source Key) {
	delete(l.pins, source)
	maps.DeleteFunc(l.laterRecords, func(_, recordSource Key) bool { return recordSource == source })
}

func (c loggedChange) isAddition() bool {
	return !slices.ContainsFunc(c.Records, func(record viewstate.RecordChange) bool { return record.Deleted || record.IsUpdate }) &&
		!slices.ContainsFunc(c.Entries, func(entry viewstate.EntryChange) bool { return entry.Removed })
}

// keepsPin takes functions that report whether the pinned revision lacks the record that c replaces at a path,
// and whether the read can restore that record.
func (c loggedChange) keepsPin(isAbsent, canRestore func(path string) bool) bool {
	return c.HasSameIdentity && c.Account.Visible() && !c.IsRevealed &&
		!slices.ContainsFunc(c.Entries, func(entry viewstate.EntryChange) bool {
			return entry.Removed && !isAbsent(entry.Path) && !canRestore(entry.Path)
		}) &&
		!slices.ContainsFunc(c.Records, func(record viewstate.RecordChange) bool {
			if record.Deleted && !record.IsTakenDown && canRestore(record.Path) {
				return false
			}
			return !slices.Contains(pinnableCollections, record.Collection()) || (record.Deleted || record.IsUpdate) && !isAbsent(record.Path)
		})
}

// collectLaterRecords returns false if source can no longer be shown at its pin.
func (l *lateItems) collectLaterRecords(source Key, pinned pin) bool {
	for _, change := range l.listChanges(source) {
		isInPin := change.batchNumber == pinned.batchCount && change.Account.Rev <= pinned.rev
		isAbsent := func(path string) bool {
			return isInPin || l.laterRecords[hashRecordURI(change.Account.DID, path)] == source
		}
		if change.batchNumber >= pinned.batchCount && !change.keepsPin(isAbsent, l.canRestore) {
			return false
		}
		if change.batchNumber >= pinned.batchCount && change.Account.Rev > pinned.rev {
			for index := range change.Entries {
				if entry := &change.Entries[index]; entry.Removed && !isAbsent(entry.Path) {
					l.undoneEntries = append(l.undoneEntries, undoneEntry{&entry.Entry, source, change.Account.Rev})
				}
			}
			for _, record := range change.Records {
				if !record.Deleted {
					l.laterRecords[hashRecordURI(record.DID, record.Path)] = source
				}
			}
		}
	}
	return true
}

// noteRecordUse ends the pin of the source of a record that the assembly reads, if the record is newer.
func (l *lateItems) noteRecordUse(uri Key) {
	if len(l.laterRecords) > 0 {
		if source, isLater := l.laterRecords[uri]; isLater {
			delete(l.pins, source)
			l.hasConflict = true
		}
	}
}

// requireUsedSources returns true if the assembly has shown a source at two revisions.
func (l *lateItems) requireUsedSources() (hasConflict bool) {
	for _, source := range l.omittedSources {
		if !slices.Contains(l.requiredSources, source) && slices.ContainsFunc(l.usedSources, func(used usedSource) bool { return used.key == source }) {
			l.requiredSources, l.hasConflict = append(l.requiredSources, source), true
		}
	}
	if l.hasConflict {
		l.startPinning()
	}
	for index := 0; index < len(l.usedSources) && l.pins != nil; index++ {
		used := l.usedSources[index]
		if _, isPinned := l.pins[used.key]; !isPinned && used.rev != 0 && used.key != l.viewer {
			l.pins[used.key] = pin{used.rev, l.batchCount}
		}
	}
	return l.hasConflict
}

func (l *lateItems) startPinning() {
	if l.pins == nil {
		l.pins, l.laterRecords = make(map[Key]pin), make(map[Key]Key)
		l.laterCounts, l.pinnedPosts = make(map[Key]int64), make(map[Key]*Post)
	}
}

// OmitIfAfterPin is OmitIfLate for a result of Candidates.ListLaterRecords. It makes the read pin what it shows.
func (r *Reader) OmitIfAfterPin(record *viewstate.Record) bool {
	r.late.startPinning()
	source, isLater := r.late.laterRecords[hashRecordURI(record.DID, record.Path)]
	_, isPinned := r.late.pins[source]
	return isLater && isPinned
}

// SetViewer exempts the viewer from pins, because the state of each post shows the viewer's likes and reposts.
func (r *Reader) SetViewer(didKey Key) { r.late.viewer = didKey }

// GetPinnedRev returns the revision at which the response shows actor, or zero if that is the cached one.
func (r *Reader) GetPinnedRev(actor *Actor) ids.TID {
	if r.late.pins == nil {
		return 0
	}
	return r.late.pins[actor.Key].rev
}

// IsAfterPin reports whether item is omitted because of a pin. Counts then omit it too.
func (r *Reader) IsAfterPin(item *Item) bool {
	if len(r.late.laterRecords) == 0 {
		return false
	}
	source, isLater := r.late.laterRecords[HashString(item.URI())]
	pinned, isPinned := r.late.pins[source]
	return isLater && isPinned && item.batchNumber >= pinned.batchCount
}

// OmitIfLate returns true if the caller should treat item as absent, because it arrived after the read began.
func (r *Reader) OmitIfLate(item *Item) bool {
	l := &r.late
	if len(l.laterRecords) > 0 {
		if r.IsAfterPin(item) {
			return true
		}
		l.noteRecordUse(HashString(item.URI()))
	}
	if item.batchNumber <= l.startBatchCount {
		return false
	}
	source := HashDID(item.Source())
	if _, isPinned := l.pins[source]; isPinned || slices.Contains(l.requiredSources, source) {
		return false
	}
	if slices.ContainsFunc(l.listChanges(source), func(change loggedChange) bool { return change.batchNumber > l.startBatchCount && !change.isAddition() }) {
		if l.fillCount >= minFillsBeforeReplay {
			l.startPinning()
		}
		return false
	}
	l.omittedSources = append(l.omittedSources, source)
	return true
}
