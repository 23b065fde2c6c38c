// Package verify checks one frame or signed head by itself: block hashes, the inversion of its operations, its revision
// and its signature. Whether it continues the stored chain is for repostate.Machine. It does no I/O and takes no lock.
package verify

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/stream"
)

// maxClockSkew is how far a revision may be in the future. A later one would make the account's
// next commits look like replays.
const maxClockSkew = 5 * time.Minute

// Reasons for rejections, beside those of repo.Reason and of the machine's findings.
const (
	ReasonMalformedFrame      = "malformed_frame"
	ReasonBadSignature        = "bad_signature"
	ReasonOldEpoch            = "old_epoch"
	ReasonFutureRev           = "future_rev"
	ReasonUnknownDID          = "unknown_did"
	ReasonUnconfirmedIdentity = "unconfirmed_identity"
	ReasonWrongHost           = "wrong_host"
	ReasonAccountLimit        = "account_limit"
	ReasonAccountBacklog      = "account_backlog"
	reasonRepeatedRecords     = "repeated_records"
	reasonFrameSize           = "frame_size"
	ReasonUnservedFrame       = "unserved_frame"
	ReasonHostFailure         = "host_failure"
)

// Rejection is why data was refused. reason is from a fixed set.
type Rejection struct{ Reason, Detail string }

func (r *Rejection) Error() string { return r.Reason + ": " + r.Detail }

// ToRejection classifies an error that a host's response or a frame caused.
func ToRejection(err error) *Rejection {
	if known, ok := errors.AsType[*Rejection](err); ok {
		return known
	}
	switch reason := repo.GetReason(err); {
	case reason != "":
		return &Rejection{string(reason), err.Error()}
	case errors.Is(err, firehose.ErrInvalidFrame):
		return &Rejection{ReasonMalformedFrame, err.Error()}
	default:
		return &Rejection{ReasonHostFailure, err.Error()}
	}
}

// Result is what is known about one frame. A decoded frame has exactly one of rejection, hint
// and commit.
type Result struct {
	IsDecoded bool
	Rejection *Rejection
	Hint      firehose.Event          // An unsigned event.
	Commit    *repostate.ProvenCommit // Of a #sync, only the signed fields are set.
	// ProofError says that commit's operations cannot be used, so only its signed fields count.
	ProofError *Rejection

	digest    [32]byte
	signature []byte
	// Key is the key that the signature was checked with, if it was.
	Key            signing.PublicKey
	SignatureError *Rejection
}

// CheckFrame verifies everything in a frame but its signature.
func CheckFrame(frame []byte, role repostate.Role, wallTime time.Time) Result {
	result := Result{IsDecoded: true}
	var checked repo.Checked
	event, err := firehose.Decode(frame)
	if err != nil {
		return Result{IsDecoded: true, Rejection: ToRejection(err)}
	}
	switch event := event.(type) {
	case *firehose.Commit:
		checkCommit := repo.CheckCommit
		if role.StoresRecords() { // It republishes no frame.
			checkCommit = repo.CheckReceivedCommit
		}
		if checked, err = checkCommit(event); errors.Is(err, repo.ErrIncomplete) && checked.CID.Defined() {
			result.ProofError, err = ToRejection(err), nil
		} else if role.StoresRecords() {
			result.ProofError = checkRecordBytes(checked.Ops)
		} else {
			result.ProofError = checkRepublishedSize(frame)
		}
		result.Commit = &repostate.ProvenCommit{Frame: frame, SizeBytes: len(frame), Since: event.Since, PrevData: checked.PrevData, Ops: checked.Ops}
	case *firehose.Sync:
		checked, err = repo.CheckSync(event)
		result.Commit = &repostate.ProvenCommit{Frame: frame, SizeBytes: len(frame)}
	default:
		return Result{IsDecoded: true, Hint: event}
	}
	if result.setHead(&checked, err, wallTime) && role.StoresRecords() && stream.IsBulk(len(checked.Ops), len(frame)) {
		result.detachDeletes()
	}
	return result
}

// CheckDeletes is CheckFrame for a #commit without a proof. It changes tree as repo.CheckDeletes does.
func CheckDeletes(frame []byte, tree *mst.ShrinkingTree, wallTime time.Time) Result {
	decoded, err := firehose.Decode(frame)
	event, isCommit := decoded.(*firehose.Commit)
	if !isCommit {
		return Result{IsDecoded: true, Rejection: &Rejection{ReasonMalformedFrame, fmt.Sprintf("expected a #commit, error: %v", err)}}
	}
	checked, err := repo.CheckDeletes(event, tree)
	result := Result{IsDecoded: true, Commit: &repostate.ProvenCommit{Since: event.Since, PrevData: checked.PrevData, Ops: checked.Ops, IsProvenByTree: true}}
	if result.setHead(&checked, err, wallTime) {
		result.detachDeletes()
	}
	return result
}

// setHead completes Commit, or makes the result a rejection if err is set or the revision is too late.
func (v *Result) setHead(checked *repo.Checked, err error, wallTime time.Time) (isValid bool) {
	if err == nil {
		err = checkRev(checked.Commit.Rev, wallTime)
	}
	if err != nil {
		*v = Result{IsDecoded: true, Rejection: ToRejection(err)}
		return false
	}
	v.Commit.SignedCommit = ToSignedCommit(&checked.Head)
	v.digest, v.signature = checked.Digest, checked.Commit.Signature
	return true
}

