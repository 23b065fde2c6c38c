// Package apps holds the built-in apps. They use nothing but package app, so each is also an example.
package apps

import (
	"fmt"
	"strconv"

	"mumble.social/mumble/app"
)

const postCollection = "app.bsky.feed.post"

// ListFactories returns the built-in apps.
func ListFactories() []app.Factory {
	return []app.Factory{
		{Name: "following", OptionNames: []string{"replies", "reposts", "min-likes"}, New: newFollowing},
		{Name: "media", OptionNames: []string{"kind"}, New: newMedia},
		{Name: "polls", New: newPolls},
		{Name: "topics", OptionNames: []string{"tag", "word", "lang"}, New: newTopics},
		{Name: "trending", OptionNames: []string{"half-life"}, New: newTrending},
		{Name: "events", New: newEvents},
	}
}

// ListDefaults returns the apps of a view that selects none. They add no work to indexing a like.
func ListDefaults() []string { return []string{"following", "media"} }

// SelectForView returns the apps of the view with the given index in a demonstration network. Every
// index gives a different selection, and the first has one app of each kind.
func SelectForView(index int) []string {
	if index == 0 {
		return []string{"following", "trending", "topics", "media", "polls"}
	}
	variant := (index - 1) / 5
	pick := func(values ...string) string { return values[variant%len(values)] }
	minLikes := "following:name=popular-with-friends:min-likes=" + strconv.Itoa(variant+1)
	switch (index - 1) % 5 {
	case 0:
		return []string{"following", fmt.Sprintf("trending:half-life=%dm", 10*(variant+1))}
	case 1:
		return []string{minLikes, "topics:tag=" + pick("science", "art", "music", "golang", "news")}
	case 2:
		return []string{minLikes, "media:kind=" + pick("images", "video", "links")}
	case 3:
		return []string{minLikes, "topics:name=language:lang=" + pick("en", "ja", "pt", "de", "es")}
	default:
		return []string{minLikes + ":replies=false", "polls"}
	}
}
