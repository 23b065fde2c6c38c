package firehose

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/api/atproto"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

const testDID = "did:plc:ewvi7nxzyoun6zhxrhs64oiz"

var testTime = time.Date(2025, 1, 2, 3, 4, 5, 678_000_000, time.UTC)

func newCommit(modify func(*Commit)) *Commit {
	first, second := cid.SumCBOR([]byte{1}), cid.SumCBOR([]byte{2})
	event := &Commit{Seq: 7, DID: testDID, Time: testTime, Rev: 9, Since: 8, Commit: first, PrevData: second, Blocks: []byte("blocks"), Ops: []Op{
		{ActionCreate, "a.b.c/1", first, cid.CID{}}, {ActionUpdate, "a.b.c/2", first, second}, {ActionDelete, "a.b.c/3", cid.CID{}, second},
	}}
	modify(event)
	return event
}

func listSampleEvents() []Event {
	return []Event{
		newCommit(func(*Commit) {}),
		newCommit(func(e *Commit) { e.Since, e.PrevData, e.Ops, e.Seq = 0, cid.CID{}, []Op{}, MaxSeq }),
		&Sync{Seq: 1, DID: testDID, Time: testTime, Rev: 9, Blocks: []byte("blocks")},
		&Identity{Seq: 24, DID: testDID, Time: testTime},
		&Identity{Seq: 256, DID: testDID, Time: testTime, Handle: "alice.test"},
		&Account{Seq: 4, DID: testDID, Time: testTime, Active: true},
		&Account{Seq: 5, DID: testDID, Time: testTime, Status: "deleted"},
		&Info{Name: "OutdatedCursor", Message: "message"},
		&Error{Name: "FutureCursor"},
	}
}

func TestRoundTrip(t *testing.T) {
	for _, event := range listSampleEvents() {
		frame := event.Append(nil)
		if decoded, err := Decode(frame); err != nil || !reflect.DeepEqual(decoded, event) {
			t.Errorf("Decode = %+v, %v; expected %+v", decoded, err, event)
		}
		for length := range len(frame) {
			if _, err := Decode(frame[:length]); !errors.Is(err, ErrInvalidFrame) {
				t.Fatalf("first %d bytes of %T: error = %v", length, event, err)
			}
		}
	}
}

func TestIndigoReencodesPayloadsIdentically(t *testing.T) {
	type payload interface {
		UnmarshalCBOR(io.Reader) error
		MarshalCBOR(io.Writer) error
	}
	for _, event := range listSampleEvents() {
		frame := event.Append(nil)
		reader, frameType := readHeader(frame)
		decoded := map[Type]payload{
			TypeCommit: &atproto.SyncSubscribeRepos_Commit{}, TypeSync: &atproto.SyncSubscribeRepos_Sync{}, TypeInfo: &atproto.SyncSubscribeRepos_Info{},
			TypeIdentity: &atproto.SyncSubscribeRepos_Identity{}, TypeAccount: &atproto.SyncSubscribeRepos_Account{},
		}[frameType]
		if decoded == nil {
			continue
		}
		expected := frame[reader.Offset():]
		var actual bytes.Buffer
		if err := errors.Join(decoded.UnmarshalCBOR(bytes.NewReader(expected)), decoded.MarshalCBOR(&actual)); err != nil || !bytes.Equal(actual.Bytes(), expected) {
			t.Errorf("%s: indigo gives %x, %v; expected %x", frameType, actual.Bytes(), err, expected)
		}
	}
}

