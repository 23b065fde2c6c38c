// Package render converts records to the JSON fragments that responses are concatenated from. A
// fragment is valid under the app.bsky lexicons whatever the record holds: a malformed optional
// field is omitted, and text above a limit is truncated. All functions are pure.
package render

import (
	"regexp"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/rivo/uniseg"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

// AppendDatetime appends a quoted timestamp with millisecond precision.
func AppendDatetime(dst []byte, unixMicroseconds int64) []byte {
	timestamp := time.UnixMicro(unixMicroseconds).UTC()
	// The RFC 3339 layout has a fast path in the standard library, but no fixed-width fraction.
	dst = timestamp.AppendFormat(append(dst, '"'), time.RFC3339)
	milliseconds := timestamp.Nanosecond() / 1e6
	return append(dst[:len(dst)-1], '.', byte('0'+milliseconds/100), byte('0'+milliseconds/10%10), byte('0'+milliseconds%10), 'Z', '"')
}

// IsDatetime reports whether text is valid as a lexicon datetime.
func IsDatetime(text string) bool {
	// The usual form is recognized without the general parser's regular expression.
	const usualLayout = "2006-01-02T15:04:05.000Z"
	if len(text) == len(usualLayout) && text[0] == '2' && text[len("2006-01-02T15:04:05")] == '.' && text[len(text)-1] == 'Z' {
		_, err := time.Parse(time.RFC3339, text)
		return err == nil
	}
	_, err := syntax.ParseDatetimeTime(text)
	return err == nil
}

// uriPattern is what every version of the reference client accepts: it fails a whole response for any
// other URI. Unlike syntax.ParseURI, it allows upper case and text that is not ASCII.
var uriPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9]*:(//)?[^\s\v\pZ\x{feff}/][^\s\v\pZ\x{feff}]*$`)

func isURI(text string) bool {
	const maxURIBytes = 8192
	return len(text) <= maxURIBytes && uriPattern.MatchString(text)
}

// TruncateText returns the longest prefix of whole graphemes within both limits.
func TruncateText(text string, maxBytes, maxGraphemes int) string {
	if len(text) <= maxGraphemes {
		return text
	}
	length, graphemes := 0, uniseg.NewGraphemes(text)
	for count := 0; count < maxGraphemes && graphemes.Next(); count++ {
		_, end := graphemes.Positions()
		if end > maxBytes {
			break
		}
		length = end
	}
	return text[:length]
}

// appendTextMember appends `,"name":"text"` unless text is empty. It drops invalid UTF-8.
func appendTextMember(dst []byte, name, text string) []byte {
	if text == "" {
		return dst
	}
	return dagcbor.AppendJSONString(appendName(dst, name), strings.ToValidUTF8(text, ""))
}

func appendName(dst []byte, name string) []byte {
	return append(append(append(dst, `,"`...), name...), `":`...)
}

// getBlobCID returns the CID of a blob reference in the current or the legacy format.
func getBlobCID(blob dagcbor.Value) cid.CID {
	if link := blob.Get("ref").Link(); link.Defined() {
		return link
	}
	legacy, _ := cid.Parse(blob.Get("cid").Text()) // The CID is undefined on error.
	return legacy
}

// appendBlobURL appends the quoted URL of a blob at its repository's host, which is already escaped.
func appendBlobURL(dst []byte, host string, did ids.DID, blob cid.CID) []byte {
	dst = append(append(append(dst, '"'), host...), "/xrpc/com.atproto.sync.getBlob?did="...)
	dst = append(append(dst, strings.ReplaceAll(string(did), "%", "%25")...), "&cid="...)
	return append(blob.AppendString(dst), '"')
}

// appendEscaped appends text as the contents of a JSON string, without the quotes.
func appendEscaped(dst []byte, text string) []byte {
	start := len(dst)
	dst = dagcbor.AppendJSONString(dst, text)
	return append(dst[:start], dst[start+1:len(dst)-1]...)
}
