package state

import (
	"bytes"
	"reflect"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
)

func newTestCommand(t testing.TB) *Command {
	key := signing.DerivePrivateKey(signing.K256, nil)
	signed, err := repo.SignHead(repo.Commit{DID: "did:web:example.test", Rev: 1, Data: mst.EmptyRoot}, key)
	if err != nil {
		t.Fatal(err)
	}
	row := Row{Key: []byte("key"), Value: []byte("value"), End: []byte("end")}
	return &Command{
		Conditions: []Row{row}, Rows: []Row{row, {Key: row.Key, Value: signed.Block}, {Key: row.Key, Value: append([]byte("absent"), signed.Block...), End: []byte{}}},
		DID: signed.Commit.DID, ExpectedVersion: 1, ExpectedCommit: signed.CID, TermID: 2, MinSeq: 3, expectedRev: 12,
		Account: &Account{
			DID: signed.Commit.DID, Version: 4, Handle: "handle", Email: "email", PasswordHash: []byte("hash"),
			Sessions: []Session{{5, 6, 7}}, RevisionFloor: 8,
			State: handover.NewState(handover.Flags{
				SigningKey: key, PendingSigningKey: signing.DerivePrivateKey(signing.P256, nil),
				OtherHost: "host", OtherKey: "key", Deactivated: true, Deleted: true, HasSignedMove: true,
			}),
		},
		Head:   &Head{Block: signed.Block, Storage: 9, RecordCount: 10, NodeCount: 11, DeferredPaths: []byte("a/b ")},
		Events: []Event{{Frame: append([]byte("frame"), signed.Block...), IsCommit: true}},
	}
}

func decodeCommand(encoded []byte) (*Command, error) {
	command := new(Command)
	return command, command.decode(encoded)
}

func TestCommandStoresValueOfFrameOnce(t *testing.T) {
	value := bytes.Repeat([]byte("node"), 100)
	command := Command{Rows: []Row{{Key: []byte("key"), Value: value}}, Events: []Event{{Frame: append([]byte("frame"), value...)}}}
	if count := bytes.Count(command.encode(nil), value); count != 1 {
		t.Errorf("the encoding has the value %d times, expected 1", count)
	}
}

func TestCommandRoundTrips(t *testing.T) {
	expected := newTestCommand(t)
	if actual, err := decodeCommand(expected.encode(nil)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(newTestCommand(f).encode(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		command, err := decodeCommand(encoded)
		if err != nil {
			return
		}
		if again, err := decodeCommand(command.encode(nil)); err != nil || !bytes.Equal(again.encode(nil), command.encode(nil)) {
			t.Errorf("decoded %+v with error %v, expected %+v", again, err, command)
		}
	})
}
