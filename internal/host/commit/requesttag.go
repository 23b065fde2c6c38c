package commit

import (
	"crypto/hmac"
	"crypto/sha256"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
)

// No signature covers the digests of a #commit, so a relay could add that of a request which it predicts. The host would then
// acknowledge that request without executing it. So the digests end with a tag, which others take for one more digest.

const digestBytes = len(state.RequestDigest{})

// appendRequestTag takes the digests of the given commit, and leaves an empty list empty.
func (c *Committer) appendRequestTag(digests []byte, commitCID cid.CID) []byte {
	if len(digests) == 0 {
		return digests
	}
	mac := hmac.New(sha256.New, c.store.GetSecrets().RotationKey.Bytes()) // It is the one key that no restore replaces.
	mac.Write([]byte("request digests " + commitCID.String()))
	mac.Write(digests)
	return mac.Sum(digests)[:len(digests)+digestBytes]
}

// markReplayedRequests adds the IDs that the #commit in frame has executed, as of its revision, to command. If an own commit
// lacks a valid tag, as one of an earlier release does, each request that may be among them is refused instead.
func (c *Committer) markReplayedRequests(command *state.Command, frame []byte, isOwn bool) {
	decoded, _ := firehose.Decode(frame)
	event, isCommit := decoded.(*firehose.Commit)
	if !isCommit || len(event.Requests) == 0 || len(event.Requests) > (firehose.MaxOps+maxUnpublishedRequests+1)*digestBytes {
		return
	}
	length := max(len(event.Requests)-digestBytes, 0)
	switch digests := event.Requests[:length:length]; {
	case !isOwn: // Only the previous host could check its tag.
		command.MarkAllExecuted(event.Requests, event.Rev.Time())
	case hmac.Equal(c.appendRequestTag(digests, event.Commit), event.Requests):
		command.MarkAllExecuted(digests, event.Rev.Time())
	default:
		command.MarkRequestGap(state.RequestGap{LastRev: event.Rev, End: max(event.Rev, ids.NewTID(c.Clock.Now(), 0))})
	}
}
