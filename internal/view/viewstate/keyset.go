package viewstate

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxKeySetLength bounds a KeySet at 8 MiB.
	MaxKeySetLength = 1 << 20
	indexHashMask   = 1<<16 - 1
)

// KeySet is an immutable set of lists, each named by an index and a key. It holds sorted results of HashList.
type KeySet struct{ Hashes []uint64 }

// HashList is equal on every node, because it takes the name of the index. The lists of one key have adjacent hashes.
func HashList(indexName, key string) uint64 {
	return xxhash.Sum64String(key)&^indexHashMask | xxhash.Sum64String(indexName)&indexHashMask
}

// NewKeySet takes ownership of hashes.
func NewKeySet(hashes []uint64) *KeySet {
	slices.Sort(hashes)
	return &KeySet{slices.Compact(hashes)}
}

// IsEmpty is true for a nil set too.
func (s *KeySet) IsEmpty() bool { return s == nil || len(s.Hashes) == 0 }

// ContainsList reports whether the set has the list of key in one index.
func (s *KeySet) ContainsList(indexName, key string) bool {
	_, found := slices.BinarySearch(s.Hashes, HashList(indexName, key))
	return found
}

// ContainsKey reports whether the set has the list of key in any index.
func (s *KeySet) ContainsKey(key string) bool {
	keyHash := xxhash.Sum64String(key) &^ indexHashMask
	position, _ := slices.BinarySearch(s.Hashes, keyHash)
	return position < len(s.Hashes) && s.Hashes[position]&^indexHashMask == keyHash
}
