package apphost

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedgen"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/query/render"
)

// maxRequestedFeeds bounds getFeedGenerators, whose lexicon has no limit.
const maxRequestedFeeds = 200

// hostedFeed is a feed as one node serves it.
type hostedFeed struct {
	app.Feed
	app *hostedApp
	uri string
	now func() time.Time
	// view is the feed's generatorView.
	view     string
	rankings *rankings
}

// feedServer serves the feeds of one node, whose DID is the authority of their URIs.
type feedServer struct {
	did   string
	feeds []*hostedFeed
}

// ListEndpoints returns the feed endpoints and the apps' queries for the view that has the given DID and handle.
func (s *Set) ListEndpoints(did, handle string, now func() time.Time) []endpoint.Endpoint {
	server := &feedServer{did: did}
	endpoints := []endpoint.Endpoint{
		{NSID: "app.bsky.feed.getFeed", Viewer: endpoint.ViewerOptional, Handle: server.getFeed},
		{NSID: feedgen.SkeletonMethod, Viewer: endpoint.ViewerOptional, Handle: server.getFeedSkeleton},
		{NSID: "app.bsky.feed.describeFeedGenerator", Viewer: endpoint.ViewerUnused, Handle: server.describeFeedGenerator},
		{NSID: "app.bsky.feed.getFeedGenerator", Viewer: endpoint.ViewerOptional, Handle: server.getFeedGenerator},
		{NSID: "app.bsky.feed.getFeedGenerators", Viewer: endpoint.ViewerOptional, Handle: server.getFeedGenerators},
		{NSID: "app.bsky.feed.getSuggestedFeeds", Viewer: endpoint.ViewerUnused, Handle: server.getSuggestedFeeds},
		{NSID: "app.bsky.unspecced.getSuggestedFeeds", Viewer: endpoint.ViewerOptional, Handle: server.newCatalogHandler(10)},
		{NSID: "app.bsky.unspecced.getPopularFeedGenerators", Viewer: endpoint.ViewerOptional, Handle: server.newCatalogHandler(50)},
	}
	if s == nil {
		return endpoints
	}
	for _, hosted := range s.apps {
		for _, feed := range hosted.Feeds {
			server.feeds = append(server.feeds, newHostedFeed(hosted, feed, did, handle, now))
		}
		for _, query := range hosted.Queries {
			endpoints = append(endpoints, newQueryEndpoint(hosted, query, now))
		}
	}
	return endpoints
}

// newHostedFeed describes a feed as if the view had published a generator record for it. The record
// does not exist, so its CID is the hash of the description, and its time is the start of the node.
func newHostedFeed(hosted *hostedApp, feed app.Feed, did, handle string, now func() time.Time) *hostedFeed {
	uri := fmt.Sprintf("at://%s/app.bsky.feed.generator/%s", did, feed.Name)
	view, _ := json.Marshal(map[string]any{ // Strings always have a JSON form.
		"uri":         uri,
		"cid":         cid.SumRaw([]byte(uri + feed.DisplayName + feed.Description)).String(),
		"did":         did,
		"creator":     map[string]string{"did": did, "handle": handle},
		"displayName": cmp.Or(feed.DisplayName, feed.Name),
		"description": render.TruncateText(feed.Description, 3000, 300),
		"indexedAt":   json.RawMessage(render.AppendDatetime(nil, now().UnixMicro())),
		// This extension lets a client offer only the feeds that it can read.
		"requiresViewer": feed.RequiresViewer,
	})
	served := &hostedFeed{Feed: feed, app: hosted, uri: uri, now: now, view: string(view)}
	if feed.Rank != nil {
		served.rankings = newRankings(now)
	}
	return served
}

// findFeed accepts a feed's URI or its name. It returns nil for any other text.
func (s *feedServer) findFeed(text string) *hostedFeed {
	for _, feed := range s.feeds {
		if text = strings.TrimSpace(text); text == feed.uri || text == feed.Name {
			return feed
		}
	}
	return nil
}

