package k256lanes

import (
	"sync"

	"gitlab.com/yawning/secp256k1-voi"
)

const (
	keyWidth       = 5
	keyWindowCount = 26 // Covers the 129 bits of a half scalar.
	keyEntryCount  = 1 << (keyWidth - 1)

	// maxChunkSize is the number of signatures that share one modular inversion.
	maxChunkSize = 64
)

// primeMinusOrder is p - n. An r below it also matches the x coordinate r + n.
var primeMinusOrder, _ = fieldPrime.subtract(groupOrder)

// verifier is the scratch memory of one call. It has no pointers and its elements come first, so the allocator
// aligns them to cache lines; that matters only for speed.
type verifier struct {
	sum                             accumulator
	key, addend                     affinePoint
	r, curveResidual, keyZ          element
	keyX, keyBetaX, keyY, keyRatios [keyEntryCount]element
	generatorAddends                [generatorWindowCount]affinePoint
	digits                          scalarDigits
	sInverses, prefixes             [maxChunkSize]secp256k1.Scalar
}

// scalarDigits holds the recoded u1, and the two halves of u2.
type scalarDigits struct {
	generator      [generatorWindowCount]digitColumn
	key, lambdaKey [keyWindowCount]digitColumn
}

var verifiers = sync.Pool{New: func() any { return new(verifier) }}

// verifyItems uses neither slices.Chunk nor append, because each would move the caller's items to the heap.
func verifyItems(items []Item) {
	v := verifiers.Get().(*verifier)
	defer verifiers.Put(v)
	for offset := 0; offset < len(items); offset += maxChunkSize {
		chunk := items[offset:min(offset+maxChunkSize, len(items))]
		var pending [maxChunkSize]*Item
		pendingCount := 0
		for index := range chunk {
			if item := &chunk[index]; checkRanges(item) {
				v.sInverses[pendingCount].SetBytes((*[32]byte)(item.Signature[32:]))
				pending[pendingCount] = item
				pendingCount++
			}
		}
		invertScalars(v.sInverses[:pendingCount], v.prefixes[:])
		for start := 0; start < pendingCount; start += LaneCount {
			v.verifyLanes(pending[start:min(start+LaneCount, pendingCount)], v.sInverses[start:])
		}
	}
}

// checkRanges reports whether item needs the group computation. It marks an item Invalid if a number is out of range,
// and leaves it Undecided if two x coordinates would match r.
func checkRanges(item *Item) bool {
	r, s := parseUint256(item.Signature[:32]), parseUint256(item.Signature[32:])
	x, y := parseUint256(item.PublicKey[:32]), parseUint256(item.PublicKey[32:])
	if r == (uint256{}) || !r.isLess(groupOrder) || s == (uint256{}) || halfGroupOrder.isLess(s) || !x.isLess(fieldPrime) || !y.isLess(fieldPrime) {
		item.Result = Invalid
		return false
	}
	return !r.isLess(primeMinusOrder)
}

// verifyLanes verifies 1 to LaneCount items. Unused lanes compute on stale values, which affect no other lane.
func (v *verifier) verifyLanes(items []*Item, sInverses []secp256k1.Scalar) {
	v.digits = scalarDigits{}
	for lane, item := range items {
		v.loadLane(lane, item, &sInverses[lane])
	}
	v.gatherGeneratorAddends(len(items))
	v.computeCurveResidual()
	v.multiplyKey()
	for window := range v.generatorAddends {
		addend := &v.generatorAddends[window]
		negateLanes(&addend.y, v.digits.generator[window].negativeLanes)
		v.sum.add(addend)
	}
	// The affine x equals r exactly if r*z^2 - x is zero.
	difference := &v.addend.x
	square(difference, &v.sum.z)
	multiplyAdd(difference, difference, &v.r, -1, &v.sum.x)
	for lane, item := range items {
		switch {
		case !v.curveResidual.isZero(lane):
			item.Result = Invalid
		case v.sum.z.isZero(lane):
			item.Result = Undecided
		case difference.isZero(lane):
			item.Result = Valid
		default:
			item.Result = Invalid
		}
	}
}

func (v *verifier) loadLane(lane int, item *Item, sInverse *secp256k1.Scalar) {
	v.key.setLane(lane, &item.PublicKey)
	v.r.setLane(lane, new(parseUint256(item.Signature[:32]).toLimbs()))

	u1 := multiplyScalar(&item.Digest, sInverse)
	var negative uint64
	if u1[0]&1 == 0 {
		u1, negative = u1.subtract(groupOrder) // n is odd, and n*G is the identity.
	}
	recodeScalar(v.digits.generator[:], lane, generatorWidth, u1, negative)

	k1, k2 := splitScalar(multiplyScalar((*[32]byte)(item.Signature[:32]), sInverse))
	recodeScalar(v.digits.key[:], lane, keyWidth, k1, k1[3]>>63)
	recodeScalar(v.digits.lambdaKey[:], lane, keyWidth, k2, k2[3]>>63)
}

// multiplyScalar returns the big-endian value times factor, modulo n.
func multiplyScalar(value *[32]byte, factor *secp256k1.Scalar) uint256 {
	var product secp256k1.Scalar
	product.SetBytes(value)
	return parseUint256(product.Multiply(&product, factor).Bytes())
}

// gatherGeneratorAddends reads every table entry before any is needed, so that the cache misses overlap.
func (v *verifier) gatherGeneratorAddends(laneCount int) {
	table := getGeneratorTable()
	for window := range v.generatorAddends {
		addend := &v.generatorAddends[window]
		for lane, index := range v.digits.generator[window].indexes[:laneCount] {
			entry := &table[window][index]
			addend.x.setLane(lane, &entry.x)
			addend.y.setLane(lane, &entry.y)
		}
	}
}

// computeCurveResidual computes y^2 - x^3 - 7, which is zero for a key on the curve.
func (v *verifier) computeCurveResidual() {
	residual := &v.curveResidual
	square(residual, &v.key.x)
	multiplyAdd(residual, residual, &v.key.x, 7, &one)
	squareAdd(residual, &v.key.y, -1, residual)
}

// multiplyKey sets sum = k1*key + k2*lambda*key, with the doublings shared. It overwrites key.
func (v *verifier) multiplyKey() {
	v.sum.computeOddMultiples(oddMultiples{x: v.keyX[:], y: v.keyY[:], z: &v.keyZ}, &v.key, v.keyRatios[:])
	for index := range v.keyX {
		multiply(&v.keyBetaX[index], &v.keyX[index], &beta)
	}
	for window := keyWindowCount - 1; window >= 0; window-- {
		v.selectAddend(&v.keyX, &v.digits.key[window])
		if window == keyWindowCount-1 {
			v.sum.setAffine(&v.addend.x, &v.addend.y)
		} else {
			for range keyWidth {
				v.sum.double()
			}
			v.sum.add(&v.addend)
		}
		v.selectAddend(&v.keyBetaX, &v.digits.lambdaKey[window])
		v.sum.add(&v.addend)
	}
	multiply(&v.sum.z, &v.sum.z, &v.keyZ)
}

func (v *verifier) selectAddend(xTable *[keyEntryCount]element, digit *digitColumn) {
	selectLanes(&v.addend.y, &v.keyY, &digit.indexes)
	selectLanes(&v.addend.x, xTable, &digit.indexes)
	negateLanes(&v.addend.y, digit.negativeLanes)
}
