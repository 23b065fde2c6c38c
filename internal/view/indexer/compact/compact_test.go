package compact

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

const (
	exampleDID = "did:plc:ewvi7nxzyoun6zhxrhs64oiz"
	exampleTID = "3kq2zq7ugxs2c"
)

func FuzzDIDOrderAndRoundTrip(f *testing.F) {
	dids := []string{"", exampleDID, "did:plc:222222222222222222222222", "did:plc:7zzzzzzzzzzzzzzzzzzzzzzz", "did:plc:a22222222222222222222222", "did:web:a.test", "did:web:a.test.b", "did:key:z"}
	for _, a := range dids {
		for _, b := range dids {
			f.Add(a, b)
		}
	}
	f.Fuzz(func(t *testing.T, a, b string) {
		_, _, _ = DecodeDID([]byte(a))
		first, second := ids.DID(a), ids.DID(b)
		isMalformedPLC := func(did ids.DID) bool { return strings.HasPrefix(string(did), plcPrefix) && !did.IsPLC() }
		if strings.Contains(a+b, "\x00") || isMalformedPLC(first) || isMalformedPLC(second) {
			return
		}
		encoded := AppendDID(nil, first)
		if decoded, rest, err := DecodeDID(append(encoded, 7)); decoded != first || len(rest) != 1 || err != nil {
			t.Errorf("DecodeDID = %q, %x, %v; expected %q", decoded, rest, err, first)
		}
		if bytes.Compare(encoded, AppendDID(nil, second)) != cmp.Compare(a, b) || a < b && GetDIDPrefix(first) > GetDIDPrefix(second) {
			t.Errorf("the forms of %q and %q are not in their order", a, b)
		}
	})
}

func FuzzRecordKeyOrderAndRoundTrip(f *testing.F) {
	keys := []string{exampleTID, exampleTID + "a", exampleTID[:12], "3kq2zq7ugxs2d", "3kq2zq7ugxs28", "2222222222222", "2222222222223", "5zzzzzzzzzzzz", "6222222222222", "jzzzzzzzzzzzz", "-", "3k~", "5~", "self", "~"}
	for _, a := range keys {
		for _, b := range keys {
			f.Add(a, b, GetPathTime("/"+a))
		}
	}
	f.Fuzz(func(t *testing.T, a, b string, baseTime int64) {
		baseTime &= MaxTime
		_, _ = DecodePath([]byte(a))
		_, _ = DecodeRelativeRecordKey("", []byte(a), baseTime)
		if a == "" || b == "" || strings.Contains(a+b, "\x00") {
			return
		}
		path := "a.b.c/" + a
		absolute, relative := AppendPath(nil, path), AppendRelativeRecordKey(nil, a, baseTime)
		if decoded, err := DecodePath(absolute); decoded != path || err != nil {
			t.Errorf("DecodePath = %q, %v; expected %q", decoded, err, path)
		}
		if decoded, err := DecodeRelativeRecordKey("a.b.c", relative, baseTime); decoded != path || err != nil {
			t.Errorf("DecodeRelativeRecordKey = %q, %v; expected %q", decoded, err, path)
		}
		otherRelative := AppendRelativeRecordKey(nil, b, baseTime)
		if order := cmp.Compare(a, b); bytes.Compare(absolute, AppendPath(nil, "a.b.c/"+b)) != order || bytes.Compare(relative, otherRelative) != order {
			t.Errorf("the forms of %q and %q are not in their order", a, b)
		}
		if a != b && bytes.HasPrefix(relative, otherRelative) {
			t.Errorf("the relative form of %q is a prefix of that of %q", b, a)
		}
	})
}

func marshalLike(t testing.TB, createdAt, uri string) []byte {
	subject := map[string]any{"uri": uri, "cid": cid.SumCBOR(nil).String()}
	record, err := dagcbor.Marshal(map[string]any{"$type": "app.bsky.feed.like", "subject": subject, "createdAt": createdAt})
	if err != nil {
		t.Fatal(err)
	}
	return record
}

const exampleURI = "at://" + exampleDID + "/app.bsky.feed.post/" + exampleTID

func TestUsualLikeKeepsOnlyItsIdentifiers(t *testing.T) {
	baseTime := GetPathTime("app.bsky.feed.like/" + exampleTID)
	like := marshalLike(t, time.UnixMicro(baseTime).UTC().Format("2006-01-02T15:04:05.000Z"), exampleURI)
	if size, expected := len(AppendRecord(nil, like, baseTime)), 1+digestBytes+uriBytes+1; size != expected {
		t.Errorf("a like of %d bytes packs to %d, expected %d", len(like), size, expected)
	}
}

func FuzzRecordRoundTrip(f *testing.F) {
	timestamps := []string{
		"2024-04-01T10:20:30.123Z", "2024-04-01T10:20:30Z", "2024-04-01T10:20:30.123456Z", "2024-04-01T10:20:30.123456+00:00",
		"2024-04-01T10:20:30.123456+01:00", "2024-04-01T10:20:30,123Z", "0000-01-01T00:00:00.001Z", "2024-02-30T10:20:30.123Z",
	}
	for _, createdAt := range timestamps {
		for _, uri := range []string{exampleURI, exampleURI + "/", exampleDID, strings.ToUpper(exampleDID), cid.SumRaw(nil).String()} {
			f.Add(marshalLike(f, createdAt, uri), GetPathTime(exampleURI))
		}
	}
	for _, record := range []string{"", "\x9f\xff", "\xfc", "\x79\x00\x20" + exampleDID, "\x78\x21" + exampleDID} {
		f.Add([]byte(record), int64(0))
	}
	f.Fuzz(func(t *testing.T, record []byte, baseTime int64) {
		baseTime &= 1<<54 - 1
		_, _ = UnpackRecord(nil, record, baseTime)
		if unpacked, err := UnpackRecord(nil, AppendRecord(nil, record, baseTime), baseTime); !bytes.Equal(unpacked, record) || err != nil {
			t.Errorf("UnpackRecord = %x, %v; expected %x", unpacked, err, record)
		}
		newBaseTime := baseTime/3 + 1_234_567
		_, _ = AppendRebasedRecord(nil, record, baseTime, newBaseTime)
		rebased, err := AppendRebasedRecord(nil, AppendRecord(nil, record, baseTime), baseTime, newBaseTime)
		if expected := AppendRecord(nil, record, newBaseTime); !bytes.Equal(rebased, expected) || err != nil {
			t.Errorf("AppendRebasedRecord = %x, %v; expected %x", rebased, err, expected)
		}
	})
}
