package apphost

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

// reader implements app.Reader for one run of a handler.
type reader struct {
	call *endpoint.Call
	app  *hostedApp
	// isRanking hides the request from the app, because a ranking is shared between requests. Like a
	// count, a ranking includes the entries of withheld accounts, so it need not load their authors.
	isRanking bool
	// err fails the request, whatever the app returns.
	err error
	// lastUnknown is set if Record could not say whether a record exists. It fails a query, whereas a feed omits the post.
	lastUnknown error
}

func (r *reader) Viewer() string {
	if r.isRanking {
		return ""
	}
	return string(r.call.Viewer())
}

func (r *reader) Param(name string) string {
	if r.isRanking {
		return ""
	}
	return r.call.Params.Get(name)
}

// findIndex returns false if list cannot have entries.
func (r *reader) findIndex(list app.List) (viewstate.IndexID, bool) {
	index, isDeclared := r.app.indexIDs[list.Index]
	if !isDeclared {
		r.failApp("reads the index %q, which it does not declare", list.Index)
	}
	return index, isDeclared && list.Key != "" && len(list.Key) <= viewstate.MaxKeyBytes
}

func (r *reader) failApp(format string, args ...any) {
	r.err = xrpc.NewError(http.StatusInternalServerError, "InternalServerError", "app "+r.app.Name+" "+format, args...)
}

func (r *reader) addLists(merger *cache.Merger, lists ...app.List) {
	for position, list := range lists {
		switch {
		case slices.Contains(lists[:position], list):
		case list == app.Timeline && r.Viewer() == "":
		case list == app.Timeline:
			if err := r.call.AddTimeline(merger); err != nil {
				r.err = err
			}
		case list == app.LatestPosts:
			merger.AddList(r.call.Reader.List(bsky.IndexLatest, bsky.LatestKey))
		default:
			if index, isValid := r.findIndex(list); isValid {
				merger.AddList(r.call.Reader.List(index, list.Key))
			}
		}
	}
}

// isShown reports whether the viewer may see the records of did. A miss counts as visible.
func (r *reader) isShown(did ids.DID) bool {
	if r.isRanking {
		return true
	}
	actor := r.call.Reader.Actor(did)
	return actor == nil || (r.call.IsShown(actor) && !r.call.HasBlock(actor))
}

func (r *reader) isItemShown(item *cache.Item) bool {
	return r.isShown(item.Source()) && (r.isRanking || !r.call.Labels.IsRedacted(item.URI()))
}

func convertItem(item *cache.Item) app.Entry {
	return app.Entry{
		URI:      item.URI(),
		DID:      string(item.Source()),
		Time:     time.UnixMicro(item.SortTime),
		Value:    item.Value(),
		IsReply:  item.Flags&bsky.FeedReply != 0,
		IsRepost: item.Flags&bsky.FeedRepost != 0,
	}
}

func (r *reader) Page(lists ...app.List) (entries []app.Entry, cursor string, err error) {
	if r.isRanking {
		r.failApp("calls Page in a ranking")
		return nil, "", r.err
	}
	merger, limit, err := r.call.StartMerge()
	if err != nil {
		return nil, "", err
	}
	r.addLists(merger, lists...)
	last := r.call.VisitItems(merger, limit, func(item *cache.Item) bool {
		// A record that is in several of the lists has the same position in each, so no cursor can lie between its entries.
		isShown := r.isItemShown(item) && (len(entries) == 0 || entries[len(entries)-1].URI != item.URI())
		if isShown {
			entries = append(entries, convertItem(item))
		}
		return isShown
	})
	if last != nil {
		cursor = string(endpoint.AppendCursor(nil, last.Position()))
	}
	return entries, cursor, nil
}

func (r *reader) Scan(list app.List, asOf time.Time, limit int) []app.Entry {
	if limit < 1 || limit > app.MaxScanEntries {
		r.failApp("scans %d entries, expected 1 to %d", limit, app.MaxScanEntries)
		return nil
	}
	var merger cache.Merger
	merger.Reset(r.call.Reader, cache.GetPositionBefore(max(asOf.UnixMicro(), 0)+1))
	r.addLists(&merger, list)
	var entries []app.Entry
	r.call.VisitItems(&merger, limit, func(item *cache.Item) bool {
		isShown := r.isItemShown(item)
		if isShown {
			entries = append(entries, convertItem(item))
		}
		return isShown
	})
	return entries
}

func (r *reader) Count(list app.List) int {
	index, isValid := r.findIndex(list)
	if isValid && r.app.schema[index].Uncounted {
		r.failApp("calls Count on the index %q, which is Uncounted", list.Index)
		return 0
	}
	if !isValid {
		return 0
	}
	r.call.Reader.NoteUseOfAllAccounts() // An app can select its items by a count.
	return int(r.call.Reader.Count(index, list.Key))
}

func (r *reader) Lookup(list app.List, didText string) string {
	index, isValid := r.findIndex(list)
	did, err := ids.ParseDID(didText)
	if isValid && !r.app.schema[index].Distinct {
		r.failApp("calls Lookup on the index %q, which is not Distinct", list.Index)
		return ""
	}
	if !isValid || err != nil || !r.isShown(did) {
		return ""
	}
	if path := r.call.Reader.Lookup(index, list.Key, did); path != "" {
		return bsky.FormatURI(did, path)
	}
	return ""
}

func (r *reader) Record(uri string) (app.Record, bool) {
	if !bsky.IsRecordURI(uri) {
		return app.Record{}, false
	}
	did, _ := bsky.SplitURI(uri)
	if !r.isRanking {
		r.lastUnknown = cmp.Or(endpoint.CheckWithheld(r.call.ReportDID(did)), r.lastUnknown)
	}
	record := r.call.Reader.Record(uri)
	if !r.isShown(did) || record == nil || !record.Found || (!r.isRanking && r.call.Labels.IsRedacted(uri)) {
		return app.Record{}, false
	}
	return convertRecord(&record.Record), true
}

func (r *reader) CountEngagement(uri string) app.Counts {
	if !bsky.IsRecordURI(uri) {
		return app.Counts{}
	}
	r.call.Reader.NoteUseOfAllAccounts()
	link := cache.NewLink(uri)
	post := r.call.Reader.Post(&link.Ref, uri)
	if post == nil {
		return app.Counts{}
	}
	return app.Counts{
		Likes:   int(post.Counts[bsky.IndexLikes]),
		Reposts: int(post.Counts[bsky.IndexReposts]),
		Replies: int(post.Counts[bsky.IndexReplies]),
		Quotes:  int(post.Counts[bsky.IndexQuotes]),
	}
}
