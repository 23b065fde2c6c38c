package mst

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"mumble.social/mumble/internal/atproto/cid/sha256lanes"
)

// KeyHeight returns the layer of key: half the number of leading zero bits of its SHA-256 digest. It reads 64 bits,
// so it is at most 32; a higher key would take 2^66 hashes to find.
func KeyHeight(key []byte) int {
	digest := sha256.Sum256(key)
	return getDigestHeight(&digest)
}

func getDigestHeight(digest *[sha256.Size]byte) int {
	return bits.LeadingZeros64(binary.BigEndian.Uint64(digest[:])) / 2
}

// HeightCheck is the type of Tree.HeightCheck.
type HeightCheck uint8

const (
	// CheckHeightsOnLoad fails the call that loads a node with a key of another height.
	CheckHeightsOnLoad HeightCheck = iota
	// CheckHeightsLater leaves that to Tree.CheckHeights, which hashes all keys together. No result counts until it succeeds.
	CheckHeightsLater
	// TrustHeights is for nodes that this package wrote or has checked.
	TrustHeights
)

// placedKey is a key, and the height of the node that it was loaded from.
type placedKey struct {
	key    []byte
	height int
}

func (k placedKey) checkHeight(actualHeight int) error {
	if actualHeight != k.height {
		return fmt.Errorf("%w: key %.80q has height %d, expected %d", ErrMalformed, k.key, actualHeight, k.height)
	}
	return nil
}

func (t *Tree) deferHeights(n *node) {
	for index := range n.entries {
		t.uncheckedKeys = append(t.uncheckedKeys, placedKey{n.entries[index].key, n.height})
	}
}

// CheckHeights checks the keys that were loaded with CheckHeightsLater since Reset. It may follow an error.
func (t *Tree) CheckHeights() error {
	batch := sha256lanes.AcquireBatch()
	defer batch.Release()
	for _, unchecked := range t.uncheckedKeys {
		batch.Add(unchecked.key)
	}
	digests := batch.Sum()
	for index, unchecked := range t.uncheckedKeys {
		if err := unchecked.checkHeight(getDigestHeight(&digests[index])); err != nil {
			return err
		}
	}
	return nil
}
