package endpoint

import (
	"context"
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/query/cache"
)

const maxLabelPageLength = 250

// ListLabelEndpoints returns the methods about labelers and their labels.
func ListLabelEndpoints(set *labels.Set) []Endpoint {
	return []Endpoint{
		{NSID: "app.bsky.labeler.getServices", Viewer: ViewerOptional, Handle: getLabelerServices},
		{NSID: "com.atproto.label.queryLabels", Viewer: ViewerUnused, Handle: func(c *Call) error { return queryLabels(c, set) }},
	}
}

func getLabelerServices(c *Call) error {
	texts, err := c.Params.getBatch("dids")
	if err != nil {
		return err
	}
	isDetailed, err := c.Params.getBoolean("detailed", false)
	if err != nil {
		return err
	}
	c.Append(`{"views":[`)
	for index, text := range texts {
		did, err := ids.ParseDID(text)
		if err != nil {
			return xrpc.InvalidRequest("parameter \"dids\": %.300v", err)
		}
		if !slices.Contains(texts[:index], text) {
			c.ReportSubject(did)
			c.AppendLabelerView(bsky.FormatURI(did, bsky.LabelerCollection+"/self"), isDetailed)
		}
	}
	return c.FinishBatch()
}

func queryLabels(c *Call, set *labels.Set) (err error) {
	query := labels.Query{Sources: slices.Collect(c.Params.listValues("sources")), Cursor: c.Params.Get("cursor")}
	if query.URIPatterns, err = c.Params.GetRequiredList("uriPatterns"); err != nil {
		return err
	}
	query.Limit, err = c.Params.getInteger("limit", defaultPageLength, 1, maxLabelPageLength)
	c.Finish = func(context.Context, *cache.Cache) error {
		page, err := set.QueryLabels(query)
		if err != nil {
			return err
		}
		body, err := json.Marshal(page)
		c.Body = append(c.Body, body...)
		return err
	}
	return err
}
