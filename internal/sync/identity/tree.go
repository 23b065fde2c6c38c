package identity

import (
	"context"
	"fmt"

	"mumble.social/mumble/internal/atproto/plc"
)

// signedTree ties everything that a replica has merged to a checkpoint of the directory.
// It is the zero value while the directory does not sign its log.
type signedTree struct {
	Frontier   plc.Frontier
	Checkpoint plc.Checkpoint // Of Frontier.
	// UnsignedCount entries were merged before the first checkpoint, whose frontier was taken on trust.
	UnsignedCount int64

	recent recentTree // Not stored.
}

// extendTree verifies page against its checkpoint, and returns the tree after it. The replica's last entry, at
// mergedSeq, must be in page. The first key that signs an entry is the only one accepted from then on.
func (m *Replica) extendTree(ctx context.Context, mergedSeq int64, page logPage) (tree signedTree, err error) {
	if mergedSeq > 0 {
		tree = m.database.getTree()
	}
	switch pinnedKey := tree.Checkpoint.Key; {
	case pinnedKey != "" && page.checkpoint.Key != pinnedKey:
		return tree, fmt.Errorf("%w: its checkpoint has the key %q, expected %s", ErrDiverged, page.checkpoint.Key, pinnedKey)
	case page.checkpoint == tree.Checkpoint:
		return tree, nil
	case pinnedKey == "" && mergedSeq > 0:
		ctx, cancel := context.WithTimeout(ctx, maxBarrierTimeout)
		defer cancel()
		if tree.Frontier, err = m.upstream.client.FetchFrontier(ctx, mergedSeq); err != nil {
			return tree, err
		}
		tree.UnsignedCount = mergedSeq
	}
	newLeaves := page.leaves[int64(len(page.leaves))-(page.last.Seq-mergedSeq):]
	tree.recent = tree.recent.extend(tree.Frontier, newLeaves)
	tree.Frontier, tree.Checkpoint = tree.Frontier.Extend(newLeaves), page.checkpoint
	if tree.Frontier.ComputeTree() != page.checkpoint.Tree {
		return tree, fmt.Errorf("%w: its checkpoint at seq %d is not that of the entries that it has sent", ErrDiverged, page.checkpoint.N)
	}
	return tree, nil
}

// collectLeaves returns one leaf for each sequence number of a signed page, omitted or not.
func collectLeaves(entries []logEntry, response plc.ExportPage, request plc.ExportRequest) ([]plc.Leaf, error) {
	omitted := response.OmittedLeaves
	for _, leaf := range omitted {
		if request.Slots == nil || request.Slots.Contains(leaf.Slot()) {
			return nil, fmt.Errorf("export omits an entry of slot %d, which was requested", leaf.Slot())
		}
	}
	leaves := make([]plc.Leaf, 0, len(entries)+len(omitted))
	for index := range entries {
		entry := &entries[index]
		gap := entry.Seq - request.After - int64(len(leaves)) - 1
		if gap > int64(len(omitted)) {
			return nil, fmt.Errorf("export omits %d entries before seq %d without their leaves", gap, entry.Seq)
		}
		leaves, omitted = append(append(leaves, omitted[:gap]...), plc.NewLeaf(entry.DID.Slot(), entry.line)), omitted[gap:]
	}
	if lastSeq := request.After + int64(len(leaves)); lastSeq != response.Checkpoint.N {
		return nil, fmt.Errorf("export ends at seq %d, but its checkpoint is at seq %d", lastSeq, response.Checkpoint.N)
	}
	return leaves, nil
}
