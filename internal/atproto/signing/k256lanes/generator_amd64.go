package k256lanes

import (
	"math/big"
	"sync"

	"gitlab.com/yawning/secp256k1-voi"
)

const (
	generatorWidth       = 8
	generatorWindowCount = 32 // A multiple of LaneCount that covers 256 bits.
	generatorEntryCount  = 1 << (generatorWidth - 1)
)

// generatorTable holds the affine point (2*index + 1) * 2^(generatorWidth*window) * G at [window][index].
type generatorTable [generatorWindowCount][generatorEntryCount]struct{ x, y limbs }

var getGeneratorTable = sync.OnceValue(computeGeneratorTable)

// computeGeneratorTable computes one window per lane.
func computeGeneratorTable() *generatorTable {
	table, point, prime := new(generatorTable), new(accumulator), fieldPrimeLimbs.toBig()
	multiples := oddMultiples{x: make([]element, generatorEntryCount), y: make([]element, generatorEntryCount), z: new(element)}
	ratios := make([]element, generatorEntryCount)
	windowBase := secp256k1.NewGeneratorPoint()
	for firstWindow := 0; firstWindow < generatorWindowCount; firstWindow += LaneCount {
		var bases affinePoint
		for lane := range LaneCount {
			bases.setLane(lane, (*[64]byte)(windowBase.UncompressedBytes()[1:]))
			for range generatorWidth {
				windowBase.Double(windowBase)
			}
		}
		point.computeOddMultiples(multiples, &bases, ratios)
		var zInverse element
		for lane := range LaneCount {
			inverse := new(big.Int).ModInverse(multiples.z.getLane(lane).toBig(), prime)
			zInverse.setLane(lane, new(convertBig(inverse).toLimbs()))
		}
		for index := range generatorEntryCount {
			point.rescale(&multiples.x[index], &multiples.y[index], &zInverse)
			for lane := range LaneCount {
				entry := &table[firstWindow+lane][index]
				entry.x, entry.y = multiples.x[index].getLane(lane), multiples.y[index].getLane(lane)
			}
		}
	}
	return table
}

// setLane sets one lane from big-endian x and y.
func (p *affinePoint) setLane(lane int, coordinates *[64]byte) {
	p.x.setLane(lane, new(parseUint256(coordinates[:32]).toLimbs()))
	p.y.setLane(lane, new(parseUint256(coordinates[32:]).toLimbs()))
}
