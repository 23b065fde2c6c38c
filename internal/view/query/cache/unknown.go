package cache

import (
	"cmp"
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

// readerUnknowns is what one assembly has used of the lists that lack entries.
type readerUnknowns struct{ mayOmitItems, mayOmitCounts bool }

func (r *Reader) lacksEntries(index viewstate.IndexID, key string) bool {
	return r.pin.unknown.affectsAllLists || slices.ContainsFunc(r.pin.unknown.withheldKeys, func(keys *viewstate.KeySet) bool {
		return keys.ContainsList(r.instance.cache.config.Indexes[index].Name, key)
	})
}

// NoteUseOfAllAccounts declares that any account could contribute an item to the response.
func (r *Reader) NoteUseOfAllAccounts() {
	r.unknown.mayOmitItems = r.unknown.mayOmitItems || r.pin.unknown.affectsAllLists || len(r.pin.unknown.withheldKeys) > 0
}

// NoteUseOfList declares that the items of the response depend on a list, although it may not be read.
func (r *Reader) NoteUseOfList(index viewstate.IndexID, key string) {
	r.unknown.mayOmitItems = r.unknown.mayOmitItems || r.lacksEntries(index, key)
}

// NoteUseOfCounts declares that the response has the counts of the post at uri.
func (r *Reader) NoteUseOfCounts(uri string) {
	r.unknown.mayOmitCounts = r.unknown.mayOmitCounts || slices.ContainsFunc(r.pin.unknown.withheldKeys, func(keys *viewstate.KeySet) bool { return keys.ContainsKey(uri) })
}

// HasUnknownAccounts reports whether the view has lost accounts that it has not fetched again, so that any list may lack their records.
func (r *Reader) HasUnknownAccounts() bool { return r.pin.unknown.affectsAllLists }

// MayLackEntriesOf reports whether the lists can have only some of the entries of an account that IsUnknown. One that
// awaits its host keeps all of them until the feed names it. Any other is being changed in parts, or has not been fetched.
func (r *Reader) MayLackEntriesOf(actor *Actor) bool {
	return actor.IsUnknown() && (actor.Account.SyncState != viewstate.AwaitingHost && !(actor.IsUnconfirmed && actor.Found) || r.pin.unknown.affectsAllLists ||
		slices.ContainsFunc(r.pin.unknown.withheldKeys, func(keys *viewstate.KeySet) bool { return keys.ContainsKey(string(actor.Account.DID) + "/") }))
}

// mayHavePartialAccounts is false only if no stored account has a part of its entries in the lists.
func (r *Reader) mayHavePartialAccounts() bool {
	return r.pin.unknown.hasPartialCounts || len(r.pin.unknown.withheldKeys) > 0
}

// MayOmitAccounts reports whether a list that the last assembly used may lack an item of an unknown account.
func (r *Reader) MayOmitAccounts() bool { return r.unknown.mayOmitItems }

// HasPartialCounts reports whether a count that the last assembly used may lack records of an unknown account, or include a part of an inactive one's.
func (r *Reader) HasPartialCounts() bool {
	return r.unknown.mayOmitCounts || r.pin.unknown.affectsAllLists || r.pin.unknown.hasPartialCounts
}

// updateUnknowns requires instance.writeMu.
func (f *feed) updateUnknowns(batch viewstate.ChangeBatch) {
	next := feedUnknowns{batch.HasUnknownAccounts, batch.HasPartialCounts, cmp.Or(batch.WithheldKeys, f.unknown.withheldKeys)}
	if next == f.unknown {
		return
	}
	f.unknown = next
	var all unknownAccounts
	for _, other := range f.instance.feeds {
		all.affectsAllLists, all.hasPartialCounts = all.affectsAllLists || other.unknown.hasUnknownAccounts, all.hasPartialCounts || other.unknown.hasPartialCounts
		if !other.unknown.withheldKeys.IsEmpty() {
			all.withheldKeys = append(all.withheldKeys, other.unknown.withheldKeys)
		}
	}
	f.instance.unknown = all
}
