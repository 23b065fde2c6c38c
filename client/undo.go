package client

import (
	"context"
	"fmt"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

// Unfollow deletes every follow of the account with the given handle or DID.
func (c *Client) Unfollow(ctx context.Context, actor string) (WriteResult, error) {
	return c.deleteDuplicates(ctx, "app.bsky.graph.follow", func(ctx context.Context) (string, error) {
		profile, err := c.GetProfile(ctx, actor)
		return profile.Viewer.Following, err
	})
}

// Unlike deletes every like of the post with the given AT URI, including those made on other devices.
func (c *Client) Unlike(ctx context.Context, postURI string) (WriteResult, error) {
	return c.deleteDuplicates(ctx, "app.bsky.feed.like", func(ctx context.Context) (string, error) {
		post, err := c.GetPost(ctx, postURI)
		return post.Viewer.Like, err
	})
}

// Unrepost deletes every repost of the post with the given AT URI.
func (c *Client) Unrepost(ctx context.Context, postURI string) (WriteResult, error) {
	return c.deleteDuplicates(ctx, "app.bsky.feed.repost", func(ctx context.Context) (string, error) {
		post, err := c.GetPost(ctx, postURI)
		return post.Viewer.Repost, err
	})
}

// waitsForWritesKey marks a context whose reads send a minimum revision despite Options.AllowStaleReads.
type waitsForWritesKey struct{}

// deleteDuplicates deletes the record that findRecord reads from the view, until it finds none.
func (c *Client) deleteDuplicates(ctx context.Context, collection string, findRecord func(context.Context) (uri string, err error)) (result WriteResult, err error) {
	ctx = context.WithValue(ctx, waitsForWritesKey{}, true)
	for deletedURI := ""; ; {
		uri, err := findRecord(ctx)
		if err != nil || uri == "" || uri == deletedURI {
			return result, err
		}
		if syntax.ATURI(uri).Collection().String() != collection {
			return result, fmt.Errorf("the view names %.300q, expected a record of %s", uri, collection)
		}
		if result, err = c.DeleteRecord(ctx, uri); err != nil {
			return result, err
		}
		deletedURI = uri
	}
}
