package k256lanes

const (
	limbCount = 5
	limbBits  = 52
	limbMask  = 1<<limbBits - 1
)

// limbs is one integer, the sum of limbs[i] * 2^(52i).
type limbs [limbCount]uint64

// element holds one residue modulo p = 2^256 - 2^32 - 977 per lane, indexed by limb and then by lane.
//
// Invariant: limbs 0 to 3 are below 2^52 and limb 4 is at most 2^48 + 2^8, so the value is below 2p. Every function
// returns such an element, and accepts a limb 4 of up to 2^49 - 1. A result may alias an operand.
type element [limbCount][LaneCount]uint64

var fieldPrime = uint256{0xfffffffefffffc2f, 0xffffffffffffffff, 0xffffffffffffffff, 0xffffffffffffffff}

var fieldPrimeLimbs = fieldPrime.toLimbs()

func (e *element) setLane(lane int, value *limbs) {
	e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane] = value[0], value[1], value[2], value[3], value[4]
}

func (e *element) getLane(lane int) limbs {
	return limbs{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

// isZero reports whether a lane is 0 modulo p. By the invariant, only 0 and p are, and each has one representation.
func (e *element) isZero(lane int) bool {
	value := e.getLane(lane)
	return value == limbs{} || value == fieldPrimeLimbs
}

// newConstant returns value in every lane.
func newConstant(value uint256) (constant element) {
	for lane := range LaneCount {
		constant.setLane(lane, new(value.toLimbs()))
	}
	return constant
}
