package client

import (
	"context"
	"fmt"
	"net/url"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

// Follow follows the account with the given handle or DID. If the view reports
// an existing follow, it returns that record's URI and writes nothing.
func (c *Client) Follow(ctx context.Context, actor string) (WriteResult, error) {
	did, err := c.ResolveActor(ctx, actor)
	if err != nil {
		return WriteResult{}, err
	}
	if err := c.requireHostHead(ctx); err != nil {
		return WriteResult{}, err
	}
	// A duplicate follow counts once, so an unavailable or lagging view does not prevent the write.
	if profile, err := c.GetProfile(context.WithValue(ctx, waitsForWritesKey{}, true), did); err == nil && profile.Viewer.Following != "" {
		return WriteResult{Ref: Ref{URI: profile.Viewer.Following}}, nil
	}
	return c.createRelation(ctx, "app.bsky.graph.follow", did)
}

// ResolveActor returns the DID of a handle, or a DID unchanged. It asks the
// host, and then the view, which also knows the .test handles of other hosts.
func (c *Client) ResolveActor(ctx context.Context, actor string) (string, error) {
	actor = normalizeActor(actor)
	parsed, err := syntax.ParseAtIdentifier(actor)
	if err != nil {
		return "", fmt.Errorf("%.300q is neither a handle such as alice.example.com nor a DID", actor)
	}
	if parsed.IsDID() {
		return actor, nil
	}
	var profile Profile
	if c.Query(ctx, "com.atproto.identity.resolveHandle", url.Values{"handle": {actor}}, &profile) != nil {
		if profile, err = c.GetProfile(ctx, actor); err != nil {
			return "", fmt.Errorf("resolve the handle %s: %w", actor, err)
		}
	}
	return profile.DID, nil
}
