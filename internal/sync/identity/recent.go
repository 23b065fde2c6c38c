package identity

import (
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/plc"
)

const maxRecentLeaves = 16 << 10

// recentTree is the newest part of the merged tree. With it, a replica proves a recent fork without the directory's help.
// Copies share leaves, which are only appended to.
type recentTree struct {
	base   plc.Frontier
	leaves []plc.Leaf // Those after base.
}

// extend returns the tree with leaves, which follow before.
func (t recentTree) extend(before plc.Frontier, leaves []plc.Leaf) recentTree {
	if len(t.leaves) == 0 {
		t.base = before
	}
	t.leaves = append(t.leaves, leaves...)
	if excess := len(t.leaves) - maxRecentLeaves; excess > 0 {
		t.base, t.leaves = t.base.Extend(t.leaves[:excess]), t.leaves[excess:]
	}
	return t
}

// ReadHashes implements tlog.HashReader for the proof of a prefix of at least base.Size entries.
func (t recentTree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for position, index := range indexes {
		hashes[position] = t.computeSubtree(tlog.SplitStoredHashIndex(index))
	}
	return hashes, nil
}

func (t recentTree) computeSubtree(level int, index int64) tlog.Hash {
	switch {
	case (index+1)<<level <= t.base.Size:
		return t.base.Hashes[bits.OnesCount64(uint64(t.base.Size>>level))-1]
	case level == 0:
		return tlog.RecordHash(t.leaves[index-t.base.Size][:])
	}
	return tlog.NodeHash(t.computeSubtree(level-1, 2*index), t.computeSubtree(level-1, 2*index+1))
}
