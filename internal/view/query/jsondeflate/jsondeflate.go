// Package jsondeflate writes DEFLATE (RFC 1951) for the JSON of a view's responses, in one pass.
//
// What repeats in a response is member names, URIs and whole objects, all of which start at punctuation.
// The rest is hashes and short texts. So matches are sought only at punctuation, and the Huffman codes are
// fixed, except that they adapt to text in other scripts than Latin. Any input is encoded correctly. See journal/decisions/response-compression.md. All functions are pure.
package jsondeflate

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	hashBits = 12
	// wordBytes is also the length of the shortest match that is sought.
	wordBytes = 8
	// The limits of a match in the format.
	minMatchLength, maxMatchLength = 3, 258
	maxDistance                    = 32768
	// maxBlockBytes lets 16 bits hold a position.
	maxBlockBytes = 1<<16 - 1

	lowBits, highBits = 0x0101010101010101, 0x8080808080808080
)

// AppendBlocks appends the encoding of input, which must not overlap the capacity of dst. The blocks refer
// to no earlier data, end at a byte boundary, and do not end the stream.
func AppendBlocks(dst, input []byte) []byte {
	for blockCount := max(1, (len(input)+maxBlockBytes-1)/maxBlockBytes); blockCount > 0; blockCount-- {
		length := len(input) / blockCount
		dst, input = appendBlock(dst, input[:length]), input[length:]
	}
	return dst
}

func appendBlock(dst, input []byte) []byte {
	const storedBlock, emptyLength = 0b000, "\x00\x00\xff\xff"
	// No input byte takes more than two bytes. The room that the header leaves covers the last whole vector.
	dst = slices.Grow(dst, len(jsonCodes.header)+2*len(input))
	output := dst[len(dst):cap(dst)]
	codes := jsonCodes
	if !isNearlyASCII(input) {
		codes = codeSetPool.Get().(*codeSet)
		defer codeSetPool.Put(codes)
		codes.adaptToText(input)
	}
	copy(output, codes.header[:])
	writer, isWritten := codes.writeVectorTokens(output, input)
	if !isWritten {
		writer = codes.writeTokens(output, input)
	}
	end := writer.addCode(codes.literals[endOfBlock]).addCode(newCode(storedBlock, 3)).flush(output)
	return append(dst[:len(dst)+end.length+int(end.pendingCount+7)/8], emptyLength...)
}

func loadWord(input []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(input[position : position+wordBytes])
}

func (s *codeSet) writeTokens(output, input []byte) bitWriter {
	const oddMultiplier = 0x9e3779b97f4a7c15
	var positions [1 << hashBits]uint16 // The last position with each hash.
	writer, written := s.headerEnd, 0
	for position := 0; position+wordBytes <= len(input); {
		word := loadWord(input, position)
		slot := &positions[word*oddMultiplier>>(64-hashBits)]
		distance := int(uint16(position) - *slot)
		*slot = uint16(position)
		if loadWord(input, position-distance) != word || uint(distance-1) >= maxDistance {
			position = findPunctuation(input, position+1)
			continue
		}
		end := position + wordBytes
		end += countEqualBytes(input[end:], input[end-distance:])
		for position > written && position > distance && input[position-1] == input[position-1-distance] {
			position--
		}
		writer = s.writeMatch(s.writeLiterals(writer, output, input[written:position]), output, end-position, distance)
		position, written = end, end
	}
	return s.writeLiterals(writer, output, input[written:])
}

// findPunctuation returns the position of the first quote, period or slash from position on, or one in the last word.
func findPunctuation(input []byte, position int) int {
	for ; position+wordBytes <= len(input); position += wordBytes {
		word := loadWord(input, position)
		quotes, slashes := word^'"'*lowBits, (word|lowBits)^'/'*lowBits // A matching byte becomes zero.
		if zeros := ((quotes-lowBits)&^quotes | (slashes-lowBits)&^slashes) & highBits; zeros != 0 {
			return position + bits.TrailingZeros64(zeros)/8
		}
	}
	return position
}

// countEqualBytes returns the length of the common prefix, without a last partial word of later.
// earlier must not be shorter than later.
func countEqualBytes(later, earlier []byte) (count int) {
	for ; count+wordBytes <= len(later); count += wordBytes {
		if difference := loadWord(later, count) ^ loadWord(earlier, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	return count
}

func (s *codeSet) writeLiterals(writer bitWriter, output, literals []byte) bitWriter {
	codes := &s.literals
	for ; len(literals) >= 4; literals = literals[4:] {
		writer = writer.addCode(codes[literals[0]]).addCode(codes[literals[1]]).addCode(codes[literals[2]]).addCode(codes[literals[3]]).flush(output)
	}
	for _, literal := range literals {
		writer = writer.addCode(codes[literal])
	}
	return writer.flush(output)
}

// writeMatch divides a match that is too long so that no part is too short.
func (s *codeSet) writeMatch(writer bitWriter, output []byte, length, distance int) bitWriter {
	distanceSymbol, distanceExtra := splitDistance(distance)
	for length > 0 {
		part := length
		if length > maxMatchLength {
			part = min(maxMatchLength, length-minMatchLength)
		}
		length -= part
		writer = writer.addCode(s.lengths[part]).addCode(s.distances[distanceSymbol]).addCode(distanceExtra).flush(output)
	}
	return writer
}
