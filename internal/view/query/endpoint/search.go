package endpoint

import (
	"cmp"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// recentPostCount is the number of newest posts whose authors are suggested, and are searched by
	// the start of their handles.
	recentPostCount = 200
	// maxQueryBytes is the size of the longest display name. A longer query matches no account.
	maxQueryBytes = 640
)

// listRecentAuthors returns the visible authors of the newest posts, each once.
func (c *Call) listRecentAuthors() []*cache.Actor {
	var merger cache.Merger
	merger.Reset(c.Reader, viewstate.Position{})
	merger.AddList(c.Reader.List(bsky.IndexLatest, bsky.LatestKey))
	var authors []*cache.Actor
	c.VisitItems(&merger, recentPostCount, func(item *cache.Item) bool {
		if author := c.Reader.Source(item); author != nil && author.Visible && !slices.Contains(authors, author) {
			authors = append(authors, author)
		}
		return true
	})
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

func searchActors(c *Call) error { return c.serveSearch(25, c.AppendProfile) }

func searchActorsTypeahead(c *Call) error { return c.serveSearch(10, c.AppendProfileBasic) }

// serveSearch lists the accounts that match by handle, on the first page, and then those whose
// display names have a word that starts with each word of the query.
func (c *Call) serveSearch(defaultLimit int64, appendProfile func(*cache.Actor)) error {
	page, err := c.parsePage(defaultLimit, maxPageLength)
	if err != nil {
		return err
	}
	text := strings.TrimPrefix(strings.TrimSpace(cmp.Or(c.Params.Get("q"), c.Params.Get("term"))), "@")
	if len(text) > maxQueryBytes {
		text = ""
	}
	c.Append(`{"actors":[`)
	appendActor := func(actor *cache.Actor) {
		c.AppendSeparator()
		appendProfile(actor)
	}
	byHandle := c.searchHandles(text)
	// One place is left for a name, whose position is the cursor of the next page.
	byHandle = byHandle[:min(len(byHandle), max(page.limit-1, 1))]
	if page.after.IsZero() {
		for _, actor := range byHandle {
			appendActor(actor)
		}
		page.limit -= len(byHandle)
	}
	words := bsky.SplitWords(text)
	c.merger.Reset(c.Reader, page.after)
	if len(words) > 0 {
		longest := slices.MaxFunc(words, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
		c.merger.AddList(c.Reader.List(bsky.IndexNames, bsky.GetNameKey(longest)))
	}
	c.FinishPage(&c.merger, page.limit, func(item *cache.Item) bool {
		actor := c.Reader.Source(item)
		isMatch := actor != nil && actor.Visible && !slices.Contains(byHandle, actor) && hasNameWith(actor, words)
		if isMatch {
			appendActor(actor)
		}
		return isMatch || actor == nil
	})
	return nil
}

// searchHandles returns the account whose DID or handle is text, those that have text as their name
// under the domain of a recent author, and the recent authors whose handles start with text.
func (c *Call) searchHandles(text string) []*cache.Actor {
	if text == "" {
		return nil
	}
	const maxIdentifiers = 8
	identifiers, prefix := []string{text}, strings.ToLower(text)
	var prefixed []*cache.Actor
	for _, author := range c.listRecentAuthors() {
		if strings.HasPrefix(author.Account.Handle, prefix) {
			prefixed = append(prefixed, author)
		}
		_, domain, hasDomain := strings.Cut(author.Account.Handle, ".")
		if handle := text + "." + domain; hasDomain && len(identifiers) < maxIdentifiers && !slices.Contains(identifiers, handle) {
			identifiers = append(identifiers, handle)
		}
	}
	var exact []*cache.Actor
	for _, identifier := range identifiers {
		// Most queries are not identifiers, so an error only means that there is no match.
		if did, _ := c.resolveIdentifier("q", identifier); did != "" {
			if actor := c.Reader.Actor(did); actor != nil && actor.Visible {
				exact = append(exact, actor)
			}
		}
	}
	return append(exact, slices.DeleteFunc(prefixed, func(actor *cache.Actor) bool { return slices.Contains(exact, actor) })...)
}

func hasNameWith(actor *cache.Actor, prefixes []string) bool {
	words := bsky.SplitWords(dagcbor.Value(actor.ProfileRecord()).Get("displayName").Text())
	for _, prefix := range prefixes {
		if !slices.ContainsFunc(words, func(word string) bool { return strings.HasPrefix(word, prefix) }) {
			return false
		}
	}
	return true
}
