package mst

import (
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/cid/sha256lanes"
)

// Tree reads and edits a stored tree, loading nodes on demand. It never modifies its source, so discarding a Tree
// discards its edits. It keeps every node that it loads until Reset; use Walk to read a whole tree.
// After an error from Put, Delete or Root, only Reset may be called.
//
// Invariant: an unloaded link has the same neighboring keys as in the stored tree, because Put and Delete load every
// node that borders their key. A node is therefore checked against its original position whenever it is loaded.
type Tree struct {
	// HeightCheck selects when the keys of loaded nodes are hashed to check their heights. Reset keeps it.
	HeightCheck HeightCheck

	source   BlockSource
	root     link
	storage  arena
	encoded  []byte        // Blocks of the nodes in added.
	added    []car.Block   // Every node encoded since Reset.
	replaced []cid.CID     // Every clean node that became dirty or was dropped since Reset.
	balances cid.Map[int8] // For Changes: how often each node was encoded, minus how often it was replaced.

	uncheckedKeys []placedKey // Those that CheckHeights has to hash.
	path, dirty   []*link     // Scratch memory of findEntry and of encode.
}

// NewTree returns the tree at root. An undefined root starts a new tree, whose first Changes include its root.
func NewTree(source BlockSource, root cid.CID) *Tree {
	tree := &Tree{}
	tree.Reset(source, root)
	return tree
}

// Reset is NewTree with reused memory. It invalidates every slice that the tree has returned.
func (t *Tree) Reset(source BlockSource, root cid.CID) {
	t.storage.reset()
	t.source, t.root = source, link{id: root}
	t.encoded, t.added, t.replaced = t.encoded[:0], t.added[:0], t.replaced[:0]
	if t.uncheckedKeys = t.uncheckedKeys[:0]; !root.Defined() {
		t.root.node = t.storage.newNode(0, 0)
	}
}

// load returns the node behind a link that is not absent.
func (t *Tree) load(l *link, at position) (_ *node, err error) {
	if l.node != nil {
		return l.node, nil
	}
	if l.node, err = loadNode(t.source, l.id, at, &t.storage, t.HeightCheck == CheckHeightsOnLoad); err == nil && t.HeightCheck == CheckHeightsLater {
		t.deferHeights(l.node)
	}
	return l.node, err
}

// markDirty precedes or follows any change of a loaded node.
func (t *Tree) markDirty(l *link) {
	l.node.hasDecodedLayout = false
	t.markAncestor(l)
}

// markAncestor is markDirty for a node that keeps its entries, and whose child is edited but neither added nor removed.
func (t *Tree) markAncestor(l *link) {
	if l.id.Defined() {
		t.replaced = append(t.replaced, l.id)
		l.id = cid.CID{}
	}
}

// Get returns the value of key, or the undefined CID if key is absent.
func (t *Tree) Get(key string) (cid.CID, error) {
	found, err := t.findEntry(t.storage.copyKey(key))
	if found == nil {
		return cid.CID{}, err
	}
	return found.value, nil
}

// findEntry loads the search path of key, and sets t.path to it. It returns nil if key is absent.
func (t *Tree) findEntry(key []byte) (*entry, error) {
	t.path = t.path[:0]
	for current, at := &t.root, rootPosition; !current.isAbsent(); {
		n, err := t.load(current, at)
		if err != nil {
			return nil, err
		}
		t.path = append(t.path, current)
		index, found := n.findKey(key)
		if found {
			return &n.entries[index], nil
		}
		current, at = n.getChild(index), n.getChildPosition(index, at)
	}
	return nil, nil
}

// Put sets the value of key. It returns the previous value, or the undefined CID if key was absent.
func (t *Tree) Put(key string, value cid.CID) (previous cid.CID, err error) {
	if err := checkKeyLength(len(key)); err != nil {
		return cid.CID{}, err
	}
	if !value.Defined() {
		return cid.CID{}, fmt.Errorf("%w: the value of key %.80q is undefined", ErrMalformed, key)
	}
	keyBytes := t.storage.copyKey(key)
	found, err := t.findEntry(keyBytes) // It loads every node that the insertion changes or splits.
	if err != nil {
		return cid.CID{}, err
	}
	if found == nil {
		t.insert(keyBytes, value)
		return cid.CID{}, nil
	}
	if previous, found.value = found.value, value; previous != value {
		for _, ancestor := range t.path {
			t.markAncestor(ancestor)
		}
		t.markDirty(t.path[len(t.path)-1])
	}
	return previous, nil
}

