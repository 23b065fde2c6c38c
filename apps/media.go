package apps

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"mumble.social/mumble/app"
)

// mediaKinds maps the type of an embed to its key in the index.
var mediaKinds = map[string]string{
	"app.bsky.embed.images":   "images",
	"app.bsky.embed.gallery":  "images",
	"app.bsky.embed.video":    "video",
	"app.bsky.embed.external": "links",
}

// newMedia lists the posts that have media of the selected kinds.
func newMedia(name string, options app.Options) (app.App, error) {
	kinds := slices.Compact(slices.Sorted(slices.Values(options["kind"])))
	if len(kinds) == 0 {
		kinds = []string{"images", "video"}
	}
	var lists []app.List
	for _, kind := range kinds {
		if !slices.Contains(slices.Collect(maps.Values(mediaKinds)), kind) {
			return app.App{}, fmt.Errorf("kind is %q, expected images, video or links", kind)
		}
		lists = append(lists, app.List{Index: "kinds", Key: kind})
	}
	return app.App{
		Name:    name,
		Indexes: []app.Index{{Name: "kinds", Version: 1, Collections: []string{postCollection}, Uncounted: true, Extract: extractMediaKind}},
		Feeds: []app.Feed{{
			Name:        name,
			DisplayName: "Media",
			Description: "Posts with " + strings.Join(kinds, " or ") + ", newest first.",
			Select:      func(app.Reader) []app.List { return lists },
		}},
	}, nil
}

func extractMediaKind(post app.Record, emit func(key, value string)) {
	embed := post.Value.Get("embed")
	if media := embed.Get("media"); media.Exists() {
		embed = media
	}
	if kind, isMedia := mediaKinds[embed.Get("$type").Text()]; isMedia {
		emit(kind, "")
	}
}
