package plc

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// RecoveryWindow is how long a rotation key of higher priority can nullify an operation.
const RecoveryWindow = 72 * time.Hour

// Link is what validation remembers of an accepted operation.
type Link struct {
	CID         cid.CID
	CreatedAtMs int64
	// SignerIndex is the position of the signing key among the previous link's RotationKeys.
	SignerIndex  int
	RotationKeys []string // Empty after a tombstone, so that nothing can follow it.
}

// Chain holds the operations of one identity that a new operation can still
// name as prev, oldest first: the head, and each predecessor of an operation
// that is within RecoveryWindow of the head. It contains no nullified
// operation, and is empty before the genesis operation.
type Chain []Link

// Head returns the CID of the operation in force, which is undefined for an empty chain.
func (c Chain) Head() cid.CID {
	if len(c) == 0 {
		return cid.CID{}
	}
	return c[len(c)-1].CID
}

// FindAuthorizedKeys returns the rotation keys that may sign operation, highest priority first.
func (c Chain) FindAuthorizedKeys(did ids.DID, operation *Operation) ([]string, error) {
	if !operation.Prev.Defined() {
		if operation.DID() != did {
			return nil, newInvalidError("this genesis operation creates %s, not %s", operation.DID(), did)
		}
		if len(c) > 0 {
			return nil, newInvalidError("%s already exists, and its latest operation is %s", did, c.Head())
		}
		return operation.Data.RotationKeys, nil
	}
	index := c.findLink(operation.Prev)
	if index < 0 {
		return nil, newInvalidError("prev %s is neither the latest operation of %s nor a recovery point of the last 72 hours", operation.Prev, did)
	}
	keys := c[index].RotationKeys
	if len(keys) == 0 {
		return nil, newInvalidError("prev %s is a tombstone or has no rotation keys", operation.Prev)
	}
	if index+1 < len(c) {
		keys = keys[:c[index+1].SignerIndex]
	}
	if len(keys) == 0 {
		return nil, newInvalidError("prev %s is not the latest operation, and no rotation key outranks the one that signed its successor %s", operation.Prev, c[index+1].CID)
	}
	return keys, nil
}

// Append returns the chain after operation, and the operations that it
// nullifies. signer is the rotation key whose signature the caller has
// verified (see FindSigners), or "" if no key verified.
func (c Chain) Append(did ids.DID, operation *Operation, signer string, createdAt time.Time) (next Chain, nullified []Link, err error) {
	keys, err := c.FindAuthorizedKeys(did, operation)
	if err != nil {
		return nil, nil, err
	}
	link := Link{
		CID:          operation.CID,
		CreatedAtMs:  createdAt.UnixMilli(),
		SignerIndex:  slices.Index(keys, signer),
		RotationKeys: operation.Data.RotationKeys,
	}
	if signer == "" || link.SignerIndex < 0 {
		return nil, nil, newInvalidError("the signature is not from one of the authorized rotation keys %v", keys)
	}
	keptCount := c.findLink(operation.Prev) + 1
	nullified = c[keptCount:]
	if len(nullified) > 0 {
		if headTime := c[len(c)-1].CreatedAtMs; link.CreatedAtMs <= headTime {
			return nil, nil, newInvalidError("recovery at %d ms is not later than the latest operation at %d ms", link.CreatedAtMs, headTime)
		}
		if !isRecoverable(nullified[0], link.CreatedAtMs) {
			return nil, nil, newInvalidError("operation %s is more than 72 hours old and cannot be nullified", nullified[0].CID)
		}
	}
	next = append(slices.Clone(c[:keptCount]), link)
	for len(next) > 1 && !isRecoverable(next[1], link.CreatedAtMs) {
		next = next[1:]
	}
	return next, nullified, nil
}

func isRecoverable(link Link, nowMs int64) bool {
	return nowMs-link.CreatedAtMs <= RecoveryWindow.Milliseconds()
}

func (c Chain) findLink(id cid.CID) int {
	return slices.IndexFunc(c, func(link Link) bool { return link.CID == id })
}

// Encode appends the chain's storage form to dst.
func (c Chain) Encode(dst []byte) []byte {
	for _, link := range c {
		dst = link.CID.Append(dst)
		dst = binary.BigEndian.AppendUint64(dst, uint64(link.CreatedAtMs))
		dst = binary.BigEndian.AppendUint16(dst, uint16(link.SignerIndex))
		dst = binary.BigEndian.AppendUint16(dst, uint16(len(link.RotationKeys)))
		for _, key := range link.RotationKeys {
			dst = append(binary.BigEndian.AppendUint16(dst, uint16(len(key))), key...)
		}
	}
	return dst
}

var errTruncatedChain = errors.New("stored did:plc chain is truncated")

// DecodeChain is the inverse of Chain.Encode. The result does not alias encoded.
func DecodeChain(encoded []byte) (Chain, error) {
	const headerBytes = cid.Size + 8 + 2 + 2
	var chain Chain
	for len(encoded) > 0 {
		if len(encoded) < headerBytes {
			return nil, errTruncatedChain
		}
		id, err := cid.FromBytes(encoded[:cid.Size])
		if err != nil {
			return nil, err
		}
		link := Link{
			CID:         id,
			CreatedAtMs: int64(binary.BigEndian.Uint64(encoded[cid.Size:])),
			SignerIndex: int(binary.BigEndian.Uint16(encoded[cid.Size+8:])),
		}
		keyCount := binary.BigEndian.Uint16(encoded[cid.Size+10:])
		encoded = encoded[headerBytes:]
		for range keyCount {
			if len(encoded) < 2 || len(encoded) < 2+int(binary.BigEndian.Uint16(encoded)) {
				return nil, errTruncatedChain
			}
			end := 2 + int(binary.BigEndian.Uint16(encoded))
			link.RotationKeys = append(link.RotationKeys, string(encoded[2:end]))
			encoded = encoded[end:]
		}
		chain = append(chain, link)
	}
	return chain, nil
}
