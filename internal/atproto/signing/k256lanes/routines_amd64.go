package k256lanes

import "golang.org/x/sys/cpu"

// usesIFMA selects field_ifma_amd64.s instead of field_avx2_amd64.s. GODEBUG=cpu.avx512f=off makes it false.
var usesIFMA = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// Supported reports whether the CPU has AVX2 or AVX-512 IFMA. GODEBUG=cpu.avx512f=off,cpu.avx2=off makes it false.
func Supported() bool { return usesIFMA || cpu.X86.HasAVX2 }

// MinGroupSize returns the number of signatures from which one group of lanes is faster than libsecp256k1.
func MinGroupSize() int {
	if usesIFMA {
		return 2
	}
	return 5
}

// multiply sets result = a*b.
func multiply(result, a, b *element) {
	if usesIFMA {
		multiplyIFMA(result, a, b)
	} else {
		multiplyAVX2(result, a, b)
	}
}

// square sets result = a*a.
func square(result, a *element) {
	if usesIFMA {
		squareIFMA(result, a)
	} else {
		squareAVX2(result, a)
	}
}

// multiplyAdd sets result = a*b + k*c, for |k| <= 15.
func multiplyAdd(result, a, b *element, k int64, c *element) {
	if usesIFMA {
		multiplyAddIFMA(result, a, b, k, c)
	} else {
		multiplyAddAVX2(result, a, b, k, c)
	}
}

// squareAdd sets result = a*a + k*c, for |k| <= 15.
func squareAdd(result, a *element, k int64, c *element) {
	if usesIFMA {
		squareAddIFMA(result, a, k, c)
	} else {
		squareAddAVX2(result, a, k, c)
	}
}

// combine sets result = j*a + k*b, for |j| + |k| <= 15.
func combine(result *element, j int64, a *element, k int64, b *element) {
	if usesIFMA {
		combineIFMA(result, j, a, k, b)
	} else {
		combineAVX2(result, j, a, k, b)
	}
}

// negateLanes negates each lane of e whose bit in laneMask is set.
func negateLanes(e *element, laneMask uint8) {
	if usesIFMA {
		negateLanesIFMA(e, laneMask)
		return
	}
	var factors [LaneCount]int64
	for lane := range factors {
		factors[lane] = 1 - 2*int64(laneMask>>lane&1)
	}
	scaleLanesAVX2(e, &factors)
}

// selectLanes sets each lane of result to the same lane of table[indexes[lane]]. Every index must be in range.
func selectLanes(result *element, table *[keyEntryCount]element, indexes *[LaneCount]uint16) {
	if usesIFMA {
		selectLanesIFMA(result, &table[0], len(table), indexes)
		return
	}
	for lane, index := range indexes {
		for limb := range result {
			result[limb][lane] = table[index][limb][lane]
		}
	}
}

//go:noescape
func multiplyIFMA(result, a, b *element)

//go:noescape
func squareIFMA(result, a *element)

//go:noescape
func multiplyAddIFMA(result, a, b *element, k int64, c *element)

//go:noescape
func squareAddIFMA(result, a *element, k int64, c *element)

//go:noescape
func combineIFMA(result *element, j int64, a *element, k int64, b *element)

//go:noescape
func negateLanesIFMA(e *element, laneMask uint8)

//go:noescape
func selectLanesIFMA(result, table *element, entryCount int, indexes *[LaneCount]uint16)

//go:noescape
func multiplyAVX2(result, a, b *element)

//go:noescape
func squareAVX2(result, a *element)

//go:noescape
func multiplyAddAVX2(result, a, b *element, k int64, c *element)

//go:noescape
func squareAddAVX2(result, a *element, k int64, c *element)

//go:noescape
func combineAVX2(result *element, j int64, a *element, k int64, b *element)

// scaleLanesAVX2 multiplies each lane of e by its factor, whose magnitude is at most 15.
//
//go:noescape
func scaleLanesAVX2(e *element, factors *[LaneCount]int64)
