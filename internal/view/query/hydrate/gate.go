package hydrate

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxCheckedReplies is the largest number of replies that a count checks against a threadgate. A post with more has no count.
const maxCheckedReplies = 100

// Gate is the threadgate or postgate of one post. Its rules are evaluated on each read, so that the
// result depends only on the repositories, and not on the order in which a view received them.
type Gate struct {
	bsky.Gate
	author  *cache.Actor
	record  *cache.Record // Nil if the view lacks the author's records. The gate then allows no one else.
	postURI string
}

// isUnknown reports whether the gate may allow accounts that isAllowed refuses. The follows of a withheld author are in no index.
func (g *Gate) isUnknown() bool {
	return g.record == nil || g.AllowsFollowed && g.author.Account.IsUnknown()
}

// needsInactiveFollows reports whether the gate allows the follows of an inactive author, which are in no index.
func (g *Gate) needsInactiveFollows() bool { return g.AllowsFollowed && !g.author.Account.Active }

func newUnknownGate(postURI string, author *cache.Actor) *Gate {
	return &Gate{Gate: bsky.Gate{IsRestricted: true}, author: author, postURI: postURI}
}

// isNeverFetched reports whether the account has been inactive since the view learned of it. No host serves its records, which can be any.
func isNeverFetched(actor *cache.Actor) bool {
	return actor.Found && !actor.Account.Active && actor.Account.Rev == 0 && !actor.IsDeleted()
}

// findGate returns the record in collection that gates the post at uri, or nil. author may be nil.
// The gate of an account that is inactive, or withheld after a change of its key or host, still applies, as it was last verified.
func (b *Builder) findGate(collection, uri string, author *cache.Actor) *Gate {
	switch {
	case author == nil || author.Visible && author.GateCount == 0: // GateCount covers only a visible account.
		return nil
	case author.IsUnconfirmed || isNeverFetched(author):
		return newUnknownGate(uri, author)
	case !author.Found || author.IsDeleted():
		return nil
	}
	if record := b.Reader.Record(bsky.GetGateURI(collection, uri)); record != nil {
		if gate, isValid := bsky.ParseGate(record.Record, uri); isValid {
			return &Gate{gate, author, record, uri}
		}
	}
	return nil
}

func (b *Builder) findThreadgateOf(rootURI string, author *cache.Actor) *Gate {
	if b.lastThreadgate == nil || b.lastThreadgate.postURI != rootURI {
		b.lastThreadgate = b.findGate(bsky.ThreadgateCollection, rootURI, author)
	}
	return b.lastThreadgate
}

// NoteUnknownThreadgates marks the response if a gate of a visible post, or of the replies to it, is unknown. Such a gate refuses every reply.
func (b *Builder) NoteUnknownThreadgates(post *Post) {
	for _, gate := range [...]*Gate{b.findReplyGate(post), b.FindThreadgate(post)} {
		b.OmitsRecords = b.OmitsRecords || gate != nil && gate.isUnknown() && gate.author.IsUnknown()
	}
}

// isAllowed reports whether the rules of gate, which may be nil, let did reply or quote now.
func (b *Builder) isAllowed(gate *Gate, did ids.DID) bool {
	if gate == nil || !gate.IsRestricted || did == gate.author.Account.DID {
		return true
	}
	if gate.AllowsMentioned {
		if post := b.Reader.Record(gate.postURI); post != nil && bsky.HasMention(post.Value, did) {
			return true
		}
	}
	return (gate.AllowsFollowers && b.Reader.Lookup(bsky.IndexFollows, string(gate.record.DID), did) != "" && !b.mayAuthorBlock(gate, did)) ||
		(gate.AllowsFollowed && b.Reader.Lookup(bsky.IndexFollows, string(did), gate.record.DID) != "") ||
		slices.ContainsFunc(gate.AllowedLists, func(uri string) bool { return b.findListWithMember(uri, did, gate.record.DID) != nil })
}

// mayAuthorBlock is MayBlock for the author of gate. The blocks of one that is not visible apply as they are stored.
func (b *Builder) mayAuthorBlock(gate *Gate, did ids.DID) bool {
	if gate.author.Visible {
		return b.MayBlock(gate.author, did)
	}
	blockPages, hasAllBlocks := b.Reader.ListStoredSubjects(gate.author, bsky.BlockCollection)
	listPages, hasAllLists := b.Reader.ListStoredSubjects(gate.author, bsky.ListBlockCollection)
	for _, page := range blockPages {
		if _, isBlocked := slices.BinarySearch(page, string(did)); isBlocked {
			return true
		}
	}
	lists := slices.Concat(listPages...)
	isKnown := hasAllBlocks && hasAllLists && len(lists) <= MaxBlockedLists
	for _, uri := range lists[:min(len(lists), MaxBlockedLists)] {
		if !bsky.IsURIIn(bsky.ListCollection, uri) {
			continue
		}
		if b.findUnconfirmedOwner(uri) != nil {
			isKnown = false
		} else if list := b.findStoredListWithMember(uri, did, gate.record.DID); list != nil && bsky.IsModerationList(list.Value) {
			return true
		}
	}
	b.OmitsRecords = b.OmitsRecords || !isKnown
	return !isKnown
}

