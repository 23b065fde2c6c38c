package apps

import (
	"errors"
	"fmt"
	"strconv"

	"mumble.social/mumble/app"
)

// newFollowing filters the viewer's timeline. It needs no index of its own.
func newFollowing(name string, options app.Options) (app.App, error) {
	hasReplies, repliesErr := strconv.ParseBool(options.Get("replies", "true"))
	hasReposts, repostsErr := strconv.ParseBool(options.Get("reposts", "true"))
	minLikes, likesErr := strconv.Atoi(options.Get("min-likes", "0"))
	if err := errors.Join(repliesErr, repostsErr, likesErr); err != nil {
		return app.App{}, fmt.Errorf("replies and reposts must be true or false, and min-likes a number: %w", err)
	}
	feed := app.Feed{
		Name:           name,
		DisplayName:    "Following",
		Description:    "Posts from the accounts that you follow, newest first.",
		RequiresViewer: true,
		Select:         func(app.Reader) []app.List { return []app.List{app.Timeline} },
		GetPost: func(reader app.Reader, entry app.Entry) string {
			uri := entry.URI
			if entry.IsRepost {
				uri = entry.Value
			}
			if (entry.IsReply && !hasReplies) || (entry.IsRepost && !hasReposts) {
				return ""
			}
			if minLikes > 0 && reader.CountEngagement(uri).Likes < minLikes {
				return ""
			}
			return uri
		},
	}
	if minLikes > 0 {
		feed.DisplayName = "Popular with friends"
		feed.Description = fmt.Sprintf("Posts from the accounts that you follow with %d or more likes.", minLikes)
	}
	return app.App{Name: name, Feeds: []app.Feed{feed}}, nil
}
