// Package mst implements the Merkle Search Tree of AT Protocol repositories.
//
// A stored tree is a root CID and a BlockSource of encoded nodes; it is immutable, and any subset of its nodes may be
// cached. Within one tree every node is distinct, so a store per repository needs no reference counts. A Tree is a
// reusable scratch area that decodes the nodes it needs, edits them, and reports the nodes added and removed.
//
// Every decoded node is checked for canonical encoding, key order, key range and key height, so a tree that is read
// completely without error is the only tree for its contents. No type is safe for concurrent use.
package mst

import (
	"bytes"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
)

const (
	// MaxNodeEntries and MaxNodeKeyBytes bound a node at about the size of the largest block. Only keys that were chosen
	// by their hash give more than 256 entries. Depth needs no limit: it is at most the root key's height.
	MaxNodeEntries  = 16 << 10
	MaxNodeKeyBytes = 1 << 20
	// MaxKeyLength bounds a key, in bytes.
	MaxKeyLength = 1024
)

var (
	// ErrMissingBlock reports a block that the source does not have.
	ErrMissingBlock = errors.New("missing block")
	// ErrMalformed reports a node or key that is not part of any canonical tree.
	ErrMalformed = errors.New("malformed MST")
	// ErrTooWide reports a node above MaxNodeEntries or MaxNodeKeyBytes.
	ErrTooWide = fmt.Errorf("%w: a node has more than %d entries, or %d bytes of keys", ErrMalformed, MaxNodeEntries, MaxNodeKeyBytes)
)

var emptyNode = []byte("\xa2\x61e\x80\x61l\xf6")

// EmptyRoot is the root of the tree without keys. Its block is built in, and never requested from a source.
var EmptyRoot = cid.SumCBOR(emptyNode)

// BlockSource supplies encoded nodes.
type BlockSource interface {
	// GetBlock returns the block that hashes to id, or an error that wraps ErrMissingBlock if there is none.
	// The block must stay unmodified while the caller uses the tree.
	GetBlock(id cid.CID) ([]byte, error)
}

// SourceFunc adapts a function to BlockSource.
type SourceFunc func(id cid.CID) ([]byte, error)

// GetBlock implements BlockSource.
func (f SourceFunc) GetBlock(id cid.CID) ([]byte, error) { return f(id) }

// NewMissingBlockError returns the error of a BlockSource that lacks id.
func NewMissingBlockError(id cid.CID) error { return fmt.Errorf("%w %s", ErrMissingBlock, id) }

// BlockMap is an in-memory BlockSource.
type BlockMap map[cid.CID][]byte

// GetBlock implements BlockSource.
func (m BlockMap) GetBlock(id cid.CID) ([]byte, error) {
	if block, found := m[id]; found {
		return block, nil
	}
	return nil, NewMissingBlockError(id)
}

// Apply stores copies of the added nodes and deletes the removed ones.
func (m BlockMap) Apply(changes Changes) {
	for _, id := range changes.Removed {
		delete(m, id)
	}
	for _, block := range changes.Added {
		m[block.CID] = bytes.Clone(block.Data)
	}
}

// Changes is the exact difference between the node sets of two trees. Added and Removed are disjoint.
type Changes struct {
	Added   []car.Block
	Removed []cid.CID
}

func getNodeBlock(source BlockSource, id cid.CID) ([]byte, error) {
	switch {
	case id == EmptyRoot:
		return emptyNode, nil
	case id.Codec() != cid.CodecCBOR:
		return nil, fmt.Errorf("%w: node link %q does not have the DAG-CBOR codec", ErrMalformed, id)
	default:
		return source.GetBlock(id)
	}
}
