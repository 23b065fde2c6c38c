package compact

import (
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// subjectForm says where the records of one of commonSkeletons have their subject.
type subjectForm struct {
	collection string
	offset     int // In the fields.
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

// findSubjectForm also accepts a record whose last field, createdAt, has no binary form.
func findSubjectForm(packed []byte) (form *subjectForm, fields []byte) {
	if len(packed) == 0 || int(packed[0]) >= len(subjectForms) {
		return &subjectForms[0], nil
	}
	if packed[0] != inlineSkeleton {
		return &subjectForms[packed[0]], packed[1:]
	}
	skeleton, fields, _ := splitRecord(nil, packed) // A malformed record has no skeleton.
	for index := 1; index < len(subjectForms); index++ {
		if prefix := commonSkeletons[index][:len(commonSkeletons[index])-1]; len(skeleton) > len(prefix) && string(skeleton[:len(prefix)]) == prefix {
			return &subjectForms[index], fields
		}
	}
	return &subjectForms[0], nil
}

// ReadSubject returns the subject of a packed record of collection: an account or, with a postKey, a post of that account.
// It returns false unless the record has the usual form of a like, a repost, a follow or a block.
func ReadSubject(packed []byte, collection string) (account ids.PackedPLC, postKey ids.TID, isUsual bool) {
	form, fields := findSubjectForm(packed)
	if form.collection != collection || len(fields) < form.offset+plcBytes {
		return account, 0, false
	}
	subject := fields[form.offset:]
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
