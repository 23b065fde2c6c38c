package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
)

// A directory that has lost entries, and has accepted others since, cannot take the lost ones back at their positions.
// But an operation is valid wherever it follows its predecessor. So a replica submits them again, and continues on the
// directory's log once that has every operation which the replica has merged. No identity then goes back to an earlier
// state, and a directory that withholds one of them still stops the replica.

// operationKey names an operation at any position of the log.
type operationKey struct {
	did ids.DID
	cid string
}

func (e *logEntry) getOperationKey() operationKey {
	return operationKey{e.DID, e.CID}
}

// logBranch is the directory's log after an entry that it shares with the replica.
type logBranch struct {
	afterSeq int64
	tree     signedTree
	entries  []logEntry
	leaves   []plc.Leaf
	blocks   map[int64][]byte // By last sequence number.
}

// rebase moves the replica from its own branch of a forked log to the directory's. It does nothing unless there is a fork.
func (m *Replica) rebase(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, maxBacklogTimeout)
	defer cancel()
	own := m.database.getTree()
	head, err := m.upstream.client.FetchCheckpoint(ctx, tlog.Hash{})
	if err != nil {
		return err
	}
	if head.Key != own.Checkpoint.Key {
		return fmt.Errorf("the directory has the key %s, expected %s", head.Key, own.Checkpoint.Key)
	}
	base, ownEntries, ownLeaves, err := m.findCommonPrefix(ctx, own.Checkpoint, head.N)
	if err != nil {
		return err
	}
	branch := &logBranch{afterSeq: base.Size, tree: signedTree{Frontier: base, UnsignedCount: own.UnsignedCount}, blocks: map[int64][]byte{}}
	if err := m.extendBranch(ctx, branch); err != nil {
		return err
	}
	if sharedCount := min(len(ownLeaves), len(branch.leaves)); slices.Equal(ownLeaves[:sharedCount], branch.leaves[:sharedCount]) {
		return nil // assistRecovery restores a log that is only shorter.
	}
	lostEntries := subtractEntries(ownEntries, branch.entries)
	refusal := m.submitEntries(ctx, lostEntries)
	if err := m.extendBranch(ctx, branch); err != nil {
		return err
	}
	if missing := subtractEntries(ownEntries, branch.entries); len(missing) > 0 {
		return errors.Join(fmt.Errorf("the directory lacks %d merged operations, such as %s of %s", len(missing), missing[0].CID, missing[0].DID), refusal)
	}
	if err := m.adoptBranch(own.Checkpoint, ownEntries, branch); err != nil {
		return err
	}
	m.logger.Warn("continuing on the directory's forked log, which now has every merged operation", "submittedCount", len(lostEntries), "seq", m.Seq())
	return nil
}

// findCommonPrefix returns the latest start of a stored block up to which the directory has the log of own, and what the
// replica has stored after it.
func (m *Replica) findCommonPrefix(ctx context.Context, own plc.Checkpoint, headSeq int64) (base plc.Frontier, entries []logEntry, leaves []plc.Leaf, err error) {
	lines, blockStarts, err := m.database.readNewestBlocks(own.N)
	if err == nil {
		entries, leaves, err = decodeStoredLines(lines)
	}
	firstSeq := own.N - int64(len(lines)) + 1
	index := sort.Search(len(blockStarts), func(index int) bool { // They descend.
		afterSeq := blockStarts[index]
		if err != nil || afterSeq > headSeq {
			return false
		}
		var frontier plc.Frontier
		if frontier, err = m.upstream.client.FetchFrontier(ctx, afterSeq); err != nil || frontier.Extend(leaves[afterSeq+1-firstSeq:]).ComputeTree() != own.Tree {
			return false
		}
		base = frontier
		return true
	})
	if err == nil && index == len(blockStarts) {
		err = fmt.Errorf("the logs differ before seq %d, which is the first entry that this node retains", firstSeq)
	}
	if err != nil {
		return base, nil, nil, err
	}
	return base, slices.DeleteFunc(entries, func(entry logEntry) bool { return entry.Seq <= base.Size }), leaves[base.Size+1-firstSeq:], nil
}

