package render

import (
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	uriPrefix  = `"uri":"`
	recordName = `,"record":`
	// basePlaceholder stands for the view's media URL in Post.Media. JSON never contains a raw NUL.
	basePlaceholder = "\x00"
)

// Post holds the parts of a post view that depend on the record alone.
type Post struct {
	// Fields is `"uri":…,"cid":…,"indexedAt":…,"record":{…}`, with any labels before the record.
	Fields string
	// Media is the view of the images, the video or the external link, or empty. Use AppendMedia.
	Media        string
	recordOffset int32
}

// NewPost renders the valid post at uri. It returns false if the record has no JSON form.
func NewPost(uri string, record *viewstate.Record, parsed *bsky.Post) (Post, bool) {
	var buffer [2048]byte
	fields := AppendSelfLabels(appendRecordIdentity(buffer[:0], uri, record), record)
	recordOffset := len(fields)
	fields, err := dagcbor.AppendJSON(append(fields, recordName...), markInvalidBlobs(record.Value))
	if err != nil {
		return Post{}, false
	}
	post := Post{Fields: string(fields), recordOffset: int32(recordOffset)}
	post.Media = string(appendMediaView(buffer[:0], record, parsed))
	return post, true
}

// SliceURI returns the post's URI, whose length is given, as a substring of Fields.
func (p *Post) SliceURI(length int) string { return p.Fields[len(uriPrefix):][:length] }

// AppendEmbeddedFields appends Fields as an embedded record has them, with "value" for "record".
func (p *Post) AppendEmbeddedFields(dst []byte) []byte {
	dst = append(append(dst, p.Fields[:p.recordOffset]...), `,"value":`...)
	return append(dst, p.Fields[int(p.recordOffset)+len(recordName):]...)
}

// AppendMedia appends the media view, with URLs at mediaURL.
func (p *Post) AppendMedia(dst []byte, mediaURL string) []byte {
	for rest := p.Media; ; {
		before, after, isFound := strings.Cut(rest, basePlaceholder)
		if dst = append(dst, before...); !isFound {
			return dst
		}
		dst, rest = appendEscaped(dst, mediaURL), after
	}
}
