package k256lanes

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

// testCase is an item with the exact Result that Verify must give.
type testCase struct {
	item     Item
	expected Result
}

func checkTestCases(t *testing.T, testCases []testCase) {
	t.Helper()
	items := make([]Item, len(testCases))
	for index := range testCases {
		items[index] = testCases[index].item
	}
	compareWithLibrary(t, items)
	for index, item := range items {
		if item.Result != testCases[index].expected {
			t.Errorf("item %d of %d is %x, expected Result %d", index, len(items), item, testCases[index].expected)
		}
	}
}

func addInteger(value *big.Int, offset int64) *big.Int {
	return new(big.Int).Add(value, big.NewInt(offset))
}

func divideScalars(dividend, divisor *big.Int) *big.Int {
	quotient := new(big.Int).ModInverse(divisor, order)
	return quotient.Mul(quotient, dividend).Mod(quotient, order)
}

// combineHalves returns k1 + k2*lambda modulo n.
func combineHalves(k1, k2 *big.Int) *big.Int {
	sum := new(big.Int).Mul(k2, lambda)
	return sum.Add(sum, k1).Mod(sum, order)
}

func convertSigned(value uint256) *big.Int {
	return new(big.Int).Sub(value.toLimbs().toBig(), new(big.Int).Lsh(big.NewInt(int64(value[3]>>63)), 256))
}

// The bounds on the halves hold for every scalar if the basis has these properties and each quotient is within
// 1 + 2^-128 of its real value. The scalars tried are those at which a quotient's floor changes.
func TestSplitScalarIsBoundedAtRoundingBoundaries(t *testing.T) {
	a1, b1, a2 := convertSigned(basisA1), convertSigned(basisB1), convertSigned(basisA2)
	determinant := new(big.Int).Add(new(big.Int).Mul(a1, a1), new(big.Int).Mul(a2, b1))
	if determinant.Cmp(order) != 0 || combineHalves(a1, new(big.Int).Neg(b1)).Sign() != 0 || combineHalves(a2, a1).Sign() != 0 {
		t.Fatalf("(%x, -%x) and (%x, %x) are not a basis of the lattice", a1, b1, a2, a1)
	}
	k1Bound, k2Bound := addInteger(new(big.Int).Add(a1, a2), 2), addInteger(new(big.Int).Add(a1, b1), 2)
	if bitCount := max(k1Bound.BitLen(), k2Bound.BitLen()); bitCount > keyWidth*keyWindowCount {
		t.Fatalf("the halves have up to %d bits, but the windows cover %d", bitCount, keyWidth*keyWindowCount)
	}
	random := rand.NewChaCha8([32]byte{2})
	for index := range 10_000 {
		divisor := []*big.Int{a1, b1}[index%2]
		boundary := generateScalar(random)
		boundary.Mod(boundary, divisor).Rsh(boundary, uint(index/2%130)).Mul(boundary, order).Div(boundary, divisor)
		for offset := int64(-2); offset <= 2; offset++ {
			k := new(big.Int).Mod(addInteger(boundary, offset), order)
			first, second := splitScalar(convertBig(k))
			k1, k2 := convertSigned(first), convertSigned(second)
			if combineHalves(k1, k2).Cmp(k) != 0 || first[0]&second[0]&1 == 0 || k1.CmpAbs(k1Bound) > 0 || k2.CmpAbs(k2Bound) > 0 {
				t.Fatalf("splitScalar(%x) = %x, %x", k, k1, k2)
			}
		}
	}
}

