package moderation

import (
	"math/rand/v2"
	"path"
	"strings"
	"testing"
)

func TestPatternMatchesAsAShellDoes(t *testing.T) {
	for _, test := range []struct{ pattern, matched, unmatched string }{
		{"user[!0-9]*", "userx.test", "user1.test"},
		{"user[^0-9]*", "userx.test", "user1.test"},
		{"user[[:digit:]].*", "user1.test", "userx.test"},
		{"*@Spam.test", "a/b@spam.test", "a@spamxtest"},
		{"a?b*", "a/b@spam.test", "xa/b@spam.test"},
		{`\{a*`, "{a}@spam.test", "a@spam.test"},
		{"*", "a", ""},
	} {
		patterns, err := compilePatterns([]string{test.pattern}, "")
		if err != nil || !matchesPattern(patterns, test.matched) || matchesPattern(patterns, test.unmatched) {
			t.Errorf("pattern=%q must match %q and not %q; error = %v", test.pattern, test.matched, test.unmatched, err)
		}
	}
	for _, invalid := range []string{"user[0-9", "[[:number:]]", "[z-a]", `a\`, "{a,b}*", "!(a*)", "a*|b*", "*\x00a"} {
		if _, err := compilePatterns([]string{invalid}, ""); err == nil {
			t.Errorf("pattern=%q is accepted, expected an error", invalid)
		}
	}
}

// path.Match agrees with a shell on text without slashes, once a class is negated with a caret.
func TestRandomPatternsAgreeWithPathMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generate := func(parts ...string) (text string) {
		for range 1 + random.IntN(5) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 5000 {
		pattern, text := generate("a", "1", ".", "+", "*", "?", "[a-c]", "[!0-9]", `\*`), generate("a", "d", "1", ".", "+", "*")
		expected, _ := path.Match(strings.ReplaceAll(pattern, "[!", "[^"), text)
		if patterns, err := compilePatterns([]string{pattern}, ""); err != nil || matchesPattern(patterns, text) != expected {
			t.Fatalf("pattern=%q text=%q: error = %v, expected isMatch=%t", pattern, text, err, expected)
		}
	}
}
