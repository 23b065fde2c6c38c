package endpoint

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/viewstate"
)

// HostedFeed is a feed that the view itself serves, and that has no record.
type HostedFeed struct {
	Name, DisplayName string
	// View is the JSON of its generatorView.
	View string
}

// FinishCatalogPage is FinishPage for the feed generators or the starter packs whose names match text,
// or for all if it is blank. Hosted feeds come first. Feeds are ranked by likes, and packs by members.
func (c *Call) FinishCatalogPage(collection, text string, defaultLimit int64, hosted []HostedFeed) error {
	findRecord := func(position viewstate.Position) *hydrate.Record {
		return c.FindRecordOf(collection, bsky.FormatURI(position.Source, position.Path))
	}
	appendView, getScore := c.AppendRecordView, func(feed *hydrate.Record) int64 { return c.Reader.Count(bsky.IndexLikes, feed.URI) }
	if collection == bsky.StarterPackCollection {
		appendView, getScore = c.AppendStarterPackView, c.countPackMembers
	}
	page, err := c.parseRankedPage(defaultLimit, func(position viewstate.Position) {
		if record := findRecord(position); record != nil {
			c.AppendSeparator()
			appendView(record)
		}
	})
	if err != nil {
		return err
	}
	patterns := parseNameQuery(text).patterns[fulltext.WordInfix]
	isMatch := func(name []string) bool {
		return strings.TrimSpace(text) == "" || containsAll(fulltext.FormatPattern(name, fulltext.WholeWord), patterns)
	}
	for _, feed := range hosted {
		fingerprint := fingerprintPosition(viewstate.Position{Path: feed.Name})
		if page.remainingCount > 0 && isMatch(fulltext.Tokenize(feed.DisplayName)) && !slices.Contains(page.cursor.served, fingerprint) {
			c.AppendSeparator()
			c.Append(feed.View)
			page.cursor.served, page.remainingCount = append(page.cursor.served, fingerprint), page.remainingCount-1
		}
	}
	search := newNameSearch(patterns)
	search.Clauses = append(search.Clauses, []string{bsky.AttributeKind.FormatTerm(collection)})
	tier := resultTier{index: bsky.IndexCatalogSearch, search: search, isRanked: true}
	tier.evaluate = func(position viewstate.Position) (int64, bool) {
		record := findRecord(position)
		if record == nil || record.Content.SortTime != position.SortTime || c.HasBlock(record.Author) {
			return 0, false
		}
		return getScore(record), isMatch(bsky.TokenizeName(record.Content.Value))
	}
	c.finishRankedPage(page, []resultTier{tier})
	return nil
}

func (c *Call) countPackMembers(pack *hydrate.Record) int64 {
	if uri := pack.GetListURI(); uri != "" {
		return c.Reader.Count(bsky.IndexListItems, bsky.GetListKey(uri))
	}
	return 0
}
