package repo

import (
	"cmp"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
)

// Checked is a commit whose contents are consistent. The caller must still verify Commit.Signature over Digest,
// bound Commit.Rev by its clock, and compare Commit.Prev and PrevData with its stored head.
// Its byte slices alias the event's Blocks.
type Checked struct {
	Head
	Digest   [32]byte // Commit.SigningDigest().
	PrevData cid.CID  // The MST root that inverting Ops gives; undefined after CheckSync.
	Ops      []Op     // In ascending path order, one per changed path.
}

// CheckCommit verifies everything in a #commit event except the signature: block hashes, that the envelope equals the
// signed fields, that the records are present, that every node read is canonical, and that the operations are exactly the
// difference between prevData and the signed root. A first commit (null since and prev) may omit prevData if it starts
// from the empty tree.
//
// Every error is an *Error. With ErrIncomplete the result still has Head and Digest, so that the caller can verify the
// signature before it schedules a repair.
func CheckCommit(event *firehose.Commit) (Checked, error) {
	return checkCommit(event, (*workspace).parseArchive)
}

// CheckReceivedCommit is CheckCommit that also accepts a result of AppendPackedFrame. The event may therefore be
// no standard one, and must not be passed on.
func CheckReceivedCommit(event *firehose.Commit) (Checked, error) {
	if isPacked(event.Blocks) {
		return checkCommit(event, (*workspace).unpackArchive)
	}
	return CheckCommit(event)
}

func checkCommit(event *firehose.Commit, readArchive func(*workspace, []byte) (Head, error)) (Checked, error) {
	if len(event.Blocks) > firehose.MaxBlocksSize || len(event.Ops) > firehose.MaxOps {
		return Checked{}, newError(ReasonTooLarge, "%d bytes of blocks and %d operations, limits are %d and %d",
			len(event.Blocks), len(event.Ops), firehose.MaxBlocksSize, firehose.MaxOps)
	}
	scratch := acquireWorkspace()
	defer scratch.release()
	head, err := readArchive(scratch, event.Blocks)
	if err != nil {
		return Checked{}, err
	}
	checked, err := checkCommitEnvelope(head, event)
	if err != nil {
		return Checked{}, err
	}
	ops, err := scratch.collectOps(event.Ops)
	if err != nil {
		return checked, err
	}
	prevData, err := scratch.invertOps(checked.Commit.Data, ops)
	if err != nil {
		return checked, err
	}
	if !event.PrevData.Defined() && (event.Since != 0 || checked.Commit.Prev.Defined() || prevData != mst.EmptyRoot) {
		return checked, newError(ReasonMissingPrevData, "the event has no prevData")
	}
	if event.PrevData.Defined() && prevData != event.PrevData {
		return checked, newError(ReasonInversionMismatch, "inverting %d operations gives root %s, but prevData is %s",
			len(ops), prevData, event.PrevData)
	}
	checked.PrevData, checked.Ops = prevData, ops
	return checked, nil
}

// CheckSync verifies everything in a #sync event except the signature. Every error is an *Error.
func CheckSync(event *firehose.Sync) (Checked, error) {
	scratch := acquireWorkspace()
	defer scratch.release()
	head, err := scratch.parseArchive(event.Blocks)
	if err != nil {
		return Checked{}, err
	}
	return checkEnvelope(head, event.DID, event.Rev)
}

func checkCommitEnvelope(head Head, event *firehose.Commit) (Checked, error) {
	checked, err := checkEnvelope(head, event.DID, event.Rev)
	if err == nil && (head.CID != event.Commit || event.Since >= event.Rev) {
		return Checked{}, newError(ReasonEnvelopeMismatch, "the event names commit %s since %s, but the archive has commit %s at %s",
			event.Commit, event.Since, head.CID, event.Rev)
	}
	return checked, err
}

func checkEnvelope(head Head, did ids.DID, rev ids.TID) (Checked, error) {
	if head.Commit.DID != did || head.Commit.Rev != rev {
		return Checked{}, newError(ReasonEnvelopeMismatch, "the event names %s at %s, but the signed commit is of %s at %s",
			did, rev, head.Commit.DID, head.Commit.Rev)
	}
	return Checked{Head: head, Digest: head.Commit.SigningDigest()}, nil
}

// collectOps returns the net change of each path that the claimed operations change, in path order, with its record.
// A standard host lists one operation per write, so a path may have several: the first has its previous record, and
// the last its new one. None of that is signed; the inversion proves it.
func (w *workspace) collectOps(claimed []firehose.Op) (_ []Op, err error) {
	ops := make([]Op, len(claimed))
	for index, claim := range claimed {
		ops[index] = Op{Action: claim.Action, Path: claim.Path, CID: claim.CID, Prev: claim.Prev}
	}
	sortOps(ops)
	for index := range ops {
		if err := checkOp(&ops[index], index == 0 || ops[index-1].Path != ops[index].Path); err != nil {
			return nil, err
		}
	}
	ops = coalesceOps(ops)
	for index := range ops {
		if op := &ops[index]; op.Action != ActionDelete {
			if op.Record, err = w.getRecord(op.CID); err != nil {
				return nil, newError(ReasonMissingBlock, "record %s: %w", op.Path, err)
			}
		}
	}
	return ops, nil
}

func checkOp(op *Op, isFirstOfPath bool) error {
	if err := ids.ValidateTreeKey(op.Path); err != nil {
		return &Error{Reason: ReasonMalformedOp, Cause: err}
	}
	switch {
	case op.Action < ActionCreate || op.Action > ActionDelete,
		op.CID.Defined() == (op.Action == ActionDelete),
		isFirstOfPath && op.Prev.Defined() && op.Action == ActionCreate:
		return newError(ReasonMalformedOp, "%s of %s has cid %q and prev %q", op.Action, op.Path, op.CID, op.Prev)
	case isFirstOfPath && !op.Prev.Defined() && op.Action != ActionCreate:
		return newError(ReasonMissingOpPrev, "%s of %s has no prev", op.Action, op.Path)
	}
	return nil
}

// invertOps undoes ops on the tree at root and returns the resulting root.
func (w *workspace) invertOps(root cid.CID, ops []Op) (cid.CID, error) {
	w.tree.HeightCheck = mst.CheckHeightsLater
	w.tree.Reset(w, root)
	previousRoot, err := w.undoOps(ops)
	return previousRoot, classifyError(cmp.Or(w.tree.CheckHeights(), err))
}

func (w *workspace) undoOps(ops []Op) (cid.CID, error) {
	for index := range ops {
		op := &ops[index]
		current, err := w.setValue(op.Path, op.Prev)
		if err != nil {
			return cid.CID{}, err
		}
		if current != op.CID {
			return cid.CID{}, newError(ReasonOpMismatch, "%s of %s has cid %q, but the signed tree has %q", op.Action, op.Path, op.CID, current)
		}
	}
	return w.tree.Root()
}

// setValue puts value at path, or deletes path if value is undefined, and returns the previous value.
func (w *workspace) setValue(path string, value cid.CID) (cid.CID, error) {
	if value.Defined() {
		return w.tree.Put(path, value)
	}
	return w.tree.Delete(path)
}