func TestLimits(t *testing.T) {
	for name, test := range map[string]struct {
		event       Event
		expectValid bool
	}{
		"most operations":       {newCommit(func(e *Commit) { e.Ops = slices.Repeat(e.Ops[:1], MaxOps) }), true},
		"too many operations":   {newCommit(func(e *Commit) { e.Ops = slices.Repeat(e.Ops[:1], MaxOps+1) }), false},
		"largest blocks":        {newCommit(func(e *Commit) { e.Blocks = make([]byte, MaxBlocksSize) }), true},
		"oversized blocks":      {newCommit(func(e *Commit) { e.Blocks = make([]byte, MaxBlocksSize+1) }), false},
		"largest sync blocks":   {&Sync{Seq: 1, DID: testDID, Rev: 1, Blocks: make([]byte, MaxSyncBlocksSize)}, true},
		"oversized sync blocks": {&Sync{Seq: 1, DID: testDID, Rev: 1, Blocks: make([]byte, MaxSyncBlocksSize+1)}, false},
		"largest frame":         {&Error{Message: string(make([]byte, MaxFrameSize-26))}, true},
		"oversized frame":       {&Error{Message: string(make([]byte, MaxFrameSize-25))}, false},
		"zero seq":              {newCommit(func(e *Commit) { e.Seq = 0 }), false},
		"unsafe seq":            {&Identity{Seq: MaxSeq + 1, DID: testDID}, false},
		"invalid DID":           {&Account{Seq: 1, DID: "alice"}, false},
		"unknown action":        {newCommit(func(e *Commit) { e.Ops[0].Action = 9 }), false},
	} {
		if _, err := Decode(test.event.Append(nil)); (err == nil) != test.expectValid {
			t.Errorf("%s: error = %v, expected valid = %t", name, err, test.expectValid)
		}
	}
}

func TestUnknownTypesAndFieldsAreIgnored(t *testing.T) {
	header, _ := dagcbor.Marshal(map[string]any{"op": 1, "t": "#future", "extra": true})
	payload, _ := dagcbor.Marshal(map[string]any{"seq": 12})
	event, err := Decode(append(header, payload...))
	summary, peekErr := Peek(append(header, payload...))
	if event != nil || err != nil || peekErr != nil || summary != (Summary{Seq: 12}) {
		t.Errorf("Decode = %v, %v; Peek = %+v, %v", event, err, summary, peekErr)
	}
	expected := newCommit(func(*Commit) {})
	if event, err = Decode(bytes.Replace(expected.Append(nil), []byte("tooBig"), []byte("unused"), 1)); !reflect.DeepEqual(event, expected) {
		t.Errorf("Decode with an unknown field = %+v, %v", event, err)
	}
}

func TestPeekReportsSeqOfInvalidFrame(t *testing.T) {
	event := newCommit(func(*Commit) {})
	frame := bytes.Replace(event.Append(nil), []byte(event.Rev.String()), []byte("not-a-rev-ish"), 1)
	if summary, err := Peek(frame); err == nil || summary.Seq != event.Seq || summary.DID != testDID {
		t.Errorf("Peek = %+v, %v; expected an error with seq and DID", summary, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, event := range listSampleEvents() {
		f.Add(event.Append(nil))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		summary, peekErr := Peek(frame)
		renumbered, renumberErr := AppendWithSeq(nil, frame, 1<<40)
		event, err := Decode(frame)
		if err != nil || event == nil {
			return
		}
		if expected, err := Peek(event.Append(nil)); peekErr != nil || err != nil || summary != expected {
			t.Fatalf("Peek = %+v, %v; after Decode and Append it is %+v, %v", summary, peekErr, expected, err)
		}
		if summary.Seq == 0 {
			return
		}
		reflect.ValueOf(event).Elem().FieldByName("Seq").SetInt(1 << 40)
		if actual, err := Decode(renumbered); renumberErr != nil || !reflect.DeepEqual(actual, event) {
			t.Errorf("renumbered event = %+v (errors %v, %v), expected %+v", actual, renumberErr, err, event)
		}
	})
}

func TestAccountRevisionSurvivesDecoding(t *testing.T) {
	expected := &Account{Seq: 1, DID: testDID, Time: testTime, Status: "deleted", Rev: 1 << 40}
	if decoded, err := Decode(expected.Append(nil)); err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}
