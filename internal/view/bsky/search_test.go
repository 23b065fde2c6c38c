package bsky

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

func TestMatchesInFieldsEqualThoseInTheWholeText(t *testing.T) {
	parts, random := []string{"#", "#", " ", "\n", "\t", "a", "C", "é", "1", ".", "-", "/", "@", ":", "https://", "b.test"}, rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var text string
		for range random.IntN(12) {
			text += parts[random.IntN(len(parts))]
		}
		var expected []string
		for _, match := range hashtagPattern.FindAllStringSubmatch(text, -1) {
			if !slices.Contains(expected, match[1]) {
				expected = append(expected, match[1])
			}
		}
		post := dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 1), "text"), text)
		if actual := ListTags(post); !slices.Equal(actual, expected) {
			t.Fatalf("the tags of %q are %q, expected %q", text, actual, expected)
		}
		if actual, expected := listPlainWords(post), plainWordPattern.FindAllString(text, -1); !slices.Equal(actual, expected) {
			t.Fatalf("the plain words of %q are %q, expected %q", text, actual, expected)
		}
	}
}
