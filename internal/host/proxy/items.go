package proxy

import (
	"cmp"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// Bookmarks and drafts are items of a preference. An item's ID is its time of creation, and also a cursor.

// issueItemID returns an ID that none of items has.
func issueItemID[Item any](x exchange, items []Item, getID func(Item) syntax.TID) syntax.TID {
	for now := x.Committer.Clock.Now().UnixMicro(); ; now++ {
		if id := syntax.NewTID(now, 0); !slices.ContainsFunc(items, func(item Item) bool { return getID(item) == id }) {
			return id
		}
	}
}

// selectItemPage returns the requested page of items, newest first, and an output with its cursor.
func selectItemPage[Item any](x exchange, items []Item, getID func(Item) syntax.TID) (page []Item, output object, err error) {
	query := x.r.URL.Query()
	limit, err := xrpc.ParseLimit(query, 50, 100)
	if err != nil {
		return nil, nil, err
	}
	if text := query.Get("cursor"); text != "" {
		cursor, err := syntax.ParseTID(text)
		if err != nil {
			return nil, nil, xrpc.InvalidRequest("parameter \"cursor\" is %.128q, which this endpoint did not return", text)
		}
		items = slices.DeleteFunc(items, func(item Item) bool { return getID(item) >= cursor })
	}
	slices.SortFunc(items, func(a, b Item) int { return cmp.Compare(getID(b), getID(a)) })
	if len(items) > limit {
		return items[:limit], object{"cursor": getID(items[limit-1])}, nil
	}
	return append([]Item{}, items...), object{}, nil
}
