package query

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/endpoint"
	"mumble.social/mumble/internal/view/viewstate"
)

// restrictEndpoint adapts an endpoint to a view of selected collections. Such a view refuses the app.bsky methods, whose
// lists and counts would silently lack most accounts, apart from those about its own feeds.
func restrictEndpoint(method endpoint.Endpoint, collections viewstate.Collections) endpoint.Endpoint {
	if !collections.IsPartial() {
		return method
	}
	handle := method.Handle
	switch method.NSID {
	case "app.bsky.feed.getFeedSkeleton", "app.bsky.feed.describeFeedGenerator", "app.bsky.feed.getSuggestedFeeds":
	case "social.mumble.view.getRepoStatus", "social.mumble.view.listRecords":
		stored, _ := json.Marshal(collections.Stored) // Strings always have a JSON form.
		method.Handle = func(call *endpoint.Call) error {
			return appendMember(call, handle(call), `,"collections":`+string(stored))
		}
	case "com.atproto.repo.getRecord":
		method.Handle = func(call *endpoint.Call) error {
			if collection := call.Params.Get("collection"); collection != "" && collection != bsky.GeneratorCollection && !collections.StoresPath(collection) {
				return newPartialViewError(collections)
			}
			return handle(call)
		}
	default:
		if strings.HasPrefix(method.NSID, "app.bsky.") && (method.NSID != getFeedMethod || !collections.StoresPath(bsky.PostCollection)) {
			method.Viewer, method.Handle = endpoint.ViewerUnused, func(*endpoint.Call) error { return newPartialViewError(collections) }
		}
	}
	return method
}

func newPartialViewError(collections viewstate.Collections) error {
	return xrpc.NewError(http.StatusNotImplemented, "MethodNotImplemented", "this view tracks only the accounts with records in %s, and stores only %s; ask a full view",
		strings.Join(collections.Selected, ", "), strings.Join(collections.Stored, ", "))
}

// appendMember adds a member to the response of a handler that has returned handlerErr, once that response is complete.
func appendMember(call *endpoint.Call, handlerErr error, member string) error {
	if finish := call.Finish; finish != nil {
		call.Finish = func(ctx context.Context, source *cache.Cache) error {
			err := finish(ctx, source)
			call.Finish = nil
			return appendMember(call, err, member)
		}
	} else if handlerErr == nil {
		call.Body = append(append(call.Body[:len(call.Body)-1], member...), '}')
	}
	return handlerErr
}

// trackViewer makes a view of selected collections track the issuer of token, whose follows and blocks its reads need. Only
// a valid signature does that, so nobody can make the view fetch another's account.
func (x *exchange) trackViewer(ctx context.Context, token *servicetoken.Token, status viewstate.RepoStatus) error {
	if !status.UntrackedKey.Defined() {
		return nil
	}
	if err := token.VerifySignature(status.UntrackedKey); err != nil {
		return err
	}
	partition, err := x.server.routing.Table().FindPartition(token.Issuer)
	if err == nil && partition.RequestRepair(ctx, token.Issuer) != nil {
		return xrpc.Unavailable("this view cannot fetch the account of the token's issuer %s now", token.Issuer)
	}
	return err
}
