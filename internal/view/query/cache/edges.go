package cache

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/query/relation"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// MaxFollows is the largest number of follows from which a timeline is assembled.
	MaxFollows = 1_000_000
	// maxCachedFollows has a margin, because a fill starts from a state before the read's, and can span several.
	maxCachedFollows = MaxFollows + MaxFollows/10
	// maxEdges is the size above which any other relation is not cached whole. Membership is then
	// cached for each pair that is asked about.
	maxEdges = 1000
	// maxBatchedFollows is above the follows of 99 in 100 readers. A larger set is loaded again by itself.
	maxBatchedFollows = 3000
	// maxFollowers replaces maxEdges for a viewer's followers, because every author on a page is looked up there.
	maxFollowers = viewstate.MaxQueryLimit
	// maxGrownEdges is the same for a set that is cached already.
	maxGrownEdges = 4 * maxEdges
)

// edgeSet holds all entries of one Distinct index whose source (outbound) or key (inbound) is one account.
type edgeSet struct {
	// follows is for the outbound follows, and others for any other set. It has 64 bits of the Key of the other end
	// of each entry. Both are nil in a set that has always been empty.
	follows *relation.Set[accountid.ID]
	others  *relation.Set[uint64]
	// unnumbered has the follows of DIDs that got no ID, and is nil unless follows is set. An account can get one later, and after
	// a load of several pages it can be in both sets.
	unnumbered *relation.Set[accountid.Fingerprint]
	// omittedPostKey, if set, means that others may lack the posts whose record keys are TIDs up to that one.
	omittedPostKey ids.TID
	// overflowed means that the set was too large or could not be loaded whole, and so has no entries.
	overflowed bool
	inbound    bool
	index      viewstate.IndexID
	owner      ids.DID
	// load is an *edgeLoad until finishLoad. A stored cell must not have a pointer to one.
	load any
}

// edgeLoad collects the results of an edgeSet.
type edgeLoad struct {
	accounts   *accountid.Table
	follows    []relation.Edge[accountid.ID]
	others     []relation.Edge[uint64]
	unnumbered []relation.Edge[accountid.Fingerprint]
	// nextPath is the cursor of the next page of follows.
	nextPath string
	// isRepeated means that a first load has found more than maxEdges entries.
	isRepeated bool
}

// Relation answers whether one account has an entry for a key, or a source has one for the account.
// It is valid until the end of the assembly in which it was obtained.
type Relation struct {
	set *edgeSet
	// filter has Key.high of the other end of every entry.
	filter relation.Filter
}

// MayContain returns false only if FindRecordKey would find nothing for otherKey, without a miss.
func (r *Relation) MayContain(otherKey Key) bool { return r.filter.MayContain(otherKey.high) }

func newRelation(set *edgeSet) Relation {
	switch {
	case set.follows != nil || set.overflowed || set.omittedPostKey != 0:
		return Relation{set, relation.FullFilter}
	case set.others != nil:
		return Relation{set, set.others.GetFilter()}
	}
	return Relation{set: set}
}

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
		r.addMiss(key, &edgeSet{index: index, owner: did, inbound: inbound, load: &edgeLoad{accounts: r.instance.accounts}})
		return Relation{}
	}
	if set.others != nil {
		if filter := set.others.GetFilter(); len(filter) <= maxPrefetchedFilterWords {
			prefetchSlice(filter)
		}
	} else if set.follows != nil {
		subjects, _ := set.follows.GetArrays()
		prefetchSlice(subjects)
	}
	return newRelation(set)
}

// IsEmpty reports whether the relation is known to have no entry, or is a miss.
func (r Relation) IsEmpty() bool {
	return r.set == nil || r.set.countEdges() == 0 && !r.set.overflowed && r.set.omittedPostKey == 0
}

