package stream

import (
	"bytes"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	// announceParameter, set to true, lets the server replace a bulk or late #commit by an #announcement: the
	// fields ops, rev, seq, repo, size and commit. A standard peer ignores the parameter. See journal/decisions/deferral.md.
	announceParameter  = "announce"
	announcementHeader = "\xa2\x61t\x6d#announcement\x62op\x01"

	// MaxLiveFrameBytes and MaxLiveOps are above what one action of a user commits. A larger commit is bulk.
	MaxLiveFrameBytes = 20 << 10
	MaxLiveOps        = 4
	// MaxLiveAge is the age above which a commit is late, a quarter of the freshness target. A subscription that falls
	// behind therefore returns to the live end at a fifteenth of the bytes, whatever one connection can carry.
	MaxLiveAge = 500 * time.Millisecond
)

// IsBulk reports whether a commit gives way to the ordinary ones.
func IsBulk(opCount, sizeBytes int) bool {
	return opCount > MaxLiveOps || sizeBytes > MaxLiveFrameBytes
}

// AppendAnnouncement appends the #announcement of a #commit frame of sizeBytes to dst.
func AppendAnnouncement(dst []byte, commit firehose.Summary, sizeBytes int) []byte {
	dst = dagcbor.AppendMapHeader(append(dst, announcementHeader...), 6)
	dst = dagcbor.AppendInt(dagcbor.AppendText(dst, "ops"), int64(commit.OpCount))
	dst = dagcbor.AppendText(dagcbor.AppendText(dst, "rev"), commit.Rev.String())
	dst = dagcbor.AppendInt(dagcbor.AppendText(dst, "seq"), commit.Seq)
	dst = dagcbor.AppendText(dagcbor.AppendText(dst, "repo"), commit.DID)
	dst = dagcbor.AppendInt(dagcbor.AppendText(dst, "size"), int64(sizeBytes))
	return dagcbor.AppendLink(dagcbor.AppendText(dst, "commit"), commit.Commit)
}

// Peek is firehose.Peek for a stream with announcements. For one, it returns the summary and the size of
// the #commit that it stands for. Otherwise announcedBytes is 0.
func Peek(frame []byte) (summary firehose.Summary, announcedBytes int, err error) {
	if len(frame) > 0 && frame[0] == compactPrefix {
		return peekCompact(frame)
	}
	if !bytes.HasPrefix(frame, []byte(announcementHeader)) {
		summary, err = firehose.Peek(frame)
		return summary, 0, err
	}
	reader := dagcbor.NewReader(frame)
	reader.Expect(announcementHeader + "\xa6\x63ops")
	opCount := reader.ReadInt()
	reader.Expect("\x63rev")
	rev := reader.ReadText()
	reader.Expect("\x63seq")
	summary = firehose.Summary{Type: firehose.TypeCommit, Seq: reader.ReadInt(), OpCount: int(opCount)}
	reader.Expect("\x64repo")
	did := reader.ReadText()
	reader.Expect("\x64size")
	size := reader.ReadInt()
	reader.Expect("\x66commit")
	summary.Commit = reader.ReadLink()
	if err = reader.Finish(); err == nil {
		err = checkAnnouncedRange(summary.Seq, size)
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

// Announce returns the #announcement of a #commit that is bulk or late at wallTime, or any other frame itself.
func Announce(frame []byte, wallTime time.Time) []byte {
	if summary, isCommit := peekAnnounceable(frame); isCommit && mustAnnounce(summary, len(frame), wallTime) {
		return AppendAnnouncement(nil, summary, len(frame))
	}
	return frame
}

// peekAnnounceable excludes the commits of a did:web, which are never deferred.
func peekAnnounceable(frame []byte) (summary firehose.Summary, isCommit bool) {
	summary, err := firehose.Peek(frame)
	return summary, err == nil && summary.Type == firehose.TypeCommit && summary.DID.IsPLC()
}

func mustAnnounce(commit firehose.Summary, sizeBytes int, wallTime time.Time) bool {
	return IsBulk(commit.OpCount, sizeBytes) || wallTime.Sub(commit.Rev.Time()) > MaxLiveAge
}
