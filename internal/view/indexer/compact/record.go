package compact

import (
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// A packed record is a skeleton, then fields. The skeleton is the DAG-CBOR in which each text
// string that has a binary form (a DID, an AT URI, a CID, a timestamp) is replaced by a one-byte
// marker; the fields are those binary forms, in order. The first byte selects one of
// commonSkeletons, or says that the skeleton follows with its length.
const inlineSkeleton = 0

// verbatimRecord as the first byte precedes the unchanged bytes of a record in which an item starts with a marker.
const verbatimRecord = 0xff

// CBOR major types whose head is followed by a payload.
const (
	majorBytes = 2
	majorText  = 3
)

// commonSkeletons is part of the storage format: only append to it. Index 0 is unused.
var commonSkeletons = []string{
	"",
	buildSkeleton("app.bsky.feed.like", strongReferenceSkeleton, false),
	buildSkeleton("app.bsky.feed.repost", strongReferenceSkeleton, false),
	buildSkeleton("app.bsky.graph.follow", didSkeleton, false),
	buildSkeleton("app.bsky.graph.block", didSkeleton, false),
	buildSkeleton("app.bsky.feed.like", strongReferenceSkeleton, true),
	buildSkeleton("app.bsky.feed.repost", strongReferenceSkeleton, true),
	buildSkeleton("app.bsky.graph.follow", didSkeleton, true),
}

var (
	didSkeleton             = []byte{markerDID}
	strongReferenceSkeleton = []byte{0xa2, 0x63, 'c', 'i', 'd', markerCID, 0x63, 'u', 'r', 'i', markerURI}
)

// buildSkeleton returns the skeleton of {via (optional), $type, subject, createdAt}.
func buildSkeleton(collection string, subject []byte, hasVia bool) string {
	skeleton := dagcbor.AppendMapHeader(nil, 3)
	if hasVia {
		skeleton = append(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 4), "via"), strongReferenceSkeleton...)
	}
	skeleton = dagcbor.AppendText(dagcbor.AppendText(skeleton, "$type"), collection)
	skeleton = append(dagcbor.AppendText(skeleton, "subject"), subject...)
	return string(append(dagcbor.AppendText(skeleton, "createdAt"), markerTimestamp))
}

// AppendRecord appends the packed form of record, which must be valid DAG-CBOR. Timestamps near
// baseTime, in Unix microseconds, are the shortest. A like packs from about 200 bytes to 60.
func AppendRecord(dst, record []byte, baseTime int64) []byte {
	var skeletonBuffer, fieldBuffer [256]byte
	skeleton, fields := skeletonBuffer[:0], fieldBuffer[:0]
	for original := record; len(record) > 0; {
		if record[0] >= firstMarker {
			return append(append(dst, verbatimRecord), original...)
		}
		headLength, itemLength := measureItem(record)
		var marker byte
		if isShortCanonicalText(record, itemLength-headLength) {
			fields, marker = packText(fields, record[headLength:itemLength], baseTime)
		}
		if marker != 0 {
			skeleton = append(skeleton, marker)
		} else {
			skeleton = append(skeleton, record[:itemLength]...)
		}
		record = record[itemLength:]
	}
	for index := 1; index < len(commonSkeletons); index++ {
		if commonSkeletons[index] == string(skeleton) {
			return append(append(slices.Grow(dst, 1+len(fields)), byte(index)), fields...)
		}
	}
	dst = slices.Grow(dst, 1+binary.MaxVarintLen32+len(skeleton)+len(fields))
	dst = binary.AppendUvarint(append(dst, inlineSkeleton), uint64(len(skeleton)))
	return append(append(dst, skeleton...), fields...)
}

// UnpackRecord appends to dst the DAG-CBOR that AppendRecord packed with the same baseTime.
func UnpackRecord(dst, packed []byte, baseTime int64) ([]byte, error) {
	if len(packed) > 0 && packed[0] == verbatimRecord {
		return append(dst, packed[1:]...), nil
	}
	var skeletonBuffer [128]byte
	skeleton, fields, err := splitRecord(skeletonBuffer[:0], packed)
	for err == nil && len(skeleton) > 0 {
		_, itemLength := measureItem(skeleton)
		if skeleton[0] >= firstMarker {
			dst, fields, err = unpackText(dst, skeleton[0], fields, baseTime)
		} else {
			dst = append(dst, skeleton[:itemLength]...)
		}
		skeleton = skeleton[itemLength:]
	}
	return dst, err
}

func splitRecord(buffer, packed []byte) (skeleton, fields []byte, err error) {
	if len(packed) == 0 || int(packed[0]) >= len(commonSkeletons) {
		return nil, nil, ErrMalformed
	}
	if packed[0] != inlineSkeleton {
		return append(buffer, commonSkeletons[packed[0]]...), packed[1:], nil
	}
	length, size := binary.Uvarint(packed[1:])
	if size <= 0 || length > uint64(len(packed)-1-size) {
		return nil, nil, ErrMalformed
	}
	rest := packed[1+size:]
	return rest[:length], rest[length:], nil
}

// isShortCanonicalText reports whether item starts with the head that unpacking writes for a text of this length.
func isShortCanonicalText(item []byte, length int) bool {
	if length < 24 {
		return int(item[0]) == majorText<<5|length
	}
	return item[0] == majorText<<5|24 && int(item[1]) == length
}

// measureItem returns the length of the CBOR head that starts data, and that length plus the
// payload of a string. Neither exceeds len(data). The content of an array or map is not included.
func measureItem(data []byte) (headLength, itemLength int) {
	argument := uint64(data[0] & 31)
	headLength = 1
	if argument >= 24 && argument < 28 {
		headLength = min(1+1<<(argument-24), len(data))
		argument = 0
		for _, digit := range data[1:headLength] {
			argument = argument<<8 | uint64(digit)
		}
	}
	if major := data[0] >> 5; major != majorBytes && major != majorText {
		return headLength, headLength
	}
	return headLength, headLength + int(min(argument, uint64(len(data)-headLength)))
}

// AppendRebasedRecord appends the packed form with newBaseTime of a record that is packed with baseTime.
func AppendRebasedRecord(dst, packed []byte, baseTime, newBaseTime int64) ([]byte, error) {
	if len(packed) > 0 && packed[0] == verbatimRecord {
		return append(dst, packed...), nil
	}
	var skeletonBuffer [128]byte
	skeleton, fields, err := splitRecord(skeletonBuffer[:0], packed)
	dst = append(dst, packed[:len(packed)-len(fields)]...)
	for err == nil && len(skeleton) > 0 {
		_, itemLength := measureItem(skeleton)
		if skeleton[0] >= firstMarker {
			dst, fields, err = rebaseField(dst, skeleton[0], fields, baseTime, newBaseTime)
		}
		skeleton = skeleton[itemLength:]
	}
	return dst, err
}
