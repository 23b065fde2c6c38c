package proxy

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// authorizeCall returns the account's token for a method of the service. That of getFeed is for the
// feed's generator, to which the view passes it on.
func (x exchange) authorizeCall(ctx context.Context, method string, isReusable bool) (string, error) {
	if err := cmp.Or(x.Auth.AuthorizeProxiedCall(x.r), x.CheckStillAuthorized(x.r, x.account, x.Store.GetRepo(x.account.DID))); err != nil {
		return "", err
	}
	audience := x.service.did
	if method == "app.bsky.feed.getFeed" {
		generator, err := x.findGenerator(ctx)
		if err != nil {
			return "", err
		}
		if generator != "" {
			audience, method = string(generator), "app.bsky.feed.getFeedSkeleton"
		}
	}
	return x.issueToken(x.account, audience, method, isReusable)
}

// findGenerator returns the DID in the record of the requested feed. It returns "" for a feed without
// one, which the view serves itself or refuses.
func (x exchange) findGenerator(ctx context.Context) (ids.DID, error) {
	feed, err := syntax.ParseATURI(x.r.URL.Query().Get("feed"))
	if err != nil || feed.Authority().String() == x.service.did {
		return "", nil
	}
	var record struct{ Value struct{ DID any } }
	params := url.Values{"repo": {feed.Authority().String()}, "collection": {feed.Collection().String()}, "rkey": {feed.RecordKey().String()}}
	err = x.queryService(ctx, getRecordMethod, params, &record)
	if refusal, isRefusal := errors.AsType[*xrpc.Error](err); isRefusal && (refusal.Status == http.StatusBadRequest || refusal.Status == http.StatusNotImplemented) {
		return "", nil
	}
	text, _ := record.Value.DID.(string)
	did, _ := ids.ParseDID(text) // It is empty on error.
	return did, err
}
