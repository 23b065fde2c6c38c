package endpoint

import (
	"cmp"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxNameQueryBytes is the size of the longest display name. A longer query matches nothing.
	maxNameQueryBytes = 640
	// maxQueryGrams select few enough candidates, whatever follows them.
	maxQueryGrams = 24
	// typeaheadFollowCount is the number of the viewer's newest follows that a typeahead lists first.
	typeaheadFollowCount = 250
	// The tiers of accounts are identifierTier, and then one for each fulltext.Anchoring.
	identifierTier = 0
	prefixTier     = 1 + int(fulltext.WordPrefix)
	noTier         = -1
)

// nameQuery is a search for accounts or feed generators by their names.
type nameQuery struct {
	text string
	// longestToken is part of the handle or the name of every account that text matches, except by its DID.
	longestToken string
	// patterns has, for each fulltext.Anchoring, the pattern of each word of text.
	patterns [fulltext.WordInfix + 1][]string
}

func parseNameQuery(text string) (query nameQuery) {
	if text = strings.TrimPrefix(strings.TrimSpace(strings.ToValidUTF8(text, " ")), "@"); len(text) <= maxNameQueryBytes {
		query.text = text
	}
	for word := range strings.FieldsSeq(query.text) {
		tokens := fulltext.Tokenize(word)
		for _, token := range tokens {
			if len(token) > len(query.longestToken) {
				query.longestToken = token
			}
		}
		for anchoring := 0; anchoring < len(query.patterns) && len(tokens) > 0; anchoring++ {
			query.patterns[anchoring] = append(query.patterns[anchoring], fulltext.FormatPattern(tokens, fulltext.Anchoring(anchoring)))
		}
	}
	return query
}

func newNameSearch(patterns []string) (search viewstate.Search) {
	for _, pattern := range patterns {
		for _, gram := range fulltext.ListQueryGrams(pattern) {
			search.Clauses = append(search.Clauses, []string{gram})
		}
	}
	search.Clauses = search.Clauses[:min(len(search.Clauses), maxQueryGrams)]
	return search
}

func containsAll(text string, patterns []string) bool {
	return len(patterns) > 0 && !slices.ContainsFunc(patterns, func(pattern string) bool { return !strings.Contains(text, pattern) })
}

// findAccountTier returns the first tier that the account matches. Only its DID or its whole handle
// finds an account across a block. A miss is noTier.
func (c *Call) findAccountTier(query *nameQuery, did ids.DID) int {
	actor := c.Reader.Actor(did)
	if actor == nil || !c.IsShown(actor) {
		return noTier
	}
	handle := actor.Account.Handle
	if c.HasBlock(actor) && query.text != string(did) && !strings.EqualFold(query.text, handle) {
		return noTier
	}
	if !strings.EqualFold(query.text, string(did)) && !fulltext.MayHaveSubstring([]byte(handle), query.longestToken) &&
		!fulltext.MayHaveSubstring(bsky.GetSearchedName(actor.ProfileRecord()), query.longestToken) {
		return noTier
	}
	if query.text == string(did) || handle != "" && slices.Contains(bsky.ListIdentifierTerms(did, handle), bsky.AttributeIdentifier.FormatTerm(query.text)) {
		return identifierTier
	}
	names := fulltext.FormatPattern(fulltext.Tokenize(handle), fulltext.WholeWord)
	if !c.Labels.IsProfileRedacted(did) {
		names += fulltext.FormatPattern(bsky.TokenizeName(actor.ProfileRecord()), fulltext.WholeWord)
	}
	for anchoring, patterns := range query.patterns {
		if containsAll(names, patterns) {
			return 1 + anchoring
		}
	}
	return noTier
}

func getAccountPosition(did ids.DID) viewstate.Position {
	return viewstate.Position{Source: did, Path: bsky.ProfilePath}
}

// listAccountTiers returns tiers that rank by followers, and that omit the excluded accounts.
func (c *Call) listAccountTiers(query *nameQuery, excluded []ids.DID) (tiers []resultTier) {
	if len(query.patterns[0]) == 0 {
		return nil
	}
	searches := []viewstate.Search{{Clauses: [][]string{{bsky.AttributeIdentifier.FormatTerm(query.text)}}}}
	for _, patterns := range slices.CompactFunc(slices.Clone(query.patterns[:]), slices.Equal) {
		searches = append(searches, newNameSearch(patterns))
	}
	for tier, search := range searches {
		tiers = append(tiers, resultTier{index: bsky.IndexAccountSearch, search: search, isRanked: true, evaluate: func(position viewstate.Position) (int64, bool) {
			isMatch := c.findAccountTier(query, position.Source) == tier && !slices.Contains(excluded, position.Source)
			return c.Reader.Count(bsky.IndexFollows, string(position.Source)), isMatch
		}})
	}
	if did, err := ids.ParseDID(query.text); err == nil { // The index has the DID only with a verified handle.
		tiers[identifierTier].unindexed = getAccountPosition(did)
	}
	return tiers
}

func (c *Call) startAccountSearch(defaultLimit int64, appendProfile func(*cache.Actor)) (*nameQuery, *rankedPage, error) {
	query := parseNameQuery(cmp.Or(c.Params.Get("q"), c.Params.Get("term")))
	page, err := c.parseRankedPage(defaultLimit, func(position viewstate.Position) {
		c.AppendSeparator()
		if actor := c.Reader.Actor(position.Source); actor != nil {
			appendProfile(actor)
		}
	})
	c.Append(`{"actors":[`)
	return &query, page, err
}

func searchActors(c *Call) error {
	query, page, err := c.startAccountSearch(25, c.AppendProfile)
	if err == nil {
		c.finishRankedPage(page, c.listAccountTiers(query, nil))
	}
	return err
}

func searchActorsTypeahead(c *Call) error {
	query, page, err := c.startAccountSearch(10, c.AppendProfileBasic)
	if err != nil {
		return err
	}
	followed := slices.DeleteFunc(c.listFollowedDIDs(c.Viewer(), typeaheadFollowCount), func(did ids.DID) bool {
		tier := c.findAccountTier(query, did)
		return tier == noTier || tier > prefixTier
	})
	followerCounts := make(map[ids.DID]int64, len(followed))
	for _, did := range followed {
		followerCounts[did] = c.Reader.Count(bsky.IndexFollows, string(did))
	}
	slices.SortStableFunc(followed, func(a, b ids.DID) int { return cmp.Compare(followerCounts[b], followerCounts[a]) })
	for _, did := range followed[:min(len(followed), page.remainingCount)] {
		page.serveResult(viewstate.Position{Source: did})
	}
	c.appendRanked(page, c.listAccountTiers(query, followed))
	c.Append("]}")
	return nil
}

// listFollowedDIDs returns the subjects of the newest follows of did, which may be empty.
func (c *Call) listFollowedDIDs(did ids.DID, limit int) (followed []ids.DID) {
	if did == "" {
		return nil
	}
	if follower := c.Reader.Actor(did); follower != nil && !follower.Visible {
		return nil
	}
	for _, item := range c.listNewest(c.Reader.SourceList(bsky.IndexFollows, did), limit) {
		followed = append(followed, ids.DID(item.Value()))
	}
	return followed
}
