package endpoint

import (
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// graphList is a list of accounts that belongs to the account in the "actor" parameter, its subject.
type graphList struct {
	opening string
	getList func(subject ids.DID) *cache.List
	// findAccount returns the account to list for item, or "". A miss counts as listed.
	findAccount func(subject *cache.Actor, item *cache.Item) ids.DID
}

// listGraph serves a page of list, newest first or, with sort=top, by followers.
func (c *Call) listGraph(list graphList) error {
	order, err := c.Params.getChoice("sort", "latest", "top")
	if err != nil {
		return err
	}
	subject, err := c.requireUnblockedActor(func(did ids.DID) { list.getList(did) })
	if err != nil {
		return err
	}
	c.Append(`{"subject":`)
	c.AppendProfile(subject)
	if c.Append(list.opening); order == "top" {
		return c.finishRankedGraph(list, subject)
	}
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	merger.AddList(list.getList(subject.Account.DID))
	c.FinishPage(merger, limit, func(item *cache.Item) bool { return c.appendAccount(list.findAccount(subject, item)) })
	return nil
}

// finishRankedGraph ranks one window of the list at a time, as a search does.
func (c *Call) finishRankedGraph(list graphList, subject *cache.Actor) error {
	accounts := make(map[viewstate.Position]ids.DID)
	page, err := c.parseRankedPage(defaultPageLength, func(position viewstate.Position) { c.appendAccount(accounts[position]) })
	if err != nil {
		return err
	}
	evaluate := func(position viewstate.Position) (score int64, isMatch bool) {
		if accounts[position] == "" {
			return 0, false
		}
		return c.Reader.Count(bsky.IndexFollows, string(accounts[position])), true
	}
	for windowCount := 0; windowCount < maxWindowsPerPage && page.remainingCount > 0 && page.cursor.tier == 0; windowCount++ {
		var window cache.Candidates
		merger := c.startMerger(page.cursor.after)
		merger.AddList(list.getList(subject.Account.DID))
		last := c.VisitItems(merger, rankedWindowLength, func(item *cache.Item) bool {
			window.Positions, accounts[item.Position()] = append(window.Positions, item.Position()), list.findAccount(subject, item)
			return true
		})
		window.HasMore = last != nil
		matches := rankCandidates(window.Positions, evaluate)
		if c.Reader.HasMissed() {
			return errMissed
		}
		if page.cursor.after.IsZero() && len(window.Positions) > 0 { // Unlike a time, a greater path also precedes the items of a source list.
			page.cursor.after = window.Positions[0]
			page.cursor.after.Path = getGreaterPath(page.cursor.after.Path)
		}
		page.serveMatches(window, matches, c.isPageFull)
	}
	c.closeRankedPage(page, page.cursor.tier == 0)
	return nil
}

// getGreaterPath returns a valid path above that of a record, in a collection that follows the record's own.
func getGreaterPath(path string) string {
	collection, _, _ := strings.Cut(path, "/")
	return collection + "z/-"
}

func getFollows(c *Call) error {
	return c.listGraph(graphList{
		opening: `,"follows":[`,
		getList: func(subject ids.DID) *cache.List { return c.Reader.SourceList(bsky.IndexFollows, subject) },
		findAccount: func(_ *cache.Actor, item *cache.Item) ids.DID {
			if !c.isSubjectListed(item) {
				return ""
			}
			return ids.DID(item.Value())
		},
	})
}

func getFollowers(c *Call) error {
	return c.listGraph(graphList{
		opening: `,"followers":[`,
		getList: func(subject ids.DID) *cache.List {
			c.RequestBlocks(subject)
			return c.Reader.List(bsky.IndexFollows, string(subject))
		},
		findAccount: func(subject *cache.Actor, item *cache.Item) ids.DID {
			if follower := c.Reader.Source(item); c.MayBlock(subject, item.Source()) || follower != nil && !c.isSourceListed(item, follower) {
				return ""
			}
			return item.Source()
		},
	})
}

// getKnownFollowers pages through the viewer's follows, which are far fewer than an account's followers can be.
func getKnownFollowers(c *Call) error {
	return c.listGraph(graphList{
		opening: `,"followers":[`,
		getList: func(subject ids.DID) *cache.List {
			c.Reader.NoteUseOfList(bsky.IndexFollows, string(subject))
			return c.Reader.SourceList(bsky.IndexFollows, c.Viewer())
		},
		findAccount: func(subject *cache.Actor, item *cache.Item) ids.DID {
			did := ids.DID(item.Value())
			path := c.Reader.Lookup(bsky.IndexFollows, string(subject.Account.DID), did)
			if path == "" || c.MayBlock(subject, did) {
				return ""
			}
			if follower := c.Reader.Actor(did); follower != nil && !c.IsRecordShown(follower, bsky.FormatURI(did, path)) {
				return ""
			}
			return did
		},
	})
}

func getBlocks(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	merger.AddList(c.Reader.SourceList(bsky.IndexBlocks, c.Viewer()))
	c.Append(`{"blocks":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool { return c.appendAccount(ids.DID(item.Value())) })
	return nil
}

// isSourceListed reports whether the viewer may see item, which source wrote.
func (c *Call) isSourceListed(item *cache.Item, source *cache.Actor) bool {
	return c.IsRecordShown(source, item.URI())
}

// isSubjectListed reports whether the viewer may see item, whose value is a DID. A block does not hide the
// viewer's own record, which could otherwise not be found and deleted.
func (c *Call) isSubjectListed(item *cache.Item) bool {
	subject := c.Reader.Actor(ids.DID(item.Value()))
	return !c.Labels.IsRedacted(item.URI()) && (subject == nil || item.Source() == c.Viewer() || !c.HasBlock(subject))
}

// appendSourceProfile appends the profileView of the account that wrote item, if it is visible.
func (c *Call) appendSourceProfile(item *cache.Item) bool {
	actor := c.Reader.Source(item)
	if actor == nil || !c.isSourceListed(item, actor) {
		return actor == nil
	}
	c.AppendSeparator()
	c.AppendProfile(actor)
	return true
}

// appendAccount appends a separator and the profileView of did, or returns false if that is empty. The view of an inactive
// or unknown account is a placeholder, so that the record that names it can be found and deleted.
func (c *Call) appendAccount(did ids.DID) bool {
	if did == "" {
		return false
	}
	if actor := c.Reader.Actor(did); actor != nil {
		c.OmitsRecords = c.OmitsRecords || actor.IsUnknown()
		c.AppendSeparator()
		c.AppendProfile(actor)
	}
	return true
}
