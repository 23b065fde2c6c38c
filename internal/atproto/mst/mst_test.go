package mst

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	indigomst "github.com/bluesky-social/indigo/atproto/repo/mst"
	ipfscid "github.com/ipfs/go-cid"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/vectortest"
)

// contents maps keys to values. In a set of edits, the undefined value deletes.
type contents map[string]cid.CID

var testValue = cid.SumCBOR([]byte("value"))

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildTree(t testing.TB, entries contents) (cid.CID, BlockMap) {
	t.Helper()
	nodes := BlockMap{}
	builder := Builder{EmitNode: func(id cid.CID, block []byte) error {
		nodes[id] = slices.Clone(block)
		return nil
	}}
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		requireNoError(t, builder.Add(key, entries[key]))
	}
	root, err := builder.Finish()
	requireNoError(t, err)
	return root, nodes
}

// applyEdits applies edits in random order, and returns the new root and the edits that undo them.
func applyEdits(t *testing.T, random *rand.Rand, tree *Tree, edits contents) (cid.CID, contents) {
	t.Helper()
	keys := slices.Sorted(maps.Keys(edits))
	random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	inverse := contents{}
	for _, key := range keys {
		var err error
		if edits[key].Defined() {
			inverse[key], err = tree.Put(key, edits[key])
		} else {
			inverse[key], err = tree.Delete(key)
		}
		requireNoError(t, err)
	}
	root, err := tree.Root()
	requireNoError(t, err)
	return root, inverse
}

func collectProof(t *testing.T, tree *Tree, edits contents) BlockMap {
	t.Helper()
	proof := BlockMap{}
	for key := range edits {
		blocks, err := tree.AppendProof(nil, key)
		requireNoError(t, err)
		proof.Apply(Changes{Added: blocks})
	}
	return proof
}

func TestKeyVectors(t *testing.T) {
	for _, vector := range vectortest.ReadJSON[struct {
		Key    string
		Height int
	}](t, "mst/key_heights.json") {
		if actual := KeyHeight([]byte(vector.Key)); actual != vector.Height {
			t.Errorf("KeyHeight(%q) = %d, expected %d", vector.Key, actual, vector.Height)
		}
	}
	for _, key := range vectortest.ReadLines(t, "mst/example_keys.txt") {
		if actual := KeyHeight([]byte(key)); actual != int(key[1]-'0') {
			t.Errorf("KeyHeight(%q) = %d", key, actual)
		}
	}
	for _, vector := range vectortest.ReadJSON[struct {
		Left, Right string
		Len         int
	}](t, "mst/common_prefix.json") {
		if actual := getCommonPrefixLength([]byte(vector.Left), []byte(vector.Right)); actual != vector.Len {
			t.Errorf("common prefix of %q and %q = %d, expected %d", vector.Left, vector.Right, actual, vector.Len)
		}
	}
}

func TestCommitProofVectors(t *testing.T) {
	type proofVector struct {
		Comment                                      string
		Keys, Adds, Dels                             []string
		LeafValue, RootBeforeCommit, RootAfterCommit cid.CID
		BlocksInProof                                []cid.CID
	}
	random := rand.New(rand.NewPCG(1, 1))
	for _, vector := range vectortest.ReadJSON[proofVector](t, "firehose/commit-proof-fixtures.json") {
		initial, edits := contents{}, contents{}
		for _, key := range vector.Keys {
			initial[key] = vector.LeafValue
		}
		for _, key := range vector.Adds {
			edits[key] = vector.LeafValue
		}
		for _, key := range vector.Dels {
			edits[key] = cid.CID{}
		}
		before, nodes := buildTree(t, initial)
		tree := NewTree(nodes, before)
		after, inverse := applyEdits(t, random, tree, edits)
		proof := collectProof(t, tree, edits)
		inverted, _ := applyEdits(t, random, NewTree(proof, after), inverse)
		if before != vector.RootBeforeCommit || after != vector.RootAfterCommit || inverted != before {
			t.Errorf("%s: roots before, after and inverted = %s, %s, %s", vector.Comment, before, after, inverted)
		}
		slices.SortFunc(vector.BlocksInProof, cid.CID.Compare)
		if actual := slices.SortedFunc(maps.Keys(proof), cid.CID.Compare); !slices.Equal(actual, vector.BlocksInProof) {
			t.Errorf("%s: proof = %v, expected %v", vector.Comment, actual, vector.BlocksInProof)
		}
	}
}

