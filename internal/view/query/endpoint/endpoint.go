// Package endpoint implements the view's XRPC queries as functions from parameters and one
// consistent cache state to a JSON body. They know nothing of HTTP, authentication or minimum
// revisions. A handler may run several times for one request, so it has no side effects.
package endpoint

import (
	"context"
	"errors"
	"net/http"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
)

// errMissed ends a handler that cannot continue after a cache miss. It never reaches a client,
// because the handler is run again.
var errMissed = errors.New("cache miss")

// ErrViewerWithheld ends a handler that needs the viewer's records while they are withheld.
var ErrViewerWithheld = errors.New("the viewer's repository is withheld")

// maxReportedRevs bounds Call.Revs: the minimum revisions, a batch of subjects and the viewer.
const maxReportedRevs = 2*maxBatchKeys + 1

// ViewerUse says what an endpoint does with the caller's identity.
type ViewerUse uint8

// The values of ViewerUse.
const (
	ViewerOptional ViewerUse = iota
	ViewerRequired
	ViewerUnused
)

// Endpoint is one XRPC query.
type Endpoint struct {
	NSID   string
	Viewer ViewerUse
	Handle func(call *Call) error
}

// ListStandard returns the endpoints that every view serves.
func ListStandard() []Endpoint {
	return []Endpoint{
		{"app.bsky.feed.getTimeline", ViewerRequired, getTimeline},
		{"app.bsky.feed.getAuthorFeed", ViewerOptional, getAuthorFeed},
		{"app.bsky.feed.getActorLikes", ViewerRequired, getActorLikes},
		{"app.bsky.feed.getPostThread", ViewerOptional, getPostThread},
		{"app.bsky.feed.getPosts", ViewerOptional, getPosts},
		{"app.bsky.feed.getLikes", ViewerOptional, getLikes},
		{"app.bsky.feed.getRepostedBy", ViewerOptional, getRepostedBy},
		{"app.bsky.feed.getQuotes", ViewerOptional, getQuotes},
		{"app.bsky.actor.getProfile", ViewerOptional, getProfile},
		{"app.bsky.actor.getProfiles", ViewerOptional, getProfiles},
		{"app.bsky.graph.getFollows", ViewerOptional, getFollows},
		{"app.bsky.graph.getFollowers", ViewerOptional, getFollowers},
		{"app.bsky.graph.getBlocks", ViewerRequired, getBlocks},
		{"app.bsky.actor.getSuggestions", ViewerOptional, getSuggestions},
		{"app.bsky.actor.searchActors", ViewerOptional, searchActors},
		{"app.bsky.actor.searchActorsTypeahead", ViewerOptional, searchActorsTypeahead},
		{"app.bsky.notification.listNotifications", ViewerRequired, listNotifications},
		{"app.bsky.notification.getUnreadCount", ViewerRequired, getUnreadCount},
		{"com.atproto.identity.resolveHandle", ViewerUnused, resolveHandle},
		{"social.mumble.view.getRepoStatus", ViewerUnused, getRepoStatus},
		{"social.mumble.view.listRecords", ViewerUnused, listRecords},
	}
}

// RepoRev is the revision of one repository that a response reflects.
type RepoRev struct {
	DID ids.DID
	Rev ids.TID // Zero if the view has no verified revision to show.
}

// Call is the state of one run of a handler. It can be reused after Reset.
type Call struct {
	hydrate.Builder
	Params Params
	// HasMinRevs reports that the client has asked for minimum revisions, which are met.
	HasMinRevs bool
	// Revs lists the repositories that the request is about, also if the handler fails.
	Revs []RepoRev
	// HasUnknownHandle reports that a handle in the parameters belongs to no account.
	HasUnknownHandle bool
	// Finish, if a handler sets it, completes the response with I/O, after the assembly.
	Finish func(ctx context.Context, source *cache.Cache) error

	merger cache.Merger
}

// Reset prepares the call for a run against reader.
func (c *Call) Reset(reader *cache.Reader, params Params) {
	c.Builder.Reset(reader)
	clear(c.Revs)
	c.Params, c.Revs, c.HasUnknownHandle, c.Finish = params, c.Revs[:0], false, nil
}

// RequireViewer makes the request one about the viewer's repository. It fails if there is no viewer,
// with ErrViewerWithheld, and for an inactive viewer, whose follows and blocks are in no index.
func (c *Call) RequireViewer() error {
	if c.Viewer() == "" {
		return xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "this read requires a service token whose audience is this view")
	}
	switch viewer := c.ReportDID(c.Viewer()); {
	case viewer == nil:
	case viewer.Account.Withheld:
		return ErrViewerWithheld
	case !viewer.Visible && viewer.Account.Status != "":
		return newHiddenAccountError(&viewer.Account)
	}
	return nil
}

// ReportActor adds the revision of actor to Revs.
func (c *Call) ReportActor(actor *cache.Actor) {
	var rev ids.TID
	if actor.HasRev {
		rev = actor.Account.Rev
	}
	c.reportRev(actor.Account.DID, rev)
}

func (c *Call) reportRev(did ids.DID, rev ids.TID) {
	for index := range c.Revs {
		if c.Revs[index].DID == did {
			c.Revs[index].Rev = rev
			return
		}
	}
	if len(c.Revs) < maxReportedRevs {
		c.Revs = append(c.Revs, RepoRev{did, rev})
	}
}

// ReportDID returns the account of did, or nil on a miss, and adds its revision to Revs.
func (c *Call) ReportDID(did ids.DID) *cache.Actor {
	actor := c.Reader.Actor(did)
	if actor != nil {
		c.ReportActor(actor)
	}
	return actor
}
