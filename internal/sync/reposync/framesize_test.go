package reposync

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
)

// padFrame returns the frame of event with sizeBytes, which an unknown field fills.
func padFrame(event *firehose.Commit, sizeBytes int) []byte {
	const field, lengthBytes = "zzzzzzzzzzzzzzzz", 5
	event.Seq = 1
	frame := event.Append(nil)
	frame[len("\xa2\x61t\x67#commit\x62op\x01")]++
	frame = dagcbor.AppendText(frame, field)
	return dagcbor.AppendBytes(frame, make([]byte, sizeBytes-len(frame)-lengthBytes))
}

func TestRelayRepublishesNoFrameThatItsSeqMakesTooLarge(t *testing.T) {
	n, account := startWithAccount(t, asRelay, withStandardHosts, withoutAudit)
	account.host.stream.publishFrame(padFrame(account.commit(newPost()), firehose.MaxFrameSize))
	n.waitUntilSynchronized(account)
	for _, change := range n.sink.getRepo(account.DID).Changes {
		for _, frame := range change.Frames {
			if renumbered, _ := firehose.AppendWithSeq(nil, frame, time.Now().UnixMicro()); len(renumbered) > firehose.MaxFrameSize {
				t.Errorf("a republished frame has %d bytes", len(renumbered))
			}
		}
	}
}

func TestOversizedFrameDoesNotBlockTheStream(t *testing.T) {
	n, accounts := startWithAccounts(t, 2, asRelay, withoutAudit)
	n.hosts[0].stream.publishFrame(padFrame(accounts[0].commit(newPost()), firehose.MaxFrameSize+1))
	n.waitUntilConsumed()
	n.publish(accounts[1].commit(newPost()))
	n.waitUntilSynchronized(accounts[1])
}
