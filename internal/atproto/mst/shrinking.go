package mst

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"unsafe"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/cid/sha256lanes"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

// hashBatchSize is the number of keys or nodes that are hashed together. They stay in the processor's cache.
const hashBatchSize = 256

// ShrinkingTree is a whole tree in memory, from which keys can only be deleted. It takes about 75 bytes for each key of a
// repository, without pointers, and its root is always that of the canonical tree of its keys.
// Add each key, and then call Delete and Root in any order. After an error it must be discarded. The zero value is empty.
type ShrinkingTree struct {
	// Index 0 of entries and of nodes means none. Deleted ones keep their memory.
	entries  []linkedEntry
	nodes    []linkedNode
	prefixes [][]byte // Of keys, through the first slash.
	suffixes []byte
	root     int32

	// Until the first Delete or Root, open has the last node of each layer, and entries from placedCount on are in no node.
	open        []openNode
	placedCount int
	isComplete  bool
	key         []byte // Scratch memory of getKey.
}

type linkedEntry struct {
	value                     cid.CID
	prefixIndex, suffixLength uint16
	suffixStart               uint32
	next, right               int32 // The node's next entry, and the subtree before that.
}

type linkedNode struct {
	id          cid.CID // Undefined if the node is dirty, as all of its ancestors are then.
	first, left int32
}

type openNode struct{ node, lastEntry int32 }

// SizeBytes returns the memory that t holds.
func (t *ShrinkingTree) SizeBytes() int {
	const prefixBytes = 64
	return cap(t.entries)*int(unsafe.Sizeof(linkedEntry{})) + cap(t.nodes)*int(unsafe.Sizeof(linkedNode{})) + cap(t.suffixes) + len(t.prefixes)*prefixBytes
}

// getKey returns a key that is valid until the next call.
func (t *ShrinkingTree) getKey(index int32) []byte {
	e := &t.entries[index]
	t.key = append(append(t.key[:0], t.prefixes[e.prefixIndex]...), t.suffixes[e.suffixStart:][:e.suffixLength]...)
	return t.key
}

// Add appends an entry. key must sort after every key added before.
func (t *ShrinkingTree) Add(key string, value cid.CID) error {
	if err := checkKeyLength(len(key)); err != nil {
		return err
	}
	if len(t.entries) == 0 {
		t.entries, t.nodes, t.placedCount = make([]linkedEntry, 1), make([]linkedNode, 1), 1
	} else if previous := t.getKey(int32(len(t.entries) - 1)); key <= string(previous) {
		return fmt.Errorf("%w: key %.80q does not sort after %.80q", ErrMalformed, key, previous)
	}
	prefix := key[:strings.IndexByte(key, '/')+1]
	if len(t.prefixes) == 0 || string(t.prefixes[len(t.prefixes)-1]) != prefix {
		t.prefixes = append(t.prefixes, []byte(prefix))
	}
	if t.isComplete || !value.Defined() || len(t.prefixes) > math.MaxUint16 || len(t.suffixes) > math.MaxInt32 {
		return fmt.Errorf("cannot add key %.80q: its value is undefined, or the tree is complete or full", key)
	}
	t.entries = append(t.entries, linkedEntry{
		value: value, prefixIndex: uint16(len(t.prefixes) - 1), suffixLength: uint16(len(key) - len(prefix)), suffixStart: uint32(len(t.suffixes)),
	})
	if t.suffixes = append(t.suffixes, key[len(prefix):]...); len(t.entries)-t.placedCount == hashBatchSize {
		t.placeEntries()
	}
	return nil
}

// placeEntries appends each new entry to the open node of its height.
func (t *ShrinkingTree) placeEntries() {
	batch := sha256lanes.AcquireBatch()
	defer batch.Release()
	var keys []byte
	for index := t.placedCount; index < len(t.entries); index++ {
		start := len(keys)
		keys = append(keys, t.getKey(int32(index))...)
		batch.Add(keys[start:])
	}
	for _, digest := range batch.Sum() {
		height, index := getDigestHeight(&digest), int32(t.placedCount)
		t.closeLayers(height)
		if open := t.getOpenNode(height); open.lastEntry == 0 {
			t.nodes[open.node].first, open.lastEntry = index, index
		} else {
			t.entries[open.lastEntry].next, open.lastEntry = index, index
		}
		t.placedCount++
	}
}

func (t *ShrinkingTree) getOpenNode(height int) *openNode {
	for len(t.open) <= height {
		t.open = append(t.open, openNode{})
	}
	if t.open[height].node == 0 {
		t.open[height].node, t.nodes = int32(len(t.nodes)), append(t.nodes, linkedNode{})
	}
	return &t.open[height]
}

// closeLayers makes each open node below height the last child of the one above it.
func (t *ShrinkingTree) closeLayers(height int) {
	for layer := 0; layer < min(height, len(t.open)); layer++ {
		if child := t.open[layer].node; child != 0 {
			parent := t.getOpenNode(layer + 1)
			*t.getChild(parent.node, parent.lastEntry), t.open[layer] = child, openNode{}
		}
	}
}

// getChild returns the link of a node that follows an entry, or its first link if that is 0.
func (t *ShrinkingTree) getChild(node, entry int32) *int32 {
	if entry == 0 {
		return &t.nodes[node].left
	}
	return &t.entries[entry].right
}

