package apphost

import (
	"cmp"
	"strings"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

var (
	followersIndex = app.FollowersOf("").Index
	followsIndex   = app.FollowsOf("").Index
)

// listScan iterates over the union of lists.
type listScan struct {
	merger      cache.Merger
	lists       []app.List
	order       order
	minSortTime int64
}

// findIndex returns nil, and fails the request, unless name is that of an index with lists.
func (r *reader) findIndex(name string) *hostedIndex {
	if name == followersIndex {
		return &hostedIndex{Index: app.Index{Distinct: true}, id: bsky.IndexFollows}
	}
	index := r.app.indexes[name]
	if index == nil {
		r.failApp("reads the index %q, which it does not declare", name)
	} else if index.Text != nil {
		r.failApp("reads a list of the index %q, which only Search can read", name)
		return nil
	}
	return index
}

func isValidKey(key string) bool { return len(key) <= viewstate.MaxKeyBytes }

func (r *reader) getListOrder(list app.List) order {
	if index := r.app.indexes[list.Index]; index != nil {
		return getOrder(&index.Index)
	} else if list.Index == followsIndex {
		return byRecordKey
	}
	return byTime
}

// startScan returns a scan of the items of lists that follow the cursor after.
func (r *reader) startScan(lists []app.List, after viewstate.Position) *listScan {
	scan, isAdded := &listScan{lists: lists}, make(map[app.List]bool, len(lists))
	if len(lists) > 0 {
		var maxSortTime int64
		scan.order = r.getListOrder(lists[0])
		if scan.minSortTime, maxSortTime = scan.order.encodeRange(lists[0].Range); maxSortTime < viewstate.MaxSortTime && (after.IsZero() || after.SortTime > maxSortTime) {
			after = cache.GetPositionBefore(maxSortTime + 1)
		}
	}
	scan.merger.Reset(r.call.Reader, after)
	for _, list := range lists {
		switch {
		case r.getListOrder(list) != scan.order || list.Range != lists[0].Range:
			r.failApp("merges lists of %q and %q that differ in order or Range", lists[0].Index, list.Index)
		case scan.order == byRecordKey && (len(lists) > 1 || list != app.FollowsOf(list.Key)):
			r.failApp("reads FollowsOf with another list, a Range or OfFollowed")
		case !isAdded[list]:
			isAdded[list] = true
			r.addList(&scan.merger, list)
			r.markIfUnknown(list.Key)
		}
	}
	if len(isAdded) == 1 && strings.HasPrefix(lists[0].Key, "did:") { // That account is the only subject.
		did, _ := ids.ParseDID(lists[0].Key)
		r.requireKnown(did)
	}
	return scan
}

func (r *reader) addList(merger *cache.Merger, list app.List) {
	source := r.call.Reader
	switch list.Index {
	case app.Timeline.Index:
		if r.Viewer() != "" {
			r.err = cmp.Or(r.err, r.call.AddTimeline(merger))
		}
	case app.LatestPosts.Index:
		merger.AddList(source.List(bsky.IndexLatest, bsky.LatestKey))
	case followsIndex:
		if did, err := ids.ParseDID(list.Key); err == nil {
			r.requireKnown(did)
			merger.AddList(source.SourceList(bsky.IndexFollows, did))
		}
	default:
		switch index := r.findIndex(list.Index); {
		case index == nil:
		case list.OfFollowed:
			if r.Viewer() != "" && merger.AddFollowedLists(index.id, r.call.ViewerFollows()) != nil {
				r.err = xrpc.InvalidRequest("%s follows more than %d accounts, the limit for this read", r.Viewer(), cache.MaxFollows)
			}
		case isValidKey(list.Key):
			merger.AddList(source.List(index.id, list.Key))
		}
	}
}

// visitItems passes each record's first item to visit, until that has accepted limit of them. It returns the last item if more follow.
func (r *reader) visitItems(scan *listScan, limit int, visit func(*cache.Item) bool) (last *cache.Item) {
	previousURI := ""
	return r.call.VisitItemsFrom(&scan.merger, limit, scan.minSortTime, func(item *cache.Item) bool {
		// A record that is in several lists of one index has the same position in each.
		isRepeated := item.URI() == previousURI
		previousURI = item.URI()
		return !isRepeated && r.isFollowListed(scan.lists, item) && visit(item)
	})
}

func (s *listScan) convertItem(item *cache.Item) app.Entry {
	entry := app.Entry{
		URI: item.URI(), DID: string(item.Source()), SortKey: s.order.decodeKey(item.SortTime), Value: item.Value(),
		IsReply: item.Flags&bsky.FeedReply != 0, IsRepost: item.Flags&bsky.FeedRepost != 0,
	}
	if s.order == byTime {
		entry.Time = time.UnixMicro(item.SortTime)
	}
	return entry
}

func (r *reader) Page(lists ...app.List) (entries []app.Entry, cursor string, err error) {
	return r.ReadPage(app.PageRequest{Lists: lists})
}

func (r *reader) ReadPage(request app.PageRequest) (entries []app.Entry, cursor string, err error) {
	switch {
	case request.Limit < 0 || request.Limit > app.MaxScanEntries:
		return nil, "", r.failApp("reads a page of %d entries, expected 1 to %d", request.Limit, app.MaxScanEntries)
	case request.Limit == 0 && r.isRanking:
		return nil, "", r.failApp("calls Page in a ranking")
	case request.Limit == 0:
		request.Cursor = cmp.Or(request.Cursor, r.Param("cursor"))
		request.Limit, err = r.call.ParseLimit()
	}
	after, cursorErr := endpoint.ParseCursor(request.Cursor)
	if err := cmp.Or(err, cursorErr); err != nil {
		return nil, "", err
	}
	scan := r.startScan(request.Lists, after)
	last := r.visitItems(scan, request.Limit, func(item *cache.Item) bool {
		entry := scan.convertItem(item)
		if !r.isItemShown(item) || scan.order == byRecordKey && !r.isShown(ids.DID(entry.Value)) {
			return false
		}
		// A filter that has missed sees zero values. Its entry counts, or the assembly would load the records of 2,000.
		if request.Filter != nil && !request.Filter(entry) {
			return r.call.Reader.HasMissed()
		}
		entries = append(entries, entry)
		return true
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
	} else if r.getListOrder(list) != byTime {
		r.failApp("scans %q, which is not in time order; use ReadPage", list.Index)
		return nil
	}
	if !list.Range.HasMax || list.Range.Max > asOf.UnixMicro() {
		list = list.Through(asOf.UnixMicro())
	}
	entries, _, _ := r.ReadPage(app.PageRequest{Lists: []app.List{list}, Limit: limit}) // The request is valid.
	return entries
}

func (r *reader) Search(indexName, query string) (entries []app.Entry, cursor string, err error) {
	index := r.app.indexes[indexName]
	if index == nil || index.Text == nil {
		return nil, "", r.failApp("searches %q, which is not one of its indexes with Text", indexName)
	} else if !r.isQuery {
		return nil, "", r.failApp("calls Search in a feed")
	}
	matches, cursor, err := r.call.SearchTexts(endpoint.TextSearch{
		Index: index.id, Query: query,
		ListTexts: func(record viewstate.Record) []string { return r.app.listTexts(index, record) },
		FindRecord: func(position viewstate.Position) (*viewstate.Record, bool) {
			return r.findRecord(bsky.FormatURI(position.Source, position.Path))
		},
	})
	for _, match := range matches {
		entries = append(entries, app.Entry{
			URI: bsky.FormatURI(match.Source, match.Path), DID: string(match.Source), Time: time.UnixMicro(match.SortTime), SortKey: match.SortTime,
		})
	}
	return entries, cursor, err
}

func (r *reader) Count(list app.List) int {
	if list != (app.List{Index: list.Index, Key: list.Key}) {
		r.failApp("calls Count on a list of %q with a Range or OfFollowed", list.Index)
		return 0
	}
	if list.Index == followsIndex {
		did, err := ids.ParseDID(list.Key)
		if r.requireKnown(did); err != nil {
			return 0
		}
		return int(r.call.Reader.SourceCount(bsky.IndexFollows, did))
	}
	index := r.findIndex(list.Index)
	if index == nil || !isValidKey(list.Key) {
		return 0
	} else if index.Uncounted {
		r.failApp("calls Count on the index %q, which is Uncounted", list.Index)
		return 0
	}
	r.markIfUnknown(list.Key)
	r.call.Reader.NoteUseOfAllAccounts() // An app can select its items by a count.
	if list.Index == followersIndex {
		return int(r.countFollowers(list.Key))
	}
	return int(r.call.Reader.Count(index.id, list.Key))
}

func (r *reader) Lookup(list app.List, didText string) string {
	index := r.findIndex(list.Index)
	if index == nil || !isValidKey(list.Key) {
		return ""
	} else if !index.Distinct {
		r.failApp("calls Lookup on the index %q, which is not Distinct", list.Index)
		return ""
	}
	did, err := ids.ParseDID(didText)
	if err != nil || !r.isShown(did) || list.Index == followersIndex && !r.isFollowerListed(list.Key, did) {
		return ""
	}
	if path := r.call.Reader.Lookup(index.id, list.Key, did); path != "" && (r.isRanking || !r.call.Labels.IsRedacted(bsky.FormatURI(did, path))) {
		return bsky.FormatURI(did, path)
	}
	return ""
}
