package jsondeflate

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	endOfBlock          = 256
	literalSymbolCount  = 286 // Bytes, endOfBlock and the lengths of matches.
	distanceSymbolCount = 30
	// maxCodeLength lets four literals, or one match, fit in a word beside 7 pending bits.
	maxCodeLength = 14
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
}

func newCodeSet(counts symbolCounts) *codeSet {
	s := new(codeSet)
	buildCodes(s.literals[:], counts.literals[:], maxCodeLength)
	buildCodes(s.distances[:], counts.distances[:], maxCodeLength)
	for length := minMatchLength; length <= maxMatchLength; length++ {
		symbol, extra := splitLength(length)
		prefix := s.literals[symbol]
		s.lengths[length] = newCode(int(prefix>>8|extra>>8<<prefix.getLength()), prefix.getLength()+extra.getLength())
	}
	s.buildHeader()
	return s
}

// lengthCodeOrder is the order in which a block header lists the code for the lengths of codes.
var lengthCodeOrder = [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// buildHeader uses none of the format's symbols for runs of lengths.
func (s *codeSet) buildHeader() {
	const dynamicBlock, maxLengthCodeLength = 0b100, 7
	described := slices.Concat(s.literals[:], s.distances[:])
	var lengthCounts [len(lengthCodeOrder)]int
	for _, c := range described {
		lengthCounts[c.getLength()]++
	}
	var lengthCodes [len(lengthCodeOrder)]code
	buildCodes(lengthCodes[:], lengthCounts[:], maxLengthCodeLength)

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
func buildCodes(codes []code, counts []int, maxLength int) {
	lengths, next := chooseLengths(counts, maxLength), 0
	for length := 1; length <= maxLength; length++ {
		for symbol := range codes {
			if lengths[symbol] == length {
				codes[symbol] = newCode(int(bits.Reverse16(uint16(next))>>(16-length)), length)
				next++
			}
		}
		next *= 2
	}
}

// chooseLengths returns the lengths of a complete prefix code, which decoders require. It starts
// from maxLength, and repeatedly shortens the code that saves most for the code space that it takes.
// Some code can be shortened while any space is free, because the free space is a multiple of what
// the longest code takes.
func chooseLengths(counts []int, maxLength int) []int {
	type step struct{ symbol, length, benefit int } // It shortens a code from length.
	var steps []step
	for symbol, count := range counts {
		for length := maxLength; length > 1; length-- {
			steps = append(steps, step{symbol, length, (4*count + 1) << length})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(b.benefit, a.benefit), a.symbol-b.symbol) })
	lengths, freeSpace := slices.Repeat([]int{maxLength}, len(counts)), 1<<maxLength-len(counts)
	for _, next := range steps {
		if space := 1 << (maxLength - next.length); lengths[next.symbol] == next.length && space <= freeSpace {
			lengths[next.symbol]--
			freeSpace -= space
		}
	}
	return lengths
}
