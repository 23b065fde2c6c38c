// Package mediaurl defines the URLs at which a view serves images and videos. Each names the record that refers to its blob,
// so the view can tell whether it may still show the blob without an index of blobs. All functions are pure.
package mediaurl

import (
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
)

// Preset names a size of an image. The names and the form of the path are those that Bluesky's clients build and rewrite.
type Preset string

// The values of Preset.
const (
	Thumbnail       Preset = "feed_thumbnail"
	Fullsize        Preset = "feed_fullsize"
	Avatar          Preset = "avatar"
	AvatarThumbnail Preset = "avatar_thumbnail"
	Banner          Preset = "banner"
)

// The files of a video.
const (
	PlaylistFile = "playlist.m3u8"
	StreamFile   = "stream.mp4" // The playlist names ranges of it.
	PosterFile   = "thumbnail.jpg"
	OriginalFile = "video.mp4"
)

// The patterns of an http.ServeMux for both kinds of URL.
const (
	ImagePattern = "GET /img/{preset}/plain/{did}/{file}"
	VideoPattern = "GET /video/{did}/{recordKey}/{cid}/{file}"
)

// RecordParameter names the record of an image: a path, or the record key of a post. The default is the profile.
const RecordParameter = "r"

func appendDID(dst []byte, did ids.DID) []byte {
	return append(append(dst, strings.ReplaceAll(string(did), "%", "%25")...), '/')
}

// AppendImage appends the URL of an image of the record at a valid path. baseURL has no trailing slash.
func AppendImage(dst []byte, baseURL string, preset Preset, did ids.DID, path string, blob cid.CID) []byte {
	dst = append(append(append(append(dst, baseURL...), "/img/"...), preset...), "/plain/"...)
	if dst = append(blob.AppendString(appendDID(dst, did)), "@jpeg"...); path == bsky.ProfilePath {
		return dst
	}
	return append(append(dst, "?"+RecordParameter+"="...), strings.TrimPrefix(path, bsky.PostCollection+"/")...)
}

// ParseRecordPath returns the path that a value of RecordParameter names. It is not validated.
func ParseRecordPath(value string) string {
	switch {
	case value == "":
		return bsky.ProfilePath
	case strings.Contains(value, "/"):
		return value
	}
	return bsky.PostCollection + "/" + value
}

// AppendVideo appends the URL of a file of the video of the post at a valid path.
func AppendVideo(dst []byte, baseURL string, did ids.DID, path string, blob cid.CID, file string) []byte {
	dst = appendDID(append(append(dst, baseURL...), "/video/"...), did)
	dst = blob.AppendString(append(append(dst, strings.TrimPrefix(path, bsky.PostCollection+"/")...), '/'))
	return append(append(dst, '/'), file...)
}
