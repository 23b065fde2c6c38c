package recovery

import (
	"cmp"
	"context"
	"fmt"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

// A relay holds a commit that follows a gap, a reactivation or a new key until the host has answered a repair, which a lost
// host never does. Such a commit is in neither the relay's stream nor its heads.

// maxHeldBytes bounds the memory that one relay's answers take. A relay's own buffer is smaller by default.
const maxHeldBytes = 1 << 30

// readHeldCommits must precede the reads of the relay's heads and stream, to which a commit can move meanwhile.
func (c *comparison) readHeldCommits(ctx context.Context, relay hostapi.Client) (err error) {
	for cursor, byteCount := "", 0; byteCount < maxHeldBytes; {
		relay.XRPC.Token, err = hostapi.NewHostToken(hostapi.MethodListHeldCommits, c.PublicURL, c.Committer.Clock.Now(), c.Store.GetSecrets().RotationKey)
		if err != nil {
			return err
		}
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := relay.ListHeldCommits(pageContext, netclient.Hostname(c.PublicURL), cursor)
		if cancel(); cursor == "" && hostapi.IsUnsupported(err) && !xrpc.HasErrorName(err, "InvalidToken") {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading the held commits: %w", err)
		}
		for _, frame := range page.Frames {
			summary, _ := firehose.Peek(frame) // A malformed frame has no Rev.
			c.noteMissing(c.Store.GetRepo(summary.DID), summary.Rev, false)
			c.heldFrames, byteCount = append(c.heldFrames, frame), byteCount+len(frame)+len(page.Cursor)
		}
		if cursor = page.Cursor; cursor == "" || len(page.Frames) == 0 {
			break
		}
	}
	return nil
}

func (c *comparison) replayHeldCommits(ctx context.Context) (err error) {
	replayer := c.newReplayer()
	for index := 0; index < len(c.heldFrames) && err == nil; index++ {
		summary, _ := firehose.Peek(c.heldFrames[index])
		err = c.replayFrame(ctx, replayer, summary, c.heldFrames[index])
	}
	return cmp.Or(err, replayer.Flush())
}