func (s *feedServer) requireFeed(call *endpoint.Call) (*hostedFeed, error) {
	text, err := call.Params.GetRequired("feed")
	if err != nil {
		return nil, err
	}
	if feed := s.findFeed(text); feed != nil {
		return feed, nil
	}
	return nil, newUnknownFeedError(text)
}

func newUnknownFeedError(text string) error {
	return xrpc.NewError(http.StatusBadRequest, "UnknownFeed", "this view has no feed %.256q; app.bsky.feed.describeFeedGenerator lists its feeds", text)
}

func (s *feedServer) describeFeedGenerator(call *endpoint.Call) error {
	call.AppendString(`{"did":`, s.did)
	call.Append(`,"feeds":[`)
	for _, feed := range s.feeds {
		call.AppendSeparator()
		call.AppendString(`{"uri":`, feed.uri)
		call.Append("}")
	}
	call.Append("]}")
	return nil
}

func (s *feedServer) getFeedGenerator(call *endpoint.Call) error {
	feed, err := s.requireFeed(call)
	if err == nil {
		call.Append(`{"isValid":true,"isOnline":true,"view":` + feed.view + "}")
	}
	return err
}

func (s *feedServer) getFeedGenerators(call *endpoint.Call) error {
	texts, err := call.Params.GetRequiredList("feeds")
	if len(texts) > maxRequestedFeeds {
		return xrpc.InvalidRequest("parameter \"feeds\" has more than %d values", maxRequestedFeeds)
	}
	call.Append(`{"feeds":[`)
	for _, text := range texts {
		if did, _ := bsky.SplitURI(text); !s.appendGeneratorView(call, text) && bsky.IsURIIn(bsky.GeneratorCollection, text) {
			call.ReportSubject(did)
		}
	}
	return cmp.Or(err, call.FinishBatch())
}

// getSuggestedFeeds lists the view's own feeds. A cursor is the name of the next one.
func (s *feedServer) getSuggestedFeeds(call *endpoint.Call) error {
	limit, err := call.ParseLimit()
	if err != nil {
		return err
	}
	feeds := s.feeds
	if cursor := call.Params.Get("cursor"); cursor != "" {
		start := slices.Index(feeds, s.findFeed(cursor))
		if start < 0 {
			return endpoint.NewCursorError(cursor)
		}
		feeds = feeds[start:]
	}
	call.Append(`{"feeds":[`)
	for _, feed := range feeds[:min(len(feeds), limit)] {
		s.appendGeneratorView(call, feed.uri)
	}
	if call.Append("]"); len(feeds) > limit {
		call.AppendIdentifier(`,"cursor":`, feeds[limit].Name)
	}
	call.Append("}")
	return nil
}

// newCatalogHandler lists the view's own feeds and then the generator records, by the parameter "query".
func (s *feedServer) newCatalogHandler(defaultLimit int64) func(*endpoint.Call) error {
	return func(call *endpoint.Call) error {
		var hosted []endpoint.HostedFeed
		for _, feed := range s.feeds {
			hosted = append(hosted, endpoint.HostedFeed{Name: feed.Name, DisplayName: cmp.Or(feed.DisplayName, feed.Name), View: feed.view})
		}
		call.Append(`{"feeds":[`)
		return call.FinishCatalogPage(bsky.GeneratorCollection, call.Params.Get("query"), defaultLimit, hosted)
	}
}

// appendGeneratorView returns false if text names neither a feed of this view nor a generator record.
func (s *feedServer) appendGeneratorView(call *endpoint.Call, text string) bool {
	if feed := s.findFeed(text); feed != nil {
		call.AppendSeparator()
		call.Append(feed.view)
		return true
	}
	return call.AppendRecordViewOf(bsky.GeneratorCollection, text)
}
