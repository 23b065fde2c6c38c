//go:build cgo

package signing

import (
	"bytes"
	"math/rand/v2"
	"testing"

	libsecp256k1 "github.com/ethereum/go-ethereum/crypto/secp256k1"
)

func TestK256SignatureEqualsThatOfTheLibraryAlone(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	digests := [][]byte{make([]byte, 32), bytes.Repeat([]byte{0xff}, 32), libsecp256k1.S256().N.Bytes()} // The last two are reduced.
	for len(digests) < 500 {
		digest := make([]byte, 32)
		_, _ = random.Read(digest)
		digests = append(digests, digest)
	}
	for _, digest := range digests {
		key := DerivePrivateKey(K256, digest)
		expected, err := libsecp256k1.Sign(digest, key.scalar[:])
		if err != nil {
			t.Fatal(err)
		}
		if signature, err := key.Sign([32]byte(digest)); err != nil || !bytes.Equal(signature, expected[:SignatureSize]) {
			t.Fatalf("Sign(%x) = %x, error %v, expected %x", digest, signature, err, expected[:SignatureSize])
		}
	}
}

func BenchmarkK256Nonce(b *testing.B) {
	key, digest := DerivePrivateKey(K256, nil), make([]byte, 32)
	for name, sign := range map[string]func(scalar, digest []byte) ([]byte, error){
		"own":     signK256,
		"library": func(scalar, digest []byte) ([]byte, error) { return libsecp256k1.Sign(digest, scalar) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = sign(key.scalar[:], digest)
			}
		})
	}
}