// ViolatesGate reports whether gate, which may be nil, refuses the post at uri.
func (b *Builder) ViolatesGate(gate *Gate, uri string) bool {
	if gate == nil {
		return false
	}
	author, path := bsky.SplitURI(uri)
	if b.isAllowed(gate, author) {
		return false
	}
	if b.OmitsRecords = b.OmitsRecords || gate.isUnknown() || gate.needsInactiveFollows(); gate.record == nil {
		return true
	}
	// A miss counts as allowed, so that the same fill loads what showing the reply needs.
	if gate.RestrictsKey(path) {
		return !b.Reader.HasMissed()
	}
	record, gated := b.Reader.Record(uri), b.Reader.Record(gate.postURI)
	return !b.Reader.HasMissed() && gate.Restricts(&record.Record, &gated.Record)
}

// ViolatesThreadgate reports whether a visible post is a reply that its thread's gate refuses.
func (b *Builder) ViolatesThreadgate(post *Post) bool {
	return b.ViolatesGate(b.findReplyGate(post), post.URI)
}

// HideIfRefused returns post, or a post that is not found in place of a reply that its thread's gate refuses.
func (b *Builder) HideIfRefused(post Post) Post {
	if post.State == PostVisible && b.ViolatesThreadgate(&post) {
		post.State = PostNotFound
	}
	return post
}

// IsHiddenReply reports whether the author of the thread has hidden a visible reply.
func (b *Builder) IsHiddenReply(post *Post) bool {
	gate := b.findReplyGate(post)
	return gate != nil && gate.Excludes(post.URI)
}

// IsDetached reports whether the postgate of quoted refuses the post that quotes it. quoted may be deleted.
func (b *Builder) IsDetached(post, quoted *Post) bool {
	gate := b.findGate(bsky.PostgateCollection, quoted.URI, quoted.Author)
	return gate != nil && (gate.Excludes(post.URI) || b.ViolatesGate(gate, post.URI))
}

// CountReplies returns the number of replies to a visible post, without those that violate a threadgate.
// Unless it isExact, it is an upper bound, or zero if the post LacksCounts.
func (b *Builder) CountReplies(post *Post) (count int64, isExact bool) {
	if count = int64(post.Content.Counts[bsky.IndexReplies]); count == 0 || post.Content.LacksCounts {
		return 0, !post.Content.LacksCounts
	}
	gate := b.FindThreadgate(post)
	if gate == nil || !gate.IsRestricted {
		return count, true
	}
	if gate.isUnknown() || count > maxCheckedReplies {
		return count, false
	}
	var replies cache.Merger
	replies.Reset(b.Reader, viewstate.Position{})
	replies.AddList(b.Reader.List(bsky.IndexReplies, post.URI))
	for item := replies.Next(); item != nil; item = replies.Next() {
		if b.ViolatesGate(gate, item.URI()) {
			count--
		}
	}
	return count, true
}

// AppendThreadgate appends the member "threadgate", unless gate is nil or the viewer may not see it.
func (b *Builder) AppendThreadgate(gate *Gate) {
	if gate == nil || !gate.author.Visible {
		return
	}
	uri := bsky.FormatURI(gate.record.DID, gate.record.Path)
	if !b.IsRecordShown(gate.author, uri) {
		return
	}
	b.AppendIdentifier(`,"threadgate":{"uri":`, uri)
	b.AppendIdentifier(`,"cid":`, gate.record.CID.String())
	b.Body = render.AppendRecordValue(append(b.Body, `,"record":`...), gate.record.Value)
	b.Append(`,"lists":[`)
	for _, uri := range gate.AllowedLists {
		if list := b.FindNestedRecord(bsky.ListCollection, uri); list != nil {
			b.AppendSeparator()
			b.appendListViewBasic(list)
		}
	}
	b.Append("]}")
}

// appendGateState appends the members of a post's viewerState that say what the viewer may not do.
func (b *Builder) appendGateState(post *Post) {
	if gate := b.FindThreadgate(post); gate != nil && !gate.isUnknown() {
		b.AppendSeparator()
		b.AppendBool(`"replyDisabled":`, !b.isAllowed(gate, b.viewer.did) || b.ViolatesThreadgate(post))
	}
	if gate := b.findGate(bsky.PostgateCollection, post.URI, post.Author); gate != nil {
		b.AppendSeparator()
		b.AppendBool(`"embeddingDisabled":`, !b.isAllowed(gate, b.viewer.did))
	}
}
