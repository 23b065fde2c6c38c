package fulltext

import (
	"regexp"
	"strings"
	"unicode"
)

// Word is one element of a query: text without spaces, or text in quotation marks.
type Word struct {
	Text     string
	IsQuoted bool
}

// Clause holds if one of its alternatives matches or, if it IsNegated, none.
type Clause struct {
	Alternatives []Word
	IsNegated    bool
}

// wordPattern accepts the quotation marks that phones substitute, and a phrase that is not closed.
var wordPattern = regexp.MustCompile(`(-?)(?:["“”„]([^"“”„]*)["“”„]?|([^\s\p{Z}"“”„]+))`)

// removeGrouping drops the parentheses around words, and keeps a pair within one, as a link can have.
func removeGrouping(text string) string {
	isWordStart, openCount := true, 0
	return strings.Map(func(r rune) rune {
		switch {
		case r == '(' && isWordStart:
			return -1
		case r == ')' && openCount == 0:
			isWordStart = true
			return ' '
		case r == '(':
			openCount++
		case r == ')':
			openCount--
		case unicode.IsSpace(r):
			isWordStart, openCount = true, 0
		case r != '-':
			isWordStart = false
		}
		return r
	}, text)
}

// ParseQuery returns the clauses of text, all of which must hold. It accepts any text. A leading "-"
// negates a word, and "OR" between two other words makes them alternatives.
func ParseQuery(text string) (clauses []Clause) {
	matches := wordPattern.FindAllStringSubmatch(removeGrouping(strings.ToValidUTF8(text, " ")), -1)
	isAlternative := false
	for index, match := range matches {
		word, last := Word{Text: match[2] + match[3], IsQuoted: match[3] == ""}, len(clauses)-1
		switch {
		case isAlternative:
			clauses[last].Alternatives, isAlternative = append(clauses[last].Alternatives, word), false
		case match[0] == "OR" && last >= 0 && !clauses[last].IsNegated && index+1 < len(matches) && matches[index+1][1] == "":
			isAlternative = true
		default:
			clauses = append(clauses, Clause{Alternatives: []Word{word}, IsNegated: match[1] != ""})
		}
	}
	return clauses
}
