package contents

import (
	"bytes"
	"fmt"
	"iter"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/host/state"
)

// maxRebuiltRecords is the size up to which one scan of a repository costs less than a seek for each layer.
const maxRebuiltRecords = 64

// typicalDepth covers the nodes that one write to a large repository reads.
const typicalDepth = 12

// Tree caches the nodes of one repository's MST.
//
// Advance may run ahead of the store. That is sound because a commit loads every node that borders
// a key it changes, so the rows under a node that is not cached are the same before and after it.
// A Tree must therefore be kept whole until the rows of every Advance are stored.
//
// Invariant: the descendants of a cached node below minStoredHeight are cached.
type Tree struct {
	storage state.StorageID
	root    cid.CID
	nodes   nodeCache
	// isSmall is true if the tree had few enough records, when it was created, to be rebuilt whole.
	isSmall bool
	// deferredPaths is that of the head. staleNodes holds the nodes above those paths, all cached, once the root is.
	deferredPaths []byte
	staleNodes    []cid.CID
}

// NewTree returns the tree of head, with nothing cached.
func NewTree(head state.Head) *Tree {
	isSmall := head.RecordCount <= maxRebuiltRecords && len(head.DeferredPaths) == 0
	return &Tree{storage: head.Storage, root: head.Data, isSmall: isSmall, deferredPaths: head.DeferredPaths}
}

// Matches reports whether the tree is that of head.
func (t *Tree) Matches(head state.Head) bool {
	return t.storage == head.Storage && t.root == head.Data && bytes.Equal(t.deferredPaths, head.DeferredPaths)
}

// SizeBytes estimates the memory of the cached nodes.
func (t *Tree) SizeBytes() int64 { return t.nodes.estimateSize() }

// position is where a node is in its tree, which determines the rows that it is loaded from.
type position struct {
	height       int    // rootHeight if it is not known.
	lower, upper string // Exclusive bounds of the keys; empty is unbounded.
}

const rootHeight = -1

// NodeSource is the mst.BlockSource of one traversal, which must request parents before their children.
type NodeSource struct {
	tree   *Tree
	reader *Reader
	// served holds the nodes whose children are not in positions yet. They are decoded only on a cache miss.
	served    []servedNode
	positions map[cid.CID]position
}

type servedNode struct {
	id    cid.CID
	block []byte
}

// NewSource returns a source for the tree as it is now, which loads missing nodes from reader.
func (t *Tree) NewSource(reader *Reader) *NodeSource {
	return &NodeSource{tree: t, reader: reader, served: make([]servedNode, 0, typicalDepth)}
}

// Reset is Tree.NewSource with reused memory. The zero value may be reset.
func (s *NodeSource) Reset(tree *Tree, reader *Reader) {
	clear(s.served)
	*s = NodeSource{tree: tree, reader: reader, served: s.served[:0]}
}

// GetBlock implements mst.BlockSource.
func (s *NodeSource) GetBlock(id cid.CID) ([]byte, error) {
	block := s.tree.nodes.get(id)
	if block == nil {
		s.locateChildren()
		at, located := s.positions[id]
		if !located {
			return nil, mst.NewMissingBlockError(id)
		}
		loaded, err := s.reader.loadNode(s.tree, at)
		if err != nil {
			return nil, err
		}
		if loaded != id {
			return nil, fmt.Errorf("the stored rows between %q and %q give the MST node %s, expected %s", at.lower, at.upper, loaded, id)
		}
		block = s.tree.nodes.get(id)
	}
	s.served = append(s.served, servedNode{id, block})
	return block, nil
}

// locateChildren replaces the position of each served node by those of its children.
func (s *NodeSource) locateChildren() {
	if s.positions == nil {
		s.positions = map[cid.CID]position{s.tree.root: {height: rootHeight}}
	}
	for _, node := range s.served {
		at, located := s.positions[node.id]
		if !located {
			continue
		}
		delete(s.positions, node.id)
		if at.height == rootHeight {
			_, at.height = locateNode(node.block)
		}
		if at.height >= minStoredHeight {
			for link, childAt := range listChildren(node.block, at) {
				s.positions[link.Link()] = childAt
			}
		}
	}
	s.served = s.served[:0]
}

// listChildren yields each link of the node at a position, in key order, with its own position. A link may be null.
func listChildren(node dagcbor.Value, at position) iter.Seq2[dagcbor.Value, position] {
	return func(yield func(dagcbor.Value, position) bool) {
		link, lower := node.Get("l"), at.lower
		for entry := range node.Get("e").Items() {
			key := lower[:entry.Get("p").Int()] + string(entry.Get("k").Bytes())
			if !yield(link, position{height: at.height - 1, lower: lower, upper: key}) {
				return
			}
			link, lower = entry.Get("t"), key
		}
		yield(link, position{height: at.height - 1, lower: lower, upper: at.upper})
	}
}
