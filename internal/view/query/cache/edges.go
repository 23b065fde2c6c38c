package cache

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// MaxFollows is the largest number of follows from which a timeline is assembled.
	MaxFollows = 1_000_000
	// maxEdges is the size above which any other relation is not cached whole. Membership is then
	// cached for each pair that is asked about.
	maxEdges = 1000
)

// edge is one entry of a Distinct index, seen from one of its ends.
type edge struct {
	// key stands for the other end: the entry's key if outbound, its source if inbound.
	key Key
	// The text at textOffset is the record key, and then, for a follow, the followed DID.
	textOffset      uint32
	recordKeyLength uint16
	didLength       uint16
}

// edgeSet holds all entries of one Distinct index whose source (outbound) or key (inbound) is one
// account. It is two allocations without pointers, whatever its size.
type edgeSet struct {
	edges []edge // Sorted by key.
	text  []byte
	// overflowed means that the set was too large or could not be loaded whole, and that edges is empty.
	overflowed bool
	inbound    bool
	index      viewstate.IndexID
	unusedText int
	owner      ids.DID
	// nextPath is the cursor of the next page, while the follows of owner are being loaded.
	nextPath string
}

// Relation answers whether one account has an entry for a key, or a source has one for the account.
// It is valid until the end of the assembly in which it was obtained.
type Relation struct{ set *edgeSet }

// Outbound returns the entries of a Distinct index whose source is did, whose key is didKey.
func (r *Reader) Outbound(index viewstate.IndexID, did ids.DID, didKey Key) Relation {
	return r.getRelation(didKey.derive(roleOutbound, index), index, did, false)
}

// Inbound returns the entries of a Distinct index whose key is did, whose key is didKey.
func (r *Reader) Inbound(index viewstate.IndexID, did ids.DID, didKey Key) Relation {
	return r.getRelation(didKey.derive(roleInbound, index), index, did, true)
}

func (r *Reader) getRelation(key Key, index viewstate.IndexID, did ids.DID, inbound bool) Relation {
	set := find[edgeSet](r, key)
	if set == nil {
		r.addMiss(key, &edgeSet{index: index, owner: did, inbound: inbound})
		return Relation{}
	}
	prefetchSlice(set.edges)
	if len(set.text) <= maxPrefetchBytes {
		prefetchSlice(set.text)
	}
	return Relation{set}
}

// IsEmpty reports whether the relation is known to have no entry, or is a miss.
func (relation Relation) IsEmpty() bool {
	return relation.set == nil || (len(relation.set.edges) == 0 && !relation.set.overflowed)
}

// FindRecordKey returns the record key of the entry whose other end is other, which hashes to
// otherKey. It returns "" if there is none, and on a miss.
func (r *Reader) FindRecordKey(relation Relation, otherKey Key, other string) string {
	set := relation.set
	switch {
	case relation.IsEmpty():
		return ""
	case set.overflowed && set.inbound:
		return getRecordKey(r.Lookup(set.index, string(set.owner), ids.DID(other)))
	case set.overflowed:
		return getRecordKey(r.Lookup(set.index, other, set.owner))
	}
	if index, isFound := set.search(otherKey); isFound {
		return set.getRecordKey(&set.edges[index])
	}
	return ""
}

// getText returns a view of the arena, whose bytes are never overwritten.
func (s *edgeSet) getText(offset uint32, length uint16) string {
	return unsafe.String(unsafe.SliceData(s.text[offset:]), length)
}

func (s *edgeSet) getRecordKey(e *edge) string { return s.getText(e.textOffset, e.recordKeyLength) }

func (s *edgeSet) getDID(e *edge) string {
	return s.getText(e.textOffset+uint32(e.recordKeyLength), e.didLength)
}

// search returns the index of key, or that at which to insert it. Keys are uniformly distributed,
// so two interpolation steps land within a few elements of the result.
func (s *edgeSet) search(key Key) (index int, isFound bool) {
	edges := s.edges
	if len(edges) == 0 {
		return 0, false
	}
	interpolate := func(high uint64) int {
		position, _ := bits.Mul64(high, uint64(len(edges)))
		return int(position)
	}
	index = interpolate(key.high)
	index = min(max(2*index-interpolate(edges[index].key.high), 0), len(edges))
	for index > 0 && edges[index-1].key.high >= key.high {
		index--
	}
	for ; index < len(edges) && edges[index].key.high <= key.high; index++ {
		if edges[index].key == key {
			return index, true
		}
	}
	return index, false
}

func (s *edgeSet) isFollowList() bool { return s.index == bsky.IndexFollows && !s.inbound }