func computeIndigoRoot(t *testing.T, entries contents) string {
	t.Helper()
	tree := indigomst.NewEmptyTree()
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		_, err := tree.Insert([]byte(key), ipfscid.MustParse(entries[key].Bytes()))
		requireNoError(t, err)
	}
	root, err := tree.RootCID()
	requireNoError(t, err)
	return root.String()
}

// After each step, the root and the stored nodes equal those of a tree built from scratch, indigo computes the same
// root, and inverting the edits with only the covering proof gives the previous root.
func TestRandomEditsOverMixedHeights(t *testing.T) {
	allKeys := vectortest.ReadLines(t, "mst/example_keys.txt")
	for index := range 300 {
		allKeys = append(allKeys, fmt.Sprintf("%c/%d", 'A'+index%26, index))
	}
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		keys := make([]string, []int{3, 8, 30, 300}[seed%4])
		for index := range keys {
			keys[index] = allKeys[random.IntN(len(allKeys))]
		}
		model, tree := contents{}, &Tree{}
		root, nodes := buildTree(t, model)
		for step := range 80 {
			edits := contents{}
			for range 1 + random.IntN(1+step%3*len(keys)/4) {
				edits[keys[random.IntN(len(keys))]] = []cid.CID{{}, {}, testValue, cid.SumCBOR([]byte{byte(step)})}[random.IntN(4)]
			}
			previousRoot, previousNodes := root, maps.Clone(nodes)
			tree.Reset(previousNodes, root)
			var inverse contents
			root, inverse = applyEdits(t, random, tree, edits)
			nodes.Apply(tree.Changes())
			maps.Copy(model, edits)
			maps.DeleteFunc(model, func(_ string, value cid.CID) bool { return !value.Defined() })
			expectedRoot, expectedNodes := buildTree(t, model)
			if root != expectedRoot || root.String() != computeIndigoRoot(t, model) || !maps.EqualFunc(nodes, expectedNodes, slices.Equal) {
				t.Fatalf("seed %d, step %d: root %s with %d nodes, expected %s with %d", seed, step, root, len(nodes), expectedRoot, len(expectedNodes))
			}
			maps.DeleteFunc(edits, func(key string, value cid.CID) bool { return inverse[key] == value })
			maps.DeleteFunc(inverse, func(key string, _ cid.CID) bool { _, changed := edits[key]; return !changed })
			if inverted, _ := applyEdits(t, random, NewTree(collectProof(t, tree, edits), root), inverse); inverted != previousRoot {
				t.Fatalf("seed %d, step %d: inverted root = %s, expected %s", seed, step, inverted, previousRoot)
			}
		}
	}
}

// mineKey returns a key that starts with prefix and has the height.
func mineKey(prefix string, height int) string {
	for counter := 0; ; counter++ {
		if key := fmt.Sprint(prefix, counter); KeyHeight([]byte(key)) == height {
			return key
		}
	}
}

func (m BlockMap) storeBlock(block []byte) cid.CID {
	m[cid.SumCBOR(block)] = block
	return cid.SumCBOR(block)
}

// storeNode stores an unchecked node whose items are keys (string) and subtrees (cid.CID).
func (m BlockMap) storeNode(items ...any) cid.CID {
	var n node
	for _, item := range items {
		if key, isKey := item.(string); isKey {
			n.entries = append(n.entries, entry{key: []byte(key), value: testValue})
		} else {
			n.getChild(len(n.entries)).id = item.(cid.CID)
		}
	}
	return m.storeBlock(n.appendEncoding(nil))
}

