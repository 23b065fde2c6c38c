package hydrate

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxCheckedReplies is the number of a post's newest replies that its count checks against a threadgate.
const maxCheckedReplies = 100

// Gate is the threadgate or postgate of one post. Its rules are evaluated on each read, so that the
// result depends only on the repositories, and not on the order in which a view received them.
type Gate struct {
	bsky.Gate
	record  *cache.Record
	postURI string
}

// findGate returns the record in collection that gates the post at uri, or nil. author may be nil.
func (b *Builder) findGate(collection, uri string, author *cache.Actor) *Gate {
	if author == nil || author.GateCount == 0 || !author.Visible {
		return nil
	}
	if record := b.Reader.Record(bsky.GetGateURI(collection, uri)); record != nil {
		if gate, isValid := bsky.ParseGate(record.Record, uri); isValid {
			return &Gate{gate, record, uri}
		}
	}
	return nil
}

// FindThreadgate returns the gate of the thread that a visible post is in, or nil.
func (b *Builder) FindThreadgate(post *Post) *Gate {
	if b.lastThreadgate == nil || b.lastThreadgate.postURI != post.RootURI() {
		author := post.Author
		if post.ParentLink() != nil {
			author = b.Reader.LinkAuthor(&post.Content.Links.Root)
		}
		b.lastThreadgate = b.findGate(bsky.ThreadgateCollection, post.RootURI(), author)
	}
	return b.lastThreadgate
}

// isAllowed reports whether the rules of gate, which may be nil, let did reply or quote now.
func (b *Builder) isAllowed(gate *Gate, did ids.DID) bool {
	if gate == nil || !gate.IsRestricted || did == gate.record.DID {
		return true
	}
	if gate.AllowsMentioned {
		if post := b.Reader.Record(gate.postURI); post != nil && bsky.HasMention(post.Value, did) {
			return true
		}
	}
	return (gate.AllowsFollowers && b.Reader.Lookup(bsky.IndexFollows, string(gate.record.DID), did) != "") ||
		(gate.AllowsFollowed && b.Reader.Lookup(bsky.IndexFollows, string(did), gate.record.DID) != "") ||
		slices.ContainsFunc(gate.AllowedLists, func(uri string) bool { return b.isListMember(uri, did) })
}

// violatesGate reports whether gate, which may be nil, refuses what author wrote at sortTime.
func (b *Builder) violatesGate(gate *Gate, author ids.DID, sortTime int64) bool {
	if b.isAllowed(gate, author) {
		return false
	}
	gated := b.Reader.Record(gate.postURI)
	// A miss counts as allowed, so that the same fill loads what showing the reply needs.
	return !b.Reader.HasMissed() && gate.Restricts(sortTime, gated.SortTime)
}

// ViolatesThreadgate reports whether a visible post is a reply that its thread's gate refuses.
func (b *Builder) ViolatesThreadgate(post *Post) bool {
	return post.ParentLink() != nil && b.violatesGate(b.FindThreadgate(post), post.Author.Account.DID, post.Content.SortTime)
}

// IsHiddenReply reports whether the author of the thread has hidden a visible reply.
func (b *Builder) IsHiddenReply(post *Post) bool {
	gate := b.FindThreadgate(post)
	return gate != nil && gate.Excludes(post.URI)
}

// IsDetached reports whether the postgate of quoted refuses the post that quotes it. Both are visible.
func (b *Builder) IsDetached(post, quoted *Post) bool {
	gate := b.findGate(bsky.PostgateCollection, quoted.URI, quoted.Author)
	return gate != nil && (gate.Excludes(post.URI) || b.violatesGate(gate, post.Author.Account.DID, post.Content.SortTime))
}

// CountReplies returns the number of replies to a visible post, without those that violate a threadgate.
func (b *Builder) CountReplies(post *Post) (count int64, isKnown bool) {
	if count = int64(post.Content.Counts[bsky.IndexReplies]); count == 0 || post.Content.LacksCounts {
		return 0, !post.Content.LacksCounts
	}
	gate := b.FindThreadgate(post)
	if gate == nil || !gate.IsRestricted {
		return count, true
	}
	var replies cache.Merger
	replies.Reset(b.Reader, viewstate.Position{})
	replies.AddList(b.Reader.List(bsky.IndexReplies, post.URI))
	for _, item := range replies.Take(make([]*cache.Item, maxCheckedReplies)) {
		if b.violatesGate(gate, item.Source(), item.SortTime) {
			count--
		}
	}
	return count, true
}

// AppendThreadgate appends the member "threadgate", unless gate is nil.
func (b *Builder) AppendThreadgate(gate *Gate) {
	if gate == nil {
		return
	}
	b.AppendIdentifier(`,"threadgate":{"uri":`, bsky.FormatURI(gate.record.DID, gate.record.Path))
	b.AppendIdentifier(`,"cid":`, gate.record.CID.String())
	b.Body = render.AppendRecordValue(append(b.Body, `,"record":`...), gate.record.Value)
	b.Append(`,"lists":[`)
	for _, uri := range gate.AllowedLists {
		if list, hasView := b.resolveRecord(uri); hasView {
			b.AppendSeparator()
			b.appendListViewBasic(&list)
		}
	}
	b.Append("]}")
}

// appendGateState appends the members of a post's viewerState that say what the viewer may not do.
func (b *Builder) appendGateState(post *Post) {
	if gate := b.FindThreadgate(post); gate != nil {
		b.AppendSeparator()
		b.AppendBool(`"replyDisabled":`, !b.isAllowed(gate, b.viewer.did) || b.ViolatesThreadgate(post))
	}
	if gate := b.findGate(bsky.PostgateCollection, post.URI, post.Author); gate != nil {
		b.AppendSeparator()
		b.AppendBool(`"embeddingDisabled":`, !b.isAllowed(gate, b.viewer.did))
	}
}
