package repo

import (
	"bytes"
	"encoding/binary"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
)

// A packed archive has the blocks of a #commit in about 60% of the bytes of its CAR archive, and no CID of any of them.
// Only a subscriber that asks for it gets one. See journal/decisions/packed-proofs.md.
//
//	archive = packedPrefix (packed proof of package mst) block...
//	block   = uvarint(length<<1 | its CID has the raw codec) bytes
//
// The first block is the commit. No CAR archive starts with packedPrefix, which would be a header of no bytes.
const packedPrefix = "\x00"

// AppendPackedFrame appends a #commit frame to dst, with a packed archive in place of its blocks. If that is not
// possible or not shorter, ok is false and dst is returned unchanged. It does not check the blocks against their CIDs.
func AppendPackedFrame(dst, frame []byte) (_ []byte, ok bool) {
	start, archive, end := firehose.LocateBlocks(frame)
	scratch := acquireWorkspace()
	defer scratch.release()
	if !scratch.packArchive(archive) || len(scratch.packed) >= len(archive) {
		return dst, false
	}
	return firehose.AppendWithBlocks(dst, frame[:start], scratch.packed, frame[end:]), true
}

// packArchive sets w.packed.
func (w *workspace) packArchive(archive []byte) (ok bool) {
	root, blocks, err := car.ParseUnchecked(w.blocks, archive)
	if err != nil {
		return false
	}
	w.blocks = blocks
	w.indexBlocks()
	commitBlock := w.takeBlock(root)
	head, err := decodeRootBlock(root, commitBlock)
	if err != nil {
		return false
	}
	if w.packed, ok = w.packer.AppendProof(append(w.packed[:0], packedPrefix...), head.Commit.Data, w.takeBlock); !ok {
		return false
	}
	w.packed = appendPackedBlock(w.packed, root, commitBlock)
	for index := range blocks {
		if block := w.takeBlock(blocks[index].CID); block != nil {
			w.packed = appendPackedBlock(w.packed, blocks[index].CID, block)
		}
	}
	return true
}

// takeBlock returns nil if the block is absent or has been taken. It requires indexBlocks.
func (w *workspace) takeBlock(id cid.CID) []byte {
	if index, found := w.indexes.Delete(id); found {
		return w.blocks[index].Data
	}
	return nil
}

func appendPackedBlock(dst []byte, id cid.CID, block []byte) []byte {
	header := uint64(len(block)) << 1
	if id.Codec() == cid.CodecRaw {
		header |= 1
	}
	return append(binary.AppendUvarint(dst, header), block...)
}

// unpackArchive is parseArchive for a packed archive.
func (w *workspace) unpackArchive(archive []byte) (head Head, err error) {
	if w.blocks, archive, err = w.unpacker.ReadProof(w.blocks, archive[len(packedPrefix):], firehose.MaxBlocksSize); err != nil {
		return Head{}, classifyError(err)
	}
	for w.unpackedCount = len(w.blocks); len(archive) > 0 || len(w.blocks) == w.unpackedCount; {
		header, width := binary.Uvarint(archive)
		if width <= 0 || header>>1 > uint64(len(archive)-width) || len(w.blocks)-w.unpackedCount > firehose.MaxBlocksSize/cid.Size {
			return Head{}, newError(ReasonMalformedCAR, "block %d of a packed archive is truncated, or exceeds the limit of the archive", len(w.blocks))
		}
		end := width + int(header>>1)
		block := car.Block{CID: cid.SumCBOR(archive[width:end]), Data: archive[width:end:end]}
		if header&1 == 1 {
			block.CID = cid.FromRawDigest(block.CID.Digest())
		}
		w.blocks, archive = append(w.blocks, block), archive[end:]
	}
	commit := &w.blocks[w.unpackedCount]
	return decodeRootBlock(commit.CID, commit.Data)
}

// getRecord is GetBlock for a result that outlives the workspace. A record can have the same bytes as a node.
func (w *workspace) getRecord(id cid.CID) ([]byte, error) {
	block, err := w.GetBlock(id)
	if err == nil && w.nextIndex <= w.unpackedCount {
		block = bytes.Clone(block)
	}
	return block, err
}

func isPacked(archive []byte) bool { return bytes.HasPrefix(archive, []byte(packedPrefix)) }
