package repo

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/signing"
)

// Failed preconditions of a Write.
var (
	ErrRecordExists   = errors.New("record already exists")
	ErrRecordNotFound = errors.New("record not found")
	ErrSwapMismatch   = errors.New("record does not have the expected CID")
)

// Write is a requested change to one record.
type Write struct {
	// Action is a precondition: ActionCreate requires that Path is absent, and ActionUpdate that it is present.
	// The zero Action creates or updates. ActionDelete of an absent path changes nothing.
	Action Action
	Path   string
	Record []byte   // DAG-CBOR; ignored by ActionDelete.
	Swap   *cid.CID // If set, the record's required current CID; the undefined CID requires that it is absent.
}

// CommitRequest describes the next commit of a repository.
type CommitRequest struct {
	DID    ids.DID
	Rev    ids.TID // Must exceed Since.
	Key    signing.PrivateKey
	Writes []Write // Applied in order; at most firehose.MaxOps.

	// The current head. All three are zero for a repository's first commit.
	Prev     cid.CID // Its CID, which the new commit signs. Leave it undefined for a null prev.
	Since    ids.TID // Its revision.
	PrevData cid.CID // Its MST root.

	// Nodes serves the nodes of the tree at PrevData. They are trusted, and not modified.
	Nodes mst.BlockSource
	// Buffer is optional memory for Built.Blocks.
	Buffer []byte
}

// Built is a signed commit with everything that a host stores and publishes.
type Built struct {
	Head
	Since    ids.TID
	PrevData cid.CID // mst.EmptyRoot for a first commit.
	Ops      []Op    // The net change per path, in path order. Writes that change nothing have no Op.
	Blocks   []byte  // The archive of the #commit event: the commit, the covering proofs and the new records.
	// Nodes lists the MST nodes to store and to delete. Their data aliases Blocks, so a cache should copy it.
	Nodes mst.Changes
}

// BuildCommit applies the writes and signs the result, which CheckCommit accepts. It has no side effect, so commits
// can be pipelined by serving the Nodes.Added of earlier, not yet stored commits from request.Nodes.
//
// A bad path or record, a commit over the size limits and a node that would be too wide give ErrInvalid; a failed
// precondition gives its own error. Any other error is a failure of request.Nodes or the key.
func BuildCommit(request CommitRequest) (*Built, error) {
	if request.Rev <= request.Since {
		return nil, fmt.Errorf("revision %s of %s does not exceed %s", request.Rev, request.DID, request.Since)
	}
	scratch := acquireWorkspace()
	defer scratch.release()
	scratch.tree.HeightCheck = mst.TrustHeights
	scratch.tree.Reset(request.Nodes, request.PrevData)
	ops, err := scratch.applyWrites(request.Writes)
	if err != nil {
		return nil, err
	}
	data, err := scratch.tree.Root()
	if errors.Is(err, mst.ErrTooWide) {
		return nil, newError(ReasonTooLarge, "these record keys unbalance the repository: %w", err)
	} else if err != nil {
		return nil, err
	}
	built := &Built{Since: request.Since, PrevData: request.PrevData, Ops: ops, Blocks: request.Buffer}
	if !built.PrevData.Defined() {
		built.PrevData = mst.EmptyRoot
	}
	built.Head, err = SignHead(Commit{DID: request.DID, Rev: request.Rev, Data: data, Prev: request.Prev}, request.Key)
	if err != nil {
		return nil, err
	}
	if err := scratch.attachBlocks(built); err != nil {
		return nil, err
	}
	return built, nil
}

func (w *workspace) applyWrites(writes []Write) ([]Op, error) {
	if len(writes) > firehose.MaxOps {
		return nil, newError(ReasonTooLarge, "%d writes in one commit, more than %d", len(writes), firehose.MaxOps)
	}
	ops := make([]Op, len(writes))
	for index := range writes {
		var err error
		if ops[index], err = w.applyWrite(&writes[index]); err != nil {
			return nil, err
		}
	}
	sortOps(ops)
	return coalesceOps(ops), nil
}

