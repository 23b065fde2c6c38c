package output

import (
	"time"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/sync/repostate"
)

// buildFrames returns the events that tell a relay's subscribers about a transition: the identity,
// then the status, then the commit as the host sent it or, if commits are missing, a #sync.
func buildFrames(step *repostate.Transition, wallClock func() time.Time) [][]byte {
	// The relay replaces it with its own sequence number.
	const placeholderSeq = 1
	var frames [][]byte
	previous, head := &step.Previous, &step.Head
	// An account that is merely new to this relay has had no identity or status event.
	isNewAccount := !previous.Exists() && step.Cause == repostate.CauseCommit && step.Commit.Since == 0
	if step.Identity != nil && (previous.Exists() || isNewAccount) {
		event := firehose.Identity{Seq: placeholderSeq, DID: step.DID, Time: wallClock(), Handle: step.Identity.Handle}
		frames = append(frames, event.Append(nil))
	}
	hasMigrated := previous.State == repostate.AwaitingHost && head.State != repostate.AwaitingHost
	if previous.Status != head.Status || isNewAccount || hasMigrated || step.RepeatsStatus {
		event := firehose.Account{Seq: placeholderSeq, DID: step.DID, Time: wallClock(), Active: head.Active(), Status: head.Status.String()}
		frames = append(frames, event.Append(nil))
	}
	switch step.Cause {
	case repostate.CauseCommit:
		frames = append(frames, step.Commit.Frame)
	case repostate.CauseFastForward:
		blocks := car.Encode(head.Commit, car.Block{CID: head.Commit, Data: step.Block})
		event := firehose.Sync{Seq: placeholderSeq, DID: step.DID, Time: wallClock(), Rev: head.Rev, Blocks: blocks}
		frames = append(frames, event.Append(nil))
	}
	return frames
}

func measureFrames(frames [][]byte) (byteCount int) {
	for _, frame := range frames {
		byteCount += len(frame)
	}
	return byteCount
}
