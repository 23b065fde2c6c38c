package hydrate

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// An account's followers are those that follow it and that it does not block. The two records are in different
// partitions, so a read intersects them, by visiting whichever set is smaller. See journal/decisions/exact-counts.md.

const (
	// maxCheckedAccounts is the size of the largest set that one followersCount visits.
	maxCheckedAccounts = 1000
	// maxCheckedAccountsPerRead is the same for all profiles of a response.
	maxCheckedAccountsPerRead = 5000
)

// RequestBlocks returns the accounts that did blocks directly. On a miss, the next fill loads them.
func (b *Builder) RequestBlocks(did ids.DID) cache.Relation {
	return b.Reader.Outbound(bsky.IndexBlocks, did, cache.HashDID(did))
}

// checkBlock reports whether blocker blocks another account, directly or through a list.
func (b *Builder) checkBlock(blocker *cache.Actor, did ids.DID) (isBlocked, isKnown bool) {
	if did == blocker.Account.DID {
		return false, true
	}
	if b.lastBlocker != blocker.Key {
		b.lastBlocker, b.lastBlocks = blocker.Key, b.RequestBlocks(blocker.Account.DID)
	}
	blocks := b.lastBlocks
	if isBlocked = !blocks.IsEmpty() && !b.Reader.FindRecordKey(blocks, cache.HashDID(did), string(did)).IsZero(); isBlocked || blocker.ListBlockCount == 0 {
		return isBlocked, true
	}
	found := b.findBlockedList(blocker, did)
	return found.uri != "", !found.isUnknown()
}

// MayBlock is HasBlock for a block by any account.
func (b *Builder) MayBlock(blocker *cache.Actor, did ids.DID) bool {
	isBlocked, isKnown := b.checkBlock(blocker, did)
	b.OmitsRecords = b.OmitsRecords || !isKnown
	return isBlocked || !isKnown
}

func (b *Builder) appendFollowersCount(actor *cache.Actor) {
	if count, isKnown := b.Reader.OptionalCount(bsky.IndexFollows, string(actor.Account.DID)); isKnown {
		b.AppendInt(`,"followersCount":`, b.SubtractBlockedFollowers(actor, count))
	} else {
		b.IsIncomplete = true
	}
}

// SubtractBlockedFollowers takes the number of follows of actor. It marks the response if the result may include accounts that actor blocks.
func (b *Builder) SubtractBlockedFollowers(actor *cache.Actor, count int64) int64 {
	did := actor.Account.DID
	if hasBlocks := !b.RequestBlocks(did).IsEmpty() || actor.ListBlockCount > 0; hasBlocks && count > 0 {
		for candidate := range b.listBlockCandidates(actor, count) {
			if b.Reader.Lookup(bsky.IndexFollows, string(did), candidate) == "" {
				continue
			}
			if isBlocked, isKnown := b.checkBlock(actor, candidate); isBlocked {
				count--
			} else if !isKnown {
				b.HasPartialTotals = true
			}
		}
	}
	return count
}

// listBlockCandidates returns a set that includes the followers that actor blocks, unless it marks the response.
func (b *Builder) listBlockCandidates(actor *cache.Actor, followerCount int64) map[ids.DID]bool {
	did := actor.Account.DID
	directCount := b.Reader.SourceCount(bsky.IndexBlocks, did)
	blockedCount, listKeys := directCount, []string(nil)
	if actor.ListBlockCount > 0 {
		for _, item := range b.takeItems(b.Reader.SourceList(bsky.IndexListBlocks, did), min(int64(actor.ListBlockCount), MaxBlockedLists)) {
			key := bsky.GetListKey(item.Value())
			memberCount, isKnown := b.Reader.OptionalCount(bsky.IndexListItems, key)
			blockedCount, listKeys, b.HasPartialTotals = blockedCount+memberCount, append(listKeys, key), b.HasPartialTotals || !isKnown
			// The members of a withheld owner's list stay blocked after they have left IndexListItems, so only the followers include them.
			ownerDID, _ := bsky.SplitURI(item.Value())
			if owner := b.Reader.Actor(ownerDID); owner != nil && owner.Found && b.Reader.MayLackEntriesOf(owner) {
				blockedCount += followerCount + 1
			}
		}
	}
	size := min(followerCount, blockedCount)
	if size > maxCheckedAccounts || b.checkedAccountCount+size > maxCheckedAccountsPerRead {
		b.HasPartialTotals = true
		return nil
	}
	b.checkedAccountCount += size
	candidates := make(map[ids.DID]bool, size)
	if followerCount < blockedCount {
		for _, item := range b.takeItems(b.Reader.List(bsky.IndexFollows, string(did)), size) {
			candidates[item.Source()] = true
		}
		return candidates
	}
	items := b.takeItems(b.Reader.SourceList(bsky.IndexBlocks, did), directCount)
	for _, key := range listKeys {
		memberCount, _ := b.Reader.OptionalCount(bsky.IndexListItems, key)
		items = append(items, b.takeItems(b.Reader.List(bsky.IndexListItems, key), memberCount)...)
	}
	for _, item := range items {
		candidates[ids.DID(item.Value())] = true
	}
	return candidates
}

// takeItems returns the first limit items of list, which is nil on a miss.
func (b *Builder) takeItems(list *cache.List, limit int64) []*cache.Item {
	var merger cache.Merger
	merger.Reset(b.Reader, viewstate.Position{})
	merger.AddList(list)
	return merger.Take(make([]*cache.Item, limit))
}
