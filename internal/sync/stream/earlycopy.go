package stream

import (
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
)

// A mirror needs each provisional commit for its views, and the relay's exact log too. With provisionalParameter set to
// earlyCopies, a provisional commit has unloggedSeq, and its event is then sent as an announcement. So its bytes travel once.
const (
	earlyCopies = "early"
	unloggedSeq = firehose.MaxSeq
)

// earlyCopyReader turns such a stream back into the events of the log.
type earlyCopyReader struct {
	forward func([]ProvisionalCommit)
	handle  func(events [][]byte) error
	// frames has the provisional commits that have had no event, in the current generation and the previous one. Each
	// is as large as both of the server's.
	frames  [2]map[cid.CID][]byte
	commits []ProvisionalCommit
}

// handleFrames fails for an announcement without its commit. The next subscription gets that event from the log.
func (r *earlyCopyReader) handleFrames(frames [][]byte) (err error) {
	events := frames[:0]
	for _, frame := range frames {
		summary, announcedBytes, _ := Peek(frame) // The handler decides about a malformed frame.
		if announcedBytes > 0 {
			if frame, err = r.restoreEvent(summary, announcedBytes); err != nil {
				break
			}
		} else if summary.Seq == unloggedSeq {
			r.addCommit(ProvisionalCommit{Slot: summary.DID.Slot(), CID: summary.Commit, Frame: frame})
			continue
		}
		events = append(events, frame)
	}
	if len(r.commits) > 0 {
		r.forward(r.commits)
		clear(r.commits)
		r.commits = r.commits[:0]
	}
	if len(events) > 0 {
		if err := r.handle(events); err != nil {
			return err
		}
	}
	return err
}

func (r *earlyCopyReader) addCommit(commit ProvisionalCommit) {
	if r.frames[0] == nil || len(r.frames[0]) >= 2*rememberedCommitCount {
		r.frames = [2]map[cid.CID][]byte{make(map[cid.CID][]byte), r.frames[0]}
	}
	r.frames[0][commit.CID], r.commits = commit.Frame, append(r.commits, commit)
}

func (r *earlyCopyReader) restoreEvent(announced firehose.Summary, announcedBytes int) ([]byte, error) {
	for _, frames := range r.frames {
		if frame, found := frames[announced.Commit]; found {
			delete(frames, announced.Commit)
			if event, err := firehose.AppendWithSeq(make([]byte, 0, len(frame)), frame, announced.Seq); err == nil && len(event) == announcedBytes {
				return event, nil
			}
		}
	}
	return nil, fmt.Errorf("event seq=%d names commit %s of %d bytes, which has not arrived on this connection", announced.Seq, announced.Commit, announcedBytes)
}
