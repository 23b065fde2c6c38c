// Package bsky interprets app.bsky.* records, and defines the indexes that a view keeps over them.
//
// A repository may hold any bytes at any path, so every function accepts records that
// violate their lexicon. The indexes and the rendering use the same parser, which keeps each count
// equal to the length of its list. All functions are pure.
package bsky

import (
	"bytes"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Collections and paths.
const (
	PostCollection    = "app.bsky.feed.post"
	LikeCollection    = "app.bsky.feed.like"
	RepostCollection  = "app.bsky.feed.repost"
	FollowCollection  = "app.bsky.graph.follow"
	BlockCollection   = "app.bsky.graph.block"
	ProfileCollection = "app.bsky.actor.profile"
	ProfilePath       = ProfileCollection + "/self"

	ThreadgateCollection  = "app.bsky.feed.threadgate"
	PostgateCollection    = "app.bsky.feed.postgate"
	GeneratorCollection   = "app.bsky.feed.generator"
	ListCollection        = "app.bsky.graph.list"
	ListItemCollection    = "app.bsky.graph.listitem"
	ListBlockCollection   = "app.bsky.graph.listblock"
	StarterPackCollection = "app.bsky.graph.starterpack"
	LabelerCollection     = "app.bsky.labeler.service"
)

// The types of embed.
const (
	EmbedImages          = "app.bsky.embed.images"
	EmbedGallery         = "app.bsky.embed.gallery"
	EmbedVideo           = "app.bsky.embed.video"
	EmbedExternal        = "app.bsky.embed.external"
	EmbedRecord          = "app.bsky.embed.record"
	EmbedRecordWithMedia = "app.bsky.embed.recordWithMedia"
)

// MaxRecordBytes is the size of the largest post or profile that is shown. It bounds the size of a
// page; the text of a post is at most 3,000 bytes.
const MaxRecordBytes = 64 << 10

const uriScheme = "at://"

// IsRecordURI reports whether uri is "at://DID/collection/rkey". Such a URI needs no escaping in JSON.
func IsRecordURI(uri string) bool {
	if !strings.HasPrefix(uri, uriScheme) {
		return false
	}
	did, path := SplitURI(uri)
	_, err := ids.ParseDID(string(did))
	return err == nil && ids.ValidatePath(path) == nil
}

// IsPostURI reports whether uri is the record URI of a post.
func IsPostURI(uri string) bool { return IsURIIn(PostCollection, uri) }

// IsURIIn reports whether uri is the URI of a record in collection.
func IsURIIn(collection, uri string) bool {
	return GetCollection(uri) == collection && IsRecordURI(uri)
}

// GetCollection returns the collection of a record URI, without validating it.
func GetCollection(uri string) string {
	_, path := SplitURI(uri)
	collection, _, _ := strings.Cut(path, "/")
	return collection
}

// SplitURI returns the authority and the path of an AT URI, without validating them.
func SplitURI(uri string) (did ids.DID, path string) {
	authority, path, _ := strings.Cut(strings.TrimPrefix(uri, uriScheme), "/")
	return ids.DID(authority), path
}

// FormatURI returns the AT URI of a record.
func FormatURI(did ids.DID, path string) string { return uriScheme + string(did) + "/" + path }

// Post holds the references of a post. A malformed reference is treated as absent.
type Post struct {
	// Parent and Root are both post URIs, or both empty.
	Parent, Root string
	// Quote is the URI of an embedded record of any collection, or empty.
	Quote string
	// Media is the images, gallery, video or external embed, alone or beside the quote.
	Media dagcbor.Value
}

// ParsePost returns false if record cannot be shown as a post.
func ParsePost(record viewstate.Record) (post Post, isValid bool) {
	value := dagcbor.Value(record.Value)
	if record.Collection() != PostCollection || !IsPresentable(value) {
		return Post{}, false
	}
	var text, reply, embed dagcbor.Value
	for key, member := range value.Entries() {
		switch string(key) {
		case "text":
			text = member
		case "reply":
			reply = member
		case "embed":
			embed = member
		}
	}
	if text.Kind() != dagcbor.KindText {
		return Post{}, false
	}
	if parent := reply.Get("parent").Get("uri").Text(); IsPostURI(parent) {
		post.Parent, post.Root = parent, reply.Get("root").Get("uri").Text()
		if !IsPostURI(post.Root) {
			post.Root = parent
		}
	}
	switch string(embed.Get("$type").TextBytes()) {
	case EmbedRecord:
		post.Quote = getReferenceURI(embed.Get("record"))
	case EmbedRecordWithMedia:
		post.Quote, post.Media = getReferenceURI(embed.Get("record").Get("record")), embed.Get("media")
	default:
		post.Media = embed
	}
	return post, true
}

// MediaType returns the $type of the post's media, or "".
func (p *Post) MediaType() string { return p.Media.Get("$type").Text() }

func getReferenceURI(reference dagcbor.Value) string {
	if uri := reference.Get("uri").Text(); IsRecordURI(uri) {
		return uri
	}
	return ""
}

// reservedKeys have a meaning to the JSON decoders of clients, which fail the whole response if
// such a key has an unexpected value.
var reservedKeys = [][]byte{[]byte("$link"), []byte("$bytes"), []byte("__proto__")}

// IsPresentable reports whether a record can be included in a JSON response: it is a map of at most
// MaxRecordBytes that is valid in the data model, and uses no reserved key.
func IsPresentable(record dagcbor.Value) bool {
	if record.Kind() != dagcbor.KindMap || len(record) > MaxRecordBytes || dagcbor.Validate(record) != nil {
		return false
	}
	mayHaveKey := slices.ContainsFunc(reservedKeys, func(key []byte) bool { return bytes.Contains(record, key) })
	return !mayHaveKey || !hasReservedKey(record)
}

func hasReservedKey(value dagcbor.Value) bool {
	for key, member := range value.Entries() {
		if slices.ContainsFunc(reservedKeys, func(reserved []byte) bool { return bytes.Equal(key, reserved) }) || hasReservedKey(member) {
			return true
		}
	}
	for item := range value.Items() {
		if hasReservedKey(item) {
			return true
		}
	}
	return false
}

// ParseSubjectURI returns the record that a like or a repost refers to, or "".
func ParseSubjectURI(record viewstate.Record) string {
	return getReferenceURI(dagcbor.Value(record.Value).Get("subject"))
}

const mentionFeature = "app.bsky.richtext.facet#mention"

// ListFeatures returns the features of a post's facets that have the given $type.
func ListFeatures(post dagcbor.Value, featureType string) []dagcbor.Value {
	var features []dagcbor.Value
	for facet := range post.Get("facets").Items() {
		for feature := range facet.Get("features").Items() {
			if string(feature.Get("$type").TextBytes()) == featureType {
				features = append(features, feature)
			}
		}
	}
	return features
}

// ListAccountCollections returns the collections on which an account's profile, follows, blocks and muted lists depend.
func ListAccountCollections() []string {
	return []string{ProfileCollection, FollowCollection, BlockCollection, ListCollection, ListItemCollection, ListBlockCollection}
}
