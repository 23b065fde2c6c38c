package jsondeflate

import "unicode/utf8"

var jsonCodes = newCodeSet(estimateCounts())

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
