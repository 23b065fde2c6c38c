package identity

import (
	"encoding/binary"
	"errors"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
)

// First bytes of the keys in a replica's database.
const (
	prefixAnchor      = 'a' // -> the last merged entry.
	prefixBackfill    = 'f' // -> the frontier of the old entries that completeCopy has stored.
	prefixBlock       = 'b' // Sequence number -> the block that ends there.
	prefixCopyList    = 'l' // -> plc.CopyList.
	prefixTree        = 't' // -> signedTree.
	prefixChange      = 'c' // Sequence number -> the DID hash whose last operation it is.
	prefixHost        = 'h' // Host ID -> account count, URL.
	prefixPLC         = 'p' // DID hash -> record.
	prefixSlots       = 's' // -> the slot range that the database covers.
	prefixWeb         = 'W' // did:web -> see encodeWebRecord.
	prefixInternedWeb = 'w' // did:web -> record, in earlier releases.

	prefixUnsignedBlock = 'u' // Sequence number -> the unsigned block that ends there.
	prefixRejectedCopy  = 'x' // -> why the merged pages of a bootstrap copy are not trusted.
)

// Layout of a summary, which encodes an Identity without its DID. It starts a
// record, and is what the cache holds. The handle's bytes follow its length.
const (
	offsetFlags        = 0
	offsetEpoch        = offsetFlags + 1
	offsetKey          = offsetEpoch + 32
	offsetHost         = offsetKey + signing.PublicKeySize
	offsetSeq          = offsetHost + 4
	offsetHandleLength = offsetSeq + 8
	offsetHandle       = offsetHandleLength + 1

	bindingBytes = signing.PublicKeySize + 4
)

const (
	flagTombstoned = 1 << iota
	flagKeyReused
	flagRotated
	flagInlineHost
	flagMoves
)

var errCorruptRecord = errors.New("identity record is corrupt")

// record is everything that a replica stores about one DID.
type record struct {
	history
	chain plc.Chain // Empty for a did:web.
	moves []Move
}

func makeRecordKey(did ids.DID) []byte {
	if hash, ok := plc.ParseDIDHash(did); ok {
		return append([]byte{prefixPLC}, hash[:]...)
	}
	return append([]byte{prefixWeb}, did...)
}

func makeChangeKey(seq int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixChange}, uint64(seq))
}

// encode returns the summary, the former bindings with their count, any moves, and the chain.
func (r *record) encode(hosts *hostTable) []byte {
	encoded := make([]byte, 1, 384)
	if r.Tombstoned {
		encoded[offsetFlags] |= flagTombstoned
	}
	if r.KeyReused {
		encoded[offsetFlags] |= flagKeyReused
	}
	if r.Rotated {
		encoded[offsetFlags] |= flagRotated
	}
	epoch := r.Epoch.Digest()
	encoded = appendBinding(append(encoded, epoch[:]...), binding{r.SigningKey, r.Host}, hosts)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(r.Seq))
	encoded = append(append(encoded, byte(len(r.Handle))), r.Handle...)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(r.formerBindings)))
	for _, former := range r.formerBindings {
		encoded = appendBinding(encoded, former, hosts)
	}
	if len(r.moves) > 0 {
		encoded[offsetFlags] |= flagMoves
		encoded = appendMoves(encoded, r.moves)
	}
	return r.chain.Encode(encoded)
}

func appendBinding(dst []byte, value binding, hosts *hostTable) []byte {
	return binary.BigEndian.AppendUint32(value.key.Append(dst), hosts.intern(value.host))
}

func decodeBinding(encoded []byte, hosts *hostTable) (binding, error) {
	key, err := signing.PublicKeyFromBytes(encoded[:signing.PublicKeySize])
	host, found := hosts.getURL(binary.BigEndian.Uint32(encoded[signing.PublicKeySize:]))
	if err != nil || !found {
		return binding{}, errCorruptRecord
	}
	return binding{key, host}, nil
}

// cutSummary returns the summary at the start of encoded, or nil if it is truncated.
func cutSummary(encoded []byte) []byte {
	if len(encoded) < offsetHandle || len(encoded) < offsetHandle+int(encoded[offsetHandleLength]) {
		return nil
	}
	return encoded[:offsetHandle+int(encoded[offsetHandleLength])]
}

func decodeSummary(did ids.DID, encoded []byte, hosts *hostTable) (Identity, error) {
	summary := cutSummary(encoded)
	if summary == nil {
		return Identity{}, errCorruptRecord
	}
	current, err := decodeBinding(summary[offsetKey:], hosts)
	if summary[offsetFlags]&flagInlineHost != 0 {
		current.host = string(encoded[len(summary):])
	}
	return Identity{
		DID:        did,
		Epoch:      cid.FromCBORDigest([32]byte(summary[offsetEpoch:])),
		SigningKey: current.key,
		Host:       current.host,
		Handle:     string(summary[offsetHandle:]),
		Tombstoned: summary[offsetFlags]&flagTombstoned != 0,
		KeyReused:  summary[offsetFlags]&flagKeyReused != 0,
		Rotated:    summary[offsetFlags]&flagRotated != 0,
		Seq:        int64(binary.BigEndian.Uint64(summary[offsetSeq:])),
	}, err
}

func (r *record) decode(encoded []byte, hosts *hostTable) (err error) {
	if r.Identity, err = decodeSummary(r.DID, encoded, hosts); err != nil || encoded[offsetFlags]&flagInlineHost != 0 {
		return err
	}
	hasMoves := encoded[offsetFlags]&flagMoves != 0
	encoded = encoded[len(cutSummary(encoded)):]
	if len(encoded) < 4 {
		return errCorruptRecord
	}
	bindingCount, encoded := int(binary.BigEndian.Uint32(encoded)), encoded[4:]
	if len(encoded)/bindingBytes < bindingCount {
		return errCorruptRecord
	}
	for range bindingCount {
		former, err := decodeBinding(encoded, hosts)
		if err != nil {
			return err
		}
		r.formerBindings, encoded = append(r.formerBindings, former), encoded[bindingBytes:]
	}
	if hasMoves {
		if r.moves, encoded, err = decodeMoves(encoded); err != nil {
			return err
		}
	}
	if r.chain, err = plc.DecodeChain(encoded); err == nil && !hasMoves {
		r.inferEarlierMove()
	}
	return err
}
