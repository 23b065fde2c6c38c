package cache

import (
	"slices"
	"unsafe"

	"mumble.social/mumble/internal/view/viewstate"
)

// AddFollowedLists adds the list of index whose key is each account in an outbound relation of follows.
// It must not be called after Next.
func (m *Merger) AddFollowedLists(index viewstate.IndexID, follows Relation) error {
	r, set := m.reader, follows.set
	switch {
	case set != nil && set.overflowed:
		return ErrTooManyFollows
	case set == nil || set.follows == nil:
		return nil
	}
	// Each step waits for memory once for a batch, instead of once for each list.
	const batchLength = 32
	var keys [batchLength]Key
	var lists [batchLength]*List
	var text []byte
	followed, accounts := set.follows.ListSubjects(), r.instance.accounts
	m.heap = slices.Grow(m.heap, len(followed))
	for batch := range slices.Chunk(followed, batchLength) {
		for position, account := range batch {
			if account != 0 {
				text = accounts.AppendDID(text[:0], account)
				keys[position] = hashBytes(text).derive(roleList, index)
				r.store.directory.prefetchEntry(keys[position])
			}
		}
		for position := range batch {
			r.store.prefetchBlock(keys[position], headerBytes+unsafe.Sizeof(List{}))
		}
		for position, account := range batch {
			if lists[position] = nil; account == 0 {
				continue
			}
			if lists[position] = find[List](r, keys[position]); lists[position] == nil {
				r.List(index, string(accounts.GetDID(account))) // It records the miss.
			} else if r.NoteUseOfList(index, lists[position].subject); !m.after.IsZero() {
				prefetchSlice(lists[position].head.items)
			}
		}
		for _, list := range lists[:len(batch)] {
			m.AddList(list)
		}
	}
	return nil
}
