package plc

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// LeafSize is the length of a Leaf in bytes.
const LeafSize = 2 + sha256.Size

// Leaf is the record that stands for one entry in the Merkle tree of a directory's log: the slot of its DID, and
// the SHA-256 of its export line. A reader of a few slots can thereby verify that a page omits only other slots.
type Leaf [LeafSize]byte

// NewLeaf returns the leaf of the entry that is exported as line.
func NewLeaf(slot int, line []byte) (leaf Leaf) {
	binary.BigEndian.PutUint16(leaf[:], uint16(slot))
	digest := sha256.Sum256(line)
	copy(leaf[2:], digest[:])
	return leaf
}

// Slot returns the slot of the entry's DID.
func (l Leaf) Slot() int {
	return int(binary.BigEndian.Uint16(l[:]))
}

// Frontier is the part of a Merkle tree that suffices to extend it and to compute its root.
// The zero value is the empty tree. It is immutable.
type Frontier struct {
	Size   int64       `json:"size"`
	Hashes []tlog.Hash `json:"hashes"` // One complete subtree for each bit that is set in Size, largest first.
}

// ReadFrontier returns the frontier of the first size leaves of a stored tree.
func ReadFrontier(size int64, reader tlog.HashReader) (Frontier, error) {
	var indexes []int64
	for level := bits.Len64(uint64(size)) - 1; level >= 0; level-- {
		if size>>level&1 == 1 {
			indexes = append(indexes, tlog.StoredHashIndex(level, size>>level-1))
		}
	}
	hashes, err := reader.ReadHashes(indexes)
	return Frontier{Size: size, Hashes: hashes}, err
}

func (f Frontier) validate(expectedSize int64) error {
	if f.Size != expectedSize || len(f.Hashes) != bits.OnesCount64(uint64(f.Size)) {
		return fmt.Errorf("frontier has size %d and %d hashes, expected that of size %d", f.Size, len(f.Hashes), expectedSize)
	}
	return nil
}

// Extend returns the frontier of the tree with leaves appended.
func (f Frontier) Extend(leaves []Leaf) Frontier {
	hashes := slices.Clone(f.Hashes)
	for index := range leaves {
		hash := tlog.RecordHash(leaves[index][:])
		for size := f.Size + int64(index); size&1 == 1; size >>= 1 {
			hash, hashes = tlog.NodeHash(hashes[len(hashes)-1], hash), hashes[:len(hashes)-1]
		}
		hashes = append(hashes, hash)
	}
	return Frontier{Size: f.Size + int64(len(leaves)), Hashes: hashes}
}

// ComputeTree returns the size and the root hash.
func (f Frontier) ComputeTree() tlog.Tree {
	// TreeHash reads exactly the frontier, in its order.
	root, _ := tlog.TreeHash(f.Size, tlog.HashReaderFunc(func([]int64) ([]tlog.Hash, error) { return f.Hashes, nil }))
	return tlog.Tree{N: f.Size, Hash: root}
}
