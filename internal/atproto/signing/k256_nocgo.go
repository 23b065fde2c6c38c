//go:build !cgo

package signing

import "gitlab.com/yawning/secp256k1-voi/secec"

var k256Options = &secec.ECDSAOptions{Encoding: secec.EncodingCompact, RejectMalleable: true}

func signK256(scalar, digest []byte) ([]byte, error) {
	key, err := secec.NewPrivateKey(scalar)
	if err != nil {
		return nil, err
	}
	return key.Sign(secec.RFC6979SHA256(), digest, k256Options)
}

func verifyK256(point, digest, signature []byte) bool {
	key, err := secec.NewPublicKey(point)
	return err == nil && key.Verify(digest, signature, k256Options)
}

func decompressK256(coordinates *[64]byte, compressed []byte) bool {
	key, err := secec.NewPublicKey(compressed)
	if err == nil {
		copy(coordinates[:], key.Bytes()[1:])
	}
	return err == nil
}
