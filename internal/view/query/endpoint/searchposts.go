package endpoint

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/viewstate"
)

// filterParameter is a parameter that selects posts by an attribute.
type filterParameter struct {
	name      string
	attribute bsky.Attribute
}

var (
	filterParameters = []filterParameter{
		{"author", bsky.AttributeAuthor}, {"mentions", bsky.AttributeMention}, {"domain", bsky.AttributeDomain}, {"url", bsky.AttributeURL}, {"lang", bsky.AttributeLanguage},
	}
	filterParametersV2 = []filterParameter{
		{"authors", bsky.AttributeAuthor}, {"mentions", bsky.AttributeMention}, {"domains", bsky.AttributeDomain}, {"urls", bsky.AttributeURL},
		{"hashtags", bsky.AttributeTag}, {"topics", bsky.AttributeTopic}, {"embeddedAtUris", bsky.AttributeEmbed},
		{"replyParentUri", bsky.AttributeParent}, {"threadRootUri", bsky.AttributeRoot}, {"languages", bsky.AttributeLanguage},
	}
)

func searchPosts(c *Call) error {
	query, err := c.Params.GetRequired("q")
	if err != nil {
		return err
	}
	filter := c.newPostFilter(query)
	for _, parameter := range filterParameters {
		filter.addValues(parameter.name, parameter.attribute, false, c.Params.Get(parameter.name))
	}
	for tag := range c.Params.listValues("tag") {
		filter.addValues("tag", bsky.AttributeTag, false, tag)
	}
	c.Append("{")
	return c.finishPostSearch(filter, false)
}

func searchPostsV2(c *Call) error {
	filter := c.newPostFilter(c.Params.Get("query"))
	for _, parameter := range filterParametersV2 {
		excludedName := "exclude" + strings.ToUpper(parameter.name[:1]) + parameter.name[1:]
		for _, name := range []string{parameter.name, excludedName} {
			filter.addValues(name, parameter.attribute, name == excludedName, slices.Collect(c.Params.listValues(name))...)
		}
	}
	isSet := func(name string) bool {
		value, err := c.Params.getBoolean(name, false)
		filter.err = cmp.Or(filter.err, err)
		return value
	}
	for _, flag := range [...][2]string{{"hasMedia", bsky.KindMedia}, {"hasVideo", bsky.KindVideo}, {"repliesOnly", bsky.KindReply}, {"excludeReplies", bsky.KindReply}} {
		if name, kind := flag[0], flag[1]; isSet(name) {
			filter.addValues(name, bsky.AttributeKind, name == "excludeReplies", kind)
		}
	}
	isFollowedOnly := isSet("following")
	if isFollowedOnly {
		filter.err = cmp.Or(filter.err, c.RequireViewer())
	}
	c.Append("{")
	return c.finishPostSearch(filter, isFollowedOnly)
}

// searchQuotes serves getQuotes by likes.
func searchQuotes(c *Call) error {
	uri, version, err := c.openBacklinks()
	if err != nil {
		return err
	}
	filter := c.newPostFilter("")
	filter.addClause([]condition{{term: bsky.AttributeEmbed.FormatTerm(uri)}}, false)
	filter.quotedVersion = version
	c.Append(",")
	return c.finishPostSearch(filter, false)
}

// finishPostSearch appends the member "posts" and the cursor, and closes the response.
func (c *Call) finishPostSearch(filter *postFilter, isFollowedOnly bool) error {
	page, err := c.parseRankedPage(25, func(position viewstate.Position) {
		c.appendPostIfVisible(c.ResolveURI(bsky.FormatURI(position.Source, position.Path)))
	})
	order, orderErr := c.Params.getChoice("sort", "latest", "recent", "top")
	if err := cmp.Or(err, orderErr, filter.err); err != nil {
		return err
	}
	tier := resultTier{index: bsky.IndexPostSearch, search: filter.planSearch(), isRanked: order == "top"}
	if isFollowedOnly {
		c.addFollowedAuthors(&tier.search)
	}
	if len(tier.search.Clauses) == 0 {
		return newQueryError("the search needs a word or a filter that is neither an exclusion nor a limit of time")
	}
	if filter.untilTime < math.MaxInt64 {
		tier.start = cache.GetPositionBefore(filter.untilTime)
	}
	tier.evaluate = func(position viewstate.Position) (score int64, isMatch bool) {
		uri := bsky.FormatURI(position.Source, position.Path)
		post, record := c.ResolveURI(uri), c.Reader.Record(uri)
		if post.State != hydrate.PostVisible || (isFollowedOnly && !c.IsFollowing(post.Author)) || c.Reader.HasMissed() {
			return 0, false
		}
		if tier.isRanked {
			score = int64(post.Content.Counts[bsky.IndexLikes])
		}
		return score, record.SortTime == position.SortTime && filter.matchesPost(record.Record)
	}
	c.Append(`"posts":[`)
	c.finishRankedPage(page, []resultTier{tier})
	return nil
}

// addFollowedAuthors narrows search to the accounts that the viewer follows, unless they are too many for it.
func (c *Call) addFollowedAuthors(search *viewstate.Search) {
	freeTermCount := viewstate.MaxSearchTerms - len(slices.Concat(search.Clauses...))
	if followed := c.listFollowedDIDs(c.Viewer(), viewstate.MaxSearchTerms); len(followed) < freeTermCount {
		terms := []string{bsky.AttributeAuthor.FormatTerm("")} // No post has it, and a clause needs one term.
		for _, did := range followed {
			terms = append(terms, bsky.AttributeAuthor.FormatTerm(string(did)))
		}
		search.Clauses = append(search.Clauses, terms)
	}
}

// listNewestCandidates returns the records of those among the first candidates of filter that the viewer may see.
func (c *Call) listNewestCandidates(filter *postFilter, limit int) (records []hydrate.Record) {
	search := filter.planSearch()
	if len(search.Clauses) == 0 {
		return nil
	}
	query := viewstate.Query{Kind: viewstate.QuerySearch, Index: bsky.IndexPostSearch, Key: search.FormatKey(), Limit: limit}
	window, isLoaded := c.findWindow(windowKey{query: query}, &resultTier{index: query.Index, search: search})
	if !isLoaded {
		return nil
	}
	for _, position := range window.Positions[:min(len(window.Positions), limit)] {
		if record, isShown := c.FindRecord(bsky.FormatURI(position.Source, position.Path)); isShown && !c.HasBlock(record.Author) && !c.isRevealed(position.Source) {
			records = append(records, record)
		}
	}
	return records
}
