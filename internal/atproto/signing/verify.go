package signing

import (
	"errors"

	"mumble.social/mumble/internal/atproto/signing/k256lanes"
)

// laneBufferSize bounds the stack space of VerifyBatch.
const laneBufferSize = 8 * k256lanes.LaneCount

// ErrInvalidSignature reports a signature that is malformed, has a high S, or was not made by the key over the digest.
var ErrInvalidSignature = errors.New("invalid signature")

// Verify checks one signature of a SHA-256 digest. Hot paths use VerifyBatch.
func (k PublicKey) Verify(digest [32]byte, signature []byte) error {
	if len(signature) == SignatureSize {
		if k.curve == K256 && verifyK256(k.uncompressed(), digest[:], signature) ||
			k.curve == P256 && verifyP256(k.uncompressed(), digest[:], signature) {
			return nil
		}
	}
	return ErrInvalidSignature
}

// BatchItem is one signature for VerifyBatch to check.
type BatchItem struct {
	Key       PublicKey
	Digest    [32]byte
	Signature []byte
	Valid     bool // The result.
}

// VerifyBatch sets Valid of each item, independently of the others, to whether Verify accepts it.
// It runs on the calling goroutine. With AVX-512 IFMA, eight K-256 signatures cost about as much as one, and with
// AVX2 as much as four.
func VerifyBatch(items []BatchItem) {
	if len(items) < k256lanes.MinGroupSize() || !k256lanes.Supported() {
		for index := range items {
			items[index].verifyWithLibrary()
		}
		return
	}
	pending := make([]*BatchItem, 0, laneBufferSize)
	for index := range items {
		if item := &items[index]; item.Key.curve == K256 && len(item.Signature) == SignatureSize {
			pending = append(pending, item)
		} else {
			item.verifyWithLibrary()
		}
		if len(pending) == laneBufferSize || index == len(items)-1 {
			verifyWithLanes(pending)
			pending = pending[:0]
		}
	}
}

func (i *BatchItem) verifyWithLibrary() { i.Valid = i.Key.Verify(i.Digest, i.Signature) == nil }

// verifyWithLanes verifies at most laneBufferSize K-256 items whose signatures have SignatureSize bytes.
func verifyWithLanes(items []*BatchItem) {
	lanes := make([]k256lanes.Item, 0, laneBufferSize)
	for _, item := range items {
		lanes = append(lanes, k256lanes.Item{PublicKey: item.Key.coordinates, Digest: item.Digest, Signature: [SignatureSize]byte(item.Signature)})
	}
	if remainder := len(lanes) % k256lanes.LaneCount; remainder < k256lanes.MinGroupSize() {
		k256lanes.Verify(lanes[:len(lanes)-remainder]) // The others stay Undecided.
	} else {
		k256lanes.Verify(lanes)
	}
	for index, item := range items {
		if item.Valid = lanes[index].Result == k256lanes.Valid; lanes[index].Result == k256lanes.Undecided {
			item.verifyWithLibrary()
		}
	}
}
