package repo

import (
	"slices"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/mst"
)

// Whoever has a repository's whole tree needs no proof of a commit that only deletes. See journal/decisions/purges-without-proofs.md.

// AppendFrameWithoutProof appends a #commit frame that only deletes to dst, without its tree nodes and without the prev of
// its operations. For any other frame, ok is false and dst is returned unchanged.
func AppendFrameWithoutProof(dst, frame []byte) (_ []byte, ok bool) {
	decoded, _ := firehose.Decode(frame)
	event, isCommit := decoded.(*firehose.Commit)
	if !isCommit || len(event.Ops) == 0 || slices.ContainsFunc(event.Ops, func(op firehose.Op) bool { return op.Action != ActionDelete }) {
		return dst, false
	}
	scratch := acquireWorkspace()
	defer scratch.release()
	_, scratch.blocks, _ = car.ParseUnchecked(scratch.blocks, event.Blocks) // After an error there are no blocks.
	block, err := scratch.GetBlock(event.Commit)
	if err != nil {
		return dst, false
	}
	for index := range event.Ops {
		event.Ops[index].Prev = cid.CID{}
	}
	event.Blocks, event.Requests = car.Encode(event.Commit, car.Block{CID: event.Commit, Data: block}), nil
	return event.Append(dst), true
}

// CheckDeletes is CheckCommit for an event without a proof. It deletes the event's paths from tree, whose root must then
// be the signed one. If tree does not have the root prevData, the reason is ReasonMissingBlock and tree is unchanged.
// After any other error, tree is of no further use.
func CheckDeletes(event *firehose.Commit, tree *mst.ShrinkingTree) (Checked, error) {
	scratch := acquireWorkspace()
	defer scratch.release()
	head, err := scratch.parseArchive(event.Blocks)
	if err != nil {
		return Checked{}, err
	}
	checked, err := checkCommitEnvelope(head, event)
	if err != nil {
		return Checked{}, err
	}
	if checked.PrevData, err = tree.Root(); err != nil {
		return Checked{}, classifyError(err)
	}
	if checked.PrevData != event.PrevData {
		return Checked{}, newError(ReasonMissingBlock, "the tree has root %s, but prevData is %q", checked.PrevData, event.PrevData)
	}
	checked.Ops = make([]Op, len(event.Ops))
	for index, claim := range event.Ops {
		if checked.Ops[index] = (Op{Action: ActionDelete, Path: claim.Path, Prev: tree.Delete(claim.Path)}); !checked.Ops[index].Prev.Defined() {
			return Checked{}, newError(ReasonOpMismatch, "%s of %.80q, which the tree does not have", claim.Action, claim.Path)
		}
	}
	root, err := tree.Root()
	if err != nil {
		return Checked{}, classifyError(err)
	}
	if root != checked.Commit.Data {
		return Checked{}, newError(ReasonInversionMismatch, "deleting %d paths gives root %s, but the signed one is %s", len(event.Ops), root, checked.Commit.Data)
	}
	sortOps(checked.Ops)
	return checked, nil
}
