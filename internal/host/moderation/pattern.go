package moderation

import (
	"errors"
	"regexp"
	"strings"
	"unicode"

	"mvdan.cc/sh/v3/pattern"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// maxPatternBytes is above the length of any handle or email address.
const maxPatternBytes = 1000

// compilePatterns compiles shell patterns, each without surrounding white space and without ignoredPrefix.
func compilePatterns(texts []string, ignoredPrefix string) (patterns []*regexp.Regexp, _ error) {
	for _, text := range texts {
		compiled, err := compilePattern(strings.TrimPrefix(strings.TrimSpace(text), ignoredPrefix))
		if err != nil {
			return nil, xrpc.InvalidRequest("the pattern %.300q: %v", text, err)
		}
		patterns = append(patterns, compiled)
	}
	return patterns, nil
}

// compilePattern matches as a shell's case statement does, but ignores the letter case. It refuses the mistakes that a
// shell takes as literal text, because they would silently select nothing.
func compilePattern(text string) (*regexp.Regexp, error) {
	if len(text) > maxPatternBytes || strings.ContainsFunc(text, unicode.IsControl) {
		return nil, errors.New("it is too long, or has a control character")
	}
	expression, err := pattern.Regexp(text, pattern.EntireString|pattern.NoGlobCase)
	if err != nil {
		return nil, err
	}
	for _, escaped := range []string{`\[`, `\{`, `\(`, `\|`} {
		if strings.Count(expression, escaped) > strings.Count(text, escaped) {
			return nil, errors.New(escaped[1:] + " starts no class of characters; repeat the flag for alternatives, or write " + escaped + " for that character")
		}
	}
	return regexp.Compile(expression)
}

// matchesPattern reports whether patterns is empty, or one matches text. A missing handle or address matches none.
func matchesPattern(patterns []*regexp.Regexp, text string) bool {
	return matchesAny(patterns, func(compiled *regexp.Regexp) bool { return text != "" && compiled.MatchString(text) })
}
