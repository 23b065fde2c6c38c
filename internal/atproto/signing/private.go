package signing

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/big"

	"gitlab.com/yawning/secp256k1-voi"
)

// PrivateKeySize is the length of a private key's binary form.
const PrivateKeySize = 33

var privateMulticodecs = map[Curve]string{K256: "\x81\x26", P256: "\x86\x26"}

var errUndefinedKey = errors.New("the private key is undefined")

// PrivateKey is a pointer-free private key. Formatting it does not reveal the scalar. The zero value is undefined.
type PrivateKey struct {
	curve  Curve
	scalar [32]byte // Big-endian, in [1, order).
}

// GenerateK256 returns a random K-256 key.
func GenerateK256() PrivateKey { return DerivePrivateKey(K256, generateSeed()) }

// GenerateP256 returns a random P-256 key.
func GenerateP256() PrivateKey { return DerivePrivateKey(P256, generateSeed()) }

func generateSeed() []byte {
	seed := make([]byte, 64)
	rand.Read(seed) // Never fails.
	return seed
}

// DerivePrivateKey returns the key determined by seed, which is only as secret as seed. It panics on an unknown curve.
func DerivePrivateKey(curve Curve, seed []byte) PrivateKey {
	if curve != K256 && curve != P256 {
		panic(fmt.Sprintf("signing: unknown curve %d", curve))
	}
	for scalar := sha256.Sum256(seed); ; scalar = sha256.Sum256(scalar[:]) {
		if key, err := NewPrivateKey(curve, scalar[:]); err == nil {
			return key
		}
	}
}

// NewPrivateKey returns the key with the 32-byte big-endian scalar.
func NewPrivateKey(curve Curve, scalar []byte) (PrivateKey, error) {
	valid := false
	switch {
	case len(scalar) != 32:
	case curve == K256:
		var parsed secp256k1.Scalar
		_, err := parsed.SetCanonicalBytes((*[32]byte)(scalar))
		valid = err == nil && parsed.IsZero() == 0
	case curve == P256:
		value := new(big.Int).SetBytes(scalar) // Parsing the key would also compute its public point.
		valid = value.Sign() > 0 && value.Cmp(p256Order) < 0
	}
	if !valid {
		return PrivateKey{}, errors.New("invalid private key: expected a 32-byte K-256 or P-256 scalar between 1 and the curve order")
	}
	return PrivateKey{curve: curve, scalar: [32]byte(scalar)}, nil
}

// ParsePrivateKey parses the binary form that Bytes returns.
func ParsePrivateKey(data []byte) (PrivateKey, error) {
	if len(data) != PrivateKeySize {
		return PrivateKey{}, fmt.Errorf("invalid private key: length is %d bytes, expected %d", len(data), PrivateKeySize)
	}
	return NewPrivateKey(Curve(data[0]), data[1:])
}

// ParsePrivateMultibase parses the text form that Multibase returns.
func ParsePrivateMultibase(text string) (PrivateKey, error) {
	return NewPrivateKey(decodeMultibase(text, privateMulticodecs))
}

// Bytes returns the secret binary form: the curve, then the scalar.
func (k PrivateKey) Bytes() []byte { return append([]byte{byte(k.curve)}, k.scalar[:]...) }

// Multibase returns the secret text form that other AT Protocol tools use.
func (k PrivateKey) Multibase() string {
	return encodeMultibase(privateMulticodecs[k.curve], k.scalar[:])
}

// Curve returns the key's curve, or 0 if the key is undefined.
func (k PrivateKey) Curve() Curve { return k.curve }

// Defined reports whether k is not the zero value.
func (k PrivateKey) Defined() bool { return k.curve != 0 }

// Format implements fmt.Formatter, so that no verb prints the scalar.
func (k PrivateKey) Format(state fmt.State, _ rune) { fmt.Fprintf(state, "[%s private key]", k.curve) }

// Public derives the public key. It costs about as much as a signature, so callers on hot paths keep the result.
func (k PrivateKey) Public() PublicKey {
	key := PublicKey{curve: k.curve}
	switch k.curve {
	case K256:
		scalar, _ := secp256k1.NewScalarFromBytes(&k.scalar)
		copy(key.coordinates[:], secp256k1.NewIdentityPoint().ScalarBaseMult(scalar).UncompressedBytes()[1:])
	case P256:
		private, _ := parseP256PrivateKey(k.scalar[:]) // NewPrivateKey has validated the scalar.
		point, _ := private.PublicKey.Bytes()
		copy(key.coordinates[:], point[1:])
	}
	return key
}

// Sign returns the deterministic (RFC 6979) low-S signature of a SHA-256 digest.
func (k PrivateKey) Sign(digest [32]byte) ([]byte, error) {
	switch k.curve {
	case K256:
		return signK256(k.scalar[:], digest[:])
	case P256:
		return signP256(k.scalar[:], digest[:])
	default:
		return nil, errUndefinedKey
	}
}