// FindRecordKey returns the record key of the entry whose other end is other, which hashes to
// otherKey. It returns the zero value if there is none, and on a miss.
func (r *Reader) FindRecordKey(edges Relation, otherKey Key, other string) relation.RecordKey {
	switch set := edges.set; {
	case !edges.MayContain(otherKey):
	case set.others != nil:
		var recordKey relation.RecordKey
		if set.others.GetFilter().MayContain(otherKey.high) {
			recordKey = set.others.Find(otherKey.high)
		}
		if !recordKey.IsZero() || !set.mayOmit(other) {
			return recordKey
		}
		return parseRecordKey(r.Lookup(set.index, other, set.owner))
	case set.follows != nil:
		return set.findFollow(r.instance.accounts, r.instance.accounts.Find(ids.DID(other)), ids.DID(other))
	case set.overflowed && set.inbound:
		// An account that writes much usually reads too, so its own entries are often cached.
		if opposite := find[edgeSet](r, otherKey.derive(roleOutbound, set.index)); opposite != nil && !opposite.overflowed {
			return r.FindRecordKey(newRelation(opposite), HashDID(set.owner), string(set.owner))
		}
		return parseRecordKey(r.Lookup(set.index, string(set.owner), ids.DID(other)))
	case set.overflowed:
		return parseRecordKey(r.Lookup(set.index, other, set.owner))
	}
	return relation.RecordKey{}
}

// HasEntry reports whether the entry of source for key in a Distinct index of one collection is that of the record at path. It is false on a miss.
// An account that writes much usually reads too, so its own entries are often cached, which spares a cell for each.
func (r *Reader) HasEntry(index viewstate.IndexID, key string, source ids.DID, path string) bool {
	if own := find[edgeSet](r, HashDID(source).derive(roleOutbound, index)); own != nil {
		return r.FindRecordKey(newRelation(own), HashString(key), key) == parseRecordKey(path)
	}
	return r.Lookup(index, key, source) == path
}

// FindActorRecordKey is FindRecordKey for an account.
func (r *Reader) FindActorRecordKey(edges Relation, other *Actor) relation.RecordKey {
	if set := edges.set; set != nil && set.follows != nil && other.id != 0 {
		return set.findFollow(r.instance.accounts, other.id, other.Account.DID)
	}
	return r.FindRecordKey(edges, other.Key, string(other.Account.DID))
}

func parseRecordKey(path string) relation.RecordKey {
	return relation.ParseRecordKey(getRecordKey(path))
}

func (s *edgeSet) mayOmit(uri string) bool {
	if s.omittedPostKey == 0 {
		return false
	}
	postKey, err := ids.ParseTID(uri[strings.LastIndexByte(uri, '/')+1:])
	return err == nil && postKey <= s.omittedPostKey
}

// findFollow takes the ID of did, or zero.
func (s *edgeSet) findFollow(accounts *accountid.Table, account accountid.ID, did ids.DID) (recordKey relation.RecordKey) {
	if account != 0 {
		recordKey = s.follows.Find(account)
	}
	if s.unnumbered != nil && recordKey.IsZero() {
		recordKey = s.unnumbered.Find(accounts.ComputeFingerprint(did))
	}
	return recordKey
}

func (s *edgeSet) countEdges() int {
	switch {
	case s.unnumbered != nil:
		return s.follows.Len() + s.unnumbered.Len()
	case s.follows != nil:
		return s.follows.Len()
	case s.others != nil:
		return s.others.Len()
	}
	return 0
}

func (s *edgeSet) isFollowList() bool { return s.index == bsky.IndexFollows && !s.inbound }

func (s *edgeSet) kind() kind { return kindEdges }

func (s *edgeSet) clone() cell {
	cloned := *s
	if s.follows != nil {
		cloned.follows = new(s.follows.Clone())
	}
	if s.others != nil {
		cloned.others = new(s.others.Clone())
	}
	if s.unnumbered != nil {
		cloned.unnumbered = new(s.unnumbered.Clone())
	}
	return &cloned
}

// getNextPath returns the cursor of the page that is still to be loaded, or "".
func (s *edgeSet) getNextPath() string { return s.load.(*edgeLoad).nextPath }

func (s *edgeSet) isFollowerList() bool { return s.index == bsky.IndexFollows && s.inbound }

// mayFitWhenRepeated reports whether restartLoad would raise the limit that the set has exceeded.
func (s *edgeSet) mayFitWhenRepeated() bool {
	return s.overflowed && s.isFollowerList() && !s.load.(*edgeLoad).isRepeated
}

// restartLoad discards the results so far.
func (s *edgeSet) restartLoad() {
	s.overflowed, s.load = false, &edgeLoad{accounts: s.load.(*edgeLoad).accounts, isRepeated: true}
}

