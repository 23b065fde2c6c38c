package endpoint

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

// recentPostCount is the number of newest posts whose authors are suggested.
const recentPostCount = 200

// listRecentAuthors returns the visible authors of the newest posts, each once.
func (c *Call) listRecentAuthors() (authors []*cache.Actor) {
	for _, item := range c.listNewest(c.Reader.List(bsky.IndexLatest, bsky.LatestKey), recentPostCount) {
		if author := c.Reader.Source(item); author != nil && c.IsShown(author) && !slices.Contains(authors, author) {
			authors = append(authors, author)
		}
	}
	return authors
}

// getSuggestions lists, in one page, the most followed recent authors that the viewer could follow.
func getSuggestions(c *Call) error {
	limit, err := c.ParseLimit()
	if err != nil {
		return err
	}
	authors := slices.DeleteFunc(c.listRecentAuthors(), func(author *cache.Actor) bool {
		return author.Account.DID == c.Viewer() || c.IsFollowing(author) || c.HasBlock(author)
	})
	followerCounts := make(map[*cache.Actor]int64, len(authors))
	for _, author := range authors {
		followerCounts[author] = c.Reader.Count(bsky.IndexFollows, string(author.Account.DID))
	}
	slices.SortStableFunc(authors, func(a, b *cache.Actor) int { return cmp.Compare(followerCounts[b], followerCounts[a]) })
	c.Append(`{"actors":[`)
	for _, author := range authors[:min(len(authors), limit)] {
		c.AppendSeparator()
		c.AppendProfile(author)
	}
	c.Append("]}")
	return nil
}
