package apphost

import (
	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

// app.FollowersOf has the same accounts as getFollowers: none that the subject blocks, and none of an inactive subject,
// whose blocks are in no index.

// findFollowedActor returns the account of key, or nil on a miss. hasFollowers is false if its list is empty whoever follows it.
func (r *reader) findFollowedActor(key string) (subject *cache.Actor, hasFollowers bool) {
	did, err := ids.ParseDID(key)
	if err != nil {
		return nil, false
	}
	if subject = r.call.Reader.Actor(did); subject == nil {
		return nil, true
	}
	r.call.OmitsRecords = r.call.OmitsRecords || subject.IsUnknown()
	return subject, subject.Visible || !subject.Found && !subject.IsUnknown()
}

// isFollowerListed takes an account that follows the DID in key. A miss counts as listed.
func (r *reader) isFollowerListed(key string, follower ids.DID) bool {
	subject, hasFollowers := r.findFollowedActor(key)
	return hasFollowers && (subject == nil || !r.call.MayBlock(subject, follower))
}

// isFollowListed reports whether item of the union of lists is anything but the follow of an account that isFollowerListed refuses.
func (r *reader) isFollowListed(lists []app.List, item *cache.Item) bool {
	if len(lists) == 1 && !lists[0].OfFollowed {
		return lists[0].Index != followersIndex || r.isFollowerListed(lists[0].Key, item.Source())
	}
	for _, list := range lists {
		if list.Index == followersIndex && bsky.GetCollection(item.URI()) == bsky.FollowCollection {
			record := r.call.Reader.GetItemRecord(item) // An item does not name its list.
			return record == nil || r.isFollowerListed(dagcbor.Value(record.Value).Get("subject").Text(), item.Source())
		}
	}
	return true
}

func (r *reader) countFollowers(key string) int64 {
	count := r.call.Reader.Count(bsky.IndexFollows, key)
	if subject, hasFollowers := r.findFollowedActor(key); hasFollowers && subject != nil {
		return r.call.SubtractBlockedFollowers(subject, count)
	}
	return 0
}
