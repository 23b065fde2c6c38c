package repo

import (
	"sync"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
)

// maxLinearSearch is the number of blocks up to which a scan is faster than a hash table.
const maxLinearSearch = 32

// workspace is the scratch memory for checking or building one commit. As a BlockSource it serves the parsed archive.
type workspace struct {
	tree   mst.Tree
	blocks []car.Block
	// nextIndex follows the block that GetBlock returned last. BuildCommit writes nodes in the order in which CheckCommit reads them.
	nextIndex  int
	indexes    cid.Map[int] // Of blocks, if hasIndexes is set.
	hasIndexes bool

	packer   mst.Packer
	packed   []byte
	unpacker mst.Unpacker
	// unpackedCount is the number of leading blocks that are in the memory of unpacker.
	unpackedCount int
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

func acquireWorkspace() *workspace { return workspaces.Get().(*workspace) }

func (w *workspace) release() {
	clear(w.blocks)
	w.blocks, w.nextIndex, w.hasIndexes, w.unpackedCount = w.blocks[:0], 0, false, 0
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
	w.blocks = blocks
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
	index, found := w.findBlock(&id)
	if !found {
		return nil, mst.NewMissingBlockError(id)
	}
	w.nextIndex = index + 1
	return w.blocks[index].Data, nil
}

func (w *workspace) findBlock(id *cid.CID) (index int, found bool) {
	if w.nextIndex < len(w.blocks) && w.blocks[w.nextIndex].CID == *id {
		return w.nextIndex, true
	}
	if len(w.blocks) <= maxLinearSearch {
		for index := range w.blocks {
			if w.blocks[index].CID == *id {
				return index, true
			}
		}
		return 0, false
	}
	if !w.hasIndexes {
		w.indexBlocks()
	}
	return w.indexes.Get(*id)
}

func (w *workspace) indexBlocks() {
	w.indexes.Reset(len(w.blocks))
	for index := range w.blocks {
		w.indexes.Put(w.blocks[index].CID, index)
	}
	w.hasIndexes = true
}
