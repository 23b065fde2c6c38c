package repo

import (
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
)

// maxLinearSearch is the number of blocks up to which a scan is faster than sorting.
const maxLinearSearch = 32

// workspace is the scratch memory for checking or building one commit. As a BlockSource it serves the parsed archive.
type workspace struct {
	tree   mst.Tree
	blocks []car.Block // After parseArchive, sorted by CID if there are more than maxLinearSearch.
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() {
	clear(w.blocks)
	w.blocks = w.blocks[:0]
	w.tree.Reset(nil, mst.EmptyRoot)
	workspaces.Put(w)
}

// parseArchive checks every block of an in-memory archive, and returns the commit at its root.
func (w *workspace) parseArchive(archive []byte) (Head, error) {
	root, blocks, err := car.Parse(w.blocks, archive)
	if err != nil {
		if err = classifyError(err); GetReason(err) == ReasonMissingBlock {
			// The enclosing message is complete, so a truncated archive is not a transport failure.
			err = &Error{Reason: ReasonMalformedCAR, Cause: car.ErrTruncated}
		}
		return Head{}, err
	}
	if w.blocks = blocks; len(blocks) > maxLinearSearch {
		slices.SortFunc(blocks, car.Block.Compare)
	}
	block, err := w.GetBlock(root)
	if err != nil {
		return Head{}, newError(ReasonMalformedCommit, "the archive lacks its root block %s", root)
	}
	return decodeRootBlock(root, block)
}

// decodeRootBlock decodes the commit block that is known to hash to root.
func decodeRootBlock(root cid.CID, block []byte) (Head, error) {
	if root.Codec() != cid.CodecCBOR {
		return Head{}, newError(ReasonMalformedCommit, "commit CID %s does not have the DAG-CBOR codec", root)
	}
	commit, err := DecodeCommit(block)
	return Head{Commit: commit, CID: root, Block: block}, err
}

// GetBlock implements mst.BlockSource.
func (w *workspace) GetBlock(id cid.CID) ([]byte, error) {
	candidates := w.blocks
	if len(candidates) > maxLinearSearch {
		index, _ := slices.BinarySearchFunc(candidates, id, func(block car.Block, id cid.CID) int { return block.CID.Compare(id) })
		candidates = candidates[index:min(index+1, len(candidates))]
	}
	for index := range candidates {
		if candidates[index].CID == id {
			return candidates[index].Data, nil
		}
	}
	return nil, mst.NewMissingBlockError(id)
}
