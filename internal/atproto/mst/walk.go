package mst

import (
	"mumble.social/mumble/internal/atproto/cid"
)

// maxHeight is the greatest result of KeyHeight.
const maxHeight = 32

// Visitor receives the parts of a tree. Either function may be nil. An error stops the walk and is returned as is.
type Visitor struct {
	// Node receives each node before its subtrees and entries.
	Node func(id cid.CID, block []byte) error
	// Entry receives each key and value, in ascending key order.
	Entry func(key string, value cid.CID) error
}

// Walk checks and visits a whole tree in the pre-order of a streamable export. It holds one node per layer.
func Walk(source BlockSource, root cid.CID, visitor Visitor) error {
	w := &walker{source: source, visitor: visitor}
	return w.visitSubtree(root, rootPosition, 0)
}

type walker struct {
	source  BlockSource
	visitor Visitor
	// storage[depth] holds the open node at that depth. A child is one layer lower than its parent, and a node of
	// height 0 has none, so depth is at most maxHeight.
	storage [maxHeight + 1]arena
}

func (w *walker) visitSubtree(id cid.CID, at position, depth int) error {
	n, err := w.openNode(id, at, &w.storage[depth])
	if err != nil {
		return err
	}
	for index := range len(n.entries) + 1 {
		if child := n.getChild(index); !child.isAbsent() {
			if err := w.visitSubtree(child.id, n.getChildPosition(index, at), depth+1); err != nil {
				return err
			}
		}
		if index < len(n.entries) && w.visitor.Entry != nil {
			if err := w.visitor.Entry(string(n.entries[index].key), n.entries[index].value); err != nil {
				return err
			}
		}
	}
	return nil
}

// openNode loads, checks and visits one node, which replaces the previous one in storage.
func (w *walker) openNode(id cid.CID, at position, storage *arena) (*node, error) {
	storage.reset()
	n, err := loadNode(w.source, id, at, storage, true)
	if err != nil {
		return nil, err
	}
	if w.visitor.Node != nil {
		err = w.visitor.Node(id, n.block)
	}
	return n, err
}
