package apphost

import (
	"cmp"
	"path"
	"slices"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
)

// feedFormat appends the items of a feed's response. Each function reports whether it has appended one.
type feedFormat struct {
	// appendItem takes an item whose own record is a post or a repost.
	appendItem func(item *cache.Item) bool
	appendPost func(uri string) bool
}

func (s *feedServer) getFeed(call *endpoint.Call) error {
	feed, err := s.requireFeed(call)
	if err != nil {
		return err
	}
	return feed.appendPage(call, feedFormat{call.AppendFeedItem, call.AppendFeedPost})
}

// getFeedSkeleton finds a feed by the record key of its URI, because any account can publish a generator record for it.
func (s *feedServer) getFeedSkeleton(call *endpoint.Call) error {
	text, err := call.Params.GetRequired("feed")
	if err != nil {
		return err
	}
	feed := s.findFeed(text)
	if feed == nil && path.Base(path.Dir(text)) == bsky.GeneratorCollection {
		feed = s.findFeed(path.Base(text))
	}
	if feed == nil {
		return newUnknownFeedError(text)
	}
	return feed.appendPage(call, newSkeletonFormat(feed.newReader(call)))
}

// newSkeletonFormat does not read the posts. The view that hydrates them omits those that are gone, and this one may store none.
func newSkeletonFormat(source *reader) feedFormat {
	call := source.call
	openItem := func(uri string) bool {
		did, _ := bsky.SplitURI(uri)
		if author := call.Reader.Actor(did); author != nil && author.Found && !source.isShown(did) || call.Labels.IsRedacted(uri) {
			return false
		}
		call.AppendSeparator()
		call.AppendString(`{"post":`, uri)
		return true
	}
	return feedFormat{
		appendPost: func(uri string) bool {
			isOpen := openItem(uri)
			if isOpen {
				call.Append("}")
			}
			return isOpen
		},
		appendItem: func(item *cache.Item) bool {
			if _, uri := item.Post(); !bsky.IsPostURI(uri) || !source.isItemShown(item) || !openItem(uri) {
				return false
			}
			if item.Flags&bsky.FeedRepost != 0 {
				call.AppendIdentifier(`,"reason":{"$type":"app.bsky.feed.defs#skeletonReasonRepost","repost":`, item.URI())
				call.Append("}")
			}
			call.Append("}")
			return true
		},
	}
}

func (f *hostedFeed) newReader(call *endpoint.Call) *reader {
	return &reader{call: call, app: f.app, now: f.now}
}

func (f *hostedFeed) appendPage(call *endpoint.Call, format feedFormat) error {
	if f.RequiresViewer {
		if err := call.RequireViewer(); err != nil {
			return err
		}
	}
	call.Append(`{"feed":[`)
	if f.Rank != nil {
		return f.appendRankedPage(call, format)
	}
	return f.appendListedPage(call, format)
}

func (f *hostedFeed) appendListedPage(call *endpoint.Call, format feedFormat) error {
	limit, limitErr := call.ParseLimit()
	served, position, servedErr := endpoint.CutServedKeys(call.Params.Get("cursor"))
	after, cursorErr := endpoint.ParseCursor(position)
	if err := cmp.Or(limitErr, servedErr, cursorErr); err != nil {
		return err
	}
	source := f.newReader(call)
	lists := f.Select(source)
	if index := slices.IndexFunc(lists, f.lacksPosts); index >= 0 {
		return source.failApp("has no GetPost in the feed %q, whose index %q has no posts", f.Name, lists[index].Index)
	}
	scan := source.startScan(lists, after)
	last := source.visitItems(scan, limit, func(item *cache.Item) (isAppended bool) {
		if f.GetPost == nil {
			return format.appendItem(item)
		}
		_, ownURI := item.Post()
		uri := f.GetPost(source, scan.convertItem(item))
		switch {
		case uri == ownURI && item.Flags&bsky.FeedRepost != 0: // As in a timeline, each repost is an item.
			return format.appendItem(item)
		case served.Contains(uri): // Several entries can name one post.
		case uri == ownURI:
			isAppended = format.appendItem(item)
		default:
			isAppended = bsky.IsPostURI(uri) && source.isItemShown(item) && format.appendPost(uri)
		}
		if isAppended {
			served.Add(uri)
		}
		return isAppended
	})
	call.ClosePage(served, last)
	return source.err
}

// lacksPosts reports whether no entry of list can be an item of the feed.
func (f *hostedFeed) lacksPosts(list app.List) bool {
	index := f.app.indexes[list.Index]
	return f.GetPost == nil && index != nil && !slices.Contains(index.Collections, bsky.PostCollection)
}