// insert adds an absent key, whose search path is loaded.
func (t *Tree) insert(keyBytes []byte, value cid.CID) {
	height := KeyHeight(keyBytes)
	t.raiseRoot(height)
	current := &t.root
	for current.node.height > height {
		t.markAncestor(current)
		parent, n := current, current.node
		index, _ := n.findKey(keyBytes)
		if current = n.getChild(index); current.isAbsent() {
			t.markDirty(parent)
			current.node = t.storage.newNode(n.height-1, 0)
		}
	}
	t.markDirty(current)
	n := current.node
	index, _ := n.findKey(keyBytes)
	right := t.split(n.getChild(index), keyBytes)
	n.entries = slices.Insert(n.entries, index, entry{key: keyBytes, value: value, right: right})
}

// raiseRoot adds nodes without entries above the loaded root until it has at least the height.
func (t *Tree) raiseRoot(height int) {
	if root := t.root.node; root.isEmpty() {
		root.height = height
	}
	for t.root.node.height < height {
		parent := t.storage.newNode(t.root.node.height+1, 0)
		parent.left = t.root
		t.root = link{node: parent}
	}
}

// split leaves the keys below key in subtree and returns the subtree of those above. The search path must be loaded.
func (t *Tree) split(subtree *link, key []byte) link {
	if subtree.isAbsent() {
		return link{}
	}
	n := subtree.node
	index, _ := n.findKey(key)
	upperChild := t.split(n.getChild(index), key)
	if index == len(n.entries) && upperChild.isAbsent() {
		return link{}
	}
	t.markDirty(subtree)
	upper := t.storage.newNode(n.height, len(n.entries)-index)
	upper.left = upperChild
	copy(upper.entries, n.entries[index:])
	if n.entries = n.entries[:index]; n.isEmpty() {
		*subtree = link{}
	}
	return link{node: upper}
}

// Delete removes key. It returns the previous value, or the undefined CID if key was absent.
func (t *Tree) Delete(key string) (previous cid.CID, err error) {
	keyBytes := t.storage.copyKey(key)
	// Both subtrees beside the key are loaded even if one is absent: otherwise a tree with keys on the wrong side
	// of the deleted key would become a canonical one, and pass as the result of inserting that key.
	if err := t.visitNeighbors(&t.root, rootPosition, keyBytes, func(*link) {}); err != nil {
		return cid.CID{}, err
	}
	return t.remove(&t.root, keyBytes), nil
}

func (t *Tree) remove(subtree *link, key []byte) (previous cid.CID) {
	if subtree.isAbsent() {
		return cid.CID{}
	}
	n := subtree.node
	index, found := n.findKey(key)
	if found {
		previous = n.entries[index].value
		t.merge(n.getChild(index), n.entries[index].right)
		n.entries = slices.Delete(n.entries, index, index+1)
	} else if previous = t.remove(n.getChild(index), key); !previous.Defined() {
		return previous
	} else if !n.getChild(index).isAbsent() {
		t.markAncestor(subtree)
		return previous
	}
	t.markDirty(subtree)
	if n.isEmpty() && subtree != &t.root {
		*subtree = link{}
	}
	return previous
}

// merge appends the adjacent subtree upper to lower. The nodes along their border must be loaded.
func (t *Tree) merge(lower *link, upper link) {
	switch {
	case upper.isAbsent():
	case lower.isAbsent():
		*lower = upper
	default:
		t.markDirty(lower)
		t.markDirty(&upper)
		n := lower.node
		t.merge(n.getChild(len(n.entries)), upper.node.left)
		n.entries = append(n.entries, upper.node.entries...)
	}
}

// visitNeighbors loads and visits, parents first, the nodes on the paths to key and to the keys on both sides of it.
func (t *Tree) visitNeighbors(current *link, at position, key []byte, visit func(*link)) error {
	for !current.isAbsent() {
		n, err := t.load(current, at)
		if err != nil {
			return err
		}
		visit(current)
		index, found := n.findKey(key)
		if found {
			if err := t.visitNeighbors(n.getChild(index), n.getChildPosition(index, at), key, visit); err != nil {
				return err
			}
			index++
		}
		current, at = n.getChild(index), n.getChildPosition(index, at)
	}
	return nil
}

