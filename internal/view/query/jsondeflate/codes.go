package jsondeflate

import (
	"encoding/binary"
	"math/bits"
)

const (
	endOfBlock          = 256
	literalSymbolCount  = 286 // Bytes, endOfBlock and the lengths of matches.
	distanceSymbolCount = 30
	// maxCodeLength lets four literals, or one match, fit in a word beside 7 pending bits. With minCodeLength, they fill a byte.
	minCodeLength, maxCodeLength = 2, 14
)

// code is a string of bits in the order of output, above 8 bits that hold its length.
type code uint32

func newCode(value, length int) code { return code(value<<8 | length) }

func (c code) getLength() int { return int(c & 0xff) }

// bitWriter is a position in a buffer that has room for the output and one more word. It is small and
// passed by value, so that it stays in registers; with the buffer as a field, it took five times as long.
type bitWriter struct {
	length       int // Of the complete bytes in the buffer.
	pending      uint64
	pendingCount uint8 // At most 7 after flush.
}

func (w bitWriter) addCode(c code) bitWriter {
	return bitWriter{w.length, w.pending | uint64(c>>8)<<(w.pendingCount&63), w.pendingCount + uint8(c)}
}

// flush also stores the bits that remain pending, padded with zeros.
func (w bitWriter) flush(buffer []byte) bitWriter {
	binary.LittleEndian.PutUint64(buffer[w.length:w.length+wordBytes], w.pending)
	return bitWriter{w.length + int(w.pendingCount/8), w.pending >> (w.pendingCount & 56), w.pendingCount % 8}
}

// splitValue returns the symbol of a zero-based length or distance, and its extra bits. Each power
// of two has 1<<mantissaBits symbols.
func splitValue(value, mantissaBits int) (symbol int, extra code) {
	extraBits := max(bits.Len(uint(value))-mantissaBits-1, 0)
	return extraBits<<mantissaBits + value>>extraBits, newCode(value&(1<<extraBits-1), extraBits)
}

func splitDistance(distance int) (symbol int, extra code) { return splitValue(distance-1, 1) }

func splitLength(length int) (symbol int, extra code) {
	if length == maxMatchLength {
		return literalSymbolCount - 1, 0
	}
	symbol, extra = splitValue(length-minMatchLength, 2)
	return endOfBlock + 1 + symbol, extra
}

// codeSet has a code for every symbol, so it can encode any input.
type codeSet struct {
	literals  [literalSymbolCount]code
	distances [distanceSymbolCount]code
	lengths   [maxMatchLength + 1]code // With their extra bits.
	// header holds, up to headerEnd, the start of a block with these codes.
	header    [512]byte
	headerEnd bitWriter
	tables    slotTables
}

// slotTables has the codes of the literals, for the vector encoder. That of zero is empty.
type slotTables struct {
	lowBytes, highBytes, lengths [256]byte
	// order arranges the words of a vector so that unpacking its bytes gives its two halves.
	order [8]uint64
}

func newCodeSet(counts *symbolCounts) *codeSet {
	s := &codeSet{tables: slotTables{order: [8]uint64{0, 4, 1, 5, 2, 6, 3, 7}}}
	buildCodes(s.distances[:], counts.distances[:], maxCodeLength, fineFactors)
	s.setLiteralCodes(&counts.literals, fineFactors)
	return s
}

// These are the factors of chooseLengths. The coarse ones take a few microseconds, for about 1% more output.
var (
	coarseFactors = []int{28, 24, 21, 18, 14, 0}
	fineFactors   = []int{31, 30, 29, 28, 27, 26, 25, 24, 23, 22, 21, 20, 19, 18, 17, 16, 14, 12, 10, 8, 6, 4, 2, 1, 0}
)

