package endpoint

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

// suggestionSourceCount is the number of newest posts or follows from which accounts are suggested.
const suggestionSourceCount = 200

// finishSuggestions appends the most followed candidates that the viewer could follow to an open
// array, and closes the response.
func (c *Call) finishSuggestions(candidates []ids.DID, defaultLimit int64) error {
	limit, err := c.Params.getInteger("limit", defaultLimit, 1, maxPageLength)
	if err != nil {
		return err
	}
	var actors []*cache.Actor
	followerCounts := make(map[ids.DID]int64, len(candidates))
	for _, did := range candidates {
		actor, followerCount := c.Reader.Actor(did), c.Reader.Count(bsky.IndexFollows, string(did))
		if _, isListed := followerCounts[did]; actor != nil && !isListed && did != c.Viewer() && c.IsShown(actor) && !c.IsFollowing(actor) && !c.HasBlock(actor) {
			actors, followerCounts[did] = append(actors, actor), followerCount
		}
	}
	slices.SortStableFunc(actors, func(a, b *cache.Actor) int {
		return cmp.Compare(followerCounts[b.Account.DID], followerCounts[a.Account.DID])
	})
	var dids []string
	for _, actor := range actors {
		dids = append(dids, string(actor.Account.DID))
	}
	return c.FinishRanking(dids, limit, "", c.Params.Get("cursor"), func(did string) bool {
		c.appendAccount(ids.DID(did))
		return true
	})
}

// suggestAuthors suggests the authors of the newest posts, or of those that match the parameter "category".
func (c *Call) suggestAuthors(defaultLimit int64) error {
	var authors []ids.DID
	if category := c.Params.Get("category"); category == "" {
		for _, item := range c.listNewest(c.Reader.List(bsky.IndexLatest, bsky.LatestKey), suggestionSourceCount) {
			authors = append(authors, item.Source())
		}
	} else if filter := c.newPostFilter(category); filter.err != nil {
		return filter.err
	} else {
		for _, record := range c.listNewestCandidates(filter, suggestionSourceCount) {
			if filter.matchesPost(record.Content.Record) {
				authors = append(authors, record.Content.DID)
			}
		}
	}
	c.Append(`{"actors":[`)
	return c.finishSuggestions(authors, defaultLimit)
}

func getSuggestions(c *Call) error { return c.suggestAuthors(defaultPageLength) }

func getSuggestedUsers(c *Call) error { return c.suggestAuthors(25) }

func getSuggestedFollowsByActor(c *Call) error {
	actor, err := c.requireActor(func(did ids.DID) { c.Reader.SourceList(bsky.IndexFollows, did) })
	if err != nil {
		return err
	}
	var candidates []ids.DID
	if !c.HasBlock(actor) { // The suggestions would reveal the actor's follows.
		candidates = c.listFollowedDIDs(actor.Account.DID, suggestionSourceCount)
	}
	c.Append(`{"suggestions":[`)
	return c.finishSuggestions(candidates, 10)
}
