package remote

import (
	"context"
	"math"
	"net/url"
	"strconv"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/listfilter"
	"mumble.social/mumble/internal/view/viewstate"
)

// ReadListFilterNSID is the method of listfilter.Source. It has the form of ReadFeedHeadsNSID, and the parameter maxBytes.
// An indexer of release 2ed7ce04 lacks it, and is then asked for every list.
const ReadListFilterNSID = "social.mumble.indexer.readListFilter"

// ReadListFilter implements listfilter.Source, for the reader of FollowBriefly. The filter covers no index that its feed lacks.
func (p *Partition) ReadListFilter(ctx context.Context, minPosition viewstate.FeedPosition, maxBytes int64, visit func(chunk []byte) error) (viewstate.FeedPosition, error) {
	coverage, isHeader := p.coverage.Load(), true
	params := formatFollowParams(coverage.raisePosition(minPosition), false)
	params.Set("maxBytes", strconv.FormatInt(maxBytes, 10))
	return p.readChunks(ctx, xrpc.Request{NSID: ReadListFilterNSID, Params: params}, func(chunk []byte) error {
		if isHeader {
			chunk, isHeader = listfilter.ExcludeIndexes(chunk, coverage.missing), false
		}
		return visit(chunk)
	})
}

// ParseListFilterBytes returns maxBytes of a request of ReadListFilterNSID.
func ParseListFilterBytes(params url.Values) (int64, error) {
	return xrpc.ParseInteger("maxBytes", params.Get("maxBytes"), 0, 0, math.MaxInt64)
}