// applyWrite returns an Op without an Action.
func (w *workspace) applyWrite(write *Write) (op Op, err error) {
	validatePath := ids.ValidatePath
	if write.Action == ActionDelete { // An imported record may have a path that no new one can.
		validatePath = ids.ValidateTreeKey
	}
	if err := validatePath(write.Path); err != nil {
		return Op{}, &Error{Reason: ReasonMalformedOp, Cause: err}
	}
	op.Path = write.Path
	if write.Action != ActionDelete {
		if err := checkRecord(write.Path, write.Record); err != nil {
			return Op{}, err
		}
		op.CID, op.Record = cid.SumCBOR(write.Record), write.Record
	}
	op.Prev, err = w.setValue(op.Path, op.CID)
	switch {
	case err != nil:
		return Op{}, err
	case write.Swap != nil && *write.Swap != op.Prev:
		return Op{}, fmt.Errorf("%w: %s has CID %q, expected %q", ErrSwapMismatch, op.Path, op.Prev, *write.Swap)
	case write.Action == ActionCreate && op.Prev.Defined():
		return Op{}, fmt.Errorf("%w: %s", ErrRecordExists, op.Path)
	case write.Action == ActionUpdate && !op.Prev.Defined():
		return Op{}, fmt.Errorf("%w: %s", ErrRecordNotFound, op.Path)
	}
	return op, nil
}

// attachBlocks sets built.Blocks and built.Nodes.
func (w *workspace) attachBlocks(built *Built) (err error) {
	w.blocks = append(w.blocks, car.Block{CID: built.CID, Data: built.Block})
	for index := range built.Ops {
		if w.blocks, err = w.tree.AppendProof(w.blocks, built.Ops[index].Path); err != nil {
			return err
		}
	}
	if len(built.Ops) == 0 {
		// Other implementations read the root node even if there is nothing to invert.
		if w.blocks, err = w.tree.AppendProof(w.blocks, ""); err != nil {
			return err
		}
		w.blocks = w.blocks[:2]
	}
	nodeCount := len(w.blocks) - 1
	for _, op := range built.Ops {
		isDuplicate := func(block car.Block) bool { return block.CID == op.CID }
		if op.Action != ActionDelete && !slices.ContainsFunc(w.blocks[1+nodeCount:], isDuplicate) {
			w.blocks = append(w.blocks, car.Block{CID: op.CID, Data: op.Record})
		}
	}
	built.Blocks = car.EncodeAndAlias(built.Blocks, built.CID, w.blocks)
	if len(built.Blocks) > firehose.MaxBlocksSize {
		return newError(ReasonTooLarge, "the commit has %d bytes of blocks, more than %d", len(built.Blocks), firehose.MaxBlocksSize)
	}
	// Every added node borders a changed path, so it is in the proofs.
	changes := w.tree.Changes()
	built.Nodes = mst.Changes{Added: make([]car.Block, 0, len(changes.Added)), Removed: slices.Clone(changes.Removed)}
	for _, block := range w.blocks[1 : 1+nodeCount] {
		if w.tree.IsAdded(block.CID) {
			built.Nodes.Added = append(built.Nodes.Added, block)
		}
	}
	if len(built.Nodes.Added) != len(changes.Added) {
		return fmt.Errorf("the proofs of commit %s contain %d of its %d new nodes", built.CID, len(built.Nodes.Added), len(changes.Added))
	}
	return nil
}

// NewEvent returns the #commit event.
func (b *Built) NewEvent(seq int64, timestamp time.Time) *firehose.Commit {
	ops := make([]firehose.Op, len(b.Ops))
	for index, op := range b.Ops {
		ops[index] = firehose.Op{Action: op.Action, Path: op.Path, CID: op.CID, Prev: op.Prev}
	}
	return &firehose.Commit{
		Seq: seq, DID: b.Commit.DID, Time: timestamp, Rev: b.Commit.Rev, Since: b.Since,
		Commit: b.CID, PrevData: b.PrevData, Blocks: b.Blocks, Ops: ops,
	}
}

// NewSyncEvent returns the #sync event that announces the head.
func (h *Head) NewSyncEvent(seq int64, timestamp time.Time) *firehose.Sync {
	blocks := car.Encode(h.CID, car.Block{CID: h.CID, Data: h.Block})
	return &firehose.Sync{Seq: seq, DID: h.Commit.DID, Time: timestamp, Rev: h.Commit.Rev, Blocks: blocks}
}
