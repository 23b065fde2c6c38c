package repostate

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"

	"mumble.social/mumble/internal/atproto/cid"
)

func FuzzDecodeHead(f *testing.F) {
	link := cid.SumCBOR([]byte("block"))
	for _, head := range []Head{
		{},
		{Epoch: link, Status: StatusDeleted, Rev: 7},
		{Rev: 1 << 60, Commit: link, Data: cid.SumCBOR(nil), Epoch: link, Host: 3, IdentityVersion: 4, Status: StatusTakendown, State: AwaitingHost},
	} {
		encoded := head.Append(nil)
		if decoded, rest, err := DecodeHead(append(encoded, 9)); decoded != head || len(rest) != 1 || err != nil || len(encoded) > MaxHeadBytes {
			f.Fatalf("DecodeHead() = %+v, %v, %v, expected %+v and one more byte", decoded, rest, err, head)
		}
		if _, _, err := DecodeHead(encoded[:len(encoded)-1]); err == nil {
			f.Fatalf("DecodeHead(truncated %+v) succeeded", head)
		}
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if head, rest, err := DecodeHead(data); err == nil && !bytes.Equal(append(head.Append(nil), rest...), data) {
			t.Errorf("DecodeHead(%x) = %+v, which encodes differently", data, head)
		}
	})
}

func FuzzDecodeResumeState(f *testing.F) {
	resumeState := ResumeState{{"set", []byte("value")}, {"deleted", []byte{}}}
	if decoded, _, err := DecodeResumeState(resumeState.Append(nil)); err != nil || !cmp.Equal(decoded, resumeState) {
		f.Fatalf("DecodeCheckpoint() = %v, %v, expected %v", decoded, err, resumeState)
	}
	f.Add(resumeState.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _, err := DecodeResumeState(data)
		if again, _, _ := DecodeResumeState(decoded.Append(nil)); err == nil && !cmp.Equal(again, decoded) {
			t.Errorf("checkpoint %v decodes as %v after encoding", decoded, again)
		}
	})
}

func TestResumeStateIsStoredUnderItsPrefix(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	set := func(key, value []byte) error { return db.Set(key, value, nil) }
	remove := func(key []byte) error { return db.Delete(key, nil) }
	written := ResumeState{{"r/a", []byte("1")}, {"r/b", []byte("2")}, {"r/c", []byte("3")}, {"r/d", []byte("4")}, {"s/a", []byte("5")}, {"r/a", nil}}
	if err := written.Store([]byte("x"), set, remove); err != nil {
		t.Fatal(err)
	}
	for limit, expected := range map[int]ResumeState{2: written[1:3], 10: written[1:4]} {
		if actual, err := ReadResumeState(db, []byte("x"), "r/", "r0", limit); err != nil || !cmp.Equal(actual, expected) {
			t.Errorf("ReadCheckpoint(limit=%d) = %v, %v, expected %v", limit, actual, err, expected)
		}
	}
}
