package hydrate

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/relation"
)

// findOutbound returns the record key of the viewer's follow or block of actor.
func (b *Builder) findOutbound(edges cache.Relation, actor *cache.Actor) relation.RecordKey {
	return b.Reader.FindActorRecordKey(edges, actor)
}

// findInbound returns the record key of actor's follow or block of the viewer.
func (b *Builder) findInbound(edges cache.Relation, actor *cache.Actor) relation.RecordKey {
	if !actor.Visible {
		return relation.RecordKey{}
	}
	return b.findOutbound(edges, actor)
}

// IsFollowing reports whether the viewer follows actor.
func (b *Builder) IsFollowing(actor *cache.Actor) bool {
	return !b.findOutbound(b.viewer.follows, actor).IsZero()
}

// AppendProfileBasic appends a profileViewBasic.
func (b *Builder) AppendProfileBasic(actor *cache.Actor) {
	b.openProfile(actor, actor.Profile.BasicFields())
	b.Append("}")
}

// AppendProfile appends a profileView.
func (b *Builder) AppendProfile(actor *cache.Actor) {
	b.openProfile(actor, actor.Profile.ViewFields())
	b.Append("}")
}

// AppendProfileDetailed appends a profileViewDetailed.
func (b *Builder) AppendProfileDetailed(actor *cache.Actor) {
	did := actor.Account.DID
	b.openProfile(actor, actor.Profile.Fields)
	b.appendFollowersCount(actor)
	b.AppendInt(`,"followsCount":`, b.Reader.SourceCount(bsky.IndexFollows, did))
	b.AppendInt(`,"postsCount":`, b.Reader.SourceCount(bsky.IndexPosts, did))
	b.appendAssociated(did)
	if uri := bsky.ParseJoinedPackURI(actor.ProfileRecord()); uri != "" && !b.Labels.IsProfileRedacted(did) {
		if pack := b.FindNestedRecord(bsky.StarterPackCollection, uri); pack != nil {
			b.Append(`,"joinedViaStarterPack":`)
			b.AppendRecordView(pack)
		}
	}
	b.Append("}")
}

// RequestProfileCounts makes the next fill load the counts of a profileViewDetailed.
func (b *Builder) RequestProfileCounts(did ids.DID) {
	b.Reader.OptionalCount(bsky.IndexFollows, string(did))
	b.RequestBlocks(did)
	b.Reader.SourceCount(bsky.IndexFollows, did)
	b.Reader.SourceCount(bsky.IndexPosts, did)
	b.Reader.SourceCount(bsky.IndexCreations, did)
}

func (b *Builder) openProfile(actor *cache.Actor, fields string) {
	if b.Append("{"); b.Labels == nil {
		b.Append(fields)
	} else {
		start := len(b.Body)
		b.Append(b.selectProfileFields(actor, fields))
		b.MergeLabels(start, string(actor.Account.DID))
	}
	b.appendRepoRev(actor)
	b.appendActorViewerState(actor)
}

func (b *Builder) appendRepoRev(actor *cache.Actor) {
	if actor.HasRev {
		b.Body = append(append(append(b.Body, `,"repoRev":"`...), actor.RevText[:]...), '"')
	}
}

func (b *Builder) appendActorViewerState(actor *cache.Actor) {
	viewer := &b.viewer
	if viewer.did == "" {
		return
	}
	if b.mayHaveBlock(actor) {
		b.openBlockState(actor)
	} else {
		b.Append(`,"viewer":{"blockedBy":false`)
	}
	if len(b.MutedLists) > 0 {
		b.appendListMute(actor)
	}
	b.appendRecordURI(`"following":`, viewer.did, bsky.FollowCollection, b.findOutbound(viewer.follows, actor))
	if viewer.followers.MayContain(actor.Key) {
		if recordKey := b.findInbound(viewer.followers, actor); !recordKey.IsZero() && !b.IsBlocking(actor) && !b.isFollowRedacted(actor, recordKey) {
			b.appendRecordURI(`"followedBy":`, actor.Account.DID, bsky.FollowCollection, recordKey)
		}
	}
	b.Append("}")
}

func (b *Builder) isFollowRedacted(follower *cache.Actor, recordKey relation.RecordKey) bool {
	return b.Labels != nil && (!b.IsShown(follower) || b.Labels.IsRedacted(bsky.FormatURI(follower.Account.DID, bsky.FollowCollection+"/"+string(recordKey.Append(nil)))))
}

// openBlockState starts a viewerState with the members about blocks.
func (b *Builder) openBlockState(actor *cache.Actor) {
	if isBlocked, isKnown := b.IsBlockedBy(actor); isKnown {
		b.AppendBool(`,"viewer":{"blockedBy":`, isBlocked)
	} else {
		b.Append(`,"viewer":{`)
	}
	b.appendRecordURI(`"blocking":`, b.viewer.did, bsky.BlockCollection, b.findOutbound(b.viewer.blocks, actor))
	if uri := b.findBlockingList(actor); uri != "" {
		b.appendListBlock(actor, uri)
	}
}

// appendListBlock appends the members of a viewerState for the viewer's block through the list at uri.
func (b *Builder) appendListBlock(actor *cache.Actor, uri string) {
	if b.findOutbound(b.viewer.blocks, actor).IsZero() {
		b.AppendSeparator()
		b.AppendIdentifier(`"blocking":`, uri)
	}
	if list, hasView := b.resolveRecord(uri); hasView {
		b.Append(`,"blockingByList":`)
		b.appendListViewBasic(&list)
	}
}
