package signing

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/mr-tron/base58"
	"gitlab.com/yawning/secp256k1-voi"
	"gitlab.com/yawning/secp256k1-voi/secec"

	"mumble.social/mumble/internal/atproto/vectortest"
)

func TestSignatureVectors(t *testing.T) {
	type signatureVector struct {
		Comment, MessageBase64, PublicKeyDID, SignatureBase64 string
		ValidSignature                                        bool
	}
	for _, vector := range vectortest.ReadJSON[signatureVector](t, "crypto/signature-fixtures.json") {
		key, err := ParseDIDKey(vector.PublicKeyDID)
		if err != nil {
			t.Fatal(err)
		}
		message, _ := base64.RawStdEncoding.DecodeString(vector.MessageBase64)
		signature, _ := base64.RawStdEncoding.DecodeString(vector.SignatureBase64)
		if err := key.Verify(sha256.Sum256(message), signature); (err == nil) != vector.ValidSignature {
			t.Errorf("%s: error = %v", vector.Comment, err)
		}
	}
}

func TestDIDKeyVectors(t *testing.T) {
	type keyVector struct{ PrivateKeyBytesHex, PrivateKeyBytesBase58, PublicDIDKey string }
	for curve, name := range map[Curve]string{K256: "crypto/w3c_didkey_K256.json", P256: "crypto/w3c_didkey_P256.json"} {
		for _, vector := range vectortest.ReadJSON[keyVector](t, name) {
			scalar, _ := hex.DecodeString(vector.PrivateKeyBytesHex)
			if curve == P256 {
				scalar, _ = base58.Decode(vector.PrivateKeyBytesBase58)
			}
			key, err := NewPrivateKey(curve, scalar)
			parsed, parseErr := ParseDIDKey(vector.PublicDIDKey)
			if err != nil || parseErr != nil || key.Public() != parsed || parsed.DIDKey() != vector.PublicDIDKey {
				t.Errorf("public key = %s, expected %s (errors %v, %v)", key.Public(), vector.PublicDIDKey, err, parseErr)
			}
		}
	}
}

func TestSignaturesInteroperateWithIndigo(t *testing.T) {
	for index := range 64 {
		message := fmt.Append(nil, index)
		key := DerivePrivateKey(K256+Curve(index%2), message)
		indigoKey, err := atcrypto.ParsePrivateMultibase(key.Multibase())
		if err != nil {
			t.Fatal(err)
		}
		indigoPublic, _ := indigoKey.PublicKey()
		ours, _ := key.Sign(sha256.Sum256(message))
		if err := indigoPublic.HashAndVerify(message, ours); err != nil {
			t.Errorf("indigo rejects signature %d: %v", index, err)
		}
		theirs, _ := indigoKey.HashAndSign(message)
		if err := key.Public().Verify(sha256.Sum256(message), theirs); err != nil {
			t.Errorf("indigo's signature %d: %v", index, err)
		}
	}
}

func TestKeyEncodings(t *testing.T) {
	for _, key := range []PrivateKey{GenerateK256(), GenerateP256()} {
		fromBytes, _ := ParsePrivateKey(key.Bytes())
		fromText, _ := ParsePrivateMultibase(key.Multibase())
		public, _ := PublicKeyFromBytes(key.Public().Bytes())
		if fromBytes != key || fromText != key || public != key.Public() {
			t.Errorf("%v does not round-trip", key)
		}
		if printed := fmt.Sprintf("%x|%#v", key, key); strings.Count(printed, "private key]") != 2 {
			t.Errorf("the key prints as %s", printed)
		}
		for _, scalar := range [][]byte{nil, make([]byte, 32), bytes.Repeat([]byte{0xff}, 32)} {
			if _, err := NewPrivateKey(key.Curve(), scalar); err == nil {
				t.Errorf("NewPrivateKey(%s, %x) succeeded", key.Curve(), scalar)
			}
		}
	}
}

