package repostore

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/store"
)

// maxFilteredGroups bounds the fingerprints that are kept between commands, at about 16 bytes each.
const maxFilteredGroups = 2 << 20

// groupFilter has the fingerprint of every row that one account has in tableDistinct, and perhaps
// others. It can be started only while the account has no entries, and saves a read per new
// record of its first snapshot or of its reactivation. It never changes a result.
type groupFilter map[uint64]struct{}

// holderTable is tableDistinct for the open account. New rows are buffered and written in key
// order, which is several times cheaper than interleaving them with the account's records.
type holderTable struct {
	tx       Transaction
	did      ids.DID
	filter   groupFilter // Nil if unknown.
	pending  []pendingHolder
	locators []byte

	// jobFilters keeps the filters of accounts whose job continues in a later command.
	jobFilters    map[ids.DID]groupFilter
	filteredCount int
	spareFilter   groupFilter
}

type pendingHolder struct {
	groupID
	start, end int // The locator in holderTable.locators.
}

func (t *holderTable) open(tx Transaction, account *account) {
	t.tx, t.did, t.filter = tx, account.did, t.jobFilters[account.did]
	if t.filter != nil {
		delete(t.jobFilters, account.did)
		t.filteredCount -= len(t.filter)
	} else if !slices.ContainsFunc(account.entryCounts, func(count int64) bool { return count != 0 }) {
		if t.filter, t.spareFilter = t.spareFilter, nil; t.filter == nil {
			t.filter = make(groupFilter)
		}
	}
}

func (t *holderTable) close(hasJob bool) {
	t.flush()
	const maxSpareGroups = 512 // Clearing a map costs time in proportion to its capacity.
	switch {
	case t.filter == nil:
	case hasJob && t.filteredCount+len(t.filter) <= maxFilteredGroups:
		if t.jobFilters == nil {
			t.jobFilters = make(map[ids.DID]groupFilter)
		}
		t.jobFilters[t.did], t.filteredCount = t.filter, t.filteredCount+len(t.filter)
	case len(t.filter) <= maxSpareGroups:
		clear(t.filter)
		t.spareFilter = t.filter
	}
	t.filter = nil
}

func (t *holderTable) newKey(group groupID) []byte {
	return newGroupKey(tableDistinct, t.did, group)
}

// insertIfAbsent makes locator the holder of a group that has none, and otherwise returns the holder.
func (t *holderTable) insertIfAbsent(group groupID, locator []byte) (holder []byte, hasHolder bool, err error) {
	if _, isKnown := t.filter[group.fingerprint]; isKnown || t.filter == nil {
		if index := slices.IndexFunc(t.pending, func(row pendingHolder) bool { return row.groupID == group }); index >= 0 {
			return slices.Clone(t.locators[t.pending[index].start:t.pending[index].end]), true, nil
		}
		if holder, hasHolder, err = store.Get(t.tx, t.newKey(group)); hasHolder || err != nil {
			return holder, hasHolder, err
		}
	}
	if t.filter == nil {
		return nil, false, t.tx.Set(t.newKey(group), locator)
	}
	t.filter[group.fingerprint] = struct{}{}
	t.pending = append(t.pending, pendingHolder{group, len(t.locators), len(t.locators) + len(locator)})
	t.locators = append(t.locators, locator...)
	return nil, false, nil
}

// replace changes the holder of an existing group. A nil locator deletes the group.
func (t *holderTable) replace(group groupID, locator []byte) {
	t.flush()
	if locator == nil {
		t.tx.Delete(t.newKey(group))
	} else {
		t.tx.Set(t.newKey(group), locator)
	}
}

func (t *holderTable) flush() {
	if len(t.pending) == 0 {
		return
	}
	slices.SortFunc(t.pending, func(a, b pendingHolder) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(a.fingerprint, b.fingerprint))
	})
	prefix := newDIDKey(tableDistinct, t.did)
	for _, row := range t.pending {
		t.tx.Set(row.append(prefix), t.locators[row.start:row.end])
	}
	t.pending, t.locators = t.pending[:0], t.locators[:0]
}
