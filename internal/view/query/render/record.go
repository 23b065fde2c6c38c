package render

import (
	"cmp"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/viewstate"
)

// getListName is never empty, even if the first grapheme exceeds the limit.
func getListName(list dagcbor.Value) string {
	return cmp.Or(TruncateText(list.Get("name").Text(), 64, 64), "…")
}

// AppendRecordFields appends the members of a record's view that depend only on it.
// bsky.HasRecordView must accept the record.
func AppendRecordFields(dst []byte, record *viewstate.Record, mediaURL string) []byte {
	value := dagcbor.Value(record.Value)
	dst = AppendSelfLabels(appendRecordIdentity(dst, bsky.FormatURI(record.DID, record.Path), record), record)
	switch record.Collection() {
	case bsky.GeneratorCollection:
		dst = appendTextMember(dst, "did", value.Get("did").Text())
		dst = dagcbor.AppendJSONString(appendName(dst, "displayName"), value.Get("displayName").TextBytes())
		dst = appendTextMember(dst, "contentMode", value.Get("contentMode").Text())
		if value.Get("acceptsInteractions").Bool() {
			dst = append(dst, `,"acceptsInteractions":true`...)
		}
	case bsky.ListCollection:
		dst = appendTextMember(appendTextMember(dst, "name", getListName(value)), "purpose", value.Get("purpose").Text())
	case bsky.StarterPackCollection:
		return AppendRecordValue(appendName(dst, "record"), value)
	default:
		return dst
	}
	return appendImageMember(dst, mediaURL, mediaurl.Avatar, record, value)
}

func appendRecordIdentity(dst []byte, uri string, record *viewstate.Record) []byte {
	dst = append(append(append(dst, uriPrefix...), uri...), `","cid":"`...)
	return AppendDatetime(append(record.CID.AppendString(dst), `","indexedAt":`...), record.SortTime)
}

// AppendRecordMembers appends the members of Post.Fields for a record of any collection.
func AppendRecordMembers(dst []byte, record *viewstate.Record) []byte {
	dst = AppendSelfLabels(appendRecordIdentity(dst, bsky.FormatURI(record.DID, record.Path), record), record)
	return AppendRecordValue(append(dst, recordName...), record.Value)
}

// AppendRecordValue appends the JSON form of record, or an empty object if it has none.
func AppendRecordValue(dst []byte, record dagcbor.Value) []byte {
	if bsky.IsPresentable(record) {
		if extended, err := dagcbor.AppendJSON(dst, markInvalidBlobs(record)); err == nil {
			return extended
		}
	}
	return append(dst, "{}"...)
}

// AppendDescription appends the description of a feed generator or a list, with its valid facets.
func AppendDescription(dst []byte, record dagcbor.Value) []byte {
	dst = appendTextMember(dst, "description", TruncateText(record.Get("description").Text(), 3000, 300))
	separator, closing := `,"descriptionFacets":[`, ""
	for facet := range record.Get("descriptionFacets").Items() {
		if isValidFacet(facet) {
			dst = AppendRecordValue(append(dst, separator...), facet)
			separator, closing = ",", "]"
		}
	}
	return append(dst, closing...)
}

func isValidFacet(facet dagcbor.Value) bool {
	for _, name := range []string{"byteStart", "byteEnd"} {
		if offset := facet.Get("index").Get(name); offset.Kind() != dagcbor.KindInt || offset.Int() < 0 {
			return false
		}
	}
	for feature := range facet.Get("features").Items() {
		if !isValidFeature(feature) {
			return false
		}
	}
	return facet.Get("features").Kind() == dagcbor.KindArray
}

func isValidFeature(feature dagcbor.Value) bool {
	switch feature.Get("$type").Text() {
	case "app.bsky.richtext.facet#mention":
		_, err := ids.ParseDID(feature.Get("did").Text())
		return err == nil
	case "app.bsky.richtext.facet#link":
		return isURI(feature.Get("uri").Text())
	case "app.bsky.richtext.facet#tag":
		tag := feature.Get("tag").Text()
		return tag != "" && TruncateText(tag, 640, 64) == tag
	}
	// The reference client fails on a leading or second "#", and takes "lex:TYPE" for TYPE.
	featureType := feature.Get("$type").Text()
	return featureType != "" && featureType[0] != '#' && strings.Count(featureType, "#") <= 1 && !strings.HasPrefix(featureType, "lex:")
}
