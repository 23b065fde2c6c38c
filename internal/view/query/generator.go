package query

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedgen"
)

const (
	getFeedMethod          = "app.bsky.feed.getFeed"
	getFeedGeneratorMethod = "app.bsky.feed.getFeedGenerator"
)

// errMustCallGenerator ends an assembly that has set generatorCall.send.
var errMustCallGenerator = errors.New("the feed generator has not been called yet")

// generatorCall is the one request that a read sends to a feed generator, however often it is assembled.
type generatorCall struct {
	send     func(ctx context.Context) error
	skeleton *feedgen.Skeleton
	status   *feedgen.Status
}

// hasExternalFeed reports whether the "feed" parameter can only be a generator record, and not a feed of this view.
func (x *exchange) hasExternalFeed() bool {
	uri := x.call.Params.Get("feed")
	authority, _ := bsky.SplitURI(uri)
	return strings.HasPrefix(uri, "at://") && string(authority) != x.server.node.DID
}

// checkGeneratorAudience completes checkClaims for getFeed, once the DID of the feed's service is known.
func (x *exchange) checkGeneratorAudience(did ids.DID) error {
	if x.token == nil || x.token.claims.Method != feedgen.SkeletonMethod {
		return nil
	}
	return x.token.claims.Check(x.server.node.Now(), feedgen.SkeletonMethod, string(did), standardServiceIDs...)
}

func (x *exchange) getFeed() error {
	if !x.hasExternalFeed() {
		if err := x.checkGeneratorAudience(ids.DID(x.server.node.DID)); err != nil {
			return err
		}
		return x.endpoint.Handle(&x.call)
	}
	limit, err := x.call.ParseLimit()
	if err != nil {
		return err
	}
	uri, did, err := x.call.RequireGenerator()
	if err == nil {
		err = x.checkGeneratorAudience(did)
	}
	if err != nil {
		return err
	}
	if x.generator.skeleton != nil {
		return x.call.AppendSkeleton(x.generator.skeleton)
	}
	request := feedgen.Request{Feed: uri, Cursor: x.call.Params.Get("cursor"), Limit: limit, Header: http.Header{"Accept-Language": x.request.header["Accept-Language"]}}
	// A token for this view would let the generator read here as the viewer.
	if x.token != nil && x.token.claims.Method == feedgen.SkeletonMethod {
		request.Header.Set("Authorization", x.request.authorization)
	}
	x.generator.send = func(ctx context.Context) (err error) {
		x.generator.skeleton, err = x.server.generators.FetchSkeleton(ctx, did, request)
		return err
	}
	return errMustCallGenerator
}

func (x *exchange) getFeedGenerator() error {
	if !x.hasExternalFeed() {
		return x.endpoint.Handle(&x.call)
	}
	uri, did, err := x.call.RequireGenerator()
	if err != nil {
		return err
	}
	if x.generator.status != nil {
		x.call.AppendGeneratorStatus(uri, x.generator.status)
		return nil
	}
	x.generator.send = func(ctx context.Context) (err error) {
		x.generator.status, err = x.server.generators.FetchStatus(ctx, did)
		return err
	}
	return errMustCallGenerator
}

// callGenerator holds nothing that other reads need while it waits.
func (x *exchange) callGenerator(ctx context.Context) error {
	x.releaseBody()
	x.endTurn()
	return x.generator.send(ctx)
}
