package feedhead

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// ChunkBytes is the size at which a Source ends a chunk.
const ChunkBytes = 256 << 10

// ErrMalformed is returned for a chunk that AppendAccount cannot have produced.
var ErrMalformed = errors.New("malformed chunk of feed heads")

// Source is a viewstate.Partition that can list its feed heads.
type Source interface {
	// ReadFeedHeads calls visit with chunks that together have each account that has a feed item or IsUnknown, once, in one state at or
	// after minPosition, and returns the position of that state. The calls do not overlap. visit may retain its argument.
	ReadFeedHeads(ctx context.Context, minPosition viewstate.FeedPosition, visit func(chunk []byte) error) (viewstate.FeedPosition, error)
}

// AppendAccount appends to a chunk the length of did, or zero for a did:plc; did, as text or packed; and head.
func AppendAccount(chunk []byte, did ids.DID, head Head) []byte {
	if packed, isPLC := did.Pack(); isPLC {
		chunk = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(chunk, 0), packed[0]), packed[1])
	} else {
		chunk = append(binary.AppendUvarint(chunk, uint64(len(did))), did...)
	}
	for _, word := range head[:head.CountWords()] {
		chunk = binary.LittleEndian.AppendUint64(chunk, word)
	}
	return chunk
}

// Account is one element of a chunk. It has a DID unless that is a did:plc.
type Account struct {
	PLC  ids.PackedPLC
	DID  ids.DID
	Head Head
}

// Decode reads the account at the start of chunk, reusing the memory of Head, and returns the bytes after it.
func (a *Account) Decode(chunk []byte) (rest []byte, err error) {
	const packedBytes, wordBytes = 16, 8
	didLength, size := binary.Uvarint(chunk)
	switch chunk = chunk[max(size, 0):]; {
	case size <= 0 || didLength > uint64(len(chunk)) || didLength == 0 && len(chunk) < packedBytes:
		return nil, ErrMalformed
	case didLength == 0:
		a.DID, a.PLC = "", ids.PackedPLC{binary.LittleEndian.Uint64(chunk), binary.LittleEndian.Uint64(chunk[wordBytes:])}
		chunk = chunk[packedBytes:]
	default:
		a.DID, a.PLC, chunk = ids.DID(chunk[:didLength]), ids.PackedPLC{}, chunk[didLength:]
	}
	if len(chunk) == 0 || int(chunk[0]) >= min(MaxWords, len(chunk)/wordBytes) || (a.PLC[0]|a.PLC[1])>>60 != 0 {
		return nil, ErrMalformed
	}
	head := slices.Grow(a.Head[:0], MaxWords)[:1+int(chunk[0])]
	for index := range head {
		head[index] = binary.LittleEndian.Uint64(chunk[index*wordBytes:])
	}
	a.Head, chunk = head, chunk[len(head)*wordBytes:]
	for items := a.Head.Items(); len(items) > 0; items = items.Next() {
		if len(items) < items.countWords() {
			return nil, ErrMalformed
		}
	}
	return chunk, nil
}
