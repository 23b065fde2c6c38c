package hydrate

import (
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

// The lexicon's limits on a starterPackView.
const (
	maxPackFeeds  = 3
	maxPackSample = 12
)

// AppendListItem appends a separator and a listItemView. That of an inactive or unknown account has a
// placeholder, so that the item can be found and deleted.
func (b *Builder) AppendListItem(uri string, member ids.DID) {
	b.AppendSeparator()
	b.AppendIdentifier(`{"uri":`, uri)
	if actor := b.Reader.Actor(member); actor != nil {
		b.OmitsRecords = b.OmitsRecords || actor.IsUnknown()
		b.Append(`,"subject":`)
		b.AppendProfile(actor)
	}
	b.Append("}")
}

// GetListURI returns the list of a starter pack, or "".
func (r *Record) GetListURI() string {
	if uri := dagcbor.Value(r.Content.Value).Get("list").Text(); bsky.IsURIIn(bsky.ListCollection, uri) {
		return uri
	}
	return ""
}

// AppendStarterPackView appends a starterPackView.
func (b *Builder) AppendStarterPackView(pack *Record) {
	b.Append("{")
	b.appendRecordMembers(pack)
	b.Append(`,"creator":`)
	b.AppendProfileBasic(pack.Author)
	b.Append(`,"feeds":[`)
	feedCount := 0
	for feed := range dagcbor.Value(pack.Content.Value).Get("feeds").Items() {
		if feedCount++; feedCount > maxPackFeeds {
			break
		}
		if record := b.FindNestedRecord(bsky.GeneratorCollection, feed.Get("uri").Text()); record != nil {
			b.AppendSeparator()
			b.AppendRecordView(record)
		}
	}
	if list := b.FindNestedRecord(bsky.ListCollection, pack.GetListURI()); list != nil {
		b.Append(`],"list":`)
		b.appendListViewBasic(list)
		b.Append(`,"listItemsSample":[`)
		b.appendListSample(list.URI)
	}
	b.Append("]}")
}

func (b *Builder) appendListSample(uri string) {
	for _, item := range b.takeItems(b.Reader.List(bsky.IndexListItems, bsky.GetListKey(uri)), maxPackSample) {
		if member := b.Reader.Actor(ids.DID(item.Value())); member != nil && b.IsRecordShown(member, item.URI()) {
			b.AppendListItem(item.URI(), member.Account.DID)
		}
	}
}

// findMutingList returns the URI of one of MutedLists that has another account than the viewer, or "".
// The list of an unconfirmed owner applies as it is stored, and the response is marked as incomplete.
func (b *Builder) findMutingList(actor *cache.Actor) string {
	if actor.Key == b.viewer.key {
		return ""
	}
	for _, uri := range b.MutedLists {
		if b.findUnconfirmedOwner(uri) != nil {
			b.OmitsRecords = true
		}
		if list := b.findStoredListWithMember(uri, actor.Account.DID, ""); list != nil && bsky.IsModerationList(list.Value) {
			return uri
		}
	}
	return ""
}

// AppendListViewOf is AppendRecordViewOf for a list that the viewer mutes or blocks. It notes the omission of an unknown owner's list.
func (b *Builder) AppendListViewOf(uri string) bool {
	isShown := b.AppendRecordViewOf(bsky.ListCollection, uri)
	if !isShown && bsky.IsURIIn(bsky.ListCollection, uri) {
		ownerDID, _ := bsky.SplitURI(uri)
		owner := b.Reader.Actor(ownerDID)
		b.OmitsRecords = b.OmitsRecords || owner != nil && owner.IsUnknown()
	}
	return isShown
}

// appendListMute appends the members of a viewerState for a mute through a list, if there is one.
// The list of a withheld owner mutes, but is not shown.
func (b *Builder) appendListMute(actor *cache.Actor) {
	uri := b.findMutingList(actor)
	if uri == "" {
		return
	}
	b.AppendSeparator()
	b.Append(`"muted":true`)
	if list, hasView := b.resolveRecord(uri); hasView {
		b.Append(`,"mutedByList":`)
		b.appendListViewBasic(&list)
	}
}

// appendAssociated appends the numbers of an account's lists, feeds and starter packs, if it has any.
func (b *Builder) appendAssociated(did ids.DID) {
	if b.Reader.SourceCount(bsky.IndexCreations, did) == 0 {
		return
	}
	countRecords := func(collection string) int64 {
		return b.Reader.Count(bsky.IndexCreations, bsky.GetCreatorKey(did, collection))
	}
	b.AppendInt(`,"associated":{"lists":`, countRecords(bsky.ListCollection))
	b.AppendInt(`,"feedgens":`, countRecords(bsky.GeneratorCollection))
	b.AppendInt(`,"starterPacks":`, countRecords(bsky.StarterPackCollection))
	b.AppendBool(`,"labeler":`, countRecords(bsky.LabelerCollection) > 0)
	b.Append("}")
}
