package replacement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Each member is a letter. Its suffixes are ! for dead, ? for a learner, * for a spare and ~ for behind.
func parseMembers(text string) (members []Member) {
	for word := range strings.FieldsSeq(text) {
		has := func(mark string) bool { return strings.Contains(word, mark) }
		members = append(members, Member{URL: word[:1], IsDead: has("!"), IsLearner: has("?"), IsSpare: has("*"), IsCaughtUp: !has("~") && !has("!")})
	}
	return members
}

func TestStepsOfAReplacement(t *testing.T) {
	for _, test := range []struct{ members, spareURLs, expected string }{
		{"a b c", "x", ""},
		{"a b c!", "", ""},
		{"a b c d!", "", ""},
		{"a b c!", "x y", "add x, remove c, promote x"},
		{"a b c d! e!", "x y z", "add x, remove d, promote x, add y, remove e, promote y"},
		{"a b c! x?*", "y", "remove c, promote x"},
		{"a b c! x*", "y", "remove c"},
		{"a b c! x?*~", "y", ""},
		{"a b c x?*", "y", ""},
		{"a b c! x?!", "y", "remove x, add y, remove c, promote y"},
		{"a b x?*", "", "promote x"},
		{"a b x?*~", "y", ""},
		{"a b x?!", "y", "add y, remove x, promote y"},
		{"a b x?!", "", ""},
		{"a b", "y", ""},
		{"a b c x?!", "y", ""},
		{"a b c! x?", "y", ""}, // The operator is adding x.
		{"a b! x*", "", ""},
	} {
		members, spareURLs := parseMembers(test.members), append(strings.Fields(test.spareURLs), "")
		var steps []string
		for action, url := Decide(members, spareURLs[0]); action != Wait && len(steps) < 10; action, url = Decide(members, spareURLs[0]) {
			steps, members = append(steps, fmt.Sprint(action, " ", url)), slices.DeleteFunc(members, func(m Member) bool { return m.URL == url })
			if action != Remove {
				members = append(members, Member{URL: url, IsLearner: action == AddLearner, IsSpare: true, IsCaughtUp: true})
			}
			spareURLs = slices.DeleteFunc(spareURLs, func(spareURL string) bool { return spareURL == url })
		}
		if actual := strings.Join(steps, ", "); actual != test.expected {
			t.Errorf("members %q with the spares %q: steps = %q, expected %q", test.members, test.spareURLs, actual, test.expected)
		}
	}
}

func TestNoPromotionRaisesTheQuorum(t *testing.T) {
	states := []string{"", "!", "*", "*!", "?", "?!", "?*", "?*~", "?*!"}
	var visit func(text string, memberCount int)
	visit = func(text string, memberCount int) {
		members := parseMembers(text)
		voterCount := len(slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return m.IsLearner }))
		for _, spareURL := range []string{"", "x"} {
			if action, url := Decide(members, spareURL); action == Promote && (voterCount+1)/2 > voterCount/2 {
				t.Fatalf("members %q: the promotion of %s raises the quorum", text, url)
			}
		}
		for index := 0; memberCount < 6 && index < len(states); index++ {
			visit(fmt.Sprintf("%s %c%s", text, 'a'+memberCount, states[index]), memberCount+1)
		}
	}
	visit("a", 1)
}
