package repostore

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

// holderTable is tableDistinct for the open account. New rows are buffered and written in key
// order, which is several times cheaper than interleaving them with the account's records.
type holderTable struct {
	tx     writeback.ReadWriter
	prefix []byte // The account's key in the table, with spare capacity for a group.
	// isEmpty means that the account has no rows except the pending ones.
	isEmpty  bool
	pending  []pendingHolder
	locators []byte
	// pendingIndexes has the index of each pending row beyond the first maxScannedHolders.
	pendingIndexes map[groupID]int
}

// maxScannedHolders is the number of pending rows up to which a scan is cheaper than a map.
const maxScannedHolders = 128

type pendingHolder struct {
	groupID
	start, end int // The locator in holderTable.locators.
}

func (t *holderTable) open(tx writeback.ReadWriter, account *account, encodedDID []byte) {
	t.tx, t.prefix = tx, slices.Grow(append(append(t.prefix[:0], tableDistinct), encodedDID...), keyCapacity)
	t.isEmpty = !slices.ContainsFunc(account.entryCounts, func(count int64) bool { return count != 0 })
}

// insertIfAbsent makes locator the holder of a group that has none, and otherwise returns the holder.
func (t *holderTable) insertIfAbsent(group groupID, locator []byte) (holder []byte, hasHolder bool, err error) {
	if index, isPending := t.findPending(group); isPending {
		return slices.Clone(t.locators[t.pending[index].start:t.pending[index].end]), true, nil
	}
	if !t.isEmpty {
		if holder, hasHolder, err = store.Get(t.tx, group.append(t.prefix)); hasHolder || err != nil {
			return holder, hasHolder, err
		}
	}
	if len(t.pending) == maxScannedHolders {
		t.pendingIndexes = make(map[groupID]int)
	}
	if t.pendingIndexes != nil {
		t.pendingIndexes[group] = len(t.pending)
	}
	t.pending = append(t.pending, pendingHolder{group, len(t.locators), len(t.locators) + len(locator)})
	t.locators = append(t.locators, locator...)
	return nil, false, nil
}

func (t *holderTable) findPending(group groupID) (index int, found bool) {
	for index := range min(len(t.pending), maxScannedHolders) {
		if t.pending[index].groupID == group {
			return index, true
		}
	}
	index, found = t.pendingIndexes[group]
	return index, found
}

// replace changes the holder of an existing group. A nil locator deletes the group.
func (t *holderTable) replace(group groupID, locator []byte) {
	t.flush()
	if locator == nil {
		t.tx.Delete(group.append(t.prefix))
	} else {
		t.tx.Set(group.append(t.prefix), locator)
	}
}

func (t *holderTable) flush() {
	slices.SortFunc(t.pending, func(a, b pendingHolder) int {
		return cmp.Or(cmp.Compare(a.index, b.index), cmp.Compare(a.fingerprint, b.fingerprint))
	})
	for _, row := range t.pending {
		t.tx.Set(row.append(t.prefix), t.locators[row.start:row.end])
		t.isEmpty = false
	}
	t.pending, t.locators, t.pendingIndexes = t.pending[:0], t.locators[:0], nil
}
