package repostore

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/indexer/compact"
	"mumble.social/mumble/internal/store"
)

// holderTable is tableDistinct for the open account. New rows are buffered and written in key
// order, which is several times cheaper than interleaving them with the account's records.
type holderTable struct {
	tx     *cachingBranch
	prefix []byte // The account's key in the table, with spare capacity for a group.
	// isEmpty means that the account has no rows except the pending ones.
	isEmpty  bool
	pending  []pendingHolder
	locators []byte
}

type pendingHolder struct {
	groupID
	start, end int // The locator in holderTable.locators.
}

func (t *holderTable) open(tx *cachingBranch, account *account) {
	t.tx, t.prefix = tx, slices.Grow(compact.AppendDID(append(t.prefix[:0], tableDistinct), account.did), keyCapacity)
	t.isEmpty = !slices.ContainsFunc(account.entryCounts, func(count int64) bool { return count != 0 })
}

// insertIfAbsent makes locator the holder of a group that has none, and otherwise returns the holder.
func (t *holderTable) insertIfAbsent(group groupID, locator []byte) (holder []byte, hasHolder bool, err error) {
	key := group.append(t.prefix)
	if t.tx.filter.mayContain(key) {
		if index := slices.IndexFunc(t.pending, func(row pendingHolder) bool { return row.groupID == group }); index >= 0 {
			return slices.Clone(t.locators[t.pending[index].start:t.pending[index].end]), true, nil
		}
		if !t.isEmpty {
			if holder, hasHolder, err = store.Get(t.tx, key); hasHolder || err != nil {
				return holder, hasHolder, err
			}
		}
	}
	t.tx.filter.addKey(key)
	t.pending = append(t.pending, pendingHolder{group, len(t.locators), len(t.locators) + len(locator)})
	t.locators = append(t.locators, locator...)
	return nil, false, nil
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
		t.tx.ReadWriter.Set(row.append(t.prefix), t.locators[row.start:row.end]) // The filter already has the key.
		t.isEmpty = false
	}
	t.pending, t.locators = t.pending[:0], t.locators[:0]
}
