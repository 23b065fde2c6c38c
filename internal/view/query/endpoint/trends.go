package endpoint

import (
	"cmp"
	"net/url"
	"slices"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/render"
)

const (
	// minTrendAuthors keeps one account from making a trend.
	minTrendAuthors = 2
	maxTrendAuthors = 3
)

// trend is a hashtag, and its use in the newest tagged posts.
type trend struct {
	tag       string
	postCount int64
	startTime int64
	authors   []*cache.Actor
}

// listTrends returns the hashtags of the newest tagged posts, by their number of authors.
func (c *Call) listTrends() (trends []*trend) {
	byTag := make(map[string]*trend)
	filter := c.newPostFilter("")
	filter.addClause([]condition{{term: bsky.AttributeKind.FormatTerm(bsky.KindTagged)}}, false)
	for _, post := range c.listNewestCandidates(filter, rankedWindowLength) {
		var counted []*trend
		for _, tag := range bsky.ListTags(post.Content.Value) {
			key := fulltext.Normalize(tag)
			if byTag[key] == nil {
				byTag[key] = &trend{tag: tag}
				trends = append(trends, byTag[key])
			}
			if found := byTag[key]; !slices.Contains(counted, found) {
				counted, found.postCount, found.startTime = append(counted, found), found.postCount+1, post.Content.SortTime
				if !slices.ContainsFunc(found.authors, func(author *cache.Actor) bool { return author.Key == post.Author.Key }) {
					found.authors = append(found.authors, post.Author)
				}
			}
		}
	}
	slices.SortStableFunc(trends, func(a, b *trend) int { return cmp.Compare(len(b.authors), len(a.authors)) })
	return slices.DeleteFunc(trends, func(t *trend) bool { return len(t.authors) < minTrendAuthors })
}

func getTrends(c *Call) error {
	limit, err := c.Params.getInteger("limit", 10, 1, 25)
	if err != nil {
		return err
	}
	trends := c.listTrends()
	c.Append(`{"trends":[`)
	for _, listed := range trends[:min(len(trends), limit)] {
		c.AppendSeparator()
		c.AppendString(`{"topic":`, listed.tag)
		c.AppendString(`,"displayName":`, "#"+listed.tag)
		c.AppendString(`,"link":`, "/hashtag/"+url.PathEscape(listed.tag))
		c.AppendInt(`,"postCount":`, listed.postCount)
		c.Body = render.AppendDatetime(append(c.Body, `,"startedAt":`...), listed.startTime)
		c.Append(`,"actors":[`)
		for _, author := range listed.authors[:min(len(listed.authors), maxTrendAuthors)] {
			c.AppendSeparator()
			c.AppendProfileBasic(author)
		}
		c.Append("]}")
	}
	c.Append("]}")
	return nil
}
