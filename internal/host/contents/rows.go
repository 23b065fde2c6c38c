// Package contents stores the records and the MST of a repository as rows.
//
// A record is stored under its path. Only the MST nodes of height minStoredHeight and above are
// stored, under their height and first key, so a commit overwrites a few rows and deletes almost
// none. Lower subtrees are recomputed from the range of records that they cover, and every node is
// checked against the CID that its parent holds. A busy repository's nodes are rewritten only by some of its commits.
// Nothing here is safe for concurrent use.
package contents

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// minStoredHeight makes a recomputed subtree cover 16 records on average. It is part of the storage format.
const minStoredHeight = 2

// Record is a stored record.
type Record struct {
	CID   cid.CID
	Value dagcbor.Value
}

// rawCodecMarker replaces the digest in the row of an imported record whose CID has the raw codec.
var rawCodecMarker [sha256.Size]byte

// DecodeRecord returns the record in a row, whose memory it shares.
func DecodeRecord(row []byte) (Record, error) {
	if len(row) < sha256.Size {
		return Record{}, fmt.Errorf("a stored record has only %d bytes", len(row))
	}
	digest, value := [sha256.Size]byte(row), row[sha256.Size:]
	if digest == rawCodecMarker {
		return Record{CID: cid.SumRaw(value), Value: value}, nil
	}
	return Record{CID: cid.FromCBORDigest(digest), Value: value}, nil
}

// ReadRecord returns the record at path. Its CID is undefined if there is none.
func ReadRecord(reader store.Getter, storage state.StorageID, path string) (Record, error) {
	row, found, err := store.Get(reader, storage.RecordKey(path))
	if !found {
		return Record{}, err
	}
	return DecodeRecord(row)
}

// AppendRecordRows appends the rows that store a record and its references to blobs. Those
// references are never deleted with the record: one is live while its value is the record's CID.
func AppendRecordRows(rows []state.Row, storage state.StorageID, path string, id cid.CID, record []byte) []state.Row {
	digest := id.Digest()
	if id.Codec() == cid.CodecRaw {
		digest = rawCodecMarker
	}
	rows = append(rows, state.Row{Key: storage.RecordKey(path), Value: slices.Concat(digest[:], record)})
	for _, blob := range schema.FindAllBlobs(record) {
		rows = append(rows, state.Row{Key: storage.BlobReferenceKey(blob.CID, path), Value: id.Bytes()})
	}
	return rows
}

// AppendNodeRow appends the row that stores an MST node, if it is one that is stored.
func AppendNodeRow(rows []state.Row, storage state.StorageID, block []byte) []state.Row {
	firstKey, height := locateNode(block)
	if height < minStoredHeight {
		return rows
	}
	return append(rows, state.Row{Key: storage.NodeKey(height, string(firstKey)), Value: block})
}

// locateNode returns the first key of a valid node and its height, which is -1 if it has no keys.
func locateNode(block []byte) (firstKey []byte, height int) {
	// The first value in a node is the array of entries, and the first in an entry is its key.
	reader := dagcbor.NewReader(block)
	reader.ReadMapHeader()
	reader.ReadText()
	if reader.ReadArrayHeader() == 0 {
		return nil, -1
	}
	reader.ReadMapHeader()
	reader.ReadText()
	firstKey = reader.ReadBytes()
	return firstKey, mst.KeyHeight(firstKey)
}

// Advance moves the tree to the root of head, which a commit produces from it. It appends that commit's rows, and sets
// head.DeferredPaths. mayDefer suits a repository that will soon be written again.
// It invalidates the blocks that the tree's sources have returned.
func (t *Tree) Advance(rows []state.Row, head *state.Head, ops []repo.Op, changes mst.Changes, mayDefer bool) []state.Row {
	t.staleNodes = slices.DeleteFunc(t.staleNodes, func(id cid.CID) bool { return slices.Contains(changes.Removed, id) })
	if len(ops) == 0 || mayDefer && t.canDefer(ops) {
		t.deferNodes(ops, changes.Added)
		rows = t.appendOpRows(rows, ops)
	} else {
		rows = t.appendStaleNodeRows(t.appendOpRows(t.appendChangedNodeRows(rows, changes), ops))
	}
	t.nodes.replace(changes)
	t.root, head.DeferredPaths = head.Data, t.deferredPaths
	return rows
}

func (t *Tree) appendChangedNodeRows(rows []state.Row, changes mst.Changes) []state.Row {
	firstIndex := len(rows)
	for _, node := range changes.Added {
		rows = AppendNodeRow(rows, t.storage, node.Data)
	}
	addedKeys := make([][]byte, 0, typicalDepth)
	for _, row := range rows[firstIndex:] {
		addedKeys = append(addedKeys, row.Key)
	}
	slices.SortFunc(addedKeys, bytes.Compare)
	for _, id := range changes.Removed {
		if firstKey, height := locateNode(t.nodes.get(id)); height >= minStoredHeight {
			key := t.storage.NodeKey(height, string(firstKey))
			if _, isOverwritten := slices.BinarySearchFunc(addedKeys, key, bytes.Compare); !isOverwritten {
				rows = append(rows, state.Row{Key: key})
			}
		}
	}
	return rows
}

func (t *Tree) appendOpRows(rows []state.Row, ops []repo.Op) []state.Row {
	for _, op := range ops {
		if op.Action == repo.ActionDelete {
			rows = append(rows, state.Row{Key: t.storage.RecordKey(op.Path)})
		} else {
			rows = AppendRecordRows(rows, t.storage, op.Path, op.CID, op.Record)
		}
	}
	return rows
}
