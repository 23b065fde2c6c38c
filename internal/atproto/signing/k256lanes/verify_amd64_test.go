package k256lanes

import (
	"crypto/sha256"
	"encoding/asn1"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

var (
	signatureCount = flag.Int("signatures", 20_000, "number of generated signatures to compare with the library")
	generatorSeed  = flag.Uint64("seed", 1, "seed of the generated signatures")
)

func convertScalar(value *big.Int) *secp256k1.Scalar {
	scalar, _ := secp256k1.NewScalarFromBytes((*[32]byte)(new(big.Int).Mod(value, order).FillBytes(make([]byte, 32))))
	return scalar
}

func generateScalar(random *rand.ChaCha8) *big.Int {
	var encoded [32]byte
	random.Read(encoded[:])
	value := new(big.Int).SetBytes(encoded[:])
	return value.Mod(value, order)
}

func multiplyGenerator(factor *big.Int) *secp256k1.Point {
	return secp256k1.NewIdentityPoint().ScalarBaseMult(convertScalar(factor))
}

func encodePoint(point *secp256k1.Point) [64]byte { return [64]byte(point.UncompressedBytes()[1:]) }

// newItem returns an item with the low one of s and n - s.
func newItem(key [64]byte, digest, r, s *big.Int) Item {
	item := Item{PublicKey: key}
	if s = new(big.Int).Mod(s, order); s.Cmp(new(big.Int).Rsh(order, 1)) > 0 {
		s.Sub(order, s)
	}
	digest.FillBytes(item.Digest[:])
	r.FillBytes(item.Signature[:32])
	s.FillBytes(item.Signature[32:])
	return item
}

// craftItem returns the signature whose verification computes u1*G + u2*key, or the negation. It is valid unless that
// sum is the identity.
func craftItem(key *secp256k1.Point, u1, u2 *big.Int) Item {
	r := new(big.Int).Lsh(big.NewInt(1), 200)
	if sum := secp256k1.NewIdentityPoint().DoubleScalarMultBasepointVartime(convertScalar(u1), convertScalar(u2), key); sum.IsIdentity() == 0 {
		r.SetBytes(sum.UncompressedBytes()[1:33]).Mod(r, order)
	}
	s := new(big.Int).Mul(r, new(big.Int).ModInverse(u2, order))
	digest := new(big.Int).Mul(u1, s)
	return newItem(encodePoint(key), digest.Mod(digest, order), r, s)
}

// compareWithLibrary verifies items in one call, and returns how many had each Result.
func compareWithLibrary(t *testing.T, items []Item) (counts [3]int) {
	t.Helper()
	Verify(items)
	for index := range items {
		item := &items[index]
		counts[item.Result]++
		if item.Result != Undecided && (item.Result == Valid) != verifyWithLibrary(item) {
			t.Errorf("the library disagrees with item %d of %d: %x", index, len(items), *item)
		}
	}
	return counts
}

func TestWycheproofVectors(t *testing.T) {
	requireSupport(t)
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "gitlab.com/yawning/secp256k1-voi").Output()
	if err != nil {
		t.Fatal(err)
	}
	document, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(moduleDirectory)), "secec/testdata/wycheproof/ecdsa_secp256k1_sha256_test.json"))
	if err != nil {
		t.Fatal(err)
	}
	var vectors struct {
		TestGroups []struct {
			PublicKey struct{ Uncompressed string }
			Tests     []struct{ Comment, Msg, Sig, Result string }
		}
	}
	if err := json.Unmarshal(document, &vectors); err != nil {
		t.Fatal(err)
	}
	var items []Item
	for _, group := range vectors.TestGroups {
		key, _ := hex.DecodeString(group.PublicKey.Uncompressed)
		for _, test := range group.Tests {
			message, _ := hex.DecodeString(test.Msg)
			signature, _ := hex.DecodeString(test.Sig)
			var parts struct{ R, S *big.Int }
			if _, err := asn1.Unmarshal(signature, &parts); err != nil || max(parts.R.BitLen(), parts.S.BitLen()) > 256 {
				continue // Tests of DER have no 64-byte form.
			}
			digest := sha256.Sum256(message)
			lowS := []Item{newItem([64]byte(key[1:]), new(big.Int).SetBytes(digest[:]), parts.R, parts.S)}
			if Verify(lowS); test.Result == "valid" && lowS[0].Result == Invalid {
				t.Errorf("valid vector %q is rejected", test.Comment)
			}
			original := lowS[0]
			parts.S.FillBytes(original.Signature[32:])
			items = append(items, lowS[0], original)
		}
	}
	counts := compareWithLibrary(t, items)
	if t.Logf("undecided, valid and invalid: %v", counts); counts[Valid] < 200 || counts[Invalid] < 200 {
		t.Errorf("results = %v, expected at least 200 valid and 200 invalid", counts)
	}
}

