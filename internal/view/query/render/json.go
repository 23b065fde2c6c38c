// Package render converts records to the JSON fragments that responses are concatenated from. A
// fragment is valid under the app.bsky lexicons whatever the record holds: a malformed optional
// field is omitted, and text above a limit is truncated. All functions are pure.
package render

import (
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/rivo/uniseg"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/media/mediaurl"
	"mumble.social/mumble/internal/view/viewstate"
)

// AppendDatetime appends a quoted timestamp with millisecond precision.
func AppendDatetime(dst []byte, unixMicroseconds int64) []byte {
	timestamp := time.UnixMicro(unixMicroseconds).UTC()
	year, month, day := timestamp.Date()
	if year < 0 || year > 9999 {
		return timestamp.AppendFormat(dst, `"2006-01-02T15:04:05.000Z"`)
	}
	hour, minute, second := timestamp.Clock()
	milliseconds := timestamp.Nanosecond() / 1e6
	dst = append(dst, `"0000-00-00T00:00:00.000Z"`...)
	text := (*[26]byte)(dst[len(dst)-26:])
	putPair := func(index, value int) { text[index], text[index+1] = '0'+byte(value)/10, '0'+byte(value)%10 }
	putPair(1, year/100)
	putPair(3, year%100)
	putPair(6, int(month))
	putPair(9, day)
	putPair(12, hour)
	putPair(15, minute)
	putPair(18, second)
	putPair(21, milliseconds/10)
	text[23] += byte(milliseconds % 10)
	return dst
}

// IsDatetime reports whether text is valid as a lexicon datetime.
func IsDatetime(text string) bool {
	// The usual form is recognized without the general parser's regular expression.
	const usualLayout = "2006-01-02T15:04:05.000Z"
	if len(text) == len(usualLayout) && text[0] == '2' && text[len("2006-01-02T15:04:05")] == '.' && text[len(text)-1] == 'Z' {
		_, err := time.Parse(time.RFC3339, text)
		return err == nil
	}
	parsed, err := syntax.ParseDatetimeTime(text)
	_, offsetSeconds := parsed.Zone()
	// The reference client accepts a time beyond these years, such as the expiry of a permanent label, only in a usual form.
	year, isUsualZone := parsed.UTC().Year(), offsetSeconds%3600 == 0 && max(offsetSeconds, -offsetSeconds) <= 12*3600
	return err == nil && datetimeEndPattern.MatchString(text) && (0 <= year && year <= 9999 || isUsualZone && len(text) <= len(time.RFC3339Nano))
}

// datetimeEndPattern excludes what only the Go parsers accept: a decimal comma, and offsets of 24 hours or 60 minutes.
var datetimeEndPattern = regexp.MustCompile(`:\d\d(\.\d+)?(Z|[+-]([01]\d|2[0-3]):[0-5]\d)$`)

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
	for count := 0; count < maxGraphemes && graphemes.Next(); {
		_, end := graphemes.Positions()
		if end > maxBytes {
			break
		}
		if count += getMaxGraphemeCount(graphemes.Str()); count > maxGraphemes {
			break
		}
		length = end
	}
	return text[:length]
}

// formerPictographs covers the characters that lost Extended_Pictographic in Unicode 17, and no part of an emoji's ZWJ sequence.
const formerPictographs = `[\x{2388}\x{2605}-\x{261f}\x{2621}-\x{263f}\x{2641}\x{2643}-\x{2691}\x{2698}-\x{26a6}\x{26a8}-\x{26d2}\x{26d5}-\x{26f6}` +
	`\x{26fb}-\x{2704}\x{270e}-\x{2711}\x{2765}-\x{2767}\x{1f000}-\x{1f2ff}\x{1f322}\x{1f323}\x{1f394}-\x{1f39d}\x{1f3f1}\x{1f3f2}\x{1f3f6}\x{1f4fe}` +
	`\x{1f546}-\x{1f572}\x{1f57b}-\x{1f5e7}\x{1f5e9}-\x{1f5f9}\x{1f6c6}-\x{1f7d9}\x{1f800}-\x{1f8ff}\x{1fa00}-\x{1fa6d}\x{1fb00}-\x{1fbff}]`

// ambiguousClusterPattern matches the clusters that a client may divide: uniseg has Unicode 15, and joins marks to CR LF.
var ambiguousClusterPattern = regexp.MustCompile(`\r\n.|[\x{1171e}\x{11720}\x{11721}\x{11a3a}]|\x{200d}` + formerPictographs + `|` + formerPictographs + `.*\x{200d}`)

// getMaxGraphemeCount returns an upper bound of the graphemes that a client counts in one cluster of uniseg.
// It segments cluster again, because uniseg also joins marks to a control character that follows another character.
func getMaxGraphemeCount(cluster string) int {
	if runeCount := utf8.RuneCountInString(cluster); runeCount > 1 && (ambiguousClusterPattern.MatchString(cluster) || uniseg.GraphemeClusterCount(cluster) > 1) {
		return runeCount
	}
	return 1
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

// appendImageURL appends the quoted URL of an image of record. mediaURL is already escaped.
func appendImageURL(dst []byte, mediaURL string, preset mediaurl.Preset, record *viewstate.Record, blob cid.CID) []byte {
	return append(mediaurl.AppendImage(append(dst, '"'), mediaURL, preset, record.DID, record.Path, blob), '"')
}

// FormatImageURL returns the URL of an image of the record of did at path, or "" if blob is no blob reference.
func FormatImageURL(mediaURL string, preset mediaurl.Preset, did ids.DID, path string, blob dagcbor.Value) string {
	if id := getBlobCID(blob); id.Defined() {
		return string(mediaurl.AppendImage(nil, mediaURL, preset, did, path, id))
	}
	return ""
}

// FormatBlobURL returns the URL of a blob at the host of account, or "" if blob is no blob reference.
func FormatBlobURL(account *viewstate.Account, blob dagcbor.Value) string {
	if id := getBlobCID(blob); id.Defined() && account.Host != "" {
		return account.Host + "/xrpc/com.atproto.sync.getBlob?did=" + strings.ReplaceAll(string(account.DID), "%", "%25") + "&cid=" + id.String()
	}
	return ""
}

// appendEscaped appends text as the contents of a JSON string, without the quotes.
func appendEscaped(dst []byte, text string) []byte {
	start := len(dst)
	dst = dagcbor.AppendJSONString(dst, text)
	return append(dst[:start], dst[start+1:len(dst)-1]...)
}
