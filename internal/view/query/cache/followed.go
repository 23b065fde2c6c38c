package cache

import (
	"slices"
	"strings"
	"unsafe"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

// listFollowed returns the accounts in an outbound relation of follows, or none on a miss.
// A set that has overflowed ignores changes, so it is loaded again once the account's count is within the limit.
func (r *Reader) listFollowed(follows Relation) ([]accountid.ID, error) {
	switch set := follows.set; {
	case set == nil:
	case set.countEdges() > MaxFollows || set.overflowed && r.SourceCount(set.index, set.owner) > MaxFollows:
		return nil, ErrTooManyFollows
	case set.overflowed && !r.HasMissed():
		owner := ids.DID(strings.Clone(string(set.owner)))
		r.addMiss(HashDID(owner).derive(roleOutbound, set.index), &edgeSet{index: set.index, owner: owner, load: &edgeLoad{accounts: r.instance.accounts}})
	case set.follows != nil:
		return set.follows.ListSubjects(), nil
	}
	return nil, nil
}

// isOverflowedFollowList reports whether a fill may replace value, although the feeds have kept it current.
func isOverflowedFollowList(value cell) bool {
	set, isSet := value.(*edgeSet)
	return isSet && set.overflowed && set.isFollowList()
}

// AddFollowedLists adds the list of index whose key is each account in an outbound relation of follows.
// It must not be called after Next.
func (m *Merger) AddFollowedLists(index viewstate.IndexID, follows Relation) error {
	r := m.reader
	followed, err := r.listFollowed(follows)
	if len(followed) == 0 {
		return err
	}
	// Each step waits for memory once for a batch, instead of once for each list.
	const batchLength = 32
	var keys [batchLength]Key
	var lists [batchLength]*List
	var text []byte
	accounts := r.instance.accounts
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