// extendBranch reads the directory's log to its end.
func (m *Replica) extendBranch(ctx context.Context, branch *logBranch) error {
	for tree := &branch.tree; len(branch.entries) <= 2*maxRetainedEntries; {
		page, err := m.fetchWholePage(ctx, tree.Frontier.Size, plc.MaxSlotExportCount)
		if errors.Is(err, errEndOfLog) {
			return nil
		}
		if err != nil {
			return err
		}
		tree.recent = tree.recent.extend(tree.Frontier, page.leaves)
		if tree.Frontier, tree.Checkpoint = tree.Frontier.Extend(page.leaves), page.checkpoint; tree.Frontier.ComputeTree() != page.checkpoint.Tree {
			return fmt.Errorf("the directory's checkpoint at seq %d is not that of the entries that it has sent", page.checkpoint.N)
		}
		branch.entries, branch.leaves = append(branch.entries, page.entries...), append(branch.leaves, page.leaves...)
		if branch.blocks[page.checkpoint.N] = encodeBlock(page, int64(len(page.entries))); page.reachesHead {
			return nil
		}
	}
	return fmt.Errorf("the directory has accepted more than %d operations since seq %d", 2*maxRetainedEntries, branch.afterSeq)
}

// subtractEntries returns those of entries whose operations are not among others.
func subtractEntries(entries, others []logEntry) []logEntry {
	isListed := make(map[operationKey]bool, len(others))
	for index := range others {
		isListed[others[index].getOperationKey()] = true
	}
	return slices.DeleteFunc(slices.Clone(entries), func(entry logEntry) bool { return isListed[entry.getOperationKey()] })
}

// submitEntries returns the first failure. It continues after one, so that as many identities as possible are restored.
func (m *Replica) submitEntries(ctx context.Context, entries []logEntry) (failure error) {
	for index := 0; index < len(entries) && ctx.Err() == nil; index++ {
		operation, _, err := entries[index].Parse()
		if err == nil {
			err = m.upstream.client.Submit(ctx, entries[index].DID, operation)
		}
		if failure == nil {
			failure = err
		}
	}
	return failure
}

// adoptBranch merges the operations that only branch has, and replaces the stored log with it. own is the replica's checkpoint.
func (m *Replica) adoptBranch(own plc.Checkpoint, ownEntries []logEntry, branch *logBranch) error {
	m.mergeMutex.Lock()
	defer m.mergeMutex.Unlock()
	entries := slices.DeleteFunc(slices.Clone(branch.entries), func(entry logEntry) bool { return !m.slots.Contains(entry.DID.Slot()) })
	newEntries := subtractEntries(entries, ownEntries)
	if m.database.getTree().Checkpoint != own || own.N+int64(len(newEntries)) > branch.tree.Checkpoint.N {
		return errors.New("the mirror has advanced meanwhile, or the directory still lacks operations of other slots")
	}
	resubmitted := subtractEntries(entries, newEntries)
	for index := range newEntries { // Readers of ChangesSince have passed their positions.
		newEntries[index].Seq = own.N + 1 + int64(index)
	}
	position := logPosition{branch.entries[len(branch.entries)-1].getAnchor(), branch.tree}
	err := m.updateTimestamps(resubmitted)
	if err == nil {
		err = m.applyEntries(newEntries, &logAdvance{logPosition: position, branch: branch})
	}
	m.reportStorageError(err)
	m.tail.mutex.Lock()
	defer m.tail.mutex.Unlock()
	m.tail.entries, m.tail.afterSeq = nil, m.Seq()
	return err
}

// updateTimestamps gives merged operations the timestamps of entries, from which the directory counts their recovery windows.
func (m *Replica) updateTimestamps(entries []logEntry) error {
	for _, next := range m.prepareEntries(entries) {
		stored, err := m.database.getRecord(next.entry.DID)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(stored.chain, func(link plc.Link) bool { return next.rejection == nil && link.CID == next.operation.CID })
		if index < 0 {
			continue
		}
		stored.chain[index].CreatedAtMs = next.createdAt.UnixMilli()
		if err := m.database.write([]*update{{record: stored, previous: stored.Identity}}, nil); err != nil {
			return err
		}
	}
	return nil
}
