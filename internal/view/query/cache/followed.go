package cache

import (
	"iter"
	"slices"
	"strings"
	"unsafe"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/query/relation"
	"mumble.social/mumble/internal/view/viewstate"
)

// capacityPerOptionalIDByte bounds the IDs of DIDs that are only followed, which anyone can make up, to a part of the cache's size.
// See journal/decisions/ids-of-followed-accounts.md.
const capacityPerOptionalIDByte = 4

func (l *edgeLoad) addFollows(result *viewstate.Result) {
	l.follows = slices.Grow(l.follows, len(result.Entries)+len(result.Edges))
	l.accounts.InternAllOptional(len(result.Edges), func(index int) ids.PackedPLC { return result.Edges[index].Account }, func(index int, account accountid.ID) {
		edge := &result.Edges[index]
		if recordKey := (relation.RecordKey{TID: edge.RecordKey}); account != 0 {
			l.follows = append(l.follows, relation.Edge[accountid.ID]{Subject: account, RecordKey: recordKey})
		} else {
			l.unnumbered = append(l.unnumbered, relation.Edge[accountid.Fingerprint]{Subject: l.accounts.ComputePackedFingerprint(edge.Account), RecordKey: recordKey})
		}
	})
	for index := range result.Entries {
		did, recordKey := ids.DID(result.Entries[index].Key), parseRecordKey(result.Entries[index].Path)
		if account := l.accounts.InternOptional(did); account != 0 {
			l.follows = append(l.follows, relation.Edge[accountid.ID]{Subject: account, RecordKey: recordKey})
		} else {
			l.unnumbered = append(l.unnumbered, relation.Edge[accountid.Fingerprint]{Subject: l.accounts.ComputeFingerprint(did), RecordKey: recordKey})
		}
	}
}

// putFollow sets the record key of the follow of did or, if that is zero, removes it.
func (s *edgeSet) putFollow(accounts *accountid.Table, did ids.DID, recordKey relation.RecordKey) {
	getID := accounts.InternOptional
	if recordKey.IsZero() {
		getID = accounts.Find
	}
	if s.follows == nil {
		s.follows = new(relation.Set[accountid.ID])
	}
	if account := getID(did); account != 0 {
		s.follows.Put(account, recordKey)
		recordKey = relation.RecordKey{}
	}
	if s.unnumbered != nil || !recordKey.IsZero() {
		s.unnumbered = putEdge(s.unnumbered, accounts.ComputeFingerprint(did), recordKey)
	}
}

// listFollowed returns the accounts in an outbound relation of follows, or none on a miss. unnumbered has those without an ID.
// A set that has overflowed ignores changes, so it is loaded again once the account's count is within the limit.
func (r *Reader) listFollowed(follows Relation) (followed []accountid.ID, unnumbered []accountid.Fingerprint, _ error) {
	switch set := follows.set; {
	case set == nil:
	case set.countEdges() > MaxFollows || set.overflowed && r.SourceCount(set.index, set.owner) > MaxFollows:
		return nil, nil, ErrTooManyFollows
	case set.overflowed && !r.HasMissed():
		owner := ids.DID(strings.Clone(string(set.owner)))
		r.addMiss(HashDID(owner).derive(roleOutbound, set.index), &edgeSet{index: set.index, owner: owner, load: &edgeLoad{accounts: r.instance.accounts}})
	case set.follows != nil:
		if followed = slices.Clip(set.follows.ListSubjects()); set.unnumbered == nil {
			break
		}
		for _, fingerprint := range set.unnumbered.ListSubjects() {
			if account := r.instance.accounts.FindByFingerprint(fingerprint); account == 0 {
				unnumbered = append(unnumbered, fingerprint)
			} else if set.follows.Find(account).IsZero() {
				followed = append(followed, account)
			}
		}
	}
	return followed, unnumbered, nil
}

// readUnnumberedDIDs yields the DIDs of a result of listFollowed, which only their records have. It omits those that miss.
func (r *Reader) readUnnumberedDIDs(follows Relation, unnumbered []accountid.Fingerprint) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, fingerprint := range unnumbered {
			if len(r.misses) >= maxMissesPerRound {
				return
			}
			path := follows.set.unnumbered.Find(fingerprint).Append([]byte(bsky.FollowCollection + "/"))
			record := r.Record(bsky.FormatURI(follows.set.owner, string(path)))
			if record == nil {
				continue
			}
			if did, err := ids.ParseDID(dagcbor.Value(record.Value).Get("subject").Text()); err == nil && !yield(string(did)) {
				return
			}
		}
	}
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
	followed, unnumbered, err := r.listFollowed(follows)
	for did := range r.readUnnumberedDIDs(follows, unnumbered) {
		m.AddList(r.List(index, did))
	}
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