// HasProvenOps reports whether the frame is a commit with operations, a complete proof and a valid signature of Key.
func (v *Result) HasProvenOps() bool {
	return v.Commit != nil && len(v.Commit.Ops) > 0 && v.ProofError == nil && v.Key.Defined() && v.SignatureError == nil
}

// detachDeletes removes every reference to the frame of a commit that writes no record. Most of such a
// frame is its proof, which has been checked.
func (v *Result) detachDeletes() {
	commit := v.Commit
	sizeBytes := len(commit.Block)
	for i := range commit.Ops {
		if commit.Ops[i].Record != nil {
			return
		}
		sizeBytes += int(unsafe.Sizeof(commit.Ops[i])) + len(commit.Ops[i].Path)
	}
	commit.Frame, commit.SizeBytes = nil, sizeBytes
	commit.Block, v.signature = bytes.Clone(commit.Block), bytes.Clone(v.signature)
}

// checkRecordBytes refuses operations that are too large to store in one step, because many of them
// name the same block. The repository is then repaired from a snapshot, which the sink can stage.
func checkRecordBytes(ops []repo.Op) *Rejection {
	if byteCount := repostate.CountRecordBytes(ops); byteCount > repostate.MaxCommitRecordBytes {
		return &Rejection{reasonRepeatedRecords, fmt.Sprintf("%d operations write %d bytes of records, more than the limit of %d", len(ops), byteCount, repostate.MaxCommitRecordBytes)}
	}
	return nil
}

// checkRepublishedSize refuses a commit whose frame may exceed the limit once it has a relay's sequence number.
// The relay then publishes a #sync in its place.
func checkRepublishedSize(frame []byte) *Rejection {
	const maxSeqGrowth = 8
	if len(frame)+maxSeqGrowth <= firehose.MaxFrameSize {
		return nil
	}
	if renumbered, _ := firehose.AppendWithSeq(nil, frame, firehose.MaxSeq); len(renumbered) > firehose.MaxFrameSize {
		return &Rejection{reasonFrameSize, fmt.Sprintf("the frame has %d bytes with this relay's seq, more than the limit of %d", len(renumbered), firehose.MaxFrameSize)}
	}
	return nil
}

func checkRev(rev ids.TID, wallTime time.Time) error {
	if ahead := rev.Time().Sub(wallTime); ahead > maxClockSkew {
		return &Rejection{ReasonFutureRev, fmt.Sprintf("rev=%s is %s in the future, more than the limit of %s", rev, ahead.Round(time.Second), maxClockSkew)}
	}
	return nil
}

// CheckHead verifies everything in a head that a host served for did, but its signature.
func CheckHead(head *repo.Head, did ids.DID, wallTime time.Time) (Result, error) {
	if head.Commit.DID != did {
		return Result{}, &Rejection{string(repo.ReasonEnvelopeMismatch), fmt.Sprintf("the commit belongs to %s, expected %s", head.Commit.DID, did)}
	}
	return Result{
		IsDecoded: true, Commit: &repostate.ProvenCommit{SignedCommit: ToSignedCommit(head)},
		digest: head.Commit.SigningDigest(), signature: head.Commit.Signature,
	}, checkRev(head.Commit.Rev, wallTime)
}

// ToSignedCommit converts a head, whose signature the caller checks.
func ToSignedCommit(head *repo.Head) repostate.SignedCommit {
	return repostate.SignedCommit{CID: head.CID, Rev: head.Commit.Rev, Data: head.Commit.Data, Prev: head.Commit.Prev, Block: head.Block}
}

// SignatureBatch collects signature checks, because they are cheaper together.
type SignatureBatch struct {
	items   []signing.BatchItem
	results []*Result
}

// Add queues the check of result's signature with key.
func (b *SignatureBatch) Add(result *Result, key signing.PublicKey) {
	b.items = append(b.items, signing.BatchItem{Key: key, Digest: result.digest, Signature: result.signature})
	b.results = append(b.results, result)
}

// Len returns the number of signatures that wait.
func (b *SignatureBatch) Len() int { return len(b.items) }

// Verify sets key and SignatureError of everything added, and empties the batch.
func (b *SignatureBatch) Verify() {
	signing.VerifyBatch(b.items)
	for i, result := range b.results {
		result.Key, result.SignatureError = b.items[i].Key, nil
		if !b.items[i].Valid {
			result.SignatureError = &Rejection{ReasonBadSignature,
				fmt.Sprintf("commit %s at rev=%s is not signed by the current key %s", result.Commit.CID, result.Commit.Rev, result.Key)}
		}
	}
	clear(b.items)
	clear(b.results)
	b.items, b.results = b.items[:0], b.results[:0]
}

// maxPreviousKeys bounds the signature checks that tell an old epoch's commit from a forgery.
const maxPreviousKeys = 3

// DetectOldEpoch changes the reason of a signature error if the commit is an earlier epoch's, which
// an honest source may still deliver. previousKeys are those of did, newest first.
func (v *Result) DetectOldEpoch(did ids.DID, previousKeys []signing.PublicKey) {
	isOld := !did.IsPLC() // A did:web has no history.
	for _, key := range previousKeys[:min(len(previousKeys), maxPreviousKeys)] {
		isOld = isOld || key.Verify(v.digest, v.signature) == nil
	}
	if isOld {
		v.SignatureError = &Rejection{ReasonOldEpoch, fmt.Sprintf("commit %s at rev=%s is signed by a former key", v.Commit.CID, v.Commit.Rev)}
	}
}