func TestRecodeScalarCoversItsDomain(t *testing.T) {
	for _, layout := range [][2]int{{keyWidth, 2}, {keyWidth, keyWindowCount}, {generatorWidth, generatorWindowCount}} {
		width, columnCount := uint(layout[0]), layout[1]
		for bitCount := range width*uint(columnCount) + 1 {
			power := new(big.Int).Lsh(big.NewInt(1), bitCount)
			for offset := int64(1); offset < 1024 && power.Cmp(big.NewInt(offset)) > 0; offset += 2 + offset/64*int64(columnCount-2)*8 {
				for negative := range uint64(2) {
					k, columns, lane := addInteger(power, -offset), make([]digitColumn, columnCount), int(bitCount%LaneCount)
					value := convertBig(k)
					if negative == 1 {
						value, _ = uint256{}.subtract(value)
						k.Neg(k)
					}
					recodeScalar(columns, lane, width, value, negative)
					isInvalid := func(column digitColumn) bool {
						return column.indexes[lane] >= 1<<(width-1) || column.negativeLanes&^(1<<lane) != 0
					}
					if sumDigits(columns, lane, width).Cmp(k) != 0 || slices.ContainsFunc(columns, isInvalid) {
						t.Fatalf("width %d, k = %x: columns = %v", width, k, columns)
					}
				}
			}
		}
	}
}

func TestIsZeroRejectsEverySingleBitChange(t *testing.T) {
	for _, zero := range []limbs{{}, fieldPrimeLimbs} {
		for bit := range 257 {
			var e element
			e.setLane(bit%LaneCount, &zero)
			wasZero := e.isZero(bit % LaneCount)
			if e[bit/limbBits][bit%LaneCount] ^= 1 << (bit % limbBits); !wasZero || e.isZero(bit%LaneCount) {
				t.Fatalf("isZero is wrong for %x, or for that value with bit %d inverted", zero, bit)
			}
		}
	}
}

// predictException replays the additions on discrete logarithms, for the key secret*G. It reports whether two operands
// have equal x while the key is multiplied, and whether that happens at any step.
func predictException(secret, u1, u2 *big.Int) (inKeyPhase, inAnyPhase bool) {
	var digits scalarDigits
	k1, k2 := splitScalar(convertBig(u2))
	recodeScalar(digits.key[:], 0, keyWidth, k1, k1[3]>>63)
	recodeScalar(digits.lambdaKey[:], 0, keyWidth, k2, k2[3]>>63)
	oddU1, negative := convertBig(u1), uint64(0)
	if u1.Bit(0) == 0 {
		oddU1, negative = oddU1.subtract(groupOrder)
	}
	recodeScalar(digits.generator[:], 0, generatorWidth, oddU1, negative)

	sum := new(big.Int)
	addLogarithm := func(addend *big.Int) {
		isEqual := sum.Mod(sum, order).Cmp(addend.Mod(addend, order)) == 0
		inAnyPhase = sum.Add(sum, addend).Cmp(order) == 0 || isEqual || inAnyPhase
	}
	for window := keyWindowCount - 1; window >= 0; window-- {
		sum.Lsh(sum, keyWidth)
		addLogarithm(sumDigits(digits.key[window:window+1], 0, keyWidth))
		addLogarithm(new(big.Int).Mul(lambda, sumDigits(digits.lambdaKey[window:window+1], 0, keyWidth)))
	}
	inKeyPhase = inAnyPhase
	sum.Mul(sum, secret)
	for window := range generatorWindowCount {
		addLogarithm(new(big.Int).Lsh(sumDigits(digits.generator[window:window+1], 0, generatorWidth), uint(window*generatorWidth)))
	}
	return inKeyPhase, inAnyPhase
}

// forgeItem returns an item with a random r whose verification computes exactly u1*G + u2*key.
func forgeItem(random *rand.ChaCha8, key [64]byte, u1, u2 *big.Int) Item {
	for {
		r := generateScalar(random)
		if s := divideScalars(r, u2); s.Cmp(new(big.Int).Rsh(order, 1)) <= 0 {
			digest := new(big.Int).Mul(u1, s)
			return newItem(key, digest.Mod(digest, order), r, s)
		}
	}
}

