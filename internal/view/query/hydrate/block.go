package hydrate

import (
	"cmp"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// MaxBlockedLists is the number of list blocks of one account that can be evaluated.
	MaxBlockedLists = 1000
	// minMemoizedListBlocks is the number of list blocks from which a scan costs more than an entry of a map.
	minMemoizedListBlocks = 4
	// maxThirdPartyBlockedLists is the number of an account's newest list blocks that apply to other viewers.
	// A thread checks them for each reply.
	maxThirdPartyBlockedLists = 20
	maxAbsentListOwners       = 100
)

type listBlockKey struct {
	blocker cache.Key
	member  ids.DID
}

// listBlock is the result of looking for an account in the lists that another one blocks.
type listBlock struct {
	uri string // Of a list that has the account, or empty.
	// If uri is empty, either of these makes the result unknown.
	unconfirmedOwner *cache.Actor
	exceedsLimit     bool
}

func (l listBlock) isUnknown() bool { return l.unconfirmedOwner != nil || l.exceedsLimit }

// IsBlocking reports whether the viewer blocks another account, directly or through a list.
func (b *Builder) IsBlocking(actor *cache.Actor) bool {
	return actor.Key != b.viewer.key && (!b.findOutbound(b.viewer.blocks, actor).IsZero() || b.findBlockingList(actor) != "")
}

// IsBlockedBy reports whether another account blocks the viewer, directly or through a list.
func (b *Builder) IsBlockedBy(actor *cache.Actor) (isBlocked, isKnown bool) {
	if b.viewer.did == "" || actor.Key == b.viewer.key || !actor.Visible {
		return false, true
	}
	if isBlocked = !b.findInbound(b.viewer.blockers, actor).IsZero(); isBlocked || actor.ListBlockCount == 0 {
		return isBlocked, true
	}
	found := b.findBlockedList(actor, b.viewer.did)
	return found.uri != "", !found.isUnknown()
}

// HasBlock reports whether either of the viewer and actor blocks the other, or actor may do so. In the last case,
// it marks the response as incomplete, because the caller omits actor.
func (b *Builder) HasBlock(actor *cache.Actor) bool {
	isBlocked, isKnown := b.checkBlocks(actor)
	b.OmitsRecords = b.OmitsRecords || !isKnown
	return isBlocked || !isKnown
}

// mayHaveBlock is a quick test that excludes any block between the viewer and most accounts.
func (b *Builder) mayHaveBlock(actor *cache.Actor) bool {
	viewer := &b.viewer
	return viewer.hasListBlocks || actor.ListBlockCount != 0 || viewer.blocks.MayContain(actor.Key) || viewer.blockers.MayContain(actor.Key)
}

func (b *Builder) checkBlocks(actor *cache.Actor) (isBlocked, isKnown bool) {
	if !b.mayHaveBlock(actor) {
		return false, true
	}
	if b.IsBlocking(actor) {
		return true, true
	}
	return b.IsBlockedBy(actor)
}

// HideIfBlockedFrom returns post, as a blocked one if it is visible and a block separates its author from that of
// neighbor, which is its reply, its parent or the post that quotes it. No viewer sees those two together.
func (b *Builder) HideIfBlockedFrom(post Post, neighbor *Post) Post {
	if post.State == PostVisible && neighbor.Author != nil && post.Author.Key != neighbor.Author.Key &&
		(b.isKnownToBlock(post.Author, neighbor.Author) || b.isKnownToBlock(neighbor.Author, post.Author)) {
		post.State = PostBlocked
	}
	return post
}

// isKnownToBlock ignores the list of an unconfirmed owner, which would otherwise hide every conversation of blocker.
func (b *Builder) isKnownToBlock(blocker, subject *cache.Actor) bool {
	if blocker.BlockCount > 0 && !b.findOutbound(b.Reader.Outbound(bsky.IndexBlocks, blocker.Account.DID, blocker.Key), subject).IsZero() {
		return true
	}
	if blocker.ListBlockCount == 0 {
		return false
	}
	lists := b.takeItems(b.Reader.SourceList(bsky.IndexListBlocks, blocker.Account.DID), min(int64(blocker.ListBlockCount), maxThirdPartyBlockedLists))
	return slices.ContainsFunc(lists, func(item *cache.Item) bool {
		hasMember, _ := b.checkModerationList(item.Value(), subject.Account.DID)
		return hasMember && !b.Labels.IsRedacted(item.URI())
	})
}

