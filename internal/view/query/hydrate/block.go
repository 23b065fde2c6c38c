package hydrate

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxBlockedLists is the number of an account's newest list blocks that apply.
const maxBlockedLists = 100

// IsBlocking reports whether the viewer blocks another account, directly or through a list.
func (b *Builder) IsBlocking(actor *cache.Actor) bool {
	return actor.Key != b.viewer.key && (b.findOutbound(b.viewer.blocks, actor) != "" || b.findBlockingList(actor) != "")
}

// IsBlockedBy reports whether another account blocks the viewer, directly or through a list.
func (b *Builder) IsBlockedBy(actor *cache.Actor) bool {
	if b.viewer.did == "" || actor.Key == b.viewer.key || !actor.Visible {
		return false
	}
	return b.findInbound(b.viewer.blockers, actor) != "" || (actor.ListBlockCount > 0 && b.findBlockedList(actor, b.viewer.did) != "")
}

// HasBlock reports whether either of the viewer and actor blocks the other.
func (b *Builder) HasBlock(actor *cache.Actor) bool {
	return b.IsBlocking(actor) || b.IsBlockedBy(actor)
}

// findBlockingList returns the URI of a list through which the viewer blocks another account, or "".
func (b *Builder) findBlockingList(actor *cache.Actor) string {
	if viewer := b.viewer.actor; viewer != nil && viewer.ListBlockCount > 0 && viewer != actor {
		return b.findBlockedList(viewer, actor.Account.DID)
	}
	return ""
}

// findBlockedList returns the URI of a moderation list that blocker blocks and that has member, or "".
func (b *Builder) findBlockedList(blocker *cache.Actor, member ids.DID) string {
	var lists cache.Merger
	lists.Reset(b.Reader, viewstate.Position{})
	lists.AddList(b.Reader.SourceList(bsky.IndexListBlocks, blocker.Account.DID))
	for _, item := range lists.Take(make([]*cache.Item, maxBlockedLists)) {
		if uri := item.Value(); b.isListMember(uri, member) {
			if list := b.Reader.Record(uri); list != nil && bsky.IsModerationList(list.Value) {
				return uri
			}
		}
	}
	return ""
}

func (b *Builder) isListMember(listURI string, member ids.DID) bool {
	owner, _ := bsky.SplitURI(listURI)
	return b.Reader.Lookup(bsky.IndexListMembers, bsky.GetMemberKey(listURI, member), owner) != ""
}