func (s *codeSet) setLiteralCodes(counts *[literalSymbolCount]int, factors []int) {
	buildCodes(s.literals[:], counts[:], maxCodeLength, factors)
	for length := minMatchLength; length <= maxMatchLength; length++ {
		symbol, extra := splitLength(length)
		prefix := s.literals[symbol]
		s.lengths[length] = newCode(int(prefix>>8|extra>>8<<prefix.getLength()), prefix.getLength()+extra.getLength())
	}
	for literal := 1; literal < endOfBlock; literal++ {
		c := s.literals[literal]
		s.tables.lowBytes[literal], s.tables.highBytes[literal], s.tables.lengths[literal] = byte(c>>8), byte(c>>16), byte(c)
	}
	s.buildHeader()
}

// lengthCodeOrder is the order in which a block header lists the code for the lengths of codes.
var lengthCodeOrder = [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// buildHeader uses none of the format's symbols for runs of lengths.
func (s *codeSet) buildHeader() {
	const dynamicBlock, maxLengthCodeLength = 0b100, 7
	described := append(append(make([]code, 0, literalSymbolCount+distanceSymbolCount), s.literals[:]...), s.distances[:]...)
	var lengthCounts [len(lengthCodeOrder)]int
	for _, c := range described {
		lengthCounts[c.getLength()]++
	}
	var lengthCodes [len(lengthCodeOrder)]code
	buildCodes(lengthCodes[:], lengthCounts[:], maxLengthCodeLength, coarseFactors)

	output := bitWriter{}.addCode(newCode(dynamicBlock, 3))
	output = output.addCode(newCode(literalSymbolCount-257, 5)).addCode(newCode(distanceSymbolCount-1, 5)).addCode(newCode(len(lengthCodeOrder)-4, 4))
	for _, symbol := range lengthCodeOrder {
		output = output.addCode(newCode(lengthCodes[symbol].getLength(), 3)).flush(s.header[:])
	}
	for _, c := range described {
		output = output.addCode(lengthCodes[c.getLength()]).flush(s.header[:])
	}
	s.headerEnd = output
}

// buildCodes assigns the canonical prefix code for the lengths of chooseLengths.
func buildCodes(codes []code, counts []int, maxLength int, factors []int) {
	chooseLengths(codes, counts, maxLength, factors)
	var nextValues [maxCodeLength + 2]int
	for _, c := range codes {
		nextValues[c+1] += 2
	}
	for length := 1; length <= maxLength; length++ {
		nextValues[length] += 2 * nextValues[length-1]
	}
	for symbol, length := range codes {
		codes[symbol] = newCode(int(bits.Reverse16(uint16(nextValues[length]))>>(16-length)), int(length))
		nextValues[length]++
	}
}

// chooseLengths sets codes to the lengths of a complete prefix code, which decoders require. It rounds the ideal lengths up,
// and then shortens the codes that save most for the code space that they take. Some code can be shortened while any space is
// free, because the free space is a multiple of what the longest code takes.
func chooseLengths(codes []code, counts []int, maxLength int, factors []int) {
	total := 1
	for _, count := range counts {
		total += count
	}
	// A symbol's share of the code space is 1 + count*scale>>scaleBits.
	const scaleBits = 32
	freeSpace := 1 << maxLength
	scale := (freeSpace - len(counts)) << scaleBits / total
	for symbol, count := range counts {
		spaceBits := min(bits.Len(uint(1+count*scale>>scaleBits))-1, maxLength-minCodeLength)
		codes[symbol], freeSpace = code(maxLength-spaceBits), freeSpace-1<<spaceBits
	}
	// A code is shortened if its share is sixteenths/16 of its space. The last factor, zero, is repeated until no space is free.
	for step := 0; freeSpace > 0; step++ {
		sixteenths := factors[min(step, len(factors)-1)]
		for symbol := 0; symbol < len(codes) && freeSpace > 0; symbol++ {
			if space := 1 << (maxLength - int(codes[symbol])); 16*counts[symbol]*scale>>scaleBits >= sixteenths*space && space <= freeSpace && codes[symbol] > minCodeLength {
				codes[symbol], freeSpace = codes[symbol]-1, freeSpace-space
			}
		}
	}
}
