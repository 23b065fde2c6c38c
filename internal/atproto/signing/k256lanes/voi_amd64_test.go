//go:build !cgo

package k256lanes

import "gitlab.com/yawning/secp256k1-voi/secec"

func verifyWithLibrary(item *Item) bool {
	key, err := secec.NewPublicKey(append([]byte{4}, item.PublicKey[:]...))
	return err == nil && key.Verify(item.Digest[:], item.Signature[:], &secec.ECDSAOptions{Encoding: secec.EncodingCompact, RejectMalleable: true})
}
