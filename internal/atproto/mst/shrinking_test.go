package mst

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
)

func newShrinkingTree(t *testing.T, entries contents) *ShrinkingTree {
	tree := new(ShrinkingTree)
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		requireNoError(t, tree.Add(key, entries[key]))
	}
	return tree
}

func TestShrinkingTreeHasTheRootOfItsRemainingKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		entries, keyCount := contents{}, random.IntN(1<<(1+round%11))
		for index := range keyCount {
			key := fmt.Sprint([]string{"a/", "a.b/", "c/d/", ""}[random.IntN(4)], random.IntN(1e6))
			if index%16 == 15 {
				key = mineKey(key, 1+random.IntN(4))
			}
			entries[key] = []cid.CID{cid.SumCBOR([]byte(key)), cid.SumRaw([]byte(key))}[random.IntN(2)]
		}
		tree, keys := newShrinkingTree(t, entries), slices.Sorted(maps.Keys(entries))
		if round%3 > 0 {
			random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		}
		for isEmpty := false; !isEmpty; {
			expected, _ := buildTree(t, entries)
			if root, err := tree.Root(); err != nil || root != expected {
				t.Fatalf("round %d with %d keys: root = %s, error = %v, expected %s", round, len(entries), root, err, expected)
			}
			isEmpty = len(keys) == 0
			deletedCount := min(len(keys), 1+random.IntN(1+len(keys)/3))
			for _, key := range keys[:deletedCount] {
				if previous := tree.Delete(key); previous != entries[key] || tree.Delete(key).Defined() {
					t.Fatalf("round %d: Delete(%q) = %s, expected %s and then no value", round, key, previous, entries[key])
				}
				delete(entries, key)
			}
			keys = keys[deletedCount:]
		}
	}
}

func TestShrinkingTreeRejectsWhatNoTreeCanHave(t *testing.T) {
	for _, key := range []string{"", "a/1", "a/0", strings.Repeat("b", MaxKeyLength+1)} {
		if err := newShrinkingTree(t, contents{"a/1": testValue}).Add(key, testValue); !errors.Is(err, ErrMalformed) {
			t.Errorf("Add(%.10q) error = %v, expected ErrMalformed", key, err)
		}
	}
	entries := contents{}
	for index := 0; len(entries) <= MaxNodeEntries; index++ {
		if key := fmt.Sprint("a/", index); KeyHeight([]byte(key)) == 0 {
			entries[key] = testValue
		}
	}
	if _, err := newShrinkingTree(t, entries).Root(); !errors.Is(err, ErrTooWide) {
		t.Errorf("Root() error = %v, expected ErrTooWide", err)
	}
}
