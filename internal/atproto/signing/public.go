// Package signing provides the ECDSA keys of AT Protocol: K-256 and P-256, with 64-byte low-S signatures over SHA-256
// digests. Keys are immutable values, and every function is safe for concurrent use.
package signing

import (
	"bytes"
	"crypto/elliptic"
	"errors"
	"fmt"
	"strings"

	"github.com/mr-tron/base58"
)

// Curve selects an elliptic curve. Its values are part of the binary forms of keys.
type Curve uint8

// The supported curves.
const (
	K256 Curve = 1
	P256 Curve = 2
)

// String returns "k256", "p256" or "undefined".
func (c Curve) String() string {
	switch c {
	case K256:
		return "k256"
	case P256:
		return "p256"
	default:
		return "undefined"
	}
}

const (
	// PublicKeySize is the length of a public key's binary form.
	PublicKeySize = 65
	// SignatureSize is the length of a signature: r, then s.
	SignatureSize = 64

	didKeyPrefix = "did:key:"
	// maxMultibaseLength bounds the input of the quadratic base58 decoder.
	maxMultibaseLength = 64
)

// publicMulticodecs holds the varint prefix of each curve's compressed public key.
var publicMulticodecs = map[Curve]string{K256: "\xe7\x01", P256: "\x80\x24"}

// PublicKey is a comparable, pointer-free, decompressed public key. The zero value verifies nothing.
type PublicKey struct {
	curve       Curve
	coordinates [64]byte // Big-endian x, then y.
}

// ParseDIDKey parses "did:key:z...".
func ParseDIDKey(text string) (PublicKey, error) {
	multibase, found := strings.CutPrefix(text, didKeyPrefix)
	if !found {
		return PublicKey{}, fmt.Errorf("invalid public key %.80q: expected the prefix %q", text, didKeyPrefix)
	}
	return ParseMultibase(multibase)
}

// ParseMultibase parses the publicKeyMultibase of a Multikey verification method.
func ParseMultibase(text string) (PublicKey, error) {
	curve, compressed := decodeMultibase(text, publicMulticodecs)
	key, err := ParseCompressed(curve, compressed)
	if err != nil {
		return PublicKey{}, fmt.Errorf("invalid public key %.80q: %w", text, err)
	}
	return key, nil
}

// decodeMultibase returns the curve and payload of base58btc text, or curve 0 if it has none of the prefixes.
func decodeMultibase(text string, prefixes map[Curve]string) (Curve, []byte) {
	digits, found := strings.CutPrefix(text, "z")
	if !found || len(digits) > maxMultibaseLength {
		return 0, nil
	}
	data, err := base58.Decode(digits)
	if err != nil {
		return 0, nil
	}
	for curve, prefix := range prefixes {
		if payload, found := bytes.CutPrefix(data, []byte(prefix)); found {
			return curve, payload
		}
	}
	return 0, nil
}

func encodeMultibase(prefix string, payload []byte) string {
	return "z" + base58.Encode(append([]byte(prefix), payload...))
}

// ParseCompressed decompresses a 33-byte SEC 1 point.
func ParseCompressed(curve Curve, compressed []byte) (PublicKey, error) {
	if curve != K256 && curve != P256 || len(compressed) != 33 {
		return PublicKey{}, errors.New("expected a compressed K-256 or P-256 point")
	}
	key := PublicKey{curve: curve}
	if curve == K256 {
		if !decompressK256(&key.coordinates, compressed) {
			return PublicKey{}, errors.New("the point is not on K-256")
		}
		return key, nil
	}
	x, y := elliptic.UnmarshalCompressed(elliptic.P256(), compressed)
	if x == nil {
		return PublicKey{}, errors.New("the point is not on P-256")
	}
	x.FillBytes(key.coordinates[:32])
	y.FillBytes(key.coordinates[32:])
	return key, nil
}

// PublicKeyFromBytes parses the binary form, without decompression. It is meant for stored keys: a point that is not
// on the curve is accepted here, and verifies nothing. PublicKeySize zero bytes give the undefined key.
func PublicKeyFromBytes(data []byte) (PublicKey, error) {
	if len(data) != PublicKeySize || Curve(data[0]) > P256 {
		return PublicKey{}, fmt.Errorf("invalid binary public key of %d bytes: expected a curve byte and 64 coordinate bytes", len(data))
	}
	return PublicKey{curve: Curve(data[0]), coordinates: [64]byte(data[1:])}, nil
}

// Append appends the binary form (PublicKeySize bytes: curve, x, y) to dst.
func (k PublicKey) Append(dst []byte) []byte {
	return append(append(dst, byte(k.curve)), k.coordinates[:]...)
}

// Bytes returns the binary form.
func (k PublicKey) Bytes() []byte { return k.Append(make([]byte, 0, PublicKeySize)) }

// Curve returns the key's curve, or 0 if the key is undefined.
func (k PublicKey) Curve() Curve { return k.curve }

// Defined reports whether k is not the zero value.
func (k PublicKey) Defined() bool { return k.curve != 0 }

// Compressed returns the 33-byte SEC 1 point.
func (k PublicKey) Compressed() []byte {
	return append([]byte{2 | k.coordinates[63]&1}, k.coordinates[:32]...)
}

func (k PublicKey) uncompressed() []byte {
	return append(append(make([]byte, 0, PublicKeySize), 4), k.coordinates[:]...)
}

// Multibase returns the publicKeyMultibase form, or "" if the key is undefined.
func (k PublicKey) Multibase() string {
	if !k.Defined() {
		return ""
	}
	return encodeMultibase(publicMulticodecs[k.curve], k.Compressed())
}

// DIDKey returns the did:key form, or "" if the key is undefined.
func (k PublicKey) DIDKey() string {
	if !k.Defined() {
		return ""
	}
	return didKeyPrefix + k.Multibase()
}

// String returns the did:key form.
func (k PublicKey) String() string { return k.DIDKey() }

// MarshalText implements encoding.TextMarshaler with the did:key form.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.DIDKey()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Empty text gives the undefined key.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*k = PublicKey{}
		return nil
	}
	*k, err = ParseDIDKey(string(text))
	return err
}
