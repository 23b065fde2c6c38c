package endpoint

import (
	"maps"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxListFeedItems is the size of the largest list that has a feed.
const maxListFeedItems = 5000

// requireRecord returns the record in collection that the parameter name requests, or an error with errorName.
func (c *Call) requireRecord(name, collection, errorName string) (*hydrate.Record, error) {
	uri, err := c.requireURI(name)
	if err != nil {
		return nil, err
	}
	if record := c.FindRecordOf(collection, uri); record != nil {
		return record, nil
	}
	return nil, xrpc.NewError(http.StatusBadRequest, errorName, "%s not found: %s", recordNames[collection], c.Params.Get(name))
}

// recordNames are the words by which the official client recognizes those errors.
var recordNames = map[string]string{bsky.ListCollection: "List", bsky.StarterPackCollection: "Starter pack"}

func getList(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	list, err := c.requireRecord("list", bsky.ListCollection, "InvalidRequest")
	if err != nil {
		return err
	}
	c.Append(`{"list":`)
	c.AppendRecordView(list)
	merger.AddList(c.Reader.List(bsky.IndexListItems, bsky.GetListKey(list.URI)))
	c.Append(`,"items":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		isListed := c.isSubjectListed(item)
		if isListed {
			c.AppendListItem(item.URI(), ids.DID(item.Value()))
		}
		return isListed
	})
	return nil
}

func getListFeed(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	list, err := c.requireRecord("list", bsky.ListCollection, "UnknownList")
	if err != nil {
		return err
	}
	members, err := c.listMembers(list.URI)
	if err != nil {
		return err
	}
	c.Reader.NoteUseOfAllAccounts()
	merger.AddAuthorFeeds(maps.Keys(members))
	return c.appendMergedFeed(merger, limit)
}

// listMembers returns the set of the DIDs in a list.
func (c *Call) listMembers(uri string) (map[string]bool, error) {
	key := bsky.GetListKey(uri)
	itemCount, list := c.Reader.Count(bsky.IndexListItems, key), c.Reader.List(bsky.IndexListItems, key)
	if itemCount > maxListFeedItems {
		return nil, xrpc.InvalidRequest("the list has %d members, and the limit for a feed is %d", itemCount, maxListFeedItems)
	}
	var items cache.Merger
	items.Reset(c.Reader, viewstate.Position{})
	items.AddList(list)
	members := make(map[string]bool, itemCount)
	for _, item := range items.Take(make([]*cache.Item, itemCount)) {
		if !c.Labels.IsRedacted(item.URI()) {
			members[item.Value()] = true
		}
	}
	if c.Reader.HasMissed() {
		return nil, errMissed
	}
	return members, nil
}

func getListBlocks(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	merger.AddList(c.Reader.SourceList(bsky.IndexListBlocks, c.Viewer()))
	c.Append(`{"lists":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		return c.AppendListViewOf(item.Value()) || c.Reader.HasMissed()
	})
	c.MissingAccount, c.HasTooManyListBlocks = nil, false // The viewer needs this list to end the cause.
	return nil
}

// getListMutes pages through the lists that the viewer's host has named, in the order of their URIs.
func getListMutes(c *Call) error {
	limit, err := c.ParseLimit()
	if err != nil {
		return err
	}
	if len(c.MutedLists) == 0 {
		return xrpc.InvalidRequest("mutes are kept by the viewer's host; send this request there")
	}
	uris, cursor := slices.Sorted(slices.Values(c.MutedLists)), c.Params.Get("cursor")
	if cursor != "" && !bsky.IsURIIn(bsky.ListCollection, cursor) {
		return NewCursorError(cursor)
	}
	start, _ := slices.BinarySearch(uris, cursor)
	c.Append(`{"lists":[`)
	for _, uri := range uris[start:min(start+limit, len(uris))] {
		c.AppendListViewOf(uri)
	}
	if c.Append("]"); start+limit < len(uris) {
		c.AppendIdentifier(`,"cursor":`, uris[start+limit])
	}
	c.Append("}")
	c.MissingAccount = nil // The viewer needs this list to end the cause.
	return nil
}

// listCreations serves a page of records in collection, in the array that opening starts. They are
// those of creator or, if that is empty, of the "actor" parameter, whose account appendRecord receives.
func (c *Call) listCreations(opening, collection string, creator ids.DID, appendRecord func(*hydrate.Record, *cache.Actor) bool) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	actor, err := c.requireActor(func(ids.DID) {})
	if err != nil {
		return err
	}
	if creator == "" {
		creator = actor.Account.DID
	}
	merger.AddList(c.Reader.List(bsky.IndexCreations, bsky.GetCreatorKey(creator, collection)))
	c.Append(opening)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		if record := c.FindRecordOf(collection, item.URI()); record != nil {
			return appendRecord(record, actor)
		}
		return c.Reader.HasMissed()
	})
	return nil
}

// appendCreation appends an element of an array, unless a block hides its creator.
func (c *Call) appendCreation(record *hydrate.Record, creator *cache.Actor) bool {
	if c.HasBlock(creator) {
		return false
	}
	c.AppendSeparator()
	c.AppendRecordView(record)
	return true
}

func getActorFeeds(c *Call) error {
	return c.listCreations(`{"feeds":[`, bsky.GeneratorCollection, "", c.appendCreation)
}

// hasRequestedPurpose applies the parameter "purposes". By default it omits the lists of starter packs.
func (c *Call) hasRequestedPurpose(list *hydrate.Record) bool {
	purposes := slices.Collect(c.Params.listValues("purposes"))
	if len(purposes) == 0 {
		purposes = []string{"modlist", "curatelist"}
	}
	own := dagcbor.Value(list.Content.Value).Get("purpose").Text()
	return slices.ContainsFunc(purposes, func(purpose string) bool { return own == purpose || own == "app.bsky.graph.defs#"+purpose })
}

func getLists(c *Call) error {
	return c.listCreations(`{"lists":[`, bsky.ListCollection, "", func(list *hydrate.Record, creator *cache.Actor) bool {
		return c.hasRequestedPurpose(list) && c.appendCreation(list, creator)
	})
}

func getListsWithMembership(c *Call) error {
	return c.listCreations(`{"listsWithMembership":[`, bsky.ListCollection, c.Viewer(), func(list *hydrate.Record, member *cache.Actor) bool {
		if !c.hasRequestedPurpose(list) {
			return false
		}
		c.AppendSeparator()
		c.Append(`{"list":`)
		c.AppendRecordView(list)
		c.closeMembership(list.URI, member.Account.DID)
		return true
	})
}

// closeMembership appends "listItem", if the viewer's list at uri has member, and a closing brace.
func (c *Call) closeMembership(uri string, member ids.DID) {
	if path := c.Reader.Lookup(bsky.IndexListMembers, bsky.GetMemberKey(uri, member), c.Viewer()); path != "" {
		c.Append(`,"listItem":`)
		c.AppendListItem(bsky.FormatURI(c.Viewer(), path), member)
	}
	c.Append("}")
}
