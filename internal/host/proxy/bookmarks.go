package proxy

import (
	"context"
	"net/http"
	"slices"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/preferences"
)

func (x exchange) createBookmark(ctx context.Context) error { return x.setBookmarked(ctx, true) }
func (x exchange) deleteBookmark(ctx context.Context) error { return x.setBookmarked(ctx, false) }

func (x exchange) setBookmarked(ctx context.Context, isBookmarked bool) error {
	var input struct{ URI, CID string }
	if err := xrpc.ReadJSON(x.r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if uri, err := syntax.ParseATURI(input.URI); err == nil && uri.Collection() != postCollection {
		return xrpc.NewError(http.StatusBadRequest, "UnsupportedCollection", "uri is %.256q, and only posts can be bookmarked", input.URI)
	}
	if _, err := syntax.ParseCID(input.CID); err != nil && isBookmarked {
		return xrpc.InvalidRequest("cid is %.128q, expected a CID", input.CID)
	}
	uri, err := x.resolveRecordURI(ctx, "uri", input.URI, postCollection)
	if err != nil {
		return err
	}
	return preferences.UpdateItem(x.Backend, x.r, x.account, preferences.BookmarksType, func(stored *preferences.Bookmarks) error {
		switch index := slices.IndexFunc(stored.Items, func(other preferences.Bookmark) bool { return other.URI == uri }); {
		case index < 0 && isBookmarked:
			stored.Items = append(stored.Items, preferences.Bookmark{ID: issueItemID(x, stored.Items, getBookmarkID), URI: uri, CID: input.CID})
		case index >= 0 && !isBookmarked:
			stored.Items = slices.Delete(stored.Items, index, index+1)
		}
		return nil
	})
}

func getBookmarkID(bookmark preferences.Bookmark) syntax.TID { return bookmark.ID }

func (x exchange) getBookmarks(ctx context.Context) error {
	var stored preferences.Bookmarks
	if err := preferences.ReadItem(x.Store, x.account.DID, preferences.BookmarksType, &stored); err != nil {
		return err
	}
	page, output, err := selectItemPage(x, stored.Items, getBookmarkID)
	if err != nil {
		return err
	}
	uris := make([]string, len(page))
	for index, bookmark := range page {
		uris[index] = bookmark.URI
	}
	batch, err := x.queryViews(ctx, "app.bsky.feed.getPosts", "uris", "posts", uris)
	if err != nil {
		return err
	}
	if batch.keyCount < len(page) {
		page, output["cursor"] = page[:batch.keyCount], page[batch.keyCount-1].ID
	}
	page = slices.DeleteFunc(page, func(bookmark preferences.Bookmark) bool { return slices.Contains(batch.unknownKeys, any(bookmark.URI)) })
	views := make([]any, len(page))
	for index, bookmark := range page {
		item := object{"$type": "app.bsky.feed.defs#notFoundPost", "uri": bookmark.URI, "notFound": true}
		if found := slices.IndexFunc(batch.views, func(post any) bool { return getField(post, "uri") == any(bookmark.URI) }); found >= 0 {
			item = batch.views[found].(object)
			item["$type"] = "app.bsky.feed.defs#postView"
		}
		views[index] = object{"subject": object{"uri": bookmark.URI, "cid": bookmark.CID}, "createdAt": bookmark.ID.Time().UTC(), "item": item}
	}
	output["bookmarks"] = views
	return x.writeMarked(output)
}
