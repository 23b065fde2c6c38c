package signing

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/asn1"
	"math/big"
)

var (
	p256Order     = elliptic.P256().Params().N
	p256HalfOrder = new(big.Int).Rsh(p256Order, 1)
)

func parseP256PrivateKey(scalar []byte) (*ecdsa.PrivateKey, error) {
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

func signP256(scalar, digest []byte) ([]byte, error) {
	key, err := parseP256PrivateKey(scalar)
	if err != nil {
		return nil, err
	}
	encoded, err := key.Sign(nil, digest, crypto.SHA256) // A nil random source selects RFC 6979.
	if err != nil {
		return nil, err
	}
	var parts struct{ R, S *big.Int }
	if _, err := asn1.Unmarshal(encoded, &parts); err != nil {
		return nil, err
	}
	if parts.S.Cmp(p256HalfOrder) > 0 {
		parts.S.Sub(p256Order, parts.S)
	}
	signature := make([]byte, SignatureSize)
	parts.R.FillBytes(signature[:32])
	parts.S.FillBytes(signature[32:])
	return signature, nil
}

func verifyP256(point, digest, signature []byte) bool {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point)
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	return err == nil && s.Cmp(p256HalfOrder) <= 0 && ecdsa.Verify(key, digest, r, s)
}
