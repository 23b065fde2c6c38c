// Package fastgzip writes gzip (RFC 1952, RFC 1951) in one pass. A general encoder collects tokens,
// builds Huffman codes for them, and then writes them. Successive responses have nearly the same
// statistics, so this one writes each token at once, with codes built from an earlier input. See
// journal/read-http-path.md. An Encoder is not safe for concurrent use.
package fastgzip

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"
)

const (
	// gzipHeader has no name, no time and an unknown operating system.
	gzipHeader = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff"
	// hashedBytes is the length of the shortest match that is looked for.
	hashedBytes = 6
	hashBits    = 12
	wordBytes   = 8
	// The limits of a match in the format.
	minMatchLength, maxMatchLength = 3, 258
	maxDistance                    = 32768
	// maxSampleInterval is the number of inputs after which the codes are built again.
	maxSampleInterval = 1024
)

// Encoder holds the codes and the hash table. The zero value is ready for use.
type Encoder struct {
	codes  codeSet
	output []byte // Set during Append.
	// positions holds the low 16 bits of the last position with each hash.
	positions [1 << hashBits]uint16
	// counts is updated only while isSampling.
	counts     symbolCounts
	isSampling bool
	inputCount uint
}

// Append appends the gzip encoding of input, which must not overlap the capacity of dst.
func (e *Encoder) Append(dst, input []byte) []byte {
	if e.inputCount == 0 {
		e.codes.build(&e.counts)
		e.inputCount++
		e.Append(dst, input) // This first sample replaces the uniform codes.
	}
	e.isSampling = e.inputCount%maxSampleInterval == 0 || bits.OnesCount(e.inputCount) == 1
	e.inputCount++
	// No input byte takes more than two bytes.
	dst = slices.Grow(dst, len(e.codes.header)+2*len(input))
	e.output = dst[len(dst):cap(dst)]
	clear(e.positions[:])
	copy(e.output, e.codes.header[:])
	end := e.writeTokens(e.codes.headerEnd, input).addCode(e.codes.literals[endOfBlock]).flush(e.output)
	dst, e.output = dst[:len(dst)+end.length+int(end.pendingCount+7)/8], nil
	if e.isSampling {
		e.codes.build(&e.counts)
		e.counts.decay()
	}
	dst = binary.LittleEndian.AppendUint32(dst, crc32.ChecksumIEEE(input))
	return binary.LittleEndian.AppendUint32(dst, uint32(len(input)))
}

func loadWord(input []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(input[position : position+wordBytes])
}

func hashWord(word uint64) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	return (word << (64 - 8*hashedBytes)) * oddMultiplier >> (64 - hashBits)
}

func (e *Encoder) writeTokens(output bitWriter, input []byte) bitWriter {
	for written := 0; ; {
		start, distance := e.findMatch(input, written)
		if distance == 0 {
			return e.writeLiterals(output, input[written:])
		}
		end := start + countEqualBytes(input[start:], input[start-distance:])
		for start > written && start > distance && input[start-1] == input[start-1-distance] {
			start--
		}
		output = e.writeMatch(e.writeLiterals(output, input[written:start]), end-start, distance)
		if written = end; end+wordBytes <= len(input) {
			e.positions[hashWord(loadWord(input, end-1))] = uint16(end - 1)
		}
	}
}

// findMatch returns the first position from start on at which at least four earlier bytes repeat,
// and their distance, which is zero if there is none.
func (e *Encoder) findMatch(input []byte, start int) (position, distance int) {
	for position = start; position+wordBytes <= len(input); position++ {
		word := loadWord(input, position)
		slot := &e.positions[hashWord(word)]
		distance = int(uint16(position) - *slot)
		*slot = uint16(position)
		if uint32(loadWord(input, position-distance)) == uint32(word) && uint(distance-1) < maxDistance {
			return position, distance
		}
	}
	return 0, 0
}

// countEqualBytes returns the length of the common prefix. earlier must not be shorter than later.
func countEqualBytes(later, earlier []byte) (count int) {
	for ; count+wordBytes <= len(later); count += wordBytes {
		if difference := loadWord(later, count) ^ loadWord(earlier, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < len(later) && later[count] == earlier[count] {
		count++
	}
	return count
}

func (e *Encoder) writeLiterals(output bitWriter, literals []byte) bitWriter {
	if e.isSampling {
		for _, literal := range literals {
			e.counts.literals[literal]++
		}
	}
	codes := &e.codes.literals
	for ; len(literals) >= 4; literals = literals[4:] {
		output = output.addCode(codes[literals[0]]).addCode(codes[literals[1]]).addCode(codes[literals[2]]).addCode(codes[literals[3]]).flush(e.output)
	}
	for _, literal := range literals {
		output = output.addCode(codes[literal])
	}
	return output.flush(e.output)
}

// writeMatch divides a match that is too long so that no part is too short.
func (e *Encoder) writeMatch(output bitWriter, length, distance int) bitWriter {
	distanceSymbol, distanceExtra := splitDistance(distance)
	for length > 0 {
		part := length
		if length > maxMatchLength {
			part = min(maxMatchLength, length-minMatchLength)
		}
		length -= part
		output = output.addCode(e.codes.lengths[part]).addCode(e.codes.distances[distanceSymbol]).addCode(distanceExtra).flush(e.output)
		if e.isSampling {
			lengthSymbol, _ := splitLength(part)
			e.counts.literals[lengthSymbol]++
			e.counts.distances[distanceSymbol]++
		}
	}
	return output
}
