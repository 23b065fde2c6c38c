package relay

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/storage/store"
)

// The seal with the highest time need not supersede the others, if its host has started without this relay. Those
// are kept too, until one supersedes them. See journal/concurrent-seals.md.
const (
	concurrentSealPrefix = "E" // Followed by the result of buildSealKey, a space and the seal's digest.
	// An account's concurrent seals take up to maxConcurrentSealBytes, and each counts as at least minConcurrentSealBytes.
	maxConcurrentSealBytes = 2 << 20
	minConcurrentSealBytes = 16 << 10
)

// addUnsupersededSeal returns those of seals and seal that no other supersedes. It modifies seals.
func addUnsupersededSeal(seals [][]byte, seal []byte) [][]byte {
	if slices.ContainsFunc(seals, func(other []byte) bool { return firehose.SupersedesSeal(other, seal) }) {
		return seals
	}
	seals = append(slices.DeleteFunc(seals, func(other []byte) bool { return firehose.SupersedesSeal(seal, other) }), seal)
	slices.SortFunc(seals, func(a, b []byte) int { return bytes.Compare(b, a) })
	byteCount := 0
	return slices.DeleteFunc(seals, func(seal []byte) bool {
		byteCount += max(len(seal), minConcurrentSealBytes)
		return byteCount > maxConcurrentSealBytes
	})
}

// readConcurrentSeals takes a result of buildSealKey.
func readConcurrentSeals(reader pebble.Reader, key string) (seals [][]byte, err error) {
	err = store.Scan(reader, store.PrefixBounds([]byte(concurrentSealPrefix+key+" ")), func(_, seal []byte) error {
		seals = append(seals, bytes.Clone(seal))
		return nil
	})
	return seals, err
}

// updateConcurrentSeals keeps those of the stored and added seals that no other supersedes, except for highest, which has its own row.
func updateConcurrentSeals(update *pebble.Batch, key string, highest []byte, added [][]byte) error {
	stored, err := readConcurrentSeals(update, key)
	kept := [][]byte{highest}
	for _, seal := range slices.Concat(stored, added) {
		kept = addUnsupersededSeal(kept, seal)
	}
	for _, seal := range slices.Concat(stored, kept) {
		isEqual := func(other []byte) bool { return bytes.Equal(seal, other) }
		isKept := !isEqual(highest) && slices.ContainsFunc(kept, isEqual)
		if isKept == slices.ContainsFunc(stored, isEqual) {
			continue
		}
		digest := sha256.Sum256(seal)
		if rowKey := append([]byte(concurrentSealPrefix+key+" "), digest[:]...); isKept {
			err = errors.Join(err, update.Set(rowKey, seal, nil))
		} else {
			err = errors.Join(err, update.Delete(rowKey, nil))
		}
	}
	return err
}
