package cache

import (
	"slices"

	"mumble.social/mumble/internal/view/viewstate"
)

// unknownAccounts is what the feeds say about the accounts whose entries a list may lack. It is immutable.
type unknownAccounts struct {
	affectsAllLists  bool
	hasPartialCounts bool
	withheldKeys     []*viewstate.KeySet // None is empty.
}

// feedUnknowns is the last report of one feed.
type feedUnknowns struct {
	hasUnknownAccounts, hasPartialCounts bool
	withheldKeys                         *viewstate.KeySet
}

// readerUnknowns covers every assembly of a read, because the items of an account that returns can be omitted as late.
type readerUnknowns struct {
	first                       *unknownAccounts // Of the first assembly that had any.
	mayOmitItems, mayOmitCounts bool
}

// isAnyUnknown reports whether matches holds at the start of the read, or now.
func (r *Reader) isAnyUnknown(matches func(*unknownAccounts) bool) bool {
	first, current := r.unknown.first, r.generation.unknown.Load()
	return first != nil && matches(first) || current != nil && current != first && matches(current)
}

func (r *Reader) lacksEntries(index viewstate.IndexID, key string) bool {
	return r.isAnyUnknown(func(unknown *unknownAccounts) bool {
		return unknown.affectsAllLists || slices.ContainsFunc(unknown.withheldKeys, func(keys *viewstate.KeySet) bool {
			return keys.ContainsList(r.generation.cache.config.Indexes[index].Name, key)
		})
	})
}

// NoteUseOfAllAccounts declares that any account could contribute an item to the response.
func (r *Reader) NoteUseOfAllAccounts() {
	r.unknown.mayOmitItems = r.unknown.mayOmitItems || r.isAnyUnknown(func(unknown *unknownAccounts) bool {
		return unknown.affectsAllLists || len(unknown.withheldKeys) > 0
	})
}

// NoteUseOfList declares that the items of the response depend on a list, although it may not be read.
func (r *Reader) NoteUseOfList(index viewstate.IndexID, key string) {
	r.unknown.mayOmitItems = r.unknown.mayOmitItems || r.lacksEntries(index, key)
}

// NoteUseOfCounts declares that the response has the counts of the post at uri.
func (r *Reader) NoteUseOfCounts(uri string) {
	r.unknown.mayOmitCounts = r.unknown.mayOmitCounts || r.isAnyUnknown(func(unknown *unknownAccounts) bool {
		return slices.ContainsFunc(unknown.withheldKeys, func(keys *viewstate.KeySet) bool { return keys.ContainsKey(uri) })
	})
}

// HasUnknownAccounts reports whether the view has lost accounts that it has not fetched again, so that any list may lack their records.
func (r *Reader) HasUnknownAccounts() bool {
	return r.isAnyUnknown(func(unknown *unknownAccounts) bool { return unknown.affectsAllLists })
}

// MayOmitAccounts reports whether a list that the last read used may lack an item of an unknown account.
func (r *Reader) MayOmitAccounts() bool { return r.unknown.mayOmitItems }

// HasPartialCounts reports whether a count that the last read used may lack records of an unknown account, or include a part of an inactive one's.
func (r *Reader) HasPartialCounts() bool {
	return r.unknown.mayOmitCounts || r.isAnyUnknown(func(unknown *unknownAccounts) bool { return unknown.affectsAllLists || unknown.hasPartialCounts })
}

// prepareUnknownAccounts covers the states that readers can see while batch is applied. It requires generation.writeMu.
func (f *feed) prepareUnknownAccounts(batch viewstate.ChangeBatch) {
	next := f.unknown
	next.hasUnknownAccounts, next.hasPartialCounts = next.hasUnknownAccounts || batch.HasUnknownAccounts, next.hasPartialCounts || batch.HasPartialCounts
	if batch.WithheldKeys != nil {
		next.withheldKeys = batch.WithheldKeys
	}
	f.publishUnknowns(next)
}

// finishUnknownAccounts follows prepareUnknownAccounts once batch is applied.
func (f *feed) finishUnknownAccounts(batch viewstate.ChangeBatch) {
	f.publishUnknowns(feedUnknowns{batch.HasUnknownAccounts, batch.HasPartialCounts, f.unknown.withheldKeys})
}

func (f *feed) publishUnknowns(next feedUnknowns) {
	if next == f.unknown {
		return
	}
	f.unknown = next
	var all unknownAccounts
	for _, other := range f.generation.feeds {
		all.affectsAllLists, all.hasPartialCounts = all.affectsAllLists || other.unknown.hasUnknownAccounts, all.hasPartialCounts || other.unknown.hasPartialCounts
		if !other.unknown.withheldKeys.IsEmpty() {
			all.withheldKeys = append(all.withheldKeys, other.unknown.withheldKeys)
		}
	}
	if all.affectsAllLists || all.hasPartialCounts || all.withheldKeys != nil {
		f.generation.unknown.Store(&all)
	} else {
		f.generation.unknown.Store(nil)
	}
}
