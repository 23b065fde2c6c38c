package reposync

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/stream"
)

// maxClockSkew is how far a revision may be in the future. A later one would make the account's
// next commits look like replays.
const maxClockSkew = 5 * time.Minute

// maxCommitRecordBytes is reached only by a commit whose operations share blocks.
const maxCommitRecordBytes = firehose.MaxBlocksSize

// Reasons for rejections, beside those of repo.Reason and of the machine's findings.
const (
	reasonMalformedFrame      = "malformed_frame"
	reasonBadSignature        = "bad_signature"
	reasonOldEpoch            = "old_epoch"
	reasonFutureRev           = "future_rev"
	reasonUnknownDID          = "unknown_did"
	reasonUnconfirmedIdentity = "unconfirmed_identity"
	reasonWrongHost           = "wrong_host"
	reasonAccountLimit        = "account_limit"
	reasonAccountBacklog      = "account_backlog"
	reasonRepeatedRecords     = "repeated_records"
	reasonFrameSize           = "frame_size"
	reasonHostFailure         = "host_failure"
)

// rejection is why data was refused. reason is from a fixed set.
type rejection struct{ reason, detail string }

func (r *rejection) Error() string { return r.reason + ": " + r.detail }

// toRejection classifies an error that a host's response or a frame caused.
func toRejection(err error) *rejection {
	if known, ok := errors.AsType[*rejection](err); ok {
		return known
	}
	switch reason := repo.GetReason(err); {
	case reason != "":
		return &rejection{string(reason), err.Error()}
	case errors.Is(err, firehose.ErrInvalidFrame):
		return &rejection{reasonMalformedFrame, err.Error()}
	default:
		return &rejection{reasonHostFailure, err.Error()}
	}
}

// verification is what is known about one frame. A decoded frame has exactly one of rejection, hint
// and commit.
type verification struct {
	isDecoded bool
	rejection *rejection
	hint      firehose.Event // An unsigned event.
	commit    *provenCommit  // Of a #sync, only the signed fields are set.
	// proofError says that commit's operations cannot be used, so only its signed fields count.
	proofError *rejection

	digest    [32]byte
	signature []byte
	// key is the key that the signature was checked with, if it was.
	key            signing.PublicKey
	signatureError *rejection
}

// checkFrame verifies everything in a frame but its signature.
func (e *core) checkFrame(frame []byte, wallTime time.Time) verification {
	result := verification{isDecoded: true}
	var checked repo.Checked
	event, err := firehose.Decode(frame)
	if err != nil {
		return verification{isDecoded: true, rejection: toRejection(err)}
	}
	switch event := event.(type) {
	case *firehose.Commit:
		if checked, err = repo.CheckCommit(event); errors.Is(err, repo.ErrIncomplete) && checked.CID.Defined() {
			result.proofError, err = toRejection(err), nil
		} else if e.policy.storesRecords {
			result.proofError = checkRecordBytes(checked.Ops)
		} else {
			result.proofError = checkRepublishedSize(frame)
		}
		result.commit = &provenCommit{frame: frame, sizeBytes: len(frame), since: event.Since, prevData: checked.PrevData, ops: checked.Ops}
	case *firehose.Sync:
		checked, err = repo.CheckSync(event)
		result.commit = &provenCommit{frame: frame, sizeBytes: len(frame)}
	default:
		return verification{isDecoded: true, hint: event}
	}
	if err == nil {
		err = checkRev(checked.Commit.Rev, wallTime)
	}
	if err != nil {
		return verification{isDecoded: true, rejection: toRejection(err)}
	}
	result.commit.signedCommit = toSignedCommit(&checked.Head)
	result.digest, result.signature = checked.Digest, checked.Commit.Signature
	if e.policy.storesRecords && stream.IsBulk(len(checked.Ops), len(frame)) {
		result.detachDeletes()
	}
	return result
}

