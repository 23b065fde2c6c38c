package changestream

import (
	"encoding/base64"
	"errors"
	"maps"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/indexer/wire"
)

// cursorSet is the progress of a subscription in each partition that it has read.
type cursorSet map[ids.SlotRange]scan.Cursor

func (c cursorSet) format(filter filter) string {
	var encoder wire.Encoder
	encoder.PutUint64(filter.computeHash())
	encoder.PutLength(len(c))
	for _, slots := range slices.SortedFunc(maps.Keys(c), func(a, b ids.SlotRange) int { return a.First - b.First }) {
		cursor := c[slots]
		encoder.PutString(slots.String())
		encoder.PutFeedPosition(cursor.Position)
		encoder.PutFlags(cursor.IsCopying, cursor.RevealOffset > 0)
		encoder.PutDID(cursor.DID)
		encoder.PutString(cursor.Path)
		if cursor.RevealOffset > 0 {
			encoder.PutInt(cursor.RevealOffset)
			encoder.PutString(cursor.RevealPath)
		}
	}
	return base64.RawURLEncoding.EncodeToString(encoder.Buffer)
}

// parseCursor returns an empty set for empty text.
func parseCursor(text string, filter filter) (cursorSet, error) {
	cursors := make(cursorSet)
	if text == "" {
		return cursors, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	decoder := wire.NewDecoder(data)
	decoder.Fail(err)
	filterHash := decoder.ReadUint64()
	for range decoder.ReadLength() {
		slots, err := ids.ParseSlotRange(decoder.ReadString())
		decoder.Fail(err)
		cursor := scan.Cursor{Position: decoder.ReadFeedPosition()}
		var hasReveal bool
		decoder.ReadFlags(&cursor.IsCopying, &hasReveal)
		cursor.DID, cursor.Path = decoder.ReadDID(), decoder.ReadString()
		if hasReveal {
			cursor.RevealOffset, cursor.RevealPath = max(1, decoder.ReadInt()), decoder.ReadString()
		}
		if cursor.Position.Offset < cursor.RevealOffset || cursor.Position.IsZero() || strings.Contains(string(cursor.DID)+cursor.Path+cursor.RevealPath, "\x00") {
			decoder.Fail(errors.New("invalid position"))
		}
		cursors[slots] = cursor
	}
	if decoder.Finish() != nil {
		return nil, xrpc.InvalidRequest("cursor=%.40q is not a cursor of %s", text, NSID)
	}
	if filterHash != filter.computeHash() {
		return nil, xrpc.InvalidRequest("the cursor was issued for other collection or did parameters; subscribe without it to receive a backfill")
	}
	return cursors, nil
}
