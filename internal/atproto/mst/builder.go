package mst

import (
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
)

// Builder computes a tree from entries in ascending key order, holding one open node per layer. The zero value is ready.
type Builder struct {
	// EmitNode, if set, receives each node after its subtrees. block is valid only during the call.
	EmitNode func(id cid.CID, block []byte) error
	// EmittedHeight is the layer of the node that EmitNode is receiving.
	EmittedHeight int

	layers  []builderLayer // Indexed by height.
	lastKey string
	block   []byte
}

type builderLayer struct {
	node node
	keys slab[byte]
}

// Add appends an entry. key must sort after every key added before.
func (b *Builder) Add(key string, value cid.CID) error {
	if err := checkKeyLength(len(key)); err != nil {
		return err
	}
	if key <= b.lastKey || !value.Defined() {
		return fmt.Errorf("%w: key %.80q does not sort after %.80q, or its value is undefined", ErrMalformed, key, b.lastKey)
	}
	b.lastKey = key
	b.block = append(b.block[:0], key...)
	height := KeyHeight(b.block)
	for len(b.layers) <= height {
		b.layers = append(b.layers, builderLayer{})
	}
	if _, err := b.closeLayers(height); err != nil {
		return err
	}
	layer := &b.layers[height]
	if len(layer.node.entries) == MaxNodeEntries {
		return ErrTooWide
	}
	stored := layer.keys.allocate(len(key))
	copy(stored, key)
	layer.node.entries = append(layer.node.entries, entry{key: stored, value: value})
	return nil
}

// Finish emits the remaining nodes and returns the root. The Builder cannot be used afterwards.
func (b *Builder) Finish() (cid.CID, error) {
	if len(b.layers) == 0 {
		return b.emit(&node{})
	}
	return b.closeLayers(len(b.layers))
}

// closeLayers completes the open nodes below height, links each to its parent, and returns the highest.
func (b *Builder) closeLayers(height int) (id cid.CID, err error) {
	for index := range height {
		layer := &b.layers[index]
		if layer.node.isEmpty() {
			continue
		}
		b.EmittedHeight = index
		if id, err = b.emit(&layer.node); err != nil {
			return cid.CID{}, err
		}
		layer.node = node{entries: layer.node.entries[:0]}
		layer.keys.reset()
		if index+1 < len(b.layers) {
			parent := &b.layers[index+1].node
			parent.getChild(len(parent.entries)).id = id
		}
	}
	return id, nil
}

func (b *Builder) emit(n *node) (cid.CID, error) {
	b.block = n.appendEncoding(b.block[:0])
	id := cid.SumCBOR(b.block)
	if b.EmitNode == nil {
		return id, nil
	}
	return id, b.EmitNode(id, b.block)
}
