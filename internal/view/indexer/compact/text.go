package compact

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

// Markers are initial bytes that DAG-CBOR never uses.
const (
	markerDID       = 0xfc // 15 bytes.
	markerURI       = 0xfd // The DID, the index in commonCollections and the TID: 24 bytes.
	markerCID       = 0xfe // The digest of a DAG-CBOR block: 32 bytes.
	markerTimestamp = 0xff // One varint: the distance from the base time, and the layout.
	firstMarker     = markerDID
)

const (
	uriScheme     = "at://"
	plcTextLength = 32
	uriBytes      = plcBytes + 1 + 8
	digestBytes   = 32
)

// commonCollections is part of the storage format: only append to it.
var commonCollections = []string{
	"app.bsky.feed.post", "app.bsky.feed.repost", "app.bsky.feed.like", "app.bsky.feed.generator", "app.bsky.graph.list",
}

// timestampLayout is a form of RFC 3339 in UTC.
type timestampLayout struct {
	fractionDigits   int
	unitMicroseconds int64
	zone             string
}

// timestampLayouts is part of the storage format. Each layout has a different length.
var timestampLayouts = [...]timestampLayout{{3, 1000, "Z"}, {0, 1_000_000, "Z"}, {6, 1, "Z"}, {6, 1, "+00:00"}}

// timestampPattern has a zero for each digit of the longest layout, without its zone.
const (
	timestampPattern   = "0000-00-00T00:00:00.000000"
	wholeSecondsLength = len("0000-00-00T00:00:00")
)

// matches reports whether text has the layout's length, separators and zone, and digits elsewhere.
func (l *timestampLayout) matches(text []byte) bool {
	length := wholeSecondsLength + l.fractionDigits + min(l.fractionDigits, 1)
	if len(text) != length+len(l.zone) || string(text[length:]) != l.zone {
		return false
	}
	for index, character := range text[:length] {
		if expected := timestampPattern[index]; character != expected && (expected != '0' || character-'0' > 9) {
			return false
		}
	}
	return true
}

// packText appends the binary form of text to fields, and returns its marker. If text has no form
// that unpacks to exactly the same bytes, it returns fields unchanged and 0.
func packText(fields, text []byte, baseTime int64) ([]byte, byte) {
	if len(text) < 20 {
		return fields, 0
	}
	switch {
	case len(text) == plcTextLength && ids.DID(text).IsPLC():
		return appendPLC(fields, ids.DID(text)), markerDID
	case bytes.HasPrefix(text, []byte(uriScheme)):
		return packURI(fields, text[len(uriScheme):])
	case len(text) == cid.TextLength && bytes.HasPrefix(text, []byte("bafyrei")):
		return packCID(fields, text)
	case text[4] == '-' && text[10] == 'T':
		return packTimestamp(fields, text, baseTime)
	}
	return fields, 0
}

func packURI(fields, text []byte) ([]byte, byte) {
	authority, path, _ := bytes.Cut(text, []byte{'/'})
	collection, recordKey, _ := bytes.Cut(path, []byte{'/'})
	collectionIndex := slices.Index(commonCollections, string(collection))
	if collectionIndex < 0 || len(authority) != plcTextLength || !ids.DID(authority).IsPLC() {
		return fields, 0
	}
	tid, err := ids.ParseTID(recordKey)
	if err != nil {
		return fields, 0
	}
	fields = append(appendPLC(fields, ids.DID(authority)), byte(collectionIndex))
	return binary.BigEndian.AppendUint64(fields, uint64(tid)), markerURI
}

func packCID(fields, text []byte) ([]byte, byte) {
	link, err := cid.Parse(string(text))
	if err != nil || link.Codec() != cid.CodecCBOR {
		return fields, 0
	}
	digest := link.Digest()
	return append(fields, digest[:]...), markerCID
}

func packTimestamp(fields, text []byte, baseTime int64) ([]byte, byte) {
	for index := range timestampLayouts {
		layout := &timestampLayouts[index]
		var parsed time.Time
		if layout.matches(text) && parsed.UnmarshalText(text) == nil {
			distance := parsed.UnixMicro()/layout.unitMicroseconds - baseTime/layout.unitMicroseconds
			return binary.AppendVarint(fields, distance<<2|int64(index)), markerTimestamp
		}
	}
	return fields, 0
}

// appendTimestampText adds the fraction itself, because time formats only RFC3339 quickly.
func appendTimestampText(dst []byte, code, baseTime int64) []byte {
	layout := &timestampLayouts[code&3]
	instant := time.UnixMicro((code>>2 + baseTime/layout.unitMicroseconds) * layout.unitMicroseconds).UTC()
	dst = instant.AppendFormat(dst, time.RFC3339)
	dst = dst[:len(dst)-len("Z")]
	if layout.fractionDigits > 0 {
		start := len(dst)
		dst = strconv.AppendInt(dst, int64(1_000_000+instant.Nanosecond()/1000), 10)[:start+1+layout.fractionDigits]
		dst[start] = '.' // It replaces the leading 1, which keeps the fraction's zeros.
	}
	return append(dst, layout.zone...)
}

// unpackText appends the CBOR text string of the first field, and returns the remaining fields.
func unpackText(dst []byte, marker byte, fields []byte, baseTime int64) (result, rest []byte, err error) {
	var buffer [96]byte
	text, size := buffer[:0], 0
	switch {
	case marker == markerDID && len(fields) >= plcBytes:
		text, size = appendPLCText(text, fields), plcBytes
	case marker == markerURI && len(fields) >= uriBytes && int(fields[plcBytes]) < len(commonCollections):
		text = appendPLCText(append(text, uriScheme...), fields)
		text = append(append(append(text, '/'), commonCollections[fields[plcBytes]]...), '/')
		text, size = ids.TID(binary.BigEndian.Uint64(fields[plcBytes+1:])).Append(text), uriBytes
	case marker == markerCID && len(fields) >= digestBytes:
		text, size = cid.FromCBORDigest([digestBytes]byte(fields)).AppendString(text), digestBytes
	case marker == markerTimestamp:
		var code int64
		code, size = binary.Varint(fields)
		text = appendTimestampText(text, code, baseTime)
	}
	if size <= 0 {
		return nil, nil, ErrMalformed
	}
	return dagcbor.AppendText(dst, text), fields[size:], nil
}

// rebaseField appends the first field for newBaseTime, and returns the remaining fields.
func rebaseField(dst []byte, marker byte, fields []byte, baseTime, newBaseTime int64) (result, rest []byte, err error) {
	if marker != markerTimestamp {
		size := [...]int{plcBytes, uriBytes, digestBytes}[marker-firstMarker]
		if len(fields) < size {
			return nil, nil, ErrMalformed
		}
		return append(dst, fields[:size]...), fields[size:], nil
	}
	code, size := binary.Varint(fields)
	if size <= 0 {
		return nil, nil, ErrMalformed
	}
	unit := timestampLayouts[code&3].unitMicroseconds
	return binary.AppendVarint(dst, code+(baseTime/unit-newBaseTime/unit)<<2), fields[size:], nil
}
