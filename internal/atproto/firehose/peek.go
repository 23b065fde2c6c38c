package firehose

import (
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

const maxIntegerSize = 9

// Summary holds the envelope fields that route and deduplicate a frame. None of them is verified.
type Summary struct {
	Type    Type
	Seq     int64   // 0 for #info and error frames.
	DID     ids.DID // Empty for #info, error and unknown frames.
	Rev     ids.TID // Only for #commit and #sync.
	Commit  cid.CID // Only for #commit, like OpCount.
	OpCount int
}

// Peek reads a frame's Summary without validating the other fields. If a field's value is invalid, it returns an
// error together with the valid fields, so that a cursor can advance past the frame. A successful Decode of the same
// frame gives the same values.
func Peek(frame []byte) (Summary, error) {
	reader, frameType := readHeader(frame)
	var did, rev dagcbor.Value
	summary := Summary{Type: frameType}
	didKey := "did"
	if frameType == TypeCommit {
		didKey = "repo"
	}
	for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil; count-- {
		switch key, value := reader.ReadText(), reader.SkipValue(); string(key) {
		case "seq":
			if seq := value.Int(); seq > 0 && seq <= MaxSeq && frameType != TypeInfo && frameType != TypeError {
				summary.Seq = seq
			}
		case didKey:
			did = value
		case "rev":
			rev = value
		case "ops":
			if frameType == TypeCommit && value.Kind() == dagcbor.KindArray {
				summary.OpCount = value.Len()
			}
		case "commit":
			if frameType == TypeCommit {
				summary.Commit = value.Link()
			}
		}
	}
	if err := reader.Finish(); err != nil {
		return summary, newFrameError(frameType, err)
	}
	return summary, newFrameError(frameType, summary.parseFields(did, rev))
}

func (s *Summary) parseFields(did, rev dagcbor.Value) (err error) {
	if s.Type == TypeUnknown || s.Type == TypeInfo || s.Type == TypeError {
		return nil
	}
	if s.DID, err = ids.ParseDID(did.Text()); err != nil {
		return err
	}
	if s.Seq == 0 {
		return errInvalidSeq
	}
	if s.Type == TypeCommit || s.Type == TypeSync {
		s.Rev, err = ids.ParseTID(rev.TextBytes())
	}
	return err
}

// AppendWithSeq appends frame to dst with its seq field replaced. Every other byte is kept.
func AppendWithSeq(dst, frame []byte, seq int64) ([]byte, error) {
	reader, frameType := readHeader(frame)
	for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil; count-- {
		key := reader.ReadText()
		start := reader.Offset()
		if value := reader.SkipValue(); string(key) == "seq" && value.Kind() == dagcbor.KindInt {
			dst = append(slices.Grow(dst, len(frame)+maxIntegerSize), frame[:start]...)
			return append(dagcbor.AppendInt(dst, seq), frame[reader.Offset():]...), nil
		}
	}
	reader.Fail(errors.New("no seq field"))
	return dst, newFrameError(frameType, reader.Err())
}

// LocateBlocks returns the blocks field of a #commit frame, whose encoded value is frame[start:end]. They are nil and 0 if it has none.
func LocateBlocks(frame []byte) (start int, blocks []byte, end int) {
	reader, frameType := readHeader(frame)
	for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil && frameType == TypeCommit; count-- {
		key := reader.ReadText()
		start := reader.Offset()
		if value := reader.SkipValue(); string(key) == "blocks" && value.Kind() == dagcbor.KindBytes {
			return start, value.Bytes(), reader.Offset()
		}
	}
	return 0, nil, 0
}

// AppendWithBlocks appends the frame that has blocks between prefix and suffix, which surround a result of LocateBlocks.
func AppendWithBlocks(dst, prefix, blocks, suffix []byte) []byte {
	dst = slices.Grow(dst, len(prefix)+maxIntegerSize+len(blocks)+len(suffix))
	return append(dagcbor.AppendBytes(append(dst, prefix...), blocks), suffix...)
}

var errInvalidSeq = fmt.Errorf("seq must be an integer between 1 and %d", MaxSeq)
