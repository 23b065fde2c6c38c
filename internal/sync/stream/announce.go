package stream

import (
	"bytes"
	"fmt"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	// announceParameter lets the server replace each #commit of more bytes than its value by an #announcement:
	// the fields rev, seq, repo, size and commit. A standard peer ignores the parameter.
	announceParameter  = "announceAbove"
	announcementHeader = "\xa2\x61t\x6d#announcement\x62op\x01"
)

// AppendAnnouncement appends the #announcement of a #commit frame of sizeBytes to dst.
func AppendAnnouncement(dst []byte, commit firehose.Summary, sizeBytes int) []byte {
	dst = dagcbor.AppendMapHeader(append(dst, announcementHeader...), 5)
	dst = dagcbor.AppendText(dagcbor.AppendText(dst, "rev"), commit.Rev.String())
	dst = dagcbor.AppendInt(dagcbor.AppendText(dst, "seq"), commit.Seq)
	dst = dagcbor.AppendText(dagcbor.AppendText(dst, "repo"), commit.DID)
	dst = dagcbor.AppendInt(dagcbor.AppendText(dst, "size"), int64(sizeBytes))
	return dagcbor.AppendLink(dagcbor.AppendText(dst, "commit"), commit.Commit)
}

// Peek is firehose.Peek for a stream with announcements. For one, it returns the summary and the size of
// the #commit that it stands for. Otherwise announcedBytes is 0.
func Peek(frame []byte) (summary firehose.Summary, announcedBytes int, err error) {
	if !bytes.HasPrefix(frame, []byte(announcementHeader)) {
		summary, err = firehose.Peek(frame)
		return summary, 0, err
	}
	reader := dagcbor.NewReader(frame)
	reader.Expect(announcementHeader + "\xa5\x63rev")
	rev := reader.ReadText()
	reader.Expect("\x63seq")
	summary = firehose.Summary{Type: firehose.TypeCommit, Seq: reader.ReadInt()}
	reader.Expect("\x64repo")
	did := reader.ReadText()
	reader.Expect("\x64size")
	size := reader.ReadInt()
	reader.Expect("\x66commit")
	summary.Commit = reader.ReadLink()
	if err = reader.Finish(); err == nil && (summary.Seq < 1 || summary.Seq > firehose.MaxSeq || size < 1 || size > firehose.MaxFrameSize) {
		err = fmt.Errorf("seq=%d or size=%d is out of range", summary.Seq, size)
	}
	if err == nil {
		summary.Rev, err = ids.ParseTID(rev)
	}
	if err == nil {
		summary.DID, err = ids.ParseDID(string(did))
	}
	if err != nil {
		return firehose.Summary{}, 0, fmt.Errorf("%w: #announcement: %w", firehose.ErrInvalidFrame, err)
	}
	return summary, int(size), nil
}

// announce returns the #announcement of a large #commit, or any other frame itself.
func (s *session) announce(frame []byte) []byte {
	if int64(len(frame)) <= s.announceAbove {
		return frame
	}
	summary, err := firehose.Peek(frame)
	if err != nil || summary.Type != firehose.TypeCommit || !summary.DID.IsPLC() { // Those of a did:web are never deferred.
		return frame
	}
	return AppendAnnouncement(nil, summary, len(frame))
}
