//go:build cgo

package signing

import libsecp256k1 "github.com/ethereum/go-ethereum/crypto/secp256k1"

// verifyK256 relies on libsecp256k1 to reject a high S and a point that is not on the curve.
func verifyK256(point, digest, signature []byte) bool {
	return libsecp256k1.VerifySignature(point, digest, signature)
}

// decompressK256 reports whether compressed is a point, and if so stores its big-endian x and y.
func decompressK256(coordinates *[64]byte, compressed []byte) bool {
	x, y := libsecp256k1.DecompressPubkey(compressed)
	if x == nil {
		return false
	}
	x.FillBytes(coordinates[:32])
	y.FillBytes(coordinates[32:])
	return true
}
