package mst

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
)

func TestEveryTreeMethodChecksEveryLoadedKeyHeight(t *testing.T) {
	const keyCount = 40
	rootKey := mineKey("z", 1)
	for wrongIndex := range keyCount {
		nodes := BlockMap{}
		var keys []any
		for index := range keyCount {
			keys = append(keys, mineKey(fmt.Sprintf("%02d/", index), 0))
		}
		keys[wrongIndex] = mineKey(fmt.Sprintf("%02d/", wrongIndex), 1)
		// The missing subtree on the right must not hide the malformed one on the left.
		root := nodes.storeNode(nodes.storeNode(keys...), rootKey, cid.SumCBOR([]byte("missing")))
		for name, call := range map[string]func(*Tree) (any, error){
			"Get":         func(tree *Tree) (any, error) { return tree.Get("a") },
			"Put":         func(tree *Tree) (any, error) { return tree.Put("a", testValue) },
			"Delete":      func(tree *Tree) (any, error) { return tree.Delete(rootKey) },
			"AppendProof": func(tree *Tree) (any, error) { return tree.AppendProof(nil, "a") },
		} {
			tree := NewTree(nodes, root)
			if _, err := call(tree); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s with a wrong height at index %d: error = %v, expected ErrMalformed", name, wrongIndex, err)
			}
			if _, err := tree.Get("a"); !errors.Is(err, ErrMalformed) {
				t.Errorf("Get after %s with a wrong height at index %d: error = %v, expected ErrMalformed", name, wrongIndex, err)
			}
		}
	}
}

func TestEncodeTogetherChangesNoResult(t *testing.T) {
	const treeCount, keyCount = 200, 60
	random := rand.New(rand.NewPCG(1, 2))
	var together, separate []*Tree
	for range treeCount {
		entries := contents{}
		for range random.IntN(keyCount) {
			entries[fmt.Sprint(random.IntN(keyCount))] = testValue
		}
		root, nodes := buildTree(t, entries)
		first, second := NewTree(nodes, root), NewTree(nodes, root)
		for range random.IntN(2 * keyCount) {
			key, isDelete := fmt.Sprint(random.IntN(keyCount)), random.IntN(4) > 0
			for _, tree := range []*Tree{first, second} {
				_, err := tree.Put(key, testValue)
				if requireNoError(t, err); isDelete {
					_, err = tree.Delete(key)
				}
				requireNoError(t, err)
			}
		}
		together, separate = append(together, first), append(separate, second)
	}
	tooWide := NewTree(nil, cid.CID{})
	for index := range MaxNodeEntries + 2 {
		_, err := tooWide.Put(mineKey(fmt.Sprintf("%04d/", index), index/(MaxNodeEntries+1)), testValue)
		requireNoError(t, err)
	}
	EncodeTogether(append(together, tooWide))

	if _, err := tooWide.Root(); !errors.Is(err, ErrTooWide) {
		t.Errorf("a leaf with %d entries: error = %v, expected ErrTooWide", MaxNodeEntries+1, err)
	}
	for index, tree := range together {
		root, err := tree.Root()
		expectedRoot, expectedError := separate[index].Root()
		requireNoError(t, errors.Join(err, expectedError))
		actual, expected := fmt.Sprint(tree.Changes()), fmt.Sprint(separate[index].Changes())
		if root != expectedRoot || actual != expected {
			t.Errorf("tree %d has root %s and changes %s, expected %s and %s", index, root, actual, expectedRoot, expected)
		}
	}
}
