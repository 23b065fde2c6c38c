package fulltext

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var tokenCases = map[string]string{
	"José's CAFÉ, Straße":      "jose s cafe strasse",
	"Jose\u0301 Łódź İstanbul": "jose lodz istanbul",
	"ΟΔΟΣ οδός":                "οδοσ οδοσ",
	"ＧＯ ﬁne 𝐛𝐨𝐥𝐝":              "go fine bold",
	"@alice.example.com #a_b":  "alice example com a b",
	"Goで東京タワー":                 "go で 東 京 タ ワ ー",
	"ｶﾞｽ":                      "ガ ス",
	"서울에서 ไทย":                 "서 울 에 서 ไ ท ย",
	"مُحَمَّد हिन्दी":          "محمد हिन्दी",
	"👍🏽❤️ 🇯🇵 + <b>":            "👍 ❤ 🇯🇵 b",
	"\ufeff\r\n":               "",

	"hello\u200e \u2068world\u2069 co\u00adoperate": "hello world cooperate",
	"1\ufe0f\u20e3first last\u200c 👩\u200d💻":        "1 first last 👩\u200d💻",
}

func TestTokenize(t *testing.T) {
	for text, expected := range tokenCases {
		if actual := strings.Join(Tokenize(text), " "); actual != expected {
			t.Errorf("Tokenize(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestBothTokenizersAgreeOnASCII(t *testing.T) {
	const frequent = "aZ19,;.' "
	random := rand.New(rand.NewPCG(1, 2))
	for range 50_000 {
		text := make([]byte, random.IntN(10))
		for index := range text {
			if text[index] = frequent[random.IntN(len(frequent))]; random.IntN(3) == 0 {
				text[index] = byte(random.IntN(128))
			}
		}
		if actual, expected := tokenizeASCII(string(text)), tokenizeUnicode(string(text)); !slices.Equal(actual, expected) {
			t.Fatalf("tokenizeASCII(%q) = %q, expected %q", text, actual, expected)
		}
	}
}

func TestParseQuery(t *testing.T) {
	expected := []Clause{
		{Alternatives: []Word{{Text: "OR"}}},
		{Alternatives: []Word{{Text: "a"}, {Text: "b c", IsQuoted: true}}},
		{Alternatives: []Word{{Text: "d e", IsQuoted: true}}, IsNegated: true},
		{Alternatives: []Word{{Text: "f-g"}}},
		{Alternatives: []Word{{Text: "h OR", IsQuoted: true}}},
	}
	if difference := cmp.Diff(expected, ParseQuery("OR a OR “b c” -\"d e\"\u3000f-g \"h OR")); difference != "" {
		t.Error(difference)
	}
}

// FuzzQueryTermsAreIndexed checks that an index finds every phrase and every name that matches.
func FuzzQueryTermsAreIndexed(f *testing.F) {
	for text := range tokenCases {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		ParseQuery(text)
		tokens, isIndexed := Tokenize(text), make(map[string]bool)
		EmitTerms(tokens, func(term string) { isIndexed[term] = true })
		EmitNameGrams(tokens, func(term string) { isIndexed[term] = true })
		for start := range tokens {
			for end := start + 1; end <= min(start+3, len(tokens)); end++ {
				phrase := tokens[start:end]
				for _, term := range slices.Concat(ListPhraseTerms(phrase), ListQueryGrams(FormatPattern(phrase, WholeWord)), ListQueryGrams(FormatPattern(phrase, WordInfix))) {
					if !isIndexed[term] {
						t.Fatalf("the term %q of phrase %q is not indexed for %q", term, phrase, text)
					}
				}
			}
		}
	})
}

func TestNameMayHaveEachPartOfItsTokens(t *testing.T) {
	random, alphabet := rand.New(rand.NewPCG(5, 6)), []rune("aZ09,;._- @[`É")
	for range 5000 {
		name := make([]rune, random.IntN(100))
		for index := range name {
			name[index] = alphabet[random.IntN(len(alphabet)-len(name)%2)]
		}
		for _, token := range Tokenize(string(name)) {
			if part := token[random.IntN(len(token)):]; !MayHaveSubstring([]byte(string(name)), part) {
				t.Fatalf("MayHaveSubstring(%q, %q) = false", string(name), part)
			}
		}
	}
	if MayHaveSubstring([]byte("Alice"), "bo") {
		t.Error(`MayHaveSubstring("Alice", "bo") = true`)
	}
}
