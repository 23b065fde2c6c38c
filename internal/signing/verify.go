package signing

import "errors"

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
// It runs on the calling goroutine.
func VerifyBatch(items []BatchItem) {
	for index := range items {
		item := &items[index]
		item.Valid = item.Key.Verify(item.Digest, item.Signature) == nil
	}
}