func TestEdgeScalarsAndKeys(t *testing.T) {
	requireSupport(t)
	random, scalars := rand.NewChaCha8([32]byte{}), listEdgeScalars()
	var items []Item
	for index, scalar := range scalars {
		randomKey, relatedKey := multiplyGenerator(generateScalar(random)), multiplyGenerator(scalars[index*7%len(scalars)])
		items = append(items,
			craftItem(randomKey, scalar, generateScalar(random)), craftItem(randomKey, generateScalar(random), scalar),
			craftItem(randomKey, new(big.Int), scalar), craftItem(relatedKey, scalar, scalars[index%20]),
			craftItem(secp256k1.NewGeneratorPoint(), scalar, scalar))
	}
	counts := compareWithLibrary(t, items)
	if t.Logf("undecided, valid and invalid: %v", counts); counts[Invalid] != 0 || counts[Valid] < len(items)*9/10 {
		t.Errorf("results = %v, expected mostly valid and none invalid", counts)
	}
}

// For each window of u1, the key is chosen so that the partial sum equals the next addend, or its negation.
func TestExceptionalAdditionsAreUndecided(t *testing.T) {
	requireSupport(t)
	random := rand.NewChaCha8([32]byte{1})
	for window := range generatorWindowCount {
		for _, sign := range []int64{1, -1} {
			u1, u2 := generateScalar(random), generateScalar(random)
			var digits [generatorWindowCount]digitColumn
			recodeScalar(digits[:], 0, generatorWidth, convertBig(u1.SetBit(u1, 0, 1)), 0)
			secret := new(big.Int).Lsh(sumDigits(digits[window:window+1], 0, generatorWidth), uint(window*generatorWidth))
			secret.Mul(secret, big.NewInt(sign)).Sub(secret, sumDigits(digits[:window], 0, generatorWidth))
			key := multiplyGenerator(secret.Mul(secret, new(big.Int).ModInverse(u2, order)))
			// The neighbors show that the exceptional lane affects no other.
			items := []Item{craftItem(key, u2, u1), craftItem(key, u1, u2), craftItem(key, u2, u2)}
			if counts := compareWithLibrary(t, items); items[1].Result != Undecided || counts[Valid] != 2 {
				t.Errorf("window %d, sign %d: results = %d, %d, %d", window, sign, items[0].Result, items[1].Result, items[2].Result)
			}
		}
	}
}

func TestOutOfRangeInputsAreInvalid(t *testing.T) {
	requireSupport(t)
	// This key has x = 1, so x + p also fits in 32 bytes.
	key, err := secp256k1.NewPointFromBytes(append([]byte{2}, big.NewInt(1).FillBytes(make([]byte, 32))...))
	if err != nil {
		t.Fatal(err)
	}
	valid := craftItem(key, big.NewInt(12345), new(big.Int).Rsh(lambda, 3))
	s := new(big.Int).SetBytes(valid.Signature[32:])
	items := slices.Repeat([]Item{valid}, 9)
	new(big.Int).Add(prime, big.NewInt(1)).FillBytes(items[1].PublicKey[:32])
	prime.FillBytes(items[2].PublicKey[32:])
	clear(items[3].PublicKey[:])
	clear(items[4].Signature[:32])
	order.FillBytes(items[5].Signature[:32])
	clear(items[6].Signature[32:])
	order.FillBytes(items[7].Signature[32:])
	s.Sub(order, s).FillBytes(items[8].Signature[32:])
	if counts := compareWithLibrary(t, items); counts != [3]int{Valid: 1, Invalid: 8} {
		t.Errorf("results = %v, expected 1 valid and 8 invalid", counts)
	}
}

// A key with y = 1 also has the encoding y + p. Its x is a cube root of -6, and a^((p+2)/9) is a cube root of a cube a.
func TestUnreducedYIsInvalid(t *testing.T) {
	requireSupport(t)
	exponent := new(big.Int).Add(prime, big.NewInt(2))
	x := new(big.Int).Exp(new(big.Int).Sub(prime, big.NewInt(6)), exponent.Div(exponent, big.NewInt(9)), prime)
	key, err := secp256k1.NewPointFromCoords((*[32]byte)(x.FillBytes(make([]byte, 32))), &[32]byte{31: 1})
	if err != nil {
		t.Fatal(err)
	}
	items := slices.Repeat([]Item{craftItem(key, big.NewInt(12345), new(big.Int).Rsh(lambda, 3))}, 2)
	new(big.Int).Add(prime, big.NewInt(1)).FillBytes(items[1].PublicKey[32:])
	if counts := compareWithLibrary(t, items); counts != [3]int{Valid: 1, Invalid: 1} {
		t.Errorf("results = %v, expected 1 valid and 1 invalid", counts)
	}
}

