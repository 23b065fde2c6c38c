package stream

import (
	"bytes"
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

// unloggedCommits has the early copies of one connection that have had no event. Both ends make the same calls in the
// same order, so they agree on its content.
type unloggedCommits struct {
	frames [2]map[cid.CID][]byte // The current period, and the previous one.
}

func (u *unloggedCommits) addCommit(commit ProvisionalCommit) {
	if u.frames[0] == nil || len(u.frames[0]) >= rememberedCommitCount {
		u.frames = [2]map[cid.CID][]byte{make(map[cid.CID][]byte), u.frames[0]}
	}
	u.frames[0][commit.CID] = commit.Frame
}

// appendEvent appends the copy of the commit, with its seq, to dst. It returns nil if there is none.
func (u *unloggedCommits) appendEvent(dst []byte, commit firehose.Summary) []byte {
	for _, frames := range u.frames {
		if frame, found := frames[commit.Commit]; found {
			event, _ := firehose.AppendWithSeq(dst, frame, commit.Seq) // It has been decoded.
			return event
		}
	}
	return nil
}

func (u *unloggedCommits) removeCommit(commit cid.CID) {
	delete(u.frames[0], commit)
	delete(u.frames[1], commit)
}

// announceIfCopied returns the announcement of an event that its early copy yields exactly, or else the event. A
// relay may log a commit again, or in another frame.
func (s *session) announceIfCopied(event []byte) []byte {
	summary, isCommit := peekAnnounceable(event)
	if !isCommit {
		return event
	}
	if s.renumbered = s.unlogged.appendEvent(s.renumbered[:0], summary); !bytes.Equal(s.renumbered, event) {
		return event
	}
	s.unlogged.removeCommit(summary.Commit)
	return AppendAnnouncement(nil, summary, len(event))
}

// earlyCopyReader turns such a stream back into the events of the log.
type earlyCopyReader struct {
	forward  func([]ProvisionalCommit)
	handle   func(events [][]byte) error
	unlogged unloggedCommits
	commits  []ProvisionalCommit
}

// handleFrames fails for an announcement without its commit. The next subscription gets that event from the log.
func (r *earlyCopyReader) handleFrames(frames [][]byte) (err error) {
	events := frames[:0]
	for _, frame := range frames {
		summary, announcedBytes, _ := Peek(frame) // The handler decides about a malformed frame.
		if announcedBytes > 0 {
			if frame = r.unlogged.appendEvent(nil, summary); len(frame) != announcedBytes {
				err = fmt.Errorf("event seq=%d names commit %s of %d bytes, which has not arrived on this connection", summary.Seq, summary.Commit, announcedBytes)
				break
			}
			r.unlogged.removeCommit(summary.Commit)
		} else if summary.Seq == unloggedSeq {
			commit := ProvisionalCommit{Slot: summary.DID.Slot(), CID: summary.Commit, Frame: frame}
			r.unlogged.addCommit(commit)
			r.commits = append(r.commits, commit)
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
