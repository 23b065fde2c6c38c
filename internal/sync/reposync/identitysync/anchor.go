package identitysync

import (
	"fmt"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// After a fork of the directory's log, a stored cursor can be a position in another branch than the directory replica's, for example
// on a new leader. So the sink also stores the last identity change that it has applied, which the directory replica must have at
// the same position.

const (
	// maxForkDepth exceeds the entries that a replica submits again after a fork.
	maxForkDepth = 200_000
)

// queueAnchor follows the output of a page of identity changes. It requires mu.
func (f *Follower) queueAnchor(changed []identity.Identity) {
	if len(changed) > 0 {
		last := &changed[len(changed)-1]
		f.output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.DirectoryAnchorKey, Value: fmt.Appendf(nil, "%d %s", last.Seq, last.DID)}, nil)
	}
}

// findResumeSeq returns the position in the directory replica's log up to which a sink with cursorSeq has every identity change.
// An anchor whose identity has only changed again looks like a fork, which costs a repetition.
func (f *Follower) findResumeSeq(cursorSeq int64) (int64, error) {
	value, err := f.env.LoadValue(resumestate.DirectoryAnchorKey)
	if err != nil || value == "" {
		return cursorSeq, err
	}
	var anchorSeq int64
	var did ids.DID
	if _, err := fmt.Sscan(value, &anchorSeq, &did); err != nil {
		return 0, fmt.Errorf("checkpoint key %q: %w", resumestate.DirectoryAnchorKey, err)
	}
	resumeSeq := max(0, cursorSeq-maxForkDepth)
	if current, _ := f.env.Identities.Lookup(did); current.Seq == anchorSeq {
		resumeSeq = max(resumeSeq, min(cursorSeq, anchorSeq))
	}
	return resumeSeq, nil
}
