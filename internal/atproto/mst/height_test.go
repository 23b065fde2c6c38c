package mst

import (
	"errors"
	"fmt"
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