// itemGenerator produces valid signatures with distinct keys and nonces. Both advance by random steps, which costs a
// point addition in place of a scalar multiplication.
type itemGenerator struct {
	random  *rand.ChaCha8
	scalars [4]*big.Int // The secret key, the nonce, and their steps.
	points  [4]*secp256k1.Point
}

func newItemGenerator(seed, stream uint64) *itemGenerator {
	g := &itemGenerator{random: rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(fmt.Append(nil, seed), stream)))}
	for index := range g.scalars {
		g.scalars[index] = generateScalar(g.random)
		g.points[index] = multiplyGenerator(g.scalars[index])
	}
	return g
}

func (g *itemGenerator) generateValid() Item {
	for index := range 2 {
		g.scalars[index].Add(g.scalars[index], g.scalars[index+2]).Mod(g.scalars[index], order)
		g.points[index].Add(g.points[index], g.points[index+2])
	}
	digest, r := generateScalar(g.random), new(big.Int).SetBytes(g.points[1].UncompressedBytes()[1:33])
	if g.random.Uint64()%64 == 0 {
		digest.Rsh(digest, 130).Add(digest, order) // A digest may exceed n.
	}
	s := new(big.Int).Mul(r, g.scalars[0])
	return newItem(encodePoint(g.points[0]), digest, r, s.Add(s, digest).Mul(s, new(big.Int).ModInverse(g.scalars[1], order)))
}

// generateBatch returns a batch of random size, about half of whose items are corrupted, and the number that are not.
func (g *itemGenerator) generateBatch() (items []Item, validCount int) {
	random := rand.New(g.random)
	items = make([]Item, 1+random.IntN(150))
	for index := range items {
		item := &items[index]
		*item = g.generateValid()
		switch bit := byte(1) << random.IntN(8); random.IntN(12) {
		case 0:
			item.Digest[random.IntN(32)] ^= bit
		case 1, 2:
			item.Signature[random.IntN(64)] ^= bit
		case 3:
			item.PublicKey[random.IntN(64)] ^= bit
		case 4:
			item.PublicKey = encodePoint(secp256k1.NewIdentityPoint().Negate(g.points[0]))
		case 5:
			g.random.Read(item.Signature[:])
		default:
			validCount++
		}
	}
	return items, validCount
}

// For a long run: go test -run Generated -timeout 0 -v -signatures 100000000
func TestGeneratedSignaturesAgreeWithLibrary(t *testing.T) {
	requireSupport(t)
	var totalCount, totalValidCount atomic.Int64
	var workers sync.WaitGroup
	for worker := range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			generator := newItemGenerator(*generatorSeed, uint64(worker))
			for totalCount.Load() < int64(*signatureCount) && !t.Failed() {
				items, validCount := generator.generateBatch()
				if counts := compareWithLibrary(t, items); counts[Undecided] != 0 || counts[Valid] != validCount {
					t.Errorf("seed %d, worker %d: results = %v, expected %d valid and none undecided", *generatorSeed, worker, counts, validCount)
				}
				totalCount.Add(int64(len(items)))
				totalValidCount.Add(int64(validCount))
			}
		})
	}
	workers.Wait()
	t.Logf("seed %d: compared %d signatures, %d of them valid", *generatorSeed, totalCount.Load(), totalValidCount.Load())
}

func FuzzVerify(f *testing.F) {
	requireSupport(f)
	item := newItemGenerator(0, 0).generateValid()
	f.Add(slices.Concat(item.PublicKey[:], item.Digest[:], item.Signature[:]))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(data, make([]byte, 160)...)
		compareWithLibrary(t, []Item{{PublicKey: [64]byte(data), Digest: [32]byte(data[64:]), Signature: [64]byte(data[96:])}})
	})
}

func BenchmarkVerify(b *testing.B) {
	requireSupport(b)
	generator, items := newItemGenerator(0, 0), make([]Item, 4096)
	for index := range items {
		items[index] = generator.generateValid()
	}
	b.Run("library", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			verifyWithLibrary(&items[index%len(items)])
		}
	})
	for _, size := range []int{1, 8, 16, 64} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for start := 0; b.Loop(); start = (start + size) % len(items) {
				Verify(items[start : start+size])
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size), "ns/signature")
		})
	}
}
