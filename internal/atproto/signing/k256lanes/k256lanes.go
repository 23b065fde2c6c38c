// Package k256lanes verifies K-256 ECDSA signatures eight at a time, one per 64-bit lane of an AVX-512 register,
// with the 52-bit multiply-add instructions (IFMA), or else in two halves with AVX2.
// Each signature gets its own exact result; nothing is probabilistic.
//
// For a key Q, a digest z and a signature (r, s), it computes u1 = z/s and u2 = r/s modulo the group order n, and
// accepts if the x coordinate of u1*G + u2*Q is r. All lanes run the same sequence of group operations:
//
//   - scalar_amd64.go splits u2 into two odd halves (GLV), and recodes every scalar into odd digits, so no digit is zero.
//   - point_amd64.go has the group law, without its exceptional cases. They make Z zero, and it stays zero.
//   - generator_amd64.go has the multiples of G for each digit of u1, which therefore needs no doubling.
//   - field_ifma_amd64.s and field_avx2_amd64.s have the field arithmetic and derive its limb bounds.
//
// A signature that reaches an exceptional case is reported as Undecided, for the caller to pass to a library.
// The code is not constant-time and must never process a secret. It is safe for concurrent use.
package k256lanes

// LaneCount is the number of signatures that cost as much to verify as one.
const LaneCount = 8

// Result is the outcome for one signature.
type Result uint8

// Results. An honestly generated signature is Undecided with probability about 2^-120, if the CPU is supported.
const (
	Undecided Result = iota
	Valid
	Invalid
)

// Item is one signature to verify. All numbers are 32 bytes, big-endian.
type Item struct {
	PublicKey [64]byte // x, then y. A point that is not on the curve is Invalid.
	Digest    [32]byte
	Signature [64]byte // r, then s. An s above n/2 is Invalid.
	Result    Result
}

// Verify sets the Result of every item. If Supported is false, every Result is Undecided.
func Verify(items []Item) {
	for index := range items {
		items[index].Result = Undecided
	}
	if Supported() {
		verifyItems(items)
	}
}