// Root encodes the edited nodes and returns the root CID. It fails with ErrTooWide if the edits made a node too wide.
func (t *Tree) Root() (cid.CID, error) {
	for n := t.root.node; n != nil && len(n.entries) == 0 && !n.left.isAbsent(); n = t.root.node {
		if _, err := t.load(&n.left, position{height: n.height - 1}); err != nil {
			return cid.CID{}, err
		}
		t.markDirty(&t.root)
		t.root = n.left
	}
	err := t.encode()
	return t.root.id, err
}

// encode makes every link clean. The nodes of one layer do not depend on each other, so they are hashed together.
func (t *Tree) encode() error {
	if !t.root.isDirty() {
		return nil
	}
	t.dirty = append(t.dirty[:0], &t.root)
	for next := 0; next < len(t.dirty); next++ {
		n := t.dirty[next].node
		if n.isTooWide() {
			return ErrTooWide
		}
		for index := range len(n.entries) + 1 {
			if child := n.getChild(index); child.isDirty() {
				t.dirty = append(t.dirty, child)
			}
		}
	}
	batch := sha256lanes.AcquireBatch()
	defer batch.Release()
	for remaining := t.dirty; len(remaining) > 0; {
		start := len(remaining) - 1
		for start > 0 && remaining[start-1].node.height == remaining[start].node.height {
			start--
		}
		t.encodeLayer(remaining[start:], batch)
		remaining = remaining[:start]
	}
	return nil
}

// encodeLayer takes dirty links whose children are all clean.
func (t *Tree) encodeLayer(links []*link, batch *sha256lanes.Batch) {
	for _, l := range links {
		n, start := l.node, len(t.encoded)
		t.encoded = n.appendEncoding(t.encoded)
		n.block, n.inProof = t.encoded[start:len(t.encoded):len(t.encoded)], false
		batch.Add(n.block)
	}
	for index, digest := range batch.Sum() {
		l := links[index]
		l.id = cid.FromCBORDigest(digest)
		t.added = append(t.added, car.Block{CID: l.id, Data: l.node.block})
	}
}

// Changes returns the difference between the tree at Reset and the tree now. Call it directly after Root.
// Both lists are valid until the next edit or Reset.
func (t *Tree) Changes() Changes {
	// A node that was replaced and then encoded again, or the reverse, appears in both lists and cancels out.
	t.balances.Reset(len(t.added) + len(t.replaced))
	addBalance := func(id cid.CID, delta int8) {
		balance, _ := t.balances.Get(id)
		t.balances.Put(id, balance+delta)
	}
	for _, block := range t.added {
		addBalance(block.CID, 1)
	}
	for _, id := range t.replaced {
		addBalance(id, -1)
	}
	// Of several occurrences, only the first is kept.
	isCanceled := func(id cid.CID, sign int8) bool {
		balance, _ := t.balances.Get(id)
		if balance == sign {
			t.balances.Put(id, 2*sign)
		}
		return balance != sign
	}
	t.added = slices.DeleteFunc(t.added, func(block car.Block) bool { return isCanceled(block.CID, 1) })
	t.replaced = slices.DeleteFunc(t.replaced, func(id cid.CID) bool { return isCanceled(id, -1) })
	return Changes{Added: t.added, Removed: t.replaced}
}

// IsAdded reports whether the last result of Changes has the node id among Added.
func (t *Tree) IsAdded(id cid.CID) bool {
	balance, _ := t.balances.Get(id)
	return balance > 0
}

// AppendProof appends the covering proof of key to dst: the nodes that prove its presence or absence, and suffice to
// invert an operation on it. Nodes that an earlier call appended are skipped. The blocks are valid until Reset.
func (t *Tree) AppendProof(dst []car.Block, key string) ([]car.Block, error) {
	if _, err := t.Root(); err != nil {
		return dst, err
	}
	err := t.visitNeighbors(&t.root, rootPosition, t.storage.copyKey(key), func(l *link) {
		if !l.node.inProof {
			l.node.inProof = true
			dst = append(dst, car.Block{CID: l.id, Data: l.node.block})
		}
	})
	return dst, err
}
