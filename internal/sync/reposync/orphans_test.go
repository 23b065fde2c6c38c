package reposync

import (
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
)

// The host streams a commit behind a gap, returns on a disk that ends in the gap, and writes again before the relay's repair.
func TestRelayKeepsAHeldCommitThatALaterOneHasReplaced(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withoutAudit)
	account.commit(newPost())
	lost := account.clone().Apply(newPost())
	replacement := account.commit(newPost())
	n.publish(lost, replacement)
	n.waitUntilSynchronized(account)
	frames, _ := n.engine().ListHeldFrames(account.host.url, "", 1<<20, true)
	if len(frames) != 1 {
		t.Fatalf("%d frames are held, expected that of rev=%s", len(frames), lost.Rev)
	}
	if summary, _ := firehose.Peek(frames[0]); summary.Commit != lost.Commit {
		t.Errorf("the held frame has rev=%s, expected rev=%s", summary.Rev, lost.Rev)
	}
}