// predictTestCases returns a forged item, and one that is valid unless the sum is the identity.
func predictTestCases(random *rand.ChaCha8, secret, u1, u2 *big.Int) []testCase {
	key := multiplyGenerator(secret)
	testCases := []testCase{{forgeItem(random, encodePoint(key), u1, u2), Invalid}, {craftItem(key, u1, u2), Valid}}
	for index, candidate := range testCases {
		digest, signature := new(big.Int).SetBytes(candidate.item.Digest[:]), candidate.item.Signature
		r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
		if _, isExceptional := predictException(secret, divideScalars(digest, s), divideScalars(r, s)); isExceptional {
			testCases[index].expected = Undecided
		}
	}
	return testCases
}

// While the key is multiplied, operands with equal x differ by a lattice vector. Partial sums are too short for that
// before the last window, where it requires u2 = i + j*lambda with |i| and |j| at most twice the largest digit.
// None of those values is exceptional, so no u2 is. One that was would only be Undecided.
func TestKeyMultiplicationHasNoExceptionalCase(t *testing.T) {
	requireSupport(t)
	const limit = 2 * (1<<keyWidth - 1)
	random := rand.NewChaCha8([32]byte{3})
	var testCases []testCase
	for i := int64(-limit); i <= limit; i++ {
		for j := int64(-limit); j <= limit; j++ {
			secret, u1, u2 := generateScalar(random), generateScalar(random), combineHalves(big.NewInt(i), big.NewInt(j))
			if inKeyPhase, _ := predictException(secret, u1, u2); inKeyPhase != (u2.Sign() == 0) {
				t.Errorf("u2 = %d + %d*lambda: exceptional = %t, expected true only for u2 = 0", i, j, inKeyPhase)
			}
			if u2.Sign() != 0 && (i == 0 || random.Uint64()%32 == 0) {
				testCases = append(testCases, predictTestCases(random, secret, u1, u2)...)
			}
		}
	}
	checkTestCases(t, testCases)
}

// Adding a point to itself makes both x and z zero, which would match every r.
func TestForgeriesAtExceptionalAdditionsAreUndecided(t *testing.T) {
	requireSupport(t)
	random := rand.NewChaCha8([32]byte{6})
	var testCases []testCase
	for window := range generatorWindowCount {
		// Every digit of this u1 is 1.
		u1, partialSum := new(big.Int), new(big.Int)
		for index := range generatorWindowCount {
			u1.SetBit(u1, index*generatorWidth, 1)
		}
		addend := new(big.Int).Lsh(big.NewInt(1), uint(window*generatorWidth))
		partialSum.Mod(u1, addend)
		for _, target := range []*big.Int{addend, new(big.Int).Neg(addend)} {
			u2 := generateScalar(random)
			key := multiplyGenerator(divideScalars(new(big.Int).Sub(target, partialSum), u2))
			testCases = append(testCases, testCase{forgeItem(random, encodePoint(key), u1, u2), Undecided})
		}
	}
	checkTestCases(t, testCases)
}

// listSmallScalarCases relates the key, u1 and u2 by small factors, which gives sums equal to the identity and u1 = 0.
func listSmallScalarCases(random *rand.ChaCha8) (testCases []testCase) {
	var scalars []*big.Int
	for _, scalar := range []*big.Int{big.NewInt(1), big.NewInt(2), big.NewInt(255), lambda, new(big.Int).Lsh(big.NewInt(1), 249)} {
		scalars = append(scalars, scalar, new(big.Int).Sub(order, scalar))
	}
	for _, secret := range scalars {
		for _, u2 := range scalars {
			product := new(big.Int).Mul(secret, u2)
			product.Mod(product, order)
			for _, u1 := range []*big.Int{new(big.Int), product, new(big.Int).Sub(order, product), big.NewInt(1)} {
				testCases = append(testCases, predictTestCases(random, secret, u1, u2)...)
			}
		}
	}
	return testCases
}

// recoverItem returns the item with signature (r, s) whose verification computes point.
func recoverItem(point *secp256k1.Point, digest, r, s *big.Int) Item {
	key := secp256k1.NewIdentityPoint().DoubleScalarMultBasepointVartime(
		convertScalar(divideScalars(new(big.Int).Neg(digest), r)), convertScalar(divideScalars(s, r)), point)
	item := newItem(encodePoint(key), digest, r, s)
	s.FillBytes(item.Signature[32:])
	return item
}

