package compact

import (
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// subjectForm says where the records of one of commonSkeletons have their subject.
type subjectForm struct {
	collection string
	offset     int // After the first byte.
	isURI      bool
}

const referenceBytes = digestBytes + uriBytes

// subjectForms is parallel to commonSkeletons.
var subjectForms = [...]subjectForm{
	{},
	{"app.bsky.feed.like", digestBytes, true},
	{"app.bsky.feed.repost", digestBytes, true},
	{"app.bsky.graph.follow", 0, false},
	{"app.bsky.graph.block", 0, false},
	{"app.bsky.feed.like", referenceBytes + digestBytes, true},
	{"app.bsky.feed.repost", referenceBytes + digestBytes, true},
	{"app.bsky.graph.follow", referenceBytes, false},
}

var postCollectionIndex = byte(slices.Index(commonCollections, "app.bsky.feed.post"))

// ReadSubject returns the subject of a packed record of collection: an account or, with a postKey, a post of that account.
// It returns false unless the record has the usual form of a like, a repost, a follow or a block.
func ReadSubject(packed []byte, collection string) (account ids.PackedPLC, postKey ids.TID, isUsual bool) {
	if len(packed) == 0 || int(packed[0]) >= len(subjectForms) {
		return account, 0, false
	}
	form := &subjectForms[packed[0]]
	if form.collection != collection || len(packed) <= 1+form.offset+plcBytes {
		return account, 0, false
	}
	subject := packed[1+form.offset:]
	account = ids.PackedPLC{binary.BigEndian.Uint64(subject) >> 4, binary.BigEndian.Uint64(subject[plcBytes-8:]) & (1<<60 - 1)}
	if !form.isURI {
		return account, 0, true
	}
	if len(subject) < uriBytes || subject[plcBytes] != postCollectionIndex {
		return account, 0, false
	}
	postKey = ids.TID(binary.BigEndian.Uint64(subject[plcBytes+1:]))
	return account, postKey, postKey != 0
}
