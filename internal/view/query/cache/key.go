package cache

import (
	"hash/maphash"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Key is a 128-bit hash that stands for a DID, a URI or an index key. The seeds are random and
// never leave the process, so collisions are negligible and cannot be constructed.
type Key struct {
	low  uint64 // Always odd, so that no key is zero.
	high uint64
}

var lowSeed, highSeed = maphash.MakeSeed(), maphash.MakeSeed()

// HashString returns the key of text.
func HashString(text string) Key {
	return Key{maphash.String(lowSeed, text) | 1, maphash.String(highSeed, text)}
}

// HashDID returns the key of did.
func HashDID(did ids.DID) Key { return HashString(string(did)) }

// hashRecordURI equals HashString of the record's AT URI, without allocating it.
func hashRecordURI(did ids.DID, path string) Key {
	var buffer [128]byte
	uri := append(append(append(append(buffer[:0], "at://"...), did...), '/'), path...)
	return hashBytes(uri)
}

func hashBytes(text []byte) Key {
	return Key{maphash.Bytes(lowSeed, text) | 1, maphash.Bytes(highSeed, text)}
}

// role separates the cells that are derived from one string.
type role uint8

const (
	roleActor role = iota + 1
	roleHandle
	rolePost
	roleRecord
	roleList
	roleSourceList
	roleCount
	roleSourceCount
	roleInbound
	roleOutbound
	roleLookup
	roleSubjectPage
)

// derive returns the key of the cell that has the given role for k in index.
func (k Key) derive(role role, index viewstate.IndexID) Key {
	const evenMultiplier = 0x9e3779b97f4a7c16
	k.low += (uint64(role)<<8 | uint64(index)) * evenMultiplier
	return k
}

// combine returns the key of the ordered pair (k, other).
func (k Key) combine(other Key) Key {
	pair := [2]Key{k, other}
	return Key{maphash.Comparable(lowSeed, pair) | 1, maphash.Comparable(highSeed, pair)}
}

// Ref is a weak reference to a post: the hash of its URI.
type Ref struct{ Key Key }
