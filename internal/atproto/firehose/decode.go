package firehose

import (
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

// Values of the header's op field.
const (
	opMessage = 1
	opError   = -1
)

// ErrInvalidFrame is wrapped by every error of this package.
var ErrInvalidFrame = errors.New("invalid frame")

func newFrameError(frameType Type, cause error) error {
	if cause == nil {
		return nil
	}
	return fmt.Errorf("%w of type %s: %w", ErrInvalidFrame, frameType, cause)
}

// readHeader returns the frame's type and a reader at its payload. The reader holds any error.
func readHeader(frame []byte) (dagcbor.Reader, Type) {
	reader := dagcbor.NewReader(frame)
	if len(frame) > MaxFrameSize {
		reader.Fail(fmt.Errorf("length %d exceeds %d bytes", len(frame), MaxFrameSize))
	}
	if reader.Consume("\xa2\x61t\x67#commit\x62op\x01") {
		return reader, TypeCommit
	}
	header := reader.ReadValue()
	op, name := header.Get("op"), header.Get("t")
	switch {
	case op.Kind() != dagcbor.KindInt || op.Int() == opMessage && name.Kind() != dagcbor.KindText:
		reader.Fail(errors.New("the header lacks op or t"))
	case op.Int() == opError:
		return reader, TypeError
	case op.Int() == opMessage:
		for frameType := TypeCommit; frameType <= TypeInfo; frameType++ {
			if string(name.TextBytes()) == frameType.String() {
				return reader, frameType
			}
		}
	}
	return reader, TypeUnknown
}

// Decode validates and decodes a frame. It ignores unknown fields, and returns a nil Event and no error for a
// well-formed frame of an unknown type.
func Decode(frame []byte) (Event, error) {
	reader, frameType := readHeader(frame)
	var event Event
	if frameType == TypeCommit {
		event = readCommit(&reader)
	} else {
		var err error
		event, err = parsePayload(frameType, reader.ReadValue())
		reader.Fail(err)
	}
	if err := reader.Finish(); err != nil {
		return nil, newFrameError(frameType, err)
	}
	return event, nil
}

// readCommit decodes a #commit payload in one pass.
func readCommit(reader *dagcbor.Reader) *Commit {
	event := &Commit{}
	var key []byte
	for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil; count-- {
		var err error
		switch key = reader.ReadKey(key); string(key) {
		case "ops":
			event.Ops = readOps(reader)
		case "rev":
			event.Rev, err = ids.ParseTID(reader.ReadText())
		case "seq":
			event.Seq = reader.ReadInt()
		case "repo":
			event.DID, err = ids.ParseDID(string(reader.ReadText()))
		case "time":
			event.Time = parseTime(reader.ReadText())
		case "since":
			if !reader.ReadNull() {
				event.Since, err = ids.ParseTID(reader.ReadText())
			}
		case "blocks":
			event.Blocks = reader.ReadBytes()
		case "commit":
			event.Commit = reader.ReadLink()
		case "prevData":
			event.PrevData = reader.ReadNullableLink()
		case "requests":
			event.Requests = reader.ReadValue().Bytes() // Another type is an unknown field.
		default:
			reader.ReadValue()
		}
		reader.Fail(err)
	}
	switch {
	case event.Seq <= 0 || event.Seq > MaxSeq:
		reader.Fail(errInvalidSeq)
	case event.DID == "" || event.Rev == 0 || event.Commit == cid.CID{} || event.Ops == nil || event.Blocks == nil:
		reader.Fail(errors.New("one of repo, rev, commit, ops and blocks is missing"))
	case len(event.Blocks) > MaxBlocksSize:
		reader.Fail(fmt.Errorf("blocks has %d bytes, more than %d", len(event.Blocks), MaxBlocksSize))
	}
	return event
}

func readOps(reader *dagcbor.Reader) []Op {
	opCount := reader.ReadArrayHeader()
	if opCount > MaxOps {
		reader.Fail(fmt.Errorf("%d operations, more than %d", opCount, MaxOps))
		return nil
	}
	ops := make([]Op, opCount)
	for index := range ops {
		op := &ops[index]
		var key []byte
		for count := reader.ReadMapHeader(); count > 0 && reader.Err() == nil; count-- {
			switch key = reader.ReadKey(key); string(key) {
			case "cid":
				op.CID = reader.ReadNullableLink()
			case "path":
				op.Path = string(reader.ReadText())
			case "prev":
				op.Prev = reader.ReadNullableLink()
			case "action":
				op.Action = parseAction(reader.ReadText())
			default:
				reader.ReadValue()
			}
		}
		if op.Action == 0 || op.Path == "" {
			reader.Fail(fmt.Errorf("operation %d lacks a path or a known action", index))
			return nil
		}
	}
	return ops
}

func parseAction(name []byte) Action {
	for action := ActionCreate; action <= ActionDelete; action++ {
		if string(name) == action.String() {
			return action
		}
	}
	return 0
}

func parseTime(text []byte) (timestamp time.Time) {
	if timestamp.UnmarshalText(text) != nil {
		return time.Time{}
	}
	return timestamp.UTC()
}

// parsePayload decodes the validated payload of any type but #commit.
func parsePayload(frameType Type, payload dagcbor.Value) (Event, error) {
	if payload.Kind() != dagcbor.KindMap {
		return nil, errors.New("the payload is not a map")
	}
	switch frameType {
	case TypeUnknown:
		return nil, nil
	case TypeInfo:
		return &Info{Name: payload.Get("name").Text(), Message: payload.Get("message").Text()}, nil
	case TypeError:
		return &Error{Name: payload.Get("error").Text(), Message: payload.Get("message").Text()}, nil
	}
	summary := Summary{Type: frameType, Seq: payload.Get("seq").Int()}
	if summary.Seq <= 0 || summary.Seq > MaxSeq {
		return nil, errInvalidSeq
	}
	if err := summary.parseFields(payload.Get("did"), payload.Get("rev")); err != nil {
		return nil, err
	}
	timestamp := parseTime(payload.Get("time").TextBytes())
	switch frameType {
	case TypeIdentity:
		return &Identity{Seq: summary.Seq, DID: summary.DID, Time: timestamp, Handle: payload.Get("handle").Text()}, nil
	case TypeAccount:
		active := payload.Get("active")
		if active.Kind() != dagcbor.KindBool {
			return nil, errors.New("active must be a boolean")
		}
		event := &Account{Seq: summary.Seq, DID: summary.DID, Time: timestamp, Active: active.Bool(), Status: payload.Get("status").Text()}
		if rev, err := ids.ParseTID(payload.Get("rev").TextBytes()); err == nil {
			event.Rev = rev
		}
		return event, nil
	default:
		blocks := payload.Get("blocks").Bytes()
		if len(blocks) == 0 || len(blocks) > MaxSyncBlocksSize {
			return nil, fmt.Errorf("blocks has %d bytes, expected 1 to %d", len(blocks), MaxSyncBlocksSize)
		}
		return &Sync{Seq: summary.Seq, DID: summary.DID, Time: timestamp, Rev: summary.Rev, Blocks: blocks}, nil
	}
}
