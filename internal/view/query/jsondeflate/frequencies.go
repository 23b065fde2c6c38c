package jsondeflate

import (
	"math/bits"
	"sync"
	"unicode/utf8"
)

const (
	// pageBytes is the size of the page that jsonCounts describes.
	pageBytes = 36_000
	// These are the distances between the words that isNearlyASCII and adaptToText read.
	testStride, countStride = 128, 32
	// minTextShareDivisor gives the share of other bytes than ASCII from which their own codes pay for being built.
	minTextShareDivisor = 75
)

var (
	jsonCounts  = estimateCounts()
	jsonCodes   = newCodeSet(&jsonCounts)
	codeSetPool = sync.Pool{New: func() any { return new(*jsonCodes) }}
)

func isNearlyASCII(input []byte) bool {
	count := 0
	for position := 0; position+wordBytes <= len(input); position += testStride {
		count += bits.OnesCount64(loadWord(input, position) & highBits)
	}
	return count*testStride/wordBytes <= len(input)/minTextShareDivisor
}

// adaptToText counts the bytes above ASCII in a sample of input, since few matches cover them. The other counts stay estimates.
func (s *codeSet) adaptToText(input []byte) {
	var sampled [endOfBlock]int32
	for position := 0; position+wordBytes <= len(input); position += countStride {
		if word := loadWord(input, position); word&highBits != 0 {
			for range wordBytes {
				sampled[byte(word)]++
				word >>= 8
			}
		}
	}
	counts, textBytes := jsonCounts.literals, 0
	for literal := utf8.RuneSelf; literal < endOfBlock; literal++ {
		counts[literal] = int(sampled[literal]) * (countStride / wordBytes) * pageBytes / len(input)
		textBytes += counts[literal]
	}
	// The sample can miss any continuation byte.
	const continuationCount, priorDivisor = 64, 16
	for literal := range continuationCount {
		counts[utf8.RuneSelf+literal] += textBytes / continuationCount / priorDivisor
	}
	s.setLiteralCodes(&counts, coarseFactors)
}

// symbolCounts holds how often each symbol is expected in a page of 30 posts.
type symbolCounts struct {
	literals  [literalSymbolCount]int
	distances [distanceSymbolCount]int
}

// literalCounts are for the bytes that no match covers: base32 identifiers, timestamps and prose.
var literalCounts = map[string]int{
	" aeio":                       600,
	"nrstulhdcm":                  320,
	"bfgjkpqvwxyz234567":          170,
	"0189":                        70,
	`",.:/-'ZIT}{`:                25,
	`ABCDEFGHJKLMNOPRSUVWY\#@!?_`: 7,
}

func estimateCounts() (counts symbolCounts) {
	for characters, count := range literalCounts {
		for _, character := range characters {
			counts.literals[character] = count
		}
	}
	for character := utf8.RuneSelf; character <= 0xf0; character++ { // Accents and emoji.
		counts.literals[character] = 3
	}
	shortestMatch, _ := splitLength(wordBytes)
	for symbol := shortestMatch; symbol < literalSymbolCount; symbol++ {
		counts.literals[symbol] = 50
	}
	nearestMatch, _ := splitDistance(64)
	for symbol := range counts.distances {
		if counts.distances[symbol] = 2; symbol >= nearestMatch {
			counts.distances[symbol] = 60
		}
	}
	return counts
}