func generateItem(curve Curve, index int) BatchItem {
	key := DerivePrivateKey(curve, fmt.Append(nil, index))
	item := BatchItem{Key: key.Public(), Digest: sha256.Sum256(key.Public().Bytes())}
	item.Signature, _ = key.Sign(item.Digest)
	return item
}

func TestVerifyBatchJudgesItemsIndependently(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 2, 3, 7, 8, 9, 16, 17, 100, 700} {
		items, expected := make([]BatchItem, size), make([]bool, size)
		for index := range items {
			item := generateItem([]Curve{K256, K256, K256, P256}[random.IntN(4)], index)
			switch random.IntN(12) {
			case 0:
				item.Digest[random.IntN(32)] ^= 1
			case 1:
				item.Signature[random.IntN(SignatureSize)] ^= 1
			case 2:
				item.Signature = item.Signature[:random.IntN(SignatureSize)]
			case 3:
				item.Key.coordinates[random.IntN(64)] ^= 1
			case 4:
				item.Key = PublicKey{}
			default:
				expected[index] = true
			}
			item.Valid = !expected[index]
			items[index] = item
		}
		VerifyBatch(items)
		for index, item := range items {
			if item.Valid != expected[index] {
				t.Errorf("item %d of %d: Valid = %t, expected %t", index, size, item.Valid, expected[index])
			}
		}
	}
}

// With r = 1, s = 1 and a recovered key, the signature is valid, but k256lanes leaves so small an r undecided.
func TestVerifyBatchPassesUndecidedItemsToLibrary(t *testing.T) {
	digest, one := sha256.Sum256(nil), secp256k1.NewScalarFromUint64(1)
	recovered, err := secec.RecoverPublicKey(digest[:], one, one, 0)
	if err != nil {
		t.Fatal(err)
	}
	key := PublicKey{curve: K256, coordinates: [64]byte(recovered.Bytes()[1:])}
	signature := secec.BuildCompactSignature(one, one)
	items := []BatchItem{{Key: key, Digest: digest, Signature: signature}, {Key: key, Signature: signature}}
	if VerifyBatch(items); !items[0].Valid || items[1].Valid {
		t.Errorf("Valid = %t, %t; expected true, false", items[0].Valid, items[1].Valid)
	}
}

func FuzzParseDIDKey(f *testing.F) {
	f.Add(generateItem(K256, 0).Key.DIDKey())
	f.Add(generateItem(P256, 0).Key.DIDKey())
	f.Fuzz(func(t *testing.T, text string) {
		if key, err := ParseDIDKey(text); err == nil && key.DIDKey() != text {
			t.Errorf("ParseDIDKey(%q) = %s", text, key)
		}
	})
}

func BenchmarkSign(b *testing.B) {
	for _, key := range []PrivateKey{GenerateK256(), GenerateP256()} {
		b.Run(key.Curve().String(), func(b *testing.B) {
			for b.Loop() {
				if _, err := key.Sign([32]byte{1}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkVerifyBatch(b *testing.B) {
	items := make([]BatchItem, 4096)
	for index := range items {
		items[index] = generateItem(K256, index)
	}
	for _, size := range []int{1, 2, 4, 8, 16, 64, 256} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for start := 0; b.Loop(); start = (start + size) % len(items) {
				VerifyBatch(items[start : start+size])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/signature")
		})
	}
}

func TestBatcherGivesEachCallerItsOwnResult(t *testing.T) {
	var batcher Batcher
	for _, callerCount := range []int{1, 7, 8, 9, 200} {
		var callers sync.WaitGroup
		started := make(chan struct{})
		for index := range callerCount {
			item, isValid := generateItem([]Curve{K256, K256, K256, K256, P256}[index%5], index), index%3 != 1
			if !isValid {
				item.Digest[0] ^= 1
			}
			callers.Go(func() {
				<-started
				if err := batcher.Verify(item.Key, item.Digest, item.Signature); (err == nil) != isValid {
					t.Errorf("caller %d of %d: error = %v, expected a valid signature: %t", index, callerCount, err, isValid)
				}
			})
		}
		close(started)
		callers.Wait()
	}
}