func (s *edgeSet) planQueries(plan *planner) {
	if s.inbound {
		query := viewstate.Query{Kind: viewstate.QueryList, Index: s.index, Key: string(s.owner), Limit: maxEdges}
		if s.load.(*edgeLoad).isRepeated {
			query.Limit = maxFollowers
		}
		plan.queryAll(query)
		return
	}
	query := viewstate.Query{Kind: viewstate.QuerySourceEntries, Index: s.index, DID: s.owner, Limit: maxEdges, AllowsEdges: true}
	query.AllowsOmission = s.index == bsky.IndexLikes || s.index == bsky.IndexReposts
	if query.Path = s.getNextPath(); s.load.(*edgeLoad).isRepeated {
		query.Limit = viewstate.MaxQueryLimit
	} else if s.isFollowList() {
		query.Limit = maxBatchedFollows
	}
	plan.queryOwner(s.owner, query)
}

func (s *edgeSet) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	load := s.load.(*edgeLoad)
	load.nextPath = ""
	if s.overflowed || result.More && !s.isFollowList() || len(load.follows)+len(load.unnumbered)+len(load.others)+len(result.Entries)+len(result.Edges) > s.getMaxEdges(maxEdges) {
		s.markOverflowed()
		return
	}
	if result.More {
		load.nextPath = result.Cursor
	}
	if s.isFollowList() {
		load.addFollows(result)
		return
	}
	load.others, s.omittedPostKey = slices.Grow(load.others, len(result.Entries)+len(result.Edges)), result.OmittedPostKey
	for index := range result.Edges {
		var buffer [128]byte
		edge := &result.Edges[index]
		load.others = append(load.others, relation.Edge[uint64]{Subject: hashBytes(edge.AppendKey(buffer[:0])).high, RecordKey: relation.RecordKey{TID: edge.RecordKey}})
	}
	for index := range result.Entries {
		entry := &result.Entries[index]
		load.others = append(load.others, relation.Edge[uint64]{Subject: s.hashOtherEnd(entry), RecordKey: parseRecordKey(entry.Path)})
	}
}

// finishLoad keeps any one record key of an account that is on two pages, which came from different states. The changes
// that are replayed from the first of those then set it.
func (s *edgeSet) finishLoad(*accountid.Table) {
	switch load := s.load.(*edgeLoad); {
	case s.overflowed:
	case len(load.unnumbered) > 0:
		s.follows, s.unnumbered = new(relation.NewSet(load.follows)), new(relation.NewSet(load.unnumbered))
	case len(load.follows) > 0:
		s.follows = new(relation.NewSet(load.follows))
	case len(load.others) > 0:
		s.others = new(relation.NewSet(load.others))
	}
	s.load = nil
}

// omitResult makes an inbound set ask for each source, which needs only that source's partition.
func (s *edgeSet) omitResult(*viewstate.Query) bool {
	s.markOverflowed()
	return s.inbound
}

func (s *edgeSet) getMaxEdges(maxOthers int) int {
	if s.isFollowList() {
		return maxCachedFollows
	} else if s.isFollowerList() {
		return maxOthers / maxEdges * maxFollowers
	}
	return maxOthers
}

func (s *edgeSet) markOverflowed() {
	s.follows, s.unnumbered, s.others, s.overflowed = nil, nil, nil, true
}

func (s *edgeSet) hashOtherEnd(entry *viewstate.Entry) uint64 {
	if s.inbound {
		return HashDID(entry.Source).high
	}
	return HashString(entry.Key).high
}

// applyEvent is idempotent, which lets a set be loaded from several snapshots.
func (s *edgeSet) applyEvent(event event) {
	var recordKey relation.RecordKey
	if !event.entry.Removed {
		recordKey = parseRecordKey(event.entry.Path)
	}
	switch {
	case s.overflowed:
	case s.isFollowList():
		s.putFollow(event.accounts, ids.DID(event.entry.Key), recordKey)
	default:
		s.others = putEdge(s.others, s.hashOtherEnd(&event.entry.Entry), recordKey)
	}
	if s.countEdges() > s.getMaxEdges(maxGrownEdges) {
		s.markOverflowed()
	}
}

func putEdge[S relation.Subject](set *relation.Set[S], subject S, recordKey relation.RecordKey) *relation.Set[S] {
	if set == nil {
		set = new(relation.Set[S])
	}
	set.Put(subject, recordKey)
	return set
}
