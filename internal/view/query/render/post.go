package render

import (
	"strconv"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	uriPrefix  = `"uri":"`
	recordName = `,"record":`
	maxImages  = 4
	// hostPlaceholder stands for the author's host in Post.Media. JSON never contains a raw NUL.
	// The host is inserted on each read, so a migration invalidates no post.
	hostPlaceholder = "\x00"
)

// Post holds the parts of a post view that depend on the record alone.
type Post struct {
	// Fields is `"uri":…,"cid":…,"indexedAt":…,"record":{…}`.
	Fields string
	// Media is the view of the images or the external link, or empty. Use AppendMedia.
	Media        string
	recordOffset int32
}

// NewPost renders the valid post at uri. It returns false if the record has no JSON form.
func NewPost(uri string, record *viewstate.Record, parsed *bsky.Post) (Post, bool) {
	var buffer [2048]byte
	fields := append(append(append(buffer[:0], uriPrefix...), uri...), `","cid":"`...)
	fields = append(record.CID.AppendString(fields), `","indexedAt":`...)
	fields = AppendDatetime(fields, record.SortTime)
	recordOffset := len(fields)
	fields, err := dagcbor.AppendJSON(append(fields, recordName...), record.Value)
	if err != nil {
		return Post{}, false
	}
	post := Post{Fields: string(fields), recordOffset: int32(recordOffset)}
	switch parsed.MediaType() {
	case bsky.EmbedImages:
		post.Media = string(appendImages(buffer[:0], record.DID, parsed.Media))
	case bsky.EmbedExternal:
		post.Media = string(appendExternal(buffer[:0], record.DID, parsed.Media.Get("external")))
	}
	return post, true
}

// SliceURI returns the post's URI, whose length is given, as a substring of Fields.
func (p *Post) SliceURI(length int) string { return p.Fields[len(uriPrefix):][:length] }

// AppendEmbeddedFields appends Fields as an embedded record has them, with "value" for "record".
func (p *Post) AppendEmbeddedFields(dst []byte) []byte {
	dst = append(append(dst, p.Fields[:p.recordOffset]...), `,"value":`...)
	return append(dst, p.Fields[int(p.recordOffset)+len(recordName):]...)
}

// AppendMedia appends the media view, with blob URLs at host.
func (p *Post) AppendMedia(dst []byte, host string) []byte {
	for rest := p.Media; ; {
		before, after, isFound := strings.Cut(rest, hostPlaceholder)
		if dst = append(dst, before...); !isFound {
			return dst
		}
		dst, rest = appendEscaped(dst, host), after
	}
}

// appendImages appends nothing if no image is valid.
func appendImages(dst []byte, author ids.DID, embed dagcbor.Value) []byte {
	start, imageCount := len(dst), 0
	dst = append(dst, `{"$type":"app.bsky.embed.images#view","images":[`...)
	for image := range embed.Get("images").Items() {
		blob := getBlobCID(image.Get("image"))
		if !blob.Defined() || imageCount == maxImages {
			continue
		}
		imageCount++
		dst = appendBlobURL(append(dst, `{"thumb":`...), hostPlaceholder, author, blob)
		dst = appendBlobURL(append(dst, `,"fullsize":`...), hostPlaceholder, author, blob)
		dst = dagcbor.AppendJSONString(append(dst, `,"alt":`...), image.Get("alt").TextBytes())
		dst = append(appendAspectRatio(dst, image.Get("aspectRatio")), "},"...)
	}
	if imageCount == 0 {
		return dst[:start]
	}
	return append(dst[:len(dst)-1], "]}"...)
}

func appendAspectRatio(dst []byte, ratio dagcbor.Value) []byte {
	const maxSafeInteger = 1<<53 - 1
	width, height := ratio.Get("width").Int(), ratio.Get("height").Int()
	if min(width, height) < 1 || max(width, height) > maxSafeInteger {
		return dst
	}
	dst = strconv.AppendInt(append(dst, `,"aspectRatio":{"width":`...), width, 10)
	return append(strconv.AppendInt(append(dst, `,"height":`...), height, 10), '}')
}

// appendExternal appends nothing if the link is not a URI.
func appendExternal(dst []byte, author ids.DID, external dagcbor.Value) []byte {
	uri := external.Get("uri").Text()
	if !isURI(uri) {
		return dst
	}
	dst = dagcbor.AppendJSONString(append(dst, `{"$type":"app.bsky.embed.external#view","external":{"uri":`...), uri)
	dst = dagcbor.AppendJSONString(append(dst, `,"title":`...), external.Get("title").TextBytes())
	dst = dagcbor.AppendJSONString(append(dst, `,"description":`...), external.Get("description").TextBytes())
	if thumbnail := getBlobCID(external.Get("thumb")); thumbnail.Defined() {
		dst = appendBlobURL(append(dst, `,"thumb":`...), hostPlaceholder, author, thumbnail)
	}
	return append(dst, "}}"...)
}
