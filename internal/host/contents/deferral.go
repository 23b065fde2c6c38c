package contents

import (
	"bytes"
	"slices"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/state"
)

// A change of a key below minStoredHeight, as 15 of 16 are, leaves every stored node with the same entries, and changes
// only the links towards that key. Such a commit may list its paths in the head instead of rewriting the nodes. A load
// of the root then recomputes those links. See journal/decisions/host-repository-storage.md.

// maxDeferredBytes bounds the head row, and the subtrees that a load recomputes: about 15 paths of the usual length.
const maxDeferredBytes = 512

const pathTerminator = " "

func (t *Tree) canDefer(ops []repo.Op) bool {
	byteCount := len(t.deferredPaths)
	for _, op := range ops {
		if byteCount += len(op.Path) + len(pathTerminator); byteCount > maxDeferredBytes || mst.KeyHeight([]byte(op.Path)) >= minStoredHeight {
			return false
		}
	}
	return true
}

func (t *Tree) deferNodes(ops []repo.Op, added []car.Block) {
	for _, op := range ops {
		t.deferredPaths = slices.Concat(t.deferredPaths, []byte(op.Path), []byte(pathTerminator)) // Heads share the old list.
	}
	for _, node := range added {
		t.staleNodes = append(t.staleNodes, node.CID)
	}
}

// appendStaleNodeRows ends the deferral.
func (t *Tree) appendStaleNodeRows(rows []state.Row) []state.Row {
	for _, id := range t.staleNodes {
		rows = AppendNodeRow(rows, t.storage, bytes.Clone(t.nodes.get(id)))
	}
	t.deferredPaths, t.staleNodes = nil, t.staleNodes[:0]
	return rows
}

func (t *Tree) hasDeferredPath(at position) bool {
	for path := range bytes.SplitSeq(t.deferredPaths, []byte(pathTerminator)) {
		if string(path) > at.lower && (at.upper == "" || string(path) < at.upper) {
			return true
		}
	}
	return false
}

// loadStaleNode caches the stored node within at, with current links to the children that have a deferred path.
func (r *Reader) loadStaleNode(tree *Tree, stored dagcbor.Value, at position) (cid.CID, error) {
	_, at.height = locateNode(stored)
	var links []cid.CID
	for link, childAt := range listChildren(stored, at) {
		id := link.Link()
		if tree.hasDeferredPath(childAt) {
			var err error
			if id, err = r.loadNode(tree, childAt); err != nil {
				return cid.CID{}, err
			}
			if id == mst.EmptyRoot {
				id = cid.CID{}
			}
		}
		links = append(links, id)
	}
	block := replaceLinks(stored, links)
	id := cid.SumCBOR(block)
	tree.nodes.put(id, block)
	tree.staleNodes = append(tree.staleNodes, id)
	return id, nil
}

// replaceLinks returns node with the given links, which are in key order.
func replaceLinks(node dagcbor.Value, links []cid.CID) []byte {
	entries := node.Get("e")
	block := dagcbor.AppendArrayHeader(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 2), "e"), entries.Len())
	index := 0
	for entry := range entries.Items() {
		index++
		block = dagcbor.AppendMapHeader(block, entry.Len())
		for name, value := range entry.Entries() {
			if block = dagcbor.AppendText(block, name); string(name) == "t" {
				block = dagcbor.AppendLink(block, links[index])
			} else {
				block = append(block, value...)
			}
		}
	}
	return dagcbor.AppendLink(dagcbor.AppendText(block, "l"), links[0])
}
