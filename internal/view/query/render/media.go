package render

import (
	"strconv"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/viewstate"
)

// imageLayout describes one of the two embeds of images.
type imageLayout struct {
	// field is the name of the array, in the record and in the view.
	field string
	// itemType is the $type of the array's images, if it is a union.
	itemType string
	// opening starts the view of an image, up to the URL of its thumbnail.
	opening string
	// defaultRatio is set if the view requires an aspect ratio.
	defaultRatio string
	maxCount     int
}

var imageLayouts = map[string]imageLayout{
	bsky.EmbedImages: {field: "images", opening: `{"thumb":`, maxCount: 4},
	bsky.EmbedGallery: {
		field: "items", itemType: bsky.EmbedGallery + "#image", opening: `{"$type":"app.bsky.embed.gallery#viewImage","thumbnail":`,
		defaultRatio: `,"aspectRatio":{"width":1,"height":1}`, maxCount: 20,
	},
}

// appendMediaView appends nothing if the post has no valid media.
func appendMediaView(dst []byte, record *viewstate.Record, post *bsky.Post) []byte {
	switch mediaType := post.MediaType(); mediaType {
	case bsky.EmbedImages, bsky.EmbedGallery:
		return appendImages(dst, record, mediaType, post.Media)
	case bsky.EmbedVideo:
		return appendVideo(dst, record, post.Media)
	case bsky.EmbedExternal:
		return appendExternal(dst, record, post.Media.Get("external"))
	}
	return dst
}

func appendVideo(dst []byte, record *viewstate.Record, embed dagcbor.Value) []byte {
	blob := getBlobCID(embed.Get("video"))
	if !blob.Defined() {
		return dst
	}
	dst = blob.AppendString(append(dst, `{"$type":"app.bsky.embed.video#view","cid":"`...))
	dst = mediaurl.AppendVideo(append(dst, `","playlist":"`...), basePlaceholder, record.DID, record.Path, blob, mediaurl.PlaylistFile)
	dst = append(mediaurl.AppendVideo(append(dst, `","thumbnail":"`...), basePlaceholder, record.DID, record.Path, blob, mediaurl.PosterFile), '"')
	dst = appendTextMember(dst, "alt", TruncateText(embed.Get("alt").Text(), 10_000, 1000))
	dst = appendTextMember(dst, "presentation", embed.Get("presentation").Text())
	return append(appendAspectRatio(dst, embed.Get("aspectRatio"), ""), '}')
}

// appendImages appends nothing if no image is valid.
func appendImages(dst []byte, record *viewstate.Record, mediaType string, embed dagcbor.Value) []byte {
	layout, start, imageCount := imageLayouts[mediaType], len(dst), 0
	dst = append(append(append(dst, `{"$type":"`...), mediaType...), `#view"`...)
	dst = append(appendName(dst, layout.field), '[')
	for image := range embed.Get(layout.field).Items() {
		blob := getBlobCID(image.Get("image"))
		if !blob.Defined() || imageCount == layout.maxCount || (layout.itemType != "" && image.Get("$type").Text() != layout.itemType) {
			continue
		}
		imageCount++
		dst = appendImageURL(append(dst, layout.opening...), basePlaceholder, mediaurl.Thumbnail, record, blob)
		dst = appendImageURL(append(dst, `,"fullsize":`...), basePlaceholder, mediaurl.Fullsize, record, blob)
		dst = dagcbor.AppendJSONString(append(dst, `,"alt":`...), image.Get("alt").TextBytes())
		dst = append(appendAspectRatio(dst, image.Get("aspectRatio"), layout.defaultRatio), "},"...)
	}
	if imageCount == 0 {
		return dst[:start]
	}
	return append(dst[:len(dst)-1], "]}"...)
}

func appendAspectRatio(dst []byte, ratio dagcbor.Value, defaultMember string) []byte {
	const maxSafeInteger = 1<<53 - 1
	width, height := ratio.Get("width").Int(), ratio.Get("height").Int()
	if min(width, height) < 1 || max(width, height) > maxSafeInteger {
		return append(dst, defaultMember...)
	}
	dst = strconv.AppendInt(append(dst, `,"aspectRatio":{"width":`...), width, 10)
	return append(strconv.AppendInt(append(dst, `,"height":`...), height, 10), '}')
}

// appendExternal appends nothing if the link is not a URI.
func appendExternal(dst []byte, record *viewstate.Record, external dagcbor.Value) []byte {
	uri := external.Get("uri").Text()
	if !isURI(uri) {
		return dst
	}
	dst = dagcbor.AppendJSONString(append(dst, `{"$type":"app.bsky.embed.external#view","external":{"uri":`...), uri)
	dst = dagcbor.AppendJSONString(append(dst, `,"title":`...), external.Get("title").TextBytes())
	dst = dagcbor.AppendJSONString(append(dst, `,"description":`...), external.Get("description").TextBytes())
	if thumbnail := getBlobCID(external.Get("thumb")); thumbnail.Defined() {
		dst = appendImageURL(append(dst, `,"thumb":`...), basePlaceholder, mediaurl.Thumbnail, record, thumbnail)
	}
	return append(dst, "}}"...)
}
