package k256lanes

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

// uint256 is an integer modulo 2^256, least significant word first. A negative value is in two's complement.
type uint256 [4]uint64

// parseUint256 reads 32 big-endian bytes.
func parseUint256(data []byte) uint256 {
	order := binary.BigEndian
	return uint256{order.Uint64(data[24:]), order.Uint64(data[16:]), order.Uint64(data[8:]), order.Uint64(data)}
}

// convertBig converts a value in [0, 2^256).
func convertBig(value *big.Int) uint256 { return parseUint256(value.FillBytes(make([]byte, 32))) }

func (a uint256) toLimbs() limbs {
	return limbs{
		a[0] & limbMask,
		(a[0]>>52 | a[1]<<12) & limbMask,
		(a[1]>>40 | a[2]<<24) & limbMask,
		(a[2]>>28 | a[3]<<36) & limbMask,
		a[3] >> 16,
	}
}

func (l limbs) toBig() *big.Int {
	value := new(big.Int)
	for index := limbCount - 1; index >= 0; index-- {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(l[index]))
	}
	return value
}

func (a uint256) add(b uint256) (sum uint256) {
	var carry uint64
	for index := range sum {
		sum[index], carry = bits.Add64(a[index], b[index], carry)
	}
	return sum
}

func (a uint256) subtract(b uint256) (difference uint256, borrow uint64) {
	for index := range difference {
		difference[index], borrow = bits.Sub64(a[index], b[index], borrow)
	}
	return difference, borrow
}

// isLess compares unsigned values.
func (a uint256) isLess(b uint256) bool {
	_, borrow := a.subtract(b)
	return borrow == 1
}

// multiply returns the 512-bit product of unsigned values.
func (a uint256) multiply(b uint256) (low, high uint256) {
	var product [8]uint64
	for i, factor := range a {
		if factor == 0 {
			continue
		}
		var carry uint64
		for j := range b {
			upper, lower := bits.Mul64(factor, b[j])
			lower, firstCarry := bits.Add64(lower, product[i+j], 0)
			lower, secondCarry := bits.Add64(lower, carry, 0)
			product[i+j], carry = lower, upper+firstCarry+secondCarry
		}
		product[i+4] = carry
	}
	return uint256(product[:4]), uint256(product[4:])
}
