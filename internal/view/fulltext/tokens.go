// Package fulltext converts text to tokens and index terms, and parses search queries. Documents and
// queries pass through the same functions. All functions are pure.
package fulltext

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// UnicodeVersions identifies the tables on which tokens depend.
const UnicodeVersions = unicode.Version + " " + norm.Version

// optionalMarks are omitted by people who type a query: accents, Hebrew and Arabic vowel points,
// variation selectors and skin tones. The marks of other scripts distinguish words.
var optionalMarks = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0x0300, Hi: 0x036f, Stride: 1}, {Lo: 0x0591, Hi: 0x05bd, Stride: 1}, {Lo: 0x05c1, Hi: 0x05c2, Stride: 1},
		{Lo: 0x064b, Hi: 0x065f, Stride: 1}, {Lo: 0xfe00, Hi: 0xfe0f, Stride: 1},
	},
	R32: []unicode.Range32{{Lo: 0x1f3fb, Hi: 0x1f3ff, Stride: 1}},
}

// invisibleControls only affect layout: the soft hyphen, directional marks and isolates, and word joiners.
var invisibleControls = &unicode.RangeTable{
	R16: []unicode.Range16{
		{Lo: 0x00ad, Hi: 0x00ad, Stride: 1}, {Lo: 0x061c, Hi: 0x061c, Stride: 1}, {Lo: 0x200e, Hi: 0x200f, Stride: 1},
		{Lo: 0x202a, Hi: 0x202e, Stride: 1}, {Lo: 0x2060, Hi: 0x206f, Stride: 1}, {Lo: 0xfeff, Hi: 0xfeff, Stride: 1},
	},
}

// baseLetters maps the Latin letters whose accent has no decomposition.
var baseLetters = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ı", "i", "æ", "ae", "œ", "oe")

// unspacedScripts put no spaces between words or, as Korean does, attach particles to them.
var unspacedScripts = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar,
}

func isUnspaced(r rune) bool {
	const firstThaiLetter, prolongedSoundMark = 'ก', 'ー'
	return r >= firstThaiLetter && (r == prolongedSoundMark || unicode.In(r, unspacedScripts...))
}

func isUnspacedToken(token string) bool {
	first, _ := utf8.DecodeRuneInString(token)
	return isUnspaced(first)
}

// Normalize removes the differences of case, width, compatibility forms, optional marks and invisible controls.
func Normalize(text string) string {
	if isASCII(text) {
		return strings.ToLower(text)
	}
	folded := baseLetters.Replace(cases.Fold().String(norm.NFKD.String(text)))
	return norm.NFC.String(strings.Map(func(r rune) rune {
		if unicode.In(r, optionalMarks, invisibleControls) {
			return -1
		}
		return r
	}, folded))
}

// isolateSymbols puts spaces around each character that normalization would join to its neighbors: a symbol
// that stands for several letters, such as ™, and a Korean letter that is not part of a syllable.
func isolateSymbols(text string) string {
	isJoined := func(r rune) bool {
		isJamo := 'ㄱ' <= r && r <= 'ㆎ' || '\uffa1' <= r && r <= '\uffdc'
		return isJamo || r >= utf8.RuneSelf && unicode.Is(unicode.So, r) && utf8.RuneCountInString(norm.NFKD.String(string(r))) > 1
	}
	if !strings.ContainsFunc(text, isJoined) {
		return text
	}
	var isolated strings.Builder
	for _, r := range text {
		if isJoined(r) {
			isolated.WriteString(" " + string(r) + " ")
		} else {
			isolated.WriteRune(r)
		}
	}
	return isolated.String()
}

// replaceJoiner makes a word end at the punctuation that Unicode's rules keep within it, so that
// "alice" is a word of "alice's" and of "alice.example.com".
func replaceJoiner(r rune) rune {
	switch r {
	case '.', ':', '_', '\'', '’', '\u20e3': // The last makes a digit a keycap emoji.
		return ' '
	}
	return r
}

func isSearchable(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsNumber(r) || r >= utf8.RuneSelf && unicode.Is(unicode.So, r)
}

// Tokenize returns the normalized words and emoji of text, in order. Each character of an unspaced
// script is a token, so such text matches by substring and needs no dictionary.
func Tokenize(text string) []string {
	if isASCII(text) {
		return tokenizeASCII(text)
	}
	return tokenizeUnicode(text)
}

const usualWordBytes = 5

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// tokenizeASCII equals tokenizeUnicode, whose rules keep only a comma or a semicolon between digits within such a word.
func tokenizeASCII(text string) []string {
	text = strings.ToLower(text)
	tokens, start := make([]string, 0, len(text)/usualWordBytes+1), 0
	isDigit := func(offset int) bool { return 0 <= offset && offset < len(text) && text[offset]-'0' <= 9 }
	for offset := 0; offset <= len(text); offset++ {
		if offset < len(text) && (text[offset]-'a' < 26 || isDigit(offset) || (text[offset] == ',' || text[offset] == ';') && isDigit(offset-1) && isDigit(offset+1)) {
			continue
		}
		if start < offset {
			tokens = append(tokens, text[start:offset])
		}
		start = offset + 1
	}
	return tokens
}

func tokenizeUnicode(text string) []string {
	tokens := make([]string, 0, len(text)/usualWordBytes+1)
	addWord := func(word string) {
		if strings.ContainsFunc(word, isSearchable) {
			tokens = append(tokens, strings.TrimRight(word, "\u200c\u200d")) // These joiners have an effect only within a word.
		}
	}
	for segments := words.FromString(strings.Map(replaceJoiner, Normalize(isolateSymbols(text)))); segments.Next(); {
		segment, start := segments.Value(), 0
		for offset, r := range segment {
			if isUnspaced(r) {
				addWord(segment[start:offset])
				start = offset + utf8.RuneLen(r)
				tokens = append(tokens, segment[offset:start])
			}
		}
		addWord(segment[start:])
	}
	return tokens
}

// startsPair reports whether the token at index and the next one are characters of unspaced scripts.
func startsPair(tokens []string, index int) bool {
	return index >= 0 && index+1 < len(tokens) && isUnspacedToken(tokens[index]) && isUnspacedToken(tokens[index+1])
}

// EmitTerms emits each token, and each pair of adjacent characters of unspaced scripts.
func EmitTerms(tokens []string, emit func(term string)) {
	for index, token := range tokens {
		if emit(token); startsPair(tokens, index) {
			emit(token + tokens[index+1])
		}
	}
}

// ListPhraseTerms returns the most selective terms that EmitTerms emits for any text that contains phrase.
func ListPhraseTerms(phrase []string) (terms []string) {
	for index, token := range phrase {
		if startsPair(phrase, index) {
			terms = append(terms, token+phrase[index+1])
		} else if !startsPair(phrase, index-1) {
			terms = append(terms, token)
		}
	}
	return terms
}

// ContainsPhrase reports whether the tokens of phrase are consecutive in tokens.
func ContainsPhrase(tokens, phrase []string) bool {
	for ; len(tokens) >= len(phrase); tokens = tokens[1:] {
		if slices.Equal(tokens[:len(phrase)], phrase) {
			return true
		}
	}
	return false
}