// detachDeletes removes every reference to the frame of a commit that writes no record. Most of such a
// frame is its proof, which has been checked.
func (v *verification) detachDeletes() {
	commit := v.commit
	sizeBytes := len(commit.block)
	for i := range commit.ops {
		if commit.ops[i].Record != nil {
			return
		}
		sizeBytes += int(unsafe.Sizeof(commit.ops[i])) + len(commit.ops[i].Path)
	}
	commit.frame, commit.sizeBytes = nil, sizeBytes
	commit.block, v.signature = bytes.Clone(commit.block), bytes.Clone(v.signature)
}

// checkRecordBytes refuses operations that are too large to store in one step, because many of them
// name the same block. The repository is then repaired from a snapshot, which the sink can stage.
func checkRecordBytes(ops []repo.Op) *rejection {
	byteCount := 0
	for i := range ops {
		byteCount += len(ops[i].Record)
	}
	if byteCount > maxCommitRecordBytes {
		return &rejection{reasonRepeatedRecords, fmt.Sprintf("%d operations write %d bytes of records, more than the limit of %d", len(ops), byteCount, maxCommitRecordBytes)}
	}
	return nil
}

// checkRepublishedSize refuses a commit whose frame may exceed the limit once it has a relay's sequence number.
// The relay then publishes a #sync in its place.
func checkRepublishedSize(frame []byte) *rejection {
	const maxSeqGrowth = 8
	if len(frame)+maxSeqGrowth <= firehose.MaxFrameSize {
		return nil
	}
	if renumbered, _ := firehose.AppendWithSeq(nil, frame, firehose.MaxSeq); len(renumbered) > firehose.MaxFrameSize {
		return &rejection{reasonFrameSize, fmt.Sprintf("the frame has %d bytes with this relay's seq, more than the limit of %d", len(renumbered), firehose.MaxFrameSize)}
	}
	return nil
}

func checkRev(rev ids.TID, wallTime time.Time) error {
	if ahead := rev.Time().Sub(wallTime); ahead > maxClockSkew {
		return &rejection{reasonFutureRev, fmt.Sprintf("rev=%s is %s in the future, more than the limit of %s", rev, ahead.Round(time.Second), maxClockSkew)}
	}
	return nil
}

// checkHead verifies everything in a head that a host served for did, but its signature.
func checkHead(head *repo.Head, did ids.DID, wallTime time.Time) (verification, error) {
	if head.Commit.DID != did {
		return verification{}, &rejection{string(repo.ReasonEnvelopeMismatch), fmt.Sprintf("the commit belongs to %s, expected %s", head.Commit.DID, did)}
	}
	return verification{
		isDecoded: true, commit: &provenCommit{signedCommit: toSignedCommit(head)},
		digest: head.Commit.SigningDigest(), signature: head.Commit.Signature,
	}, checkRev(head.Commit.Rev, wallTime)
}

func toSignedCommit(head *repo.Head) signedCommit {
	return signedCommit{cid: head.CID, rev: head.Commit.Rev, data: head.Commit.Data, prev: head.Commit.Prev, block: head.Block}
}

// signatureBatch collects signature checks, because they are cheaper together.
type signatureBatch struct {
	items   []signing.BatchItem
	results []*verification
}

func (b *signatureBatch) add(result *verification, key signing.PublicKey) {
	b.items = append(b.items, signing.BatchItem{Key: key, Digest: result.digest, Signature: result.signature})
	b.results = append(b.results, result)
}

// verify sets key and signatureError of everything added, and empties the batch.
func (b *signatureBatch) verify() {
	signing.VerifyBatch(b.items)
	for i, result := range b.results {
		result.key, result.signatureError = b.items[i].Key, nil
		if !b.items[i].Valid {
			result.signatureError = &rejection{reasonBadSignature,
				fmt.Sprintf("commit %s at rev=%s is not signed by the current key %s", result.commit.cid, result.commit.rev, result.key)}
		}
	}
	clear(b.items)
	clear(b.results)
	b.items, b.results = b.items[:0], b.results[:0]
}
