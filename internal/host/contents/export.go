package contents

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/host/state"
)

// newRecordSource returns a source that is fastest for paths in ascending order.
func (r *Reader) newRecordSource(storage state.StorageID) repo.RecordSource {
	key := storage.RecordKey("")
	prefixLength := len(key)
	return func(path string, id cid.CID) ([]byte, error) {
		if err := r.values.open(r.source, storage); err != nil {
			return nil, err
		}
		key = append(key[:prefixLength], path...)
		isNext := r.values.Valid() && r.values.Next() && bytes.Equal(r.values.Key(), key)
		if !isNext && !r.values.SeekGE(key) {
			return nil, errors.Join(r.values.Error(), mst.NewMissingBlockError(id))
		}
		record, err := DecodeRecord(r.values.Value())
		if err == nil && record.CID != id {
			err = fmt.Errorf("the stored record has CID %s, expected %s", record.CID, id)
		}
		return record.Value, err
	}
}

// newWalkSource returns a source for mst.Walk, which requests each node once, so that none stays cached.
func (r *Reader) newWalkSource(head state.Head) mst.BlockSource {
	tree := NewTree(head)
	source := tree.NewSource(r)
	return mst.SourceFunc(func(id cid.CID) ([]byte, error) {
		defer tree.nodes.remove(id)
		return source.GetBlock(id)
	})
}

// Walk visits the MST of head, in memory independent of its size.
func (r *Reader) Walk(head state.Head, visitor mst.Visitor) error {
	return mst.Walk(r.newWalkSource(head), head.Data, visitor)
}

// WriteExport writes the repository at head as a CAR file in streamable order.
func (r *Reader) WriteExport(output io.Writer, head state.Head) error {
	signed, err := repo.DecodeHead(head.Block)
	if err != nil {
		return err
	}
	if head.RecordCount <= maxScannedExportRecords {
		return r.writeSmallExport(output, head, signed)
	}
	return repo.WriteExport(output, signed, r.newWalkSource(head), r.newRecordSource(head.Storage))
}

// Limits of an export that is computed in memory from one scan. Records beyond the byte limit are read again.
const (
	maxScannedExportRecords = 2048
	maxScannedExportBytes   = 512 << 10
)

// smallExport is memory that consecutive exports reuse.
type smallExport struct {
	tree    Tree
	records []byte // The first records of the repository, concatenated.
	lengths []int
}

func (r *Reader) writeSmallExport(output io.Writer, head state.Head, signed repo.Head) error {
	e := &r.small
	e.tree.storage, e.records, e.lengths = head.Storage, e.records[:0], e.lengths[:0]
	e.tree.nodes.reset()
	root, err := r.rebuildSubtree(&e.tree, position{}, func(record Record) {
		if len(e.records) < maxScannedExportBytes {
			e.records, e.lengths = append(e.records, record.Value...), append(e.lengths, len(record.Value))
		}
	})
	if err != nil {
		return err
	}
	if root != head.Data {
		return fmt.Errorf("the stored records of %s give the MST root %s, expected %s", signed.Commit.DID, root, head.Data)
	}
	records, lengths, readAgain := e.records, e.lengths, r.newRecordSource(head.Storage)
	nodes := mst.SourceFunc(func(id cid.CID) ([]byte, error) { return e.tree.nodes.get(id), nil })
	return repo.WriteExport(output, signed, nodes, func(path string, id cid.CID) (record []byte, err error) {
		if len(lengths) == 0 {
			return readAgain(path, id)
		}
		record, records, lengths = records[:lengths[0]], records[lengths[0]:], lengths[1:]
		return record, nil
	})
}

// BuildRecordProof returns the CAR file that proves the presence or absence of path at head.
func (r *Reader) BuildRecordProof(head state.Head, path string) ([]byte, error) {
	signed, err := repo.DecodeHead(head.Block)
	if err != nil {
		return nil, err
	}
	return repo.BuildRecordProof(signed, NewTree(head).NewSource(r), path, r.newRecordSource(head.Storage))
}
