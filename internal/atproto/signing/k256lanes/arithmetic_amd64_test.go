package k256lanes

import (
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"gitlab.com/yawning/secp256k1-voi"
)

var (
	prime, _  = new(big.Int).SetString("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f", 16)
	order, _  = new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)
	lambda, _ = new(big.Int).SetString("5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72", 16)
)

func requireSupport(t testing.TB) {
	if !Supported() {
		t.Skip("the CPU lacks AVX2")
	}
}

// A processor with IFMA would otherwise never execute the AVX2 routines.
func TestEverythingAgainWithAVX2(t *testing.T) {
	if !usesIFMA {
		t.Skip("the other tests do not use IFMA")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.skip=ForAllInputs|AgainWithAVX2")
	command.Env = append(os.Environ(), "GODEBUG=cpu.avx512f=off")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

// generateElement returns limbs that are mostly at or next to the bounds that the arithmetic accepts.
func generateElement(random *rand.Rand) (e element) {
	for lane := range LaneCount {
		uniformChoice := random.IntN(16)
		for limb := range limbCount {
			limit := uint64(limbMask)
			if limb == limbCount-1 {
				limit = 1<<49 - 1
			}
			choices := [...]uint64{
				0, limit, fieldPrimeLimbs[limb], 1, limit - 1, limit >> 1, limit>>1 + 1, limit >> random.IntN(52), random.Uint64() & limit,
			}
			if e[limb][lane] = choices[random.IntN(len(choices))]; uniformChoice < 3 {
				e[limb][lane] = choices[uniformChoice]
			}
		}
	}
	return e
}

func TestFieldArithmeticMatchesBigIntegers(t *testing.T) {
	requireSupport(t)
	random := rand.New(rand.NewPCG(1, 1))
	for range 15_000 {
		a, b, c := generateElement(random), generateElement(random), generateElement(random)
		k, laneMask := []int64{-15, 15, random.Int64N(31) - 15}[random.IntN(3)], uint8(random.Uint32())
		j := (15 - max(k, -k)) * (2*random.Int64N(2) - 1)
		results := [6]element{a, a, c, c, b, a} // Each result aliases one operand.
		multiply(&results[0], &results[0], &b)
		square(&results[1], &results[1])
		multiplyAdd(&results[2], &a, &b, k, &results[2])
		squareAdd(&results[3], &a, k, &results[3])
		combine(&results[4], j, &a, k, &results[4])
		negateLanes(&results[5], laneMask)
		for lane := range LaneCount {
			x, y, z := a.getLane(lane).toBig(), b.getLane(lane).toBig(), c.getLane(lane).toBig()
			bigJ, bigK, sign, zero := big.NewInt(j), big.NewInt(k), big.NewInt(1-2*int64(laneMask>>lane&1)), new(big.Int)
			for operation, terms := range [6][4]*big.Int{
				{x, y, zero, zero}, {x, x, zero, zero}, {x, y, bigK, z}, {x, x, bigK, z}, {bigJ, x, bigK, y}, {sign, x, zero, zero},
			} {
				expected := new(big.Int).Mul(terms[0], terms[1])
				expected.Add(expected, new(big.Int).Mul(terms[2], terms[3])).Mod(expected, prime)
				actual := results[operation].getLane(lane)
				isNormalized := max(actual[0], actual[1], actual[2], actual[3]) <= limbMask && actual[4] <= 1<<48+1<<8
				if !isNormalized || expected.Cmp(new(big.Int).Mod(actual.toBig(), prime)) != 0 || results[operation].isZero(lane) != (expected.Sign() == 0) {
					t.Fatalf("operation %d on %x: limbs = %x, expected the value %x", operation, terms, actual, expected)
				}
			}
		}
	}
}

func TestConstants(t *testing.T) {
	if fieldPrimeLimbs.toBig().Cmp(prime) != 0 || groupOrderBig.Cmp(order) != 0 || halfGroupOrder != convertBig(new(big.Int).Rsh(order, 1)) {
		t.Error("p, n or n/2 is wrong")
	}
	x := encodePoint(secp256k1.NewGeneratorPoint())
	expected := new(big.Int).Mul(new(big.Int).SetBytes(x[:32]), beta.getLane(0).toBig())
	if actual := encodePoint(multiplyGenerator(lambda)); new(big.Int).SetBytes(actual[:32]).Cmp(expected.Mod(expected, prime)) != 0 {
		t.Error("beta does not correspond to lambda")
	}
}

func sumDigits(columns []digitColumn, lane int, width uint) *big.Int {
	sum := new(big.Int)
	for window := len(columns) - 1; window >= 0; window-- {
		sign := 1 - 2*int64(columns[window].negativeLanes>>lane&1)
		sum.Lsh(sum, width).Add(sum, big.NewInt(sign*(2*int64(columns[window].indexes[lane])+1)))
	}
	return sum
}

// listEdgeScalars returns nonzero scalars next to 0, n/2, powers of two, and small combinations of 1 and lambda.
func listEdgeScalars() []*big.Int {
	centers := []*big.Int{new(big.Int), new(big.Int).Rsh(order, 1), basisA1.toLimbs().toBig(), basisA2.toLimbs().toBig(), basisB1.toLimbs().toBig()}
	for _, exponent := range []uint{5, 11, 64, 125, 127, 128, 129, 130, 192, 253, 255, 256} {
		centers = append(centers, new(big.Int).Lsh(big.NewInt(1), exponent))
	}
	for multiple := range int64(64) {
		centers = append(centers, new(big.Int).Mul(lambda, big.NewInt(multiple+1)))
	}
	var scalars []*big.Int
	for _, center := range centers {
		for offset := int64(-2); offset <= 2; offset++ {
			if scalar := new(big.Int).Add(center, big.NewInt(offset)); scalar.Mod(scalar, order).Sign() != 0 {
				scalars = append(scalars, scalar, new(big.Int).Sub(order, scalar))
			}
		}
	}
	return scalars
}

func TestDigitsSumToScalars(t *testing.T) {
	scalars, random := listEdgeScalars(), rand.NewChaCha8([32]byte{})
	for range 50_000 {
		scalars = append(scalars, generateScalar(random))
	}
	v := new(verifier)
	for index, scalar := range scalars {
		var item Item
		scalar.FillBytes(item.Digest[:])
		scalar.FillBytes(item.Signature[:32])
		lane := index % LaneCount
		v.digits = scalarDigits{}
		v.loadLane(lane, &item, secp256k1.NewScalarFromUint64(1))
		u1, k1, k2 := sumDigits(v.digits.generator[:], lane, generatorWidth), sumDigits(v.digits.key[:], lane, keyWidth), sumDigits(v.digits.lambdaKey[:], lane, keyWidth)
		u2 := new(big.Int).Mul(k2, lambda)
		if u1.Mod(u1, order).Cmp(scalar) != 0 || u2.Add(u2, k1).Mod(u2, order).Cmp(scalar) != 0 || max(k1.BitLen(), k2.BitLen()) > 129 {
			t.Fatalf("scalar %x: u1 = %x, k1 = %x, k2 = %x", scalar, u1, k1, k2)
		}
	}
}

func TestGeneratorTableMatchesLibrary(t *testing.T) {
	requireSupport(t)
	for window := range getGeneratorTable() {
		point := multiplyGenerator(new(big.Int).Lsh(big.NewInt(1), uint(window*generatorWidth)))
		step := secp256k1.NewIdentityPoint().Double(point)
		for index, entry := range &getGeneratorTable()[window] {
			var actual [64]byte
			new(big.Int).Mod(entry.x.toBig(), prime).FillBytes(actual[:32])
			new(big.Int).Mod(entry.y.toBig(), prime).FillBytes(actual[32:])
			if actual != encodePoint(point) {
				t.Fatalf("entry %d of window %d = %x, expected %x", index, window, actual, encodePoint(point))
			}
			point.Add(point, step)
		}
	}
}

func BenchmarkGroupLaw(b *testing.B) {
	requireSupport(b)
	v := new(verifier)
	v.multiplyKey() // Maps the tables' pages: a masked load from an unmapped page takes hundreds of nanoseconds.
	for name, operation := range map[string]func(){
		"multiply latency":    func() { multiply(&v.r, &v.r, &v.r) },
		"multiply throughput": func() { multiply(&v.r, &v.key.x, &v.key.y) },
		"double":              v.sum.double,
		"add":                 func() { v.sum.add(&v.key) },
		"select":              func() { v.selectAddend(&v.keyX, &v.digits.key[0]) },
		"generator table":     func() { computeGeneratorTable() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
