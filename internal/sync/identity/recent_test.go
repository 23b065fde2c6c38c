package identity

import (
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
)

func TestRecentTreeProvesEveryPrefixAfterItsBase(t *testing.T) {
	leaves := make([]plc.Leaf, 35)
	for index := range leaves {
		leaves[index] = plc.NewLeaf(index, nil)
	}
	for size := 1; size <= len(leaves); size++ {
		tree := plc.Frontier{}.Extend(leaves[:size]).ComputeTree()
		for baseSize := range size {
			recent := recentTree{}.extend(plc.Frontier{}.Extend(leaves[:baseSize]), leaves[baseSize:size])
			for prefixSize := max(1, baseSize); prefixSize <= size; prefixSize++ {
				expected := plc.Frontier{}.Extend(leaves[:prefixSize]).ComputeTree()
				prefix, err := plc.ProvePrefix(expected.N, tree.N, recent)
				if err != nil || prefix.Hash != expected.Hash || prefix.Verify(expected.N, tree) != nil {
					t.Fatalf("base %d, prefix %d, size %d: proof = %v, error = %v", baseSize, prefixSize, size, prefix, err)
				}
			}
		}
	}
}
