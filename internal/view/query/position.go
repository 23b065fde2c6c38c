package query

import (
	"context"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/query/cache"
)

// respondAtMinPosition repeats a read with a minimum position during which a feed has started.
func (x *exchange) respondAtMinPosition(ctx context.Context) error {
	if x.request.minPosition == "" {
		return x.parseAndRespond(ctx)
	}
	for {
		unstarted := x.server.cache.GetUnstartedFeeds()
		err := x.parseAndRespond(ctx)
		if unstarted.IsEmpty() || !x.hasReachedPosition || unstarted == x.server.cache.GetUnstartedFeeds() {
			return err
		}
		x.endTurn()
		x.minRevs, x.hasReachedPosition = x.minRevs[:0], false
	}
}

// awaitMinPosition returns once the cache has reached the request's position token, if it has one.
func (x *exchange) awaitMinPosition(ctx context.Context) (err error) {
	token := strings.TrimSpace(x.request.minPosition)
	if token == "" {
		return nil
	}
	if x.minPosition, err = cache.ParsePosition(x.minPosition[:0], token); err != nil {
		return xrpc.InvalidRequest("%s is %.64q, expected the %s of an earlier response", headerMinPosition, token, headerPosition)
	}
	if x.server.cache.HasReached(x.minPosition) {
		return nil
	}
	if err := x.beginWaiting(); err != nil {
		return err
	}
	ctx, cancel := activetime.WithTimeout(ctx, max(x.minRevTimeout, minBarrierTimeout))
	defer cancel()
	if x.server.cache.WaitForPosition(ctx, x.minPosition) != nil {
		return newNotYetError("this node has not reached the position in %s yet", headerMinPosition)
	}
	return nil
}

func newNotYetError(format string, args ...any) *xrpc.Error {
	notYet := xrpc.NewError(http.StatusPreconditionFailed, "NotYet", format, args...)
	notYet.RetryAfter = time.Second
	return notYet
}
