package repostore

import (
	"encoding/binary"
	"fmt"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// The position in an entry's key is the complement of these bytes, so that keys ascend in list order:
//
//	sort time (7) | DID prefix (4) | [alias marker, full DID] | collection code | relative record key
//
// The first account stored with a DID prefix owns it, and needs no full DID. Any other account
// with that prefix spells its DID after a marker that says on which side of the owner it sorts.
// Collection codes lie strictly between the two markers, so the order is that of the DIDs.
type aliasKind byte

const (
	aliasBelowOwner aliasKind = 0x00
	aliasOwner      aliasKind = 0x01
	aliasAboveOwner aliasKind = 0xff
)

const (
	sortTimeBytes  = 7
	didPrefixBytes = 4
)

// findAlias returns how entries spell did. hasOwner is false if no stored account has its prefix.
func findAlias(reader store.Getter, did ids.DID) (alias aliasKind, hasOwner bool, err error) {
	prefix := compact.GetDIDPrefix(did)
	if !did.IsPLC() {
		if prefix == 0 {
			return aliasBelowOwner, true, nil
		}
		return aliasAboveOwner, true, nil
	}
	owner, hasOwner, err := loadPrefixOwner(reader, prefix)
	switch {
	case !hasOwner || did == owner:
		return aliasOwner, hasOwner, err
	case did < owner:
		return aliasBelowOwner, true, err
	}
	return aliasAboveOwner, true, err
}

func loadPrefixOwner(reader store.Getter, prefix uint32) (owner ids.DID, found bool, err error) {
	return loadDID(reader, newPrefixOwnerKey(prefix))
}

func loadDID(reader store.Getter, key []byte) (did ids.DID, found bool, err error) {
	found, err = store.View(reader, key, func(value []byte) (err error) {
		did, _, err = compact.DecodeDID(value)
		return err
	})
	return did, found, err
}

// appendPosition appends the part of an entry's key that follows the list's key. The position may
// be a cursor whose collection the index does not have.
func (index *indexSchema) appendPosition(dst []byte, position viewstate.Position, alias aliasKind) []byte {
	start := len(dst)
	dst = appendSortTime(dst, position.SortTime)
	dst = binary.BigEndian.AppendUint32(dst, compact.GetDIDPrefix(position.Source))
	if alias != aliasOwner {
		dst = compact.AppendDID(append(dst, byte(alias)), position.Source)
	}
	code, isIndexed := index.findCollectionCode(position.Path)
	dst = append(dst, code)
	if isIndexed {
		_, recordKey, _ := strings.Cut(position.Path, "/")
		dst = compact.AppendRelativeRecordKey(dst, recordKey, position.SortTime)
	}
	complementBytes(dst[start:])
	return dst
}

func appendSortTime(dst []byte, sortTime int64) []byte {
	return binary.BigEndian.AppendUint64(dst, uint64(sortTime)<<8)[:len(dst)+sortTimeBytes]
}

func complementBytes(data []byte) {
	for offset := range data {
		data[offset] = ^data[offset]
	}
}

// positionDecoder reverses appendPosition for the entries of one list.
type positionDecoder struct {
	reader store.Getter
	index  *indexSchema
	owners *ownerCache
	// source, if set, is that of every entry, and replaces owners.
	source ids.DID
	buffer []byte
}

func (d *positionDecoder) decode(suffix []byte) (position viewstate.Position, err error) {
	if len(suffix) <= sortTimeBytes+didPrefixBytes {
		return position, fmt.Errorf("entry position %x is truncated", suffix)
	}
	d.buffer = append(d.buffer[:0], suffix...)
	complementBytes(d.buffer)
	position.SortTime = int64(binary.BigEndian.Uint64(d.buffer) >> 8)
	rest := d.buffer[sortTimeBytes+didPrefixBytes:]
	if marker := aliasKind(rest[0]); marker == aliasBelowOwner || marker == aliasAboveOwner {
		position.Source, rest, err = compact.DecodeDID(rest[1:])
	} else if position.Source = d.source; d.source == "" {
		position.Source, err = d.owners.findOwner(d.reader, binary.BigEndian.Uint32(d.buffer[sortTimeBytes:]))
	}
	if err != nil {
		return position, err
	}
	collection, err := d.index.decodeCollection(rest)
	if err != nil {
		return position, err
	}
	position.Path, err = compact.DecodeRelativeRecordKey(collection, rest[1:], position.SortTime)
	return position, err
}

// appendLocator appends a short form of the path of a record that the index has. Locators sort
// like their paths.
func (index *indexSchema) appendLocator(dst []byte, path string) []byte {
	code, _ := index.findCollectionCode(path)
	_, recordKey, _ := strings.Cut(path, "/")
	return compact.AppendRecordKey(append(dst, code), recordKey)
}

func (index *indexSchema) decodeLocator(locator []byte) (path string, err error) {
	collection, err := index.decodeCollection(locator)
	if err != nil {
		return "", err
	}
	return compact.DecodeRecordKey(collection, locator[1:])
}
