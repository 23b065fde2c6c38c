package endpoint

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

func getList(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	uri, err := c.requireURI("list")
	if err != nil {
		return err
	}
	c.Append(`{"list":`)
	if !c.AppendRecordViewOf(bsky.ListCollection, uri) {
		return xrpc.InvalidRequest("List not found: %s", c.Params.Get("list"))
	}
	merger.AddList(c.Reader.List(bsky.IndexListItems, bsky.GetListKey(uri)))
	c.Append(`,"items":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		if member := c.Reader.Actor(ids.DID(item.Value())); member != nil {
			c.AppendSeparator()
			c.AppendIdentifier(`{"uri":`, item.URI())
			c.Append(`,"subject":`)
			c.AppendProfile(member)
			c.Append("}")
		}
		return true
	})
	return nil
}

func getListBlocks(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	merger.AddList(c.Reader.SourceList(bsky.IndexListBlocks, c.Viewer()))
	c.Append(`{"lists":[`)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		return c.AppendRecordViewOf(bsky.ListCollection, item.Value()) || c.Reader.HasMissed()
	})
	return nil
}
