package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"strconv"
)

// Profile describes an account. Only GetProfile sets the description and the counts.
type Profile struct {
	DID            string `json:"did"`
	Handle         string `json:"handle"`
	DisplayName    string `json:"displayName,omitempty"`
	Description    string `json:"description,omitempty"`
	FollowersCount int64  `json:"followersCount,omitempty"`
	FollowsCount   int64  `json:"followsCount,omitempty"`
	PostsCount     int64  `json:"postsCount,omitempty"`
	// LacksCounts is set by GetProfile if the view has omitted a count, as it does while a partition is unavailable.
	LacksCounts bool `json:"-"`
	// Omissions is set by GetProfile.
	Omissions Omissions `json:"-"`
	RepoRev   string    `json:"repoRev,omitempty"` // The revision of the account's repository that this reflects.
	Viewer    struct {
		Following  string `json:"following,omitempty"` // The URI of the reader's follow record.
		FollowedBy string `json:"followedBy,omitempty"`
	} `json:"viewer,omitzero"`
}

// ReplyRefs places a post in a thread.
type ReplyRefs struct {
	Root   Ref `json:"root"`
	Parent Ref `json:"parent"`
}

// PostRecord holds the common fields of a post's record.
type PostRecord struct {
	Text      string     `json:"text"`
	CreatedAt string     `json:"createdAt"`
	Reply     *ReplyRefs `json:"reply,omitempty"`
}

// UnmarshalJSON leaves a field of the wrong type empty. Records are written by
// other users, and one malformed record must not fail a whole page.
func (r *PostRecord) UnmarshalJSON(text []byte) error {
	type plainRecord PostRecord
	_ = json.Unmarshal(text, (*plainRecord)(r))
	return nil
}

// Post is a post with its author and counts.
type Post struct {
	Ref
	Author      Profile         `json:"author"`
	Record      PostRecord      `json:"record"`
	Embed       json.RawMessage `json:"embed,omitempty"`
	ReplyCount  int64           `json:"replyCount"`
	RepostCount int64           `json:"repostCount"`
	LikeCount   int64           `json:"likeCount"`
	// LacksCounts is set if the view has omitted the counts, as it does while a partition is unavailable.
	LacksCounts bool   `json:"-"`
	RepoRev     string `json:"repoRev,omitempty"` // The revision of the author's repository that this reflects.
	Viewer      struct {
		Like   string `json:"like,omitempty"` // The URI of the reader's like record.
		Repost string `json:"repost,omitempty"`
	} `json:"viewer,omitzero"`
}

// UnmarshalJSON sets LacksCounts.
func (p *Post) UnmarshalJSON(text []byte) error {
	type plainPost Post
	var counts struct{ ReplyCount, RepostCount, LikeCount *int64 }
	if err := errors.Join(json.Unmarshal(text, (*plainPost)(p)), json.Unmarshal(text, &counts)); err != nil {
		return err
	}
	p.LacksCounts = counts.ReplyCount == nil || counts.RepostCount == nil || counts.LikeCount == nil
	return nil
}

// FeedItem is a post in a feed.
type FeedItem struct {
	Post   Post `json:"post"`
	Reason struct {
		By Profile `json:"by"` // Who reposted it; zero for an original post.
	} `json:"reason,omitzero"`
}

// Feed is one page of a feed, newest first.
type Feed struct {
	Items  []FeedItem `json:"feed"`
	Cursor string     `json:"cursor,omitempty"` // Empty on the last page.
	// Omissions is not zero if the page is incomplete. The cursor passes the omitted items.
	Omissions Omissions `json:"-"`
	// Raw is the whole response, with the fields that these types omit.
	Raw json.RawMessage `json:"-"`
}

// Page selects a page of a feed. The zero value is the first page, at the view's default size.
type Page struct {
	Cursor string
	Limit  int // At most 100.
}

// GetTimeline returns the posts of the account and of those it follows.
func (c *Client) GetTimeline(ctx context.Context, page Page) (Feed, error) {
	return c.getFeed(ctx, "app.bsky.feed.getTimeline", url.Values{}, page)
}

// GetAuthorFeed returns the posts and reposts of the account with the given handle or DID.
func (c *Client) GetAuthorFeed(ctx context.Context, actor string, page Page) (Feed, error) {
	return c.getFeed(ctx, "app.bsky.feed.getAuthorFeed", url.Values{"actor": {normalizeActor(actor)}}, page)
}

func (c *Client) getFeed(ctx context.Context, nsid string, params url.Values, page Page) (feed Feed, err error) {
	if page.Cursor != "" {
		params.Set("cursor", page.Cursor)
	}
	if page.Limit != 0 {
		params.Set("limit", strconv.Itoa(page.Limit))
	}
	if feed.Omissions, err = c.QueryViewWithOmissions(ctx, nsid, params, &feed.Raw); err != nil {
		return Feed{}, err
	}
	if err := json.Unmarshal(feed.Raw, &feed); err != nil {
		return Feed{}, fmt.Errorf("decode the response of %s: %w", nsid, err)
	}
	return feed, nil
}

// GetPost returns the post with the given AT URI.
func (c *Client) GetPost(ctx context.Context, uri string) (Post, error) {
	var output struct {
		Posts []Post `json:"posts"`
	}
	omissions, err := c.QueryViewWithOmissions(ctx, "app.bsky.feed.getPosts", url.Values{"uris": {uri}}, &output)
	if err != nil {
		return Post{}, err
	}
	if len(output.Posts) == 0 && omissions.Records {
		return Post{}, fmt.Errorf("the view cannot show the post %.300q now; try again later", uri)
	}
	if len(output.Posts) == 0 {
		return Post{}, fmt.Errorf("the view has no post %.300q", uri)
	}
	return output.Posts[0], nil
}

// GetProfile returns the account with the given handle or DID.
func (c *Client) GetProfile(ctx context.Context, actor string) (profile Profile, err error) {
	var text json.RawMessage
	if profile.Omissions, err = c.QueryViewWithOmissions(ctx, "app.bsky.actor.getProfile", url.Values{"actor": {normalizeActor(actor)}}, &text); err != nil {
		return profile, err
	}
	var counts struct{ FollowersCount, FollowsCount, PostsCount *int64 }
	if err := errors.Join(json.Unmarshal(text, &profile), json.Unmarshal(text, &counts)); err != nil {
		return Profile{}, fmt.Errorf("decode the profile of %s: %w", actor, err)
	}
	profile.LacksCounts = counts.FollowersCount == nil || counts.FollowsCount == nil || counts.PostsCount == nil
	return profile, nil
}
