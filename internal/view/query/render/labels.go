package render

import (
	"slices"
	"strings"
	"unicode/utf8"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// The lexicon's limits.
const (
	maxSelfLabels = 10
	maxLabelBytes = 128
)

// objectProperties, and names that start with two underscores, break the JavaScript clients that
// look up a label's definition in an object.
var objectProperties = []string{"constructor", "hasOwnProperty", "isPrototypeOf", "propertyIsEnumerable", "toLocaleString", "toString", "valueOf"}

// IsLabelValue reports whether clients can handle a label with the given value.
func IsLabelValue(value string) bool {
	isReserved := strings.HasPrefix(value, "__") || slices.Contains(objectProperties, value)
	return value != "" && len(value) <= maxLabelBytes && utf8.ValidString(value) && !isReserved
}

// ListSelfLabels returns the valid values with which the author has labeled record.
func ListSelfLabels(record dagcbor.Value) (values []string) {
	labels := record.Get("labels")
	if string(labels.Get("$type").TextBytes()) != "com.atproto.label.defs#selfLabels" {
		return nil
	}
	for label := range labels.Get("values").Items() {
		if value := label.Get("val").Text(); len(values) < maxSelfLabels && IsLabelValue(value) {
			values = append(values, value)
		}
	}
	return values
}

// AppendSelfLabels appends the member `,"labels":[…]` if record has self-labels.
func AppendSelfLabels(dst []byte, record *viewstate.Record) []byte {
	values := ListSelfLabels(record.Value)
	if len(values) == 0 {
		return dst
	}
	dst = append(dst, `,"labels":[`...)
	for _, value := range values {
		dst = dagcbor.AppendJSONString(append(dst, `{"src":`...), record.DID)
		dst = appendTextMember(dst, "uri", bsky.FormatURI(record.DID, record.Path))
		dst = appendTextMember(appendTextMember(dst, "cid", record.CID.String()), "val", value)
		dst = append(AppendCreatedAt(appendName(dst, "cts"), record), "},"...)
	}
	return append(dst[:len(dst)-1], ']')
}

// AppendCreatedAt appends the quoted createdAt of record or, if that is not valid, its sort time.
func AppendCreatedAt(dst []byte, record *viewstate.Record) []byte {
	if createdAt := dagcbor.Value(record.Value).Get("createdAt").Text(); IsDatetime(createdAt) {
		return dagcbor.AppendJSONString(dst, createdAt)
	}
	return AppendDatetime(dst, record.SortTime)
}
