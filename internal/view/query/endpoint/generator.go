package endpoint

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedgen"
	"mumble.social/mumble/internal/view/query/hydrate"
)

// The lexicon's limits.
const (
	maxFeedContextBytes = 2000
	maxRequestIDBytes   = 100
)

// RequireGenerator returns the URI of the generator record that the "feed" parameter names, and the DID of its service.
func (c *Call) RequireGenerator() (uri string, service ids.DID, err error) {
	if uri, err = c.requireURI("feed"); err != nil {
		return "", "", err
	}
	if bsky.IsURIIn(bsky.GeneratorCollection, uri) {
		if record, isShown := c.FindRecord(uri); isShown && bsky.HasRecordView(&record.Content.Record) {
			return uri, ids.DID(dagcbor.Value(record.Content.Value).Get("did").Text()), nil
		}
	}
	return "", "", xrpc.NewError(http.StatusBadRequest, "UnknownFeed", "could not find feed %.256q", c.Params.Get("feed"))
}

// AppendGeneratorStatus appends the output of getFeedGenerator for a result of RequireGenerator.
func (c *Call) AppendGeneratorStatus(uri string, status *feedgen.Status) {
	c.AppendBool(`{"isValid":`, status.IsValid)
	c.AppendBool(`,"isOnline":`, status.IsOnline)
	c.Append(`,"view":`)
	c.AppendRecordViewOf(bsky.GeneratorCollection, uri)
	c.Append("}")
}

// AppendSkeleton appends the output of getFeed, with the items of skeleton that the viewer may see.
func (c *Call) AppendSkeleton(skeleton *feedgen.Skeleton) error {
	c.Append(`{"feed":[`)
	for index := range skeleton.Feed {
		if len(c.Body) > maxPageBytes { // The generator's cursor cannot resume within its page.
			return xrpc.InvalidRequest("this page of the feed exceeds %d bytes; request a \"limit\" of at most %d", maxPageBytes, index)
		}
		item := &skeleton.Feed[index]
		if !bsky.IsPostURI(item.Post) || !c.openSkeletonItem(item) {
			continue
		}
		if item.FeedContext != "" && len(item.FeedContext) <= maxFeedContextBytes {
			c.AppendString(`,"feedContext":`, item.FeedContext)
		}
		if skeleton.ReqID != "" && len(skeleton.ReqID) <= maxRequestIDBytes {
			c.AppendString(`,"reqId":`, skeleton.ReqID)
		}
		c.Append("}")
	}
	if c.Append("]"); skeleton.Cursor != "" {
		c.AppendString(`,"cursor":`, skeleton.Cursor)
	}
	c.Append("}")
	return nil
}

// openSkeletonItem is OpenFeedViewPost with the item's reason. It returns false if it appends nothing.
func (c *Call) openSkeletonItem(item *feedgen.Item) bool {
	post := c.ResolveURI(item.Post)
	isRepost, repost := item.Reason.Type == "app.bsky.feed.defs#skeletonReasonRepost", hydrate.Record{}
	if isRepost {
		// The generator's word does not show that an account has reposted this post.
		isShown := bsky.IsURIIn(bsky.RepostCollection, item.Reason.Repost)
		if isShown {
			repost, isShown = c.FindRecord(item.Reason.Repost)
		}
		if !isShown || bsky.ParseSubjectURI(repost.Content.Record) != item.Post || c.HasBlock(repost.Author) {
			return false
		}
	}
	if post.State != hydrate.PostVisible {
		return false
	}
	if c.OpenFeedViewPost(&post); isRepost {
		c.AppendRepostReason(repost.URI, repost.Content.SortTime, repost.Author)
	} else if item.Reason.Type == "app.bsky.feed.defs#skeletonReasonPin" {
		c.Append(`,"reason":{"$type":"app.bsky.feed.defs#reasonPin"}`)
	}
	return true
}

// NewGetRecord returns the method with which a host learns the audience of a feed's token. The feeds
// of the view viewDID have no records, and so get only that field.
func NewGetRecord(viewDID string) Endpoint {
	return Endpoint{NSID: "com.atproto.repo.getRecord", Viewer: ViewerUnused, Handle: func(c *Call) (err error) {
		text := "at:/"
		for _, name := range []string{"repo", "collection", "rkey"} {
			value, err := c.Params.GetRequired(name)
			if err != nil {
				return err
			}
			text += "/" + value
		}
		if c.Params.Get("repo") == viewDID && bsky.IsURIIn(bsky.GeneratorCollection, text) {
			c.AppendIdentifier(`{"uri":`, text)
			c.AppendIdentifier(`,"value":{"did":`, viewDID)
			c.Append("}}")
			return nil
		}
		uri, err := c.resolveURI("repo", text)
		if err != nil {
			return err
		}
		if err := CheckWithheld(c.withheldSubject); err != nil {
			return err
		}
		if uri != "" {
			if record, isShown := c.FindRecord(uri); isShown && (c.Params.Get("cid") == "" || c.Params.Get("cid") == record.Content.CID.String()) {
				value, err := dagcbor.Value(record.Content.Value).MarshalJSON()
				c.AppendIdentifier(`{"uri":`, uri)
				c.AppendIdentifier(`,"cid":`, record.Content.CID.String())
				c.Body = append(append(append(c.Body, `,"value":`...), value...), '}')
				return err
			}
		}
		return xrpc.NewError(http.StatusBadRequest, "RecordNotFound", "Could not locate record: %.300s", text)
	}}
}
