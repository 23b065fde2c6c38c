package repotable

import (
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

type inputState uint8

const (
	// InputStandby is a copy of a commit that is already in the pipeline. It is verified only if the
	// repository still needs it after the first copy has been delivered.
	InputStandby inputState = iota
	InputQueued
	InputVerifying // A verifier owns verification.
	InputVerified
)

// PeekedEvent is a frame of which only the envelope has been read.
type PeekedEvent struct {
	Summary         firehose.Summary // Unverified.
	Frame           []byte
	ReferencedBytes int  // Positive if frame is only the announcement of a commit of that size.
	IsProvisional   bool // Its relay has sent it before it was in the log, so it repeats a seq.
}

// Input is one stream event on its way to a repository's machine. It is delivered once it is the
// repository's oldest input, is verified, and has passed its barrier.
type Input struct {
	PeekedEvent
	Source      *peer.Source
	ReceivedAt  time.Time
	Entry       *Entry
	Token       resumestate.Token
	IsBulk      bool
	OnDelivered func(now time.Time) // May be nil.
	WasDeferred bool
	IsForwarded bool
	HasPosition bool // Its source's watermark includes it.

	State            inputState
	HasPassedBarrier bool
	BarrierError     error // The barrier does not hold for this DID.
	Verification     verify.Result
	VerifiedEpoch    cid.CID // That of the identity with which it was verified.
}

// IsCommit reports whether the event is a #commit.
func (p *PeekedEvent) IsCommit() bool { return p.Summary.Type == firehose.TypeCommit }

// HasBulkEnvelope reports whether the envelope is that of a bulk commit.
func (p *PeekedEvent) HasBulkEnvelope() bool {
	return stream.IsBulk(p.Summary.OpCount, max(len(p.Frame), p.ReferencedBytes))
}

// IsDuplicate reports whether the envelope shows that the event cannot change head.
func (p *PeekedEvent) IsDuplicate(head *repostate.Head) bool {
	return p.IsCommit() && repostate.IsDuplicate(head, p.Summary.Rev, p.Summary.Commit)
}

// MaxVerifyBatchBytes is the size of frames at which an InputBatch is full. It then finishes within a few milliseconds.
const MaxVerifyBatchBytes = 256 << 10

// InputBatch verifies inputs together, and delivers them to their machines. One goroutine uses it at a time.
type InputBatch interface {
	// Add takes an input that is in its entry's queue. The engine's mutex is held.
	Add(in *Input, frameBytes int)
	IsFull() bool
	GetByteCount() int
	// Verify checks the inputs without the engine's mutex, and charges permit for their storage.
	Verify(permit *scheduler.Ticket) error
	// Deliver empties the batch. The engine's mutex is held.
	Deliver(now time.Time)
}