func (t *ShrinkingTree) complete() {
	if t.isComplete {
		return
	}
	if t.placeEntries(); len(t.open) > 0 {
		t.closeLayers(len(t.open) - 1)
		t.root = t.open[len(t.open)-1].node
	}
	t.entries, t.nodes, t.suffixes, t.isComplete = slices.Clone(t.entries), slices.Clone(t.nodes), bytes.Clone(t.suffixes), true
}

// Delete removes key. It returns the previous value, or the undefined CID if key was absent.
func (t *ShrinkingTree) Delete(key string) (previous cid.CID) {
	t.complete()
	return t.remove(&t.root, key)
}

func (t *ShrinkingTree) remove(subtree *int32, key string) (previous cid.CID) {
	if *subtree == 0 {
		return cid.CID{}
	}
	n, before, order := &t.nodes[*subtree], int32(0), 1
	next := &n.first
	for ; *next != 0; before, next = *next, &t.entries[*next].next {
		if order = t.compareKey(*next, key); order >= 0 {
			break
		}
	}
	if child := t.getChild(*subtree, before); order == 0 {
		removed := &t.entries[*next]
		previous, *next = removed.value, removed.next
		t.merge(child, removed.right)
	} else if previous = t.remove(child, key); !previous.Defined() {
		return previous
	}
	if n.id = (cid.CID{}); n.first == 0 && n.left == 0 {
		*subtree = 0
	}
	return previous
}

func (t *ShrinkingTree) compareKey(index int32, key string) int {
	stored := t.getKey(index)
	switch {
	case string(stored) < key:
		return -1
	case string(stored) == key:
		return 0
	}
	return 1
}

// merge appends the adjacent subtree upper to lower.
func (t *ShrinkingTree) merge(lower *int32, upper int32) {
	if *lower == 0 || upper == 0 {
		*lower += upper
		return
	}
	n, last := &t.nodes[*lower], int32(0)
	next := &n.first
	for *next != 0 {
		last, next = *next, &t.entries[*next].next
	}
	t.merge(t.getChild(*lower, last), t.nodes[upper].left)
	*next, n.id = t.nodes[upper].first, cid.CID{}
}

// Root hashes the changed nodes and returns the root CID. It fails with ErrTooWide.
func (t *ShrinkingTree) Root() (cid.CID, error) {
	t.complete()
	for t.root != 0 && t.nodes[t.root].first == 0 {
		t.root = t.nodes[t.root].left
	}
	if t.root == 0 {
		return EmptyRoot, nil
	}
	err := t.hashLayer(t.appendIfDirty(nil, t.root), new([]byte))
	return t.nodes[t.root].id, err
}

func (t *ShrinkingTree) appendIfDirty(dirty []int32, node int32) []int32 {
	if node != 0 && !t.nodes[node].id.Defined() {
		return append(dirty, node)
	}
	return dirty
}

// hashLayer hashes dirty nodes of one height, after their dirty descendants. buffer is scratch memory.
func (t *ShrinkingTree) hashLayer(dirty []int32, buffer *[]byte) (err error) {
	if len(dirty) == 0 {
		return nil
	}
	children := make([]int32, 0, 2*len(dirty))
	for _, node := range dirty {
		children = t.appendIfDirty(children, t.nodes[node].left)
		for entry := t.nodes[node].first; entry != 0; entry = t.entries[entry].next {
			children = t.appendIfDirty(children, t.entries[entry].right)
		}
	}
	if err := t.hashLayer(children, buffer); err != nil {
		return err
	}
	batch := sha256lanes.AcquireBatch()
	defer batch.Release()
	for nodes := range slices.Chunk(dirty, hashBatchSize) {
		*buffer = (*buffer)[:0]
		for _, node := range nodes {
			start := len(*buffer)
			if *buffer, err = t.appendEncoding(*buffer, &t.nodes[node]); err != nil {
				return err
			}
			batch.Add((*buffer)[start:])
		}
		for index, digest := range batch.Sum() {
			t.nodes[nodes[index]].id = cid.FromCBORDigest(digest)
		}
	}
	return nil
}

// appendEncoding requires that no child of n is dirty.
func (t *ShrinkingTree) appendEncoding(dst []byte, n *linkedNode) ([]byte, error) {
	entryCount, keyBytes := 0, 0
	for index := n.first; index != 0; index = t.entries[index].next {
		entryCount++
	}
	dst = dagcbor.AppendArrayHeader(append(dst, encodedNodeStart...), entryCount)
	previous := make([]byte, 0, 64)
	for index := n.first; index != 0; index = t.entries[index].next {
		e, key := &t.entries[index], t.getKey(index)
		if keyBytes += len(key); keyBytes > MaxNodeKeyBytes || entryCount > MaxNodeEntries {
			return dst, ErrTooWide
		}
		prefixLength := getCommonPrefixLength(previous, key)
		dst, previous = appendEntry(dst, key[prefixLength:], prefixLength, &t.nodes[e.right].id, &e.value), append(previous[:0], key...)
	}
	return dagcbor.AppendLinkFrom(append(dst, encodedLeftKey...), &t.nodes[n.left].id), nil
}
