//go:build cgo

package k256lanes

import libsecp256k1 "github.com/ethereum/go-ethereum/crypto/secp256k1"

func verifyWithLibrary(item *Item) bool {
	return libsecp256k1.VerifySignature(append([]byte{4}, item.PublicKey[:]...), item.Digest[:], item.Signature[:])
}
