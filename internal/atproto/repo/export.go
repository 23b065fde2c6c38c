package repo

import (
	"fmt"
	"io"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
)

// RecordSource returns the block of the record at path. The block is not used after the next call.
type RecordSource func(path string, id cid.CID) ([]byte, error)

// WriteExport writes the whole repository in the streamable block order, in memory independent of its size.
// It requests records in ascending path order, and writes a record that is at several paths once for each.
func WriteExport(output io.Writer, head Head, nodes mst.BlockSource, getRecord RecordSource) error {
	writer := car.NewWriter(output, head.CID)
	if err := writer.WriteBlock(head.CID, head.Block); err != nil {
		return err
	}
	err := mst.Walk(nodes, head.Commit.Data, mst.Visitor{
		Node: writer.WriteBlock,
		Entry: func(path string, id cid.CID) error {
			record, err := getRecord(path, id)
			if err != nil {
				return fmt.Errorf("read record %s: %w", path, err)
			}
			return writer.WriteBlock(id, record)
		},
	})
	if err != nil {
		return err
	}
	return writer.Flush()
}

// BuildRecordProof returns the archive that proves the presence or absence of path, as com.atproto.sync.getRecord does.
func BuildRecordProof(head Head, nodes mst.BlockSource, path string, getRecord RecordSource) ([]byte, error) {
	tree := mst.NewTree(nodes, head.Commit.Data)
	id, err := tree.Get(path)
	if err != nil {
		return nil, err
	}
	blocks, err := tree.AppendProof([]car.Block{{CID: head.CID, Data: head.Block}}, path)
	if err != nil {
		return nil, err
	}
	if id.Defined() {
		record, err := getRecord(path, id)
		if err != nil {
			return nil, fmt.Errorf("read record %s: %w", path, err)
		}
		blocks = append(blocks, car.Block{CID: id, Data: record})
	}
	return car.Encode(head.CID, blocks...), nil
}

// CheckRecordProof verifies everything in a record proof except the signature and the DID of the returned head.
// The record is nil if the proof shows that path is absent. The results alias archive.
func CheckRecordProof(archive []byte, path string) (head Head, record []byte, err error) {
	scratch := acquireWorkspace()
	defer scratch.release()
	if head, err = scratch.parseArchive(archive); err != nil {
		return Head{}, nil, err
	}
	id, err := mst.NewTree(scratch, head.Commit.Data).Get(path)
	if err == nil && id.Defined() {
		record, err = scratch.GetBlock(id)
	}
	if err != nil {
		return Head{}, nil, classifyError(err)
	}
	return head, record, nil
}