// listBoundaryCases places the x coordinate of the sum next to 0, p - n, n and p, and s and the digest at their limits.
func listBoundaryCases(random *rand.ChaCha8) (testCases []testCase) {
	gap, half := new(big.Int).Sub(prime, order), new(big.Int).Rsh(order, 1)
	digests := []*big.Int{big.NewInt(1), addInteger(order, 1), addInteger(new(big.Int).Lsh(big.NewInt(1), 256), -1), generateScalar(random)}
	for _, center := range []*big.Int{big.NewInt(9), gap, order, addInteger(prime, -9)} {
		for offset := int64(-8); offset <= 8; offset++ {
			x := addInteger(center, offset)
			point, err := secp256k1.NewPointFromBytes(append([]byte{2}, x.FillBytes(make([]byte, 32))...))
			if err != nil {
				continue // No point has this x.
			}
			// x + (p - n) + n is congruent to x modulo p, but must not match.
			for _, r := range []*big.Int{x, new(big.Int).Sub(x, order), new(big.Int).Add(x, gap), addInteger(x, 1)} {
				if r.Sign() <= 0 || r.Cmp(order) == 0 || r.BitLen() > 256 {
					continue
				}
				for _, s := range []*big.Int{big.NewInt(1), half, addInteger(half, 1), addInteger(order, -1), addInteger(order, 1)} {
					expected := Invalid
					switch {
					case s.Cmp(half) > 0 || r.Cmp(order) > 0:
					case r.Cmp(gap) < 0:
						expected = Undecided
					case r.Cmp(x) == 0:
						expected = Valid
					}
					testCases = append(testCases, testCase{recoverItem(point, digests[random.Uint64()%4], r, s), expected})
				}
			}
		}
	}
	return testCases
}

// listMalformedCases returns keys off the curve, including those with y = 0, whose doubling makes z zero, and values
// of s that would make the shared inversion fail.
func listMalformedCases(random *rand.ChaCha8) (testCases []testCase) {
	for range 40 {
		items := slices.Repeat([]Item{craftItem(secp256k1.NewGeneratorPoint(), generateScalar(random), generateScalar(random))}, 5)
		clear(items[0].PublicKey[32:])
		clear(items[1].PublicKey[:])
		random.Read(items[2].PublicKey[:])
		clear(items[3].Signature[32:])
		order.FillBytes(items[4].Signature[32:])
		for _, item := range items {
			testCases = append(testCases, testCase{item, Invalid})
		}
	}
	return testCases
}

func listAdversarialCases() []testCase {
	random := rand.NewChaCha8([32]byte{4})
	return slices.Concat(listSmallScalarCases(random), listBoundaryCases(random), listMalformedCases(random))
}

func TestAdversarialItemsHaveExactResults(t *testing.T) {
	requireSupport(t)
	testCases := listAdversarialCases()
	var counts [3]int
	for _, testCase := range testCases {
		counts[testCase.expected]++
	}
	if t.Logf("undecided, valid and invalid: %v", counts); slices.Min(counts[:]) < 100 {
		t.Errorf("result counts = %v, expected at least 100 of each", counts)
	}
	checkTestCases(t, testCases)
}

// Every batch size up to two chunks and a lane gets random neighbors and a reused verifier, while garbage collections
// interrupt the goroutines with preemption signals.
func TestResultsAreIndependentOfBatchAndPreemption(t *testing.T) {
	requireSupport(t)
	testCases := listAdversarialCases()
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(5, worker))
			for size := 0; size <= 2*maxChunkSize+1 && !t.Failed(); size++ {
				batch := make([]testCase, size)
				for index := range batch {
					batch[index] = testCases[random.IntN(len(testCases))]
					batch[index].item.Result = Result(random.IntN(3))
				}
				if checkTestCases(t, batch); size%4 == 0 {
					runtime.GC()
				}
			}
		})
	}
	workers.Wait()
}
