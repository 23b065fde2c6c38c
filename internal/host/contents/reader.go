package contents

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// Reader reads the rows of repositories. It opens its iterators on first use and reuses them,
// so it sees the store as of that time. It must be closed.
type Reader struct {
	source                 pebble.Reader
	nodes, entries, values cursor
	small                  smallExport
}

// NewReader returns a reader of the store or of a snapshot.
func NewReader(source pebble.Reader) *Reader { return &Reader{source: source} }

// Close releases the iterators. Their errors have been returned by the reads that met them.
func (r *Reader) Close() {
	for _, opened := range []cursor{r.nodes, r.entries, r.values} {
		if opened.Iterator != nil {
			_ = opened.Close()
		}
	}
}

// cursor is an iterator over the rows of one StorageID.
type cursor struct {
	*pebble.Iterator
	storage state.StorageID
	// isFiltered is true while the iterator skips the tables that lack storage.
	isFiltered bool
}

// open filters tables for its first StorageID only, because changing a filter rebuilds the iterator.
func (c *cursor) open(source pebble.Reader, storage state.StorageID) (err error) {
	if c.Iterator != nil && c.storage == storage {
		return nil
	}
	c.storage = storage
	bounds := store.PrefixBounds(storage.Prefix())
	switch {
	case c.Iterator == nil:
		bounds.PointKeyFilters, c.isFiltered = storage.NewTableFilters(), true
		c.Iterator, err = source.NewIter(bounds)
	case c.isFiltered:
		c.SetOptions(bounds)
		c.isFiltered = false
	default:
		c.SetBounds(bounds.LowerBound, bounds.UpperBound)
	}
	return err
}

// seekRange moves to the first key of at within the table that starts with prefix, and returns the range's end.
func (c *cursor) seekRange(prefix []byte, at position) (end []byte) {
	prefix = prefix[:len(prefix):len(prefix)]
	c.SeekGE(append(append(prefix, at.lower...), 0))
	if at.upper == "" {
		return store.PrefixEnd(prefix)
	}
	return append(prefix, at.upper...)
}

func (c *cursor) isBefore(end []byte) bool { return c.Valid() && bytes.Compare(c.Key(), end) < 0 }

// loadNode caches the node at a position in tree, and returns its CID.
func (r *Reader) loadNode(tree *Tree, at position) (cid.CID, error) {
	if at.height == rootHeight && tree.isSmall {
		return r.rebuildSubtree(tree, at, nil)
	}
	block, err := r.findStoredNode(tree.storage, at)
	if err != nil {
		return cid.CID{}, err
	}
	var id cid.CID
	switch {
	case block == nil:
		id, err = r.rebuildSubtree(tree, at, nil)
	case tree.hasDeferredPath(at):
		id, err = r.loadStaleNode(tree, bytes.Clone(block), at)
	default:
		id = cid.SumCBOR(block)
		tree.nodes.put(id, block)
	}
	if err != nil || id == mst.EmptyRoot {
		return id, err
	}
	// A layer on which the range has no key has a node without entries, which is not stored.
	for _, height := locateNode(tree.nodes.get(id)); height < at.height; height++ {
		block := replaceLinks(nil, []cid.CID{id})
		id = cid.SumCBOR(block)
		tree.nodes.put(id, block)
	}
	return id, nil
}

// findStoredNode returns the highest stored node within at, or nil. It is valid until the next read.
func (r *Reader) findStoredNode(storage state.StorageID, at position) ([]byte, error) {
	if at.height != rootHeight && at.height < minStoredHeight {
		return nil, nil
	}
	if err := r.nodes.open(r.source, storage); err != nil {
		return nil, err
	}
	if at.height == rootHeight {
		const aboveEveryHeight = 255
		if r.nodes.SeekLT(storage.NodeKey(aboveEveryHeight, "")) && bytes.Compare(r.nodes.Key(), storage.NodeKey(0, "")) > 0 {
			return r.nodes.ValueAndErr()
		}
	}
	for height := at.height; height >= minStoredHeight && r.nodes.Error() == nil; height-- {
		if end := r.nodes.seekRange(storage.NodeKey(height, ""), at); r.nodes.isBefore(end) {
			return r.nodes.ValueAndErr()
		}
	}
	return nil, r.nodes.Error()
}

// rebuildSubtree caches every node of the tree of the records within at, and returns its root.
// visit, if set, receives each record, which is valid during the call.
func (r *Reader) rebuildSubtree(tree *Tree, at position, visit func(Record)) (cid.CID, error) {
	if err := r.entries.open(r.source, tree.storage); err != nil {
		return cid.CID{}, err
	}
	builder := mst.Builder{EmitNode: func(id cid.CID, block []byte) error {
		tree.nodes.put(id, block)
		return nil
	}}
	prefix := tree.storage.RecordKey("")
	for end := r.entries.seekRange(prefix, at); r.entries.isBefore(end); r.entries.Next() {
		record, err := DecodeRecord(r.entries.Value())
		if err == nil {
			err = builder.Add(string(r.entries.Key()[len(prefix):]), record.CID)
		}
		if err != nil {
			return cid.CID{}, errors.Join(r.entries.Error(), err)
		}
		if visit != nil {
			visit(record)
		}
	}
	if err := r.entries.Error(); err != nil {
		return cid.CID{}, err
	}
	return builder.Finish()
}