func (s *edgeSet) kind() kind { return kindEdges }

func (s *edgeSet) clone() cell {
	cloned := *s
	cloned.edges = append(make([]edge, 0, len(s.edges)+1), s.edges...)
	return &cloned
}

func (s *edgeSet) planQueries(plan *planner) {
	if s.inbound {
		plan.queryAll(viewstate.Query{Kind: viewstate.QueryList, Index: s.index, Key: string(s.owner), Limit: maxEdges})
		return
	}
	query := viewstate.Query{Kind: viewstate.QuerySourceEntries, Index: s.index, DID: s.owner, Limit: maxEdges}
	if s.nextPath != "" {
		query.Path, query.Limit = s.nextPath, viewstate.MaxQueryLimit
	}
	plan.queryOwner(s.owner, query)
}

func (s *edgeSet) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	s.nextPath = ""
	if s.overflowed || (result.More && !s.isFollowList()) || s.exceedsLimit(len(result.Entries)) {
		s.markOverflowed()
		return
	}
	textLength := 0
	for index := range result.Entries {
		_, recordKey, did := s.describeEntry(&result.Entries[index])
		textLength += len(recordKey) + len(did)
	}
	s.edges, s.text = slices.Grow(s.edges, len(result.Entries)), slices.Grow(s.text, textLength)
	for index := range result.Entries {
		other, recordKey, did := s.describeEntry(&result.Entries[index])
		s.edges = append(s.edges, s.appendText(HashString(other), recordKey, did))
	}
	if result.More {
		s.nextPath = result.Cursor
	}
}

// sortEdges must be called after the last loadResult.
func (s *edgeSet) sortEdges() {
	// Pages come from different snapshots, so a key can occur twice. The changes that are replayed
	// from the first snapshot then set its record key.
	slices.SortFunc(s.edges, func(a, b edge) int {
		return cmp.Or(cmp.Compare(a.key.high, b.key.high), cmp.Compare(a.key.low, b.key.low))
	})
	s.edges = slices.CompactFunc(s.edges, func(a, b edge) bool { return a.key == b.key })
}

// omitResult makes an inbound set ask for each source, which needs only that source's partition.
func (s *edgeSet) omitResult(*viewstate.Query) bool {
	s.markOverflowed()
	return s.inbound
}

func (s *edgeSet) exceedsLimit(addedCount int) bool {
	if s.isFollowList() {
		return len(s.edges)+addedCount > MaxFollows
	}
	return len(s.edges)+addedCount > maxEdges
}

func (s *edgeSet) markOverflowed() { s.edges, s.text, s.overflowed = nil, nil, true }

// describeEntry returns the other end of entry, and the text to store for it.
func (s *edgeSet) describeEntry(entry *viewstate.Entry) (other, recordKey, did string) {
	switch recordKey = getRecordKey(entry.Path); {
	case s.inbound:
		return string(entry.Source), recordKey, ""
	case s.isFollowList():
		return entry.Key, recordKey, entry.Key
	}
	return entry.Key, recordKey, ""
}

func (s *edgeSet) appendText(key Key, recordKey, did string) edge {
	offset := len(s.text)
	s.text = append(append(s.text, recordKey...), did...)
	return edge{key: key, textOffset: uint32(offset), recordKeyLength: uint16(len(recordKey)), didLength: uint16(len(did))}
}

// applyEvent is idempotent, which lets a set be loaded from several snapshots.
func (s *edgeSet) applyEvent(event event) {
	if s.overflowed {
		return
	}
	other, recordKey, did := s.describeEntry(&event.entry.Entry)
	key := HashString(other)
	index, isFound := s.search(key)
	if isFound {
		s.unusedText += int(s.edges[index].recordKeyLength + s.edges[index].didLength)
	}
	switch {
	case event.entry.Removed && isFound:
		s.edges = slices.Delete(s.edges, index, index+1)
	case event.entry.Removed:
	case isFound:
		s.edges[index] = s.appendText(key, recordKey, did)
	case s.exceedsLimit(1):
		s.markOverflowed()
	default:
		s.edges = slices.Insert(s.edges, index, s.appendText(key, recordKey, did))
	}
	if s.unusedText > len(s.text)/2 {
		s.compactText()
	}
}

func (s *edgeSet) compactText() {
	previous := *s
	s.edges, s.text, s.unusedText = make([]edge, len(previous.edges)), nil, 0
	for index := range previous.edges {
		old := &previous.edges[index]
		s.edges[index] = s.appendText(old.key, previous.getRecordKey(old), previous.getDID(old))
	}
}
