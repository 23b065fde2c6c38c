package stream

import (
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	// headsOnlyParameter, set to "true", replaces each #commit by a #head frame of about 130 bytes:
	// its fields rev, seq, repo and commit. A standard peer ignores the parameter.
	headsOnlyParameter = "headsOnly"
	headFrameHeader    = "\xa2\x61t\x65#head\x62op\x01"
	// headsInterval is the time between the writes of such a subscription.
	headsInterval = 10 * time.Millisecond
)

// AppendHead appends the #head frame of a #commit's summary to dst.
func AppendHead(dst []byte, commit firehose.Summary) []byte {
	dst = dagcbor.AppendMapHeader(append(dst, headFrameHeader...), 4)
	dst = dagcbor.AppendText(dagcbor.AppendText(dst, "rev"), commit.Rev.String())
	dst = dagcbor.AppendInt(dagcbor.AppendText(dst, "seq"), commit.Seq)
	dst = dagcbor.AppendText(dagcbor.AppendText(dst, "repo"), commit.DID)
	return dagcbor.AppendLink(dagcbor.AppendText(dst, "commit"), commit.Commit)
}

// IsHead reports whether frame is a #head frame.
func IsHead(frame []byte) bool {
	return len(frame) > len(headFrameHeader) && string(frame[:len(headFrameHeader)]) == headFrameHeader
}

// DecodeHead returns the summary of the #commit that a #head frame stands for.
func DecodeHead(frame []byte) (firehose.Summary, error) {
	reader := dagcbor.NewReader(frame)
	reader.Expect(headFrameHeader + "\xa4\x63rev")
	rev := reader.ReadText()
	reader.Expect("\x63seq")
	summary := firehose.Summary{Type: firehose.TypeCommit, Seq: reader.ReadInt()}
	reader.Expect("\x64repo")
	did := reader.ReadText()
	reader.Expect("\x66commit")
	summary.Commit = reader.ReadLink()
	err := reader.Finish()
	if err == nil && (summary.Seq < 1 || summary.Seq > firehose.MaxSeq) {
		err = fmt.Errorf("seq=%d is not between 1 and %d", summary.Seq, firehose.MaxSeq)
	}
	if err == nil {
		summary.Rev, err = ids.ParseTID(rev)
	}
	if err == nil {
		summary.DID, err = ids.ParseDID(string(did))
	}
	if err != nil {
		return firehose.Summary{}, fmt.Errorf("%w: #head: %w", firehose.ErrInvalidFrame, err)
	}
	return summary, nil
}
