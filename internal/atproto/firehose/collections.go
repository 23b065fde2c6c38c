package firehose

import (
	"bytes"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// HasOpInCollections reports whether frame is a #commit with an operation in one of collections. Like Peek, it verifies nothing.
func HasOpInCollections(frame []byte, collections []string) bool {
	reader, frameType := readHeader(frame)
	if frameType != TypeCommit {
		return false
	}
	for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil; count-- {
		if key, value := reader.ReadText(), reader.SkipValue(); string(key) == "ops" {
			for op := range value.Items() {
				collection, _, _ := bytes.Cut(op.Get("path").TextBytes(), []byte("/"))
				if slices.ContainsFunc(collections, func(other string) bool { return other == string(collection) }) {
					return true
				}
			}
			break
		}
	}
	return false
}

// AppendProgress appends a #progress frame, which says that a filtered stream has reached seq. Peek reports it as TypeUnknown.
func AppendProgress(dst []byte, seq int64) []byte {
	dst = dagcbor.AppendText(appendKey(dagcbor.AppendMapHeader(dst, 2), "t"), "#progress")
	dst = dagcbor.AppendInt(appendKey(dst, "op"), 1)
	return dagcbor.AppendInt(appendKey(dagcbor.AppendMapHeader(dst, 1), "seq"), seq)
}
