package jsondeflate

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// The portable encoder spends most of its time on mispredicted branches. This one has three passes with almost none:
// it finds the matches, lays them and the literals out in slots of four bytes, and encodes 16 slots at a time.
// A slot has up to four literals, padded with zeros, or only zeros for the next match. See journal/decisions/vector-deflate.md.

// hasVectors is false with GODEBUG=cpu.avx512vbmi2=off.
var hasVectors = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasBMI2

const (
	slotBytes, vectorBytes = 4, 64
	// overreadBytes is how far findMatches reads beyond a position, and the length of its longest match.
	overreadBytes = 2 * vectorBytes
	// An input of minPairBytes is searched in two parts at once, after a common start of 1/commonDivisor.
	minPairBytes, commonDivisor = 8 << 10, 12
)

type match struct {
	position, length uint16
	offset           uint16 // The distance minus one.
}

// search is the state of findMatches, which continues while position is below end, and writes to next.
type search struct {
	positions     [1 << hashBits]uint16 // The assembly requires it first.
	position, end int
	next          *match
}

// workspace has room for an input of maxBlockBytes, and for what whole vectors add.
type workspace struct {
	searches   [2]search
	matches    [2][maxBlockBytes/wordBytes + 2]match
	slots      [2*maxBlockBytes + 2*vectorBytes]byte
	matchWords [maxBlockBytes/wordBytes + vectorBytes]uint64 // Up to 56 bits of codes, above 8 bits of their length.
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

//go:noescape
func findMatches(input *byte, s *search)

// findMatchesInPair is findMatches for two searches, until one of them ends. Each hides the other's latency.
//
//go:noescape
func findMatchesInPair(input *byte, first, second *search)

// buildSlots covers the input up to the end of the last match.
//
//go:noescape
func buildSlots(input *byte, matches []match, codes *codeSet, slots *byte, matchWords *uint64) (slotBytes, covered int)

// writeSlots takes whole vectors of slots. It requires that every two consecutive slots have at least 8 bits.
//
//go:noescape
func writeSlots(tables *slotTables, slots []byte, matchWords *uint64, output *byte, writer *bitWriter) (matchCount int)

// writeVectorTokens is writeTokens, or returns false if it cannot take input. What follows input in its capacity is read,
// and has no effect on the result.
func (s *codeSet) writeVectorTokens(output, input []byte) (bitWriter, bool) {
	if !hasVectors || len(input) < wordBytes || cap(input)-len(input) < overreadBytes || bytes.IndexByte(input, 0) >= 0 {
		return bitWriter{}, false
	}
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	slotLength, covered := buildSlots(&input[0], w.findAllMatches(input), s, &w.slots[0], &w.matchWords[0])
	slots, writer := append(w.slots[:slotLength], input[covered:]...), s.headerEnd
	vectorLength := len(slots) / vectorBytes * vectorBytes
	matchWords := w.matchWords[writeSlots(&s.tables, slots[:vectorLength], &w.matchWords[0], &output[0], &writer):]
	for slot := range slices.Chunk(slots[vectorLength:], slotBytes) {
		if slot[0] != 0 {
			writer = s.writeLiterals(writer, output, bytes.TrimRight(slot, "\x00"))
			continue
		}
		writer.pending, writer.pendingCount = writer.pending|matchWords[0]>>8<<writer.pendingCount, writer.pendingCount+uint8(matchWords[0])
		writer, matchWords = writer.flush(output), matchWords[1:]
	}
	return writer, true
}

func (w *workspace) findAllMatches(input []byte) []match {
	first, second := &w.searches[0], &w.searches[1]
	*first = search{next: &w.matches[0][0]}
	if len(input) < minPairBytes {
		return w.finishSearch(0, input, len(input))
	}
	first.end = len(input) / commonDivisor
	findMatches(&input[0], first)
	middle := (first.end + len(input)) / 2
	second.positions, second.position, second.next = first.positions, middle, &w.matches[1][0]
	first.end, second.end = middle-wordBytes+1, len(input)-wordBytes+1
	findMatchesInPair(&input[0], first, second)
	return append(w.finishSearch(0, input, middle), w.finishSearch(1, input, len(input))...)
}

// finishSearch returns the matches of a search, which end at end at the latest.
func (w *workspace) finishSearch(index int, input []byte, end int) []match {
	s := &w.searches[index]
	s.end = end - wordBytes + 1
	findMatches(&input[0], s)
	matches := w.matches[index][:(uintptr(unsafe.Pointer(s.next))-uintptr(unsafe.Pointer(&w.matches[index])))/unsafe.Sizeof(match{})]
	if len(matches) > 0 {
		last := &matches[len(matches)-1]
		last.length = min(last.length, uint16(end-int(last.position)))
	}
	return matches
}
