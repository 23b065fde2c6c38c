package render

import (
	"bytes"

	ipfscid "github.com/ipfs/go-cid"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// markInvalidBlobs adds the member "$invalid": true to each legacy blob in the valid value whose cid is no CID. The reference
// client takes any map of exactly the texts cid and mimeType for a blob, and fails the whole response if it cannot parse the former.
func markInvalidBlobs(value dagcbor.Value) dagcbor.Value {
	if !bytes.Contains(value, []byte("\x68mimeType")) || !bytes.Contains(value, []byte("\xa2\x63cid")) {
		return value
	}
	return appendMarkedValue(make([]byte, 0, len(value)), value)
}

func appendMarkedValue(dst []byte, value dagcbor.Value) []byte {
	switch value.Kind() {
	case dagcbor.KindArray:
		dst = dagcbor.AppendArrayHeader(dst, value.Len())
		for item := range value.Items() {
			dst = appendMarkedValue(dst, item)
		}
	case dagcbor.KindMap:
		entryCount, isInvalid := value.Len(), isInvalidLegacyBlob(value)
		if isInvalid {
			entryCount++
		}
		dst = dagcbor.AppendMapHeader(dst, entryCount)
		for key, member := range value.Entries() {
			dst = appendMarkedValue(dagcbor.AppendText(dst, key), member)
			if isInvalid && string(key) == "cid" {
				dst = dagcbor.AppendBool(dagcbor.AppendText(dst, "$invalid"), true)
			}
		}
	default:
		dst = append(dst, value...)
	}
	return dst
}

func isInvalidLegacyBlob(value dagcbor.Value) bool {
	const maxCIDLength = 128 // The reference client's limit.
	if value.Len() != 2 || value.Get("cid").Kind() != dagcbor.KindText || value.Get("mimeType").Kind() != dagcbor.KindText {
		return false
	}
	text := value.Get("cid").Text()
	if len(text) > maxCIDLength {
		return true
	}
	parsed, err := ipfscid.Decode(text)
	return err != nil || parsed.String() != text
}
