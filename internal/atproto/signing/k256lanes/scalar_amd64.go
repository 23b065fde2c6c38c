package k256lanes

import (
	"math/big"

	"gitlab.com/yawning/secp256k1-voi"
)

var (
	groupOrder     = uint256{0xbfd25e8cd0364141, 0xbaaedce6af48a03b, 0xfffffffffffffffe, 0xffffffffffffffff}
	halfGroupOrder = uint256{0xdfe92f46681b20a0, 0x5d576e7357a4501d, 0xffffffffffffffff, 0x7fffffffffffffff}
	groupOrderBig  = groupOrder.toLimbs().toBig()
)

// The map (x, y) -> (beta*x, y) multiplies a point by lambda, where beta and lambda are cube roots of 1 modulo p and n.
// The vectors (a1, -b1) and (a2, a1) are a reduced basis of the pairs (i, j) with i + j*lambda = 0 modulo n.
// a1 and b1 are odd, and a2 is even.
var (
	beta    = newConstant(uint256{0xc1396c28719501ee, 0x9cf0497512f58995, 0x6e64479eac3434e9, 0x7ae96a2b657c0710})
	basisA1 = uint256{0xe86c90e49284eb15, 0x3086d221a7d46bcd}
	basisB1 = uint256{0x6f547fa90abfe4c3, 0xe4437ed6010e8828}
	basisA2 = uint256{0x57c1108d9d44cfd8, 0x14ca50f7a8e2f3f6, 1}

	scaledA1 = divideByOrder(basisA1)
	scaledB1 = divideByOrder(basisB1)
)

// divideByOrder returns floor(value * 2^384 / n).
func divideByOrder(value uint256) uint256 {
	scaled := new(big.Int).Lsh(value.toLimbs().toBig(), 384)
	return convertBig(scaled.Div(scaled, groupOrderBig))
}

// splitScalar returns odd signed k1 and k2 with k1 + k2*lambda = k modulo n.
//
// It subtracts c1*(a1, -b1) + c2*(a2, a1) from (k, 0), which preserves that equation for any integers c1 and c2.
// The real solution of c1 = k*a1/n and c2 = k*b1/n would leave (0, 0). Each is rounded down or up, whichever gives the
// parity that makes the results odd, so it is within 1 + 2^-128 of the real value. Therefore |k1| and |k2| are at most
// about a1 + a2 and b1 + a1, both below 2^129.
func splitScalar(k uint256) (k1, k2 uint256) {
	c1 := multiplyAndRound(k, scaledA1, ^k[0]&1)
	c2 := multiplyAndRound(k, scaledB1, k[0]&1)
	c1a1, _ := c1.multiply(basisA1)
	c2a2, _ := c2.multiply(basisA2)
	c1b1, _ := c1.multiply(basisB1)
	c2a1, _ := c2.multiply(basisA1)
	k1, _ = k.subtract(c1a1.add(c2a2))
	k2, _ = c1b1.subtract(c2a1)
	return k1, k2
}

// multiplyAndRound returns floor(a*b / 2^384) or the next integer, whichever has the parity.
func multiplyAndRound(a, b uint256, parity uint64) uint256 {
	_, high := a.multiply(b)
	return uint256{high[2], high[3]}.add(uint256{(high[2] ^ parity) & 1})
}

// digitColumn holds one digit per lane. A digit is 2*index + 1, negated if the lane's bit in negativeLanes is set.
type digitColumn struct {
	indexes       [LaneCount]uint16
	negativeLanes uint8
}

// recodeScalar writes the odd digits of an odd scalar k, least significant first, into one lane of columns, whose
// bit in negativeLanes must be clear. k is value, minus 2^256 if negative is 1. With N = width * len(columns), it
// requires |k| < 2^N, and N < 320.
//
// Let m = (k - 1)/2 + 2^(N-1), which is in [0, 2^N), have the digits m_i in radix 2^width. Then the digits
// 2*m_i - (2^width - 1) are odd, and their weighted sum is 2m - (2^N - 1) = k.
func recodeScalar(columns []digitColumn, lane int, width uint, value uint256, negative uint64) {
	// (k - 1)/2 is an arithmetic shift, and adding 2^(N-1) modulo 2^N inverts bit N-1.
	extension := -negative
	words := [6]uint64{
		value[0]>>1 | value[1]<<63, value[1]>>1 | value[2]<<63, value[2]>>1 | value[3]<<63, value[3]>>1 | extension<<63, extension,
	}
	topBit := width*uint(len(columns)) - 1
	words[topBit/64] ^= 1 << (topBit % 64)
	for index := range columns {
		word, shift := uint(index)*width/64, uint(index)*width%64
		digit := words[word]>>shift | words[word+1]<<1<<(63-shift)
		isNegative := ^digit >> (width - 1) & 1
		columns[index].indexes[lane] = uint16((digit ^ -isNegative) & (1<<(width-1) - 1))
		columns[index].negativeLanes |= uint8(isNegative) << lane
	}
}

// invertScalars replaces each scalar, none of which may be zero, by its inverse modulo n, with one modular inversion
// and three multiplications per scalar. prefixes is scratch space of at least the same length.
func invertScalars(scalars, prefixes []secp256k1.Scalar) {
	var product, inverse secp256k1.Scalar
	product.One()
	for index := range scalars {
		prefixes[index].Set(&product)
		product.Multiply(&product, &scalars[index])
	}
	var encoded [32]byte
	value := new(big.Int).SetBytes(product.Bytes())
	value.ModInverse(value, groupOrderBig).FillBytes(encoded[:])
	product.SetBytes(&encoded)
	for index := len(scalars) - 1; index >= 0; index-- {
		inverse.Multiply(&product, &prefixes[index])
		product.Multiply(&product, &scalars[index])
		scalars[index].Set(&inverse)
	}
}