func TestWalkRejectsNonCanonicalTrees(t *testing.T) {
	nodes := BlockMap{}
	a0, b1, b2, c0 := mineKey("a", 0), mineKey("b", 1), mineKey("b", 2), mineKey("c", 0)
	leafA, leafC := nodes.storeNode(a0), nodes.storeNode(c0)
	requireNoError(t, Walk(nodes, nodes.storeNode(leafA, b1, leafC), Visitor{}))
	requireNoError(t, Walk(nodes, nodes.storeNode(nodes.storeNode(leafA), b2), Visitor{}))
	patchNode := func(id cid.CID, old, replacement string) cid.CID {
		return nodes.storeBlock([]byte(strings.Replace(string(nodes[id]), old, replacement, 1)))
	}
	ka, kb := mineKey("ka", 0), mineKey("kb", 0)
	for name, root := range map[string]cid.CID{
		"unsorted keys":         nodes.storeNode(c0, a0),
		"repeated key":          nodes.storeNode(a0, a0),
		"empty key":             nodes.storeNode(""),
		"oversized key":         nodes.storeNode(strings.Repeat("k", MaxKeyLength+1)),
		"mixed heights":         nodes.storeNode(a0, b1),
		"skipped layer":         nodes.storeNode(leafA, b2),
		"left key too large":    nodes.storeNode(leafC, b1),
		"right key too small":   nodes.storeNode(b1, leafA),
		"grandchild too large":  nodes.storeNode(nodes.storeNode(leafC), b2),
		"root without entries":  nodes.storeNode(leafA),
		"empty leaf":            nodes.storeNode(nodes.storeNode(), b1),
		"subtree below layer 0": nodes.storeNode(leafA, c0),
		"excessive depth":       nodes.storeNode(nodes.storeNode(nodes.storeNode(leafA)), b1),
		"raw node link":         nodes.storeNode(cid.FromRawDigest(leafA.Digest()), b1),
		"uncompressed prefix":   patchNode(nodes.storeNode(ka, kb), fmt.Sprintf("%c%s\x61p\x01", 0x3f+len(kb), kb[1:]), fmt.Sprintf("%c%s\x61p\x00", 0x40+len(kb), kb)),
		"prefix in first entry": patchNode(leafA, "\x61p\x00", "\x61p\x01"),
		"negative prefix":       patchNode(leafA, "\x61p\x00", "\x61p\x20"),
		"unknown field":         patchNode(leafA, "\x61l", "\x61m"),
		"trailing byte":         patchNode(leafA, "\x61l\xf6", "\x61l\xf6\x00"),
	} {
		if err := Walk(nodes, root, Visitor{}); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

// Deleting the root key of this malformed tree would leave a canonical one, so its insertion would appear valid.
func TestDeleteChecksSubtreeBesideKey(t *testing.T) {
	nodes := BlockMap{}
	key, leaf := mineKey("b", 1), nodes.storeNode(mineKey("a", 0), mineKey("c", 0))
	root := nodes.storeNode(leaf, key)
	if _, err := NewTree(nodes, root).Delete(key); !errors.Is(err, ErrMalformed) {
		t.Errorf("error = %v, expected ErrMalformed", err)
	}
	delete(nodes, leaf)
	if _, err := NewTree(nodes, root).Delete(key); !errors.Is(err, ErrMissingBlock) {
		t.Errorf("without the subtree: error = %v, expected ErrMissingBlock", err)
	}
}

func TestWidthLimit(t *testing.T) {
	for entryCount, expected := range map[int]error{MaxNodeEntries: nil, MaxNodeEntries + 1: ErrTooWide} {
		nodes, tree, builder := BlockMap{}, NewTree(nil, cid.CID{}), Builder{}
		var keys []any
		var addErr error
		for index := range entryCount {
			key := mineKey(fmt.Sprintf("%05d/", index), 0)
			_, err := tree.Put(key, testValue)
			requireNoError(t, err)
			keys, addErr = append(keys, key), builder.Add(key, testValue)
		}
		_, rootErr := tree.Root()
		for _, err := range []error{rootErr, addErr, Walk(nodes, nodes.storeNode(keys...), Visitor{})} {
			if !errors.Is(err, expected) {
				t.Errorf("%d entries: error = %v, expected %v", entryCount, err, expected)
			}
		}
	}
}

// A tree that Walk accepts is the canonical tree of its entries.
func FuzzWalk(f *testing.F) {
	leaves := BlockMap{}
	low, high := leaves.storeNode(mineKey("a", 0)), leaves.storeNode(mineKey("c", 0), mineKey("ca", 0))
	f.Add(leaves[high])
	f.Add(leaves[leaves.storeNode(low, mineKey("b", 1), high)])
	f.Fuzz(func(t *testing.T, block []byte) {
		nodes := maps.Clone(leaves)
		root := nodes.storeBlock(block)
		var builder Builder
		if Walk(nodes, root, Visitor{Entry: builder.Add}) != nil {
			_, _ = NewTree(nodes, root).AppendProof([]car.Block{}, "b") // Must not panic.
			return
		}
		if rebuilt, err := builder.Finish(); err != nil || rebuilt != root {
			t.Errorf("accepted root %s, but its entries give %s, %v", root, rebuilt, err)
		}
	})
}