// findBlockingList returns the URI of a list through which the viewer blocks another account, or "".
// If that is unknown, it could be so for any account, and the read must fail.
func (b *Builder) findBlockingList(actor *cache.Actor) string {
	viewer := b.viewer.actor
	if viewer == nil || viewer.ListBlockCount == 0 || viewer.Key == actor.Key {
		return ""
	}
	found := b.findBlockedList(viewer, actor.Account.DID)
	b.MissingAccount, b.HasTooManyListBlocks = cmp.Or(b.MissingAccount, found.unconfirmedOwner), b.HasTooManyListBlocks || found.exceedsLimit
	return found.uri
}

// findBlockedList looks for member in the moderation lists that blocker blocks.
func (b *Builder) findBlockedList(blocker *cache.Actor, member ids.DID) listBlock {
	if blocker.ListBlockCount < minMemoizedListBlocks {
		return b.scanBlockedLists(blocker, member)
	}
	key := listBlockKey{blocker.Key, member}
	found, isMemoized := b.listBlocks[key]
	if !isMemoized {
		if b.listBlocks == nil {
			b.listBlocks = make(map[listBlockKey]listBlock)
		}
		found = b.scanBlockedLists(blocker, member)
		b.listBlocks[key] = found
	}
	return found
}

func (b *Builder) scanBlockedLists(blocker *cache.Actor, member ids.DID) (found listBlock) {
	var lists cache.Merger
	lists.Reset(b.Reader, viewstate.Position{})
	lists.AddList(b.Reader.SourceList(bsky.IndexListBlocks, blocker.Account.DID))
	for listCount, item := 0, lists.Next(); item != nil; listCount, item = listCount+1, lists.Next() {
		if found.exceedsLimit = listCount == MaxBlockedLists; found.exceedsLimit {
			break
		}
		hasMember, unconfirmedOwner := b.checkModerationList(item.Value(), member)
		if hasMember && !b.Labels.IsRedacted(item.URI()) {
			return listBlock{uri: item.Value()}
		}
		found.unconfirmedOwner = cmp.Or(unconfirmedOwner, found.unconfirmedOwner)
	}
	return found
}

// checkModerationList reports whether uri is a moderation list that has member. If that is unknown, it returns the list's owner.
func (b *Builder) checkModerationList(uri string, member ids.DID) (hasMember bool, unconfirmedOwner *cache.Actor) {
	if owner := b.findUnconfirmedOwner(uri); owner != nil {
		return false, owner
	}
	list := b.findListWithMember(uri, member, "")
	return list != nil && bsky.IsModerationList(list.Value), nil
}

// findListWithMember returns the record of the list at uri if it has member, and otherwise nil. The list of
// an account that is withheld after a change of its key or host still applies, as it was last verified.
// That of an inactive or redacted account applies only to its own gates. gateAuthor may be empty.
func (b *Builder) findListWithMember(uri string, member, gateAuthor ids.DID) *cache.Record {
	list := b.findStoredListWithMember(uri, member, gateAuthor)
	if list != nil && b.findUnconfirmedOwner(uri) != nil {
		return nil
	}
	return list
}

// findUnconfirmedOwner returns the account that has the record at uri, if it is unconfirmed and the view may have lost its records.
// The list of an owner that the view has never fetched has no members, and marks the response.
func (b *Builder) findUnconfirmedOwner(uri string) *cache.Actor {
	ownerDID, _ := bsky.SplitURI(uri)
	switch owner := b.Reader.Actor(ownerDID); {
	case owner == nil:
	case owner.IsUnconfirmed && (owner.Found || b.Reader.HasUnknownAccounts()):
		return owner
	case owner.IsUnconfirmed:
		b.OmitsRecords = true
	case !owner.Found && len(b.AbsentListOwners) < maxAbsentListOwners && !slices.Contains(b.AbsentListOwners, ownerDID):
		b.AbsentListOwners = append(b.AbsentListOwners, ids.DID(strings.Clone(string(ownerDID))))
	}
	return nil
}

// findStoredListWithMember is findListWithMember that also accepts the stored list of an unconfirmed owner.
func (b *Builder) findStoredListWithMember(uri string, member, gateAuthor ids.DID) *cache.Record {
	ownerDID, _ := bsky.SplitURI(uri)
	path := b.Reader.Lookup(bsky.IndexListMembers, bsky.GetMemberKey(uri, member), ownerDID)
	if path == "" {
		return nil
	}
	list, owner := b.Reader.Record(uri), b.Reader.Actor(ownerDID)
	if list == nil || !list.Found || owner == nil || ownerDID != gateAuthor && (!owner.Account.Active || b.Labels.IsRedacted(string(ownerDID))) {
		return nil
	}
	if b.Labels != nil && slices.ContainsFunc([]string{uri, bsky.FormatURI(ownerDID, path)}, b.Labels.IsRedacted) {
		return nil
	}
	return list
}
