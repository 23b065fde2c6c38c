package fulltext

import (
	"bytes"
	"strings"
	"unicode/utf8"
)

// Names are short, and are searched while they are typed, so they match by substring. A pattern is a
// string of tokens in which a space stands for the start or the end of a word.

// Anchoring says which ends of a query's word must be those of a word in the name.
type Anchoring int

// The values of Anchoring, from the strictest.
const (
	WholeWord Anchoring = iota
	WordPrefix
	WordInfix
)

const gramLength = 3

// FormatPattern returns the pattern of tokens, of which a query has at least one. A query matches a name if
// its pattern is a substring of the name's WholeWord pattern. An infix has at least gramLength characters.
func FormatPattern(tokens []string, anchoring Anchoring) string {
	pattern := strings.Join(tokens, " ")
	if anchoring != WordInfix || utf8.RuneCountInString(tokens[0]) < gramLength {
		pattern = " " + pattern
	}
	if anchoring == WholeWord {
		pattern += " "
	}
	return pattern
}

// MayHaveSubstring is a quick test, which returns false only if part is in no token of name.
func MayHaveSubstring(name []byte, part string) bool {
	var buffer [64]byte
	lowercase := buffer[:0]
	for _, character := range name {
		if character >= utf8.RuneSelf {
			return true
		}
		lowercase = append(lowercase, character|' ') // That changes no digit, comma or semicolon.
	}
	return bytes.Contains(lowercase, []byte(part))
}

// ListQueryGrams returns terms that EmitNameGrams emits for any pattern that contains this one.
func ListQueryGrams(pattern string) (grams []string) {
	runes := []rune(pattern)
	for start := range max(len(runes)-gramLength+1, 1) {
		grams = append(grams, string(runes[start:min(start+gramLength, len(runes))]))
	}
	return grams
}

// EmitNameGrams emits the trigrams of the pattern of a name, and the first character of each word.
func EmitNameGrams(tokens []string, emit func(term string)) {
	if len(tokens) == 0 {
		return
	}
	for _, gram := range ListQueryGrams(FormatPattern(tokens, WholeWord)) {
		emit(gram)
	}
	for _, token := range tokens {
		_, size := utf8.DecodeRuneInString(token)
		emit(" " + token[:size])
	}
}
