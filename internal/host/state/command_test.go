package state

import (
	"reflect"
	"testing"

	"mumble.social/mumble/internal/mst"
	"mumble.social/mumble/internal/repo"
	"mumble.social/mumble/internal/signing"
)

func newTestCommand(t testing.TB) *Command {
	key := signing.DerivePrivateKey(signing.K256, nil)
	signed, err := repo.SignHead(repo.Commit{DID: "did:web:example.test", Rev: 1, Data: mst.EmptyRoot}, key)
	if err != nil {
		t.Fatal(err)
	}
	row := Row{Key: []byte("key"), Value: []byte("value"), End: []byte("end")}
	return &Command{
		Conditions: []Row{row}, Rows: []Row{row, row},
		DID: signed.Commit.DID, ExpectedVersion: 1, ExpectedCommit: signed.CID, TermID: 2, MinSeq: 3, expectedRev: 12,
		Account: &Account{
			DID: signed.Commit.DID, Version: 4, Handle: "handle", Email: "email", PasswordHash: []byte("hash"),
			Sessions: []Session{{5, 6, 7}}, SigningKey: key, PendingSigningKey: signing.DerivePrivateKey(signing.P256, nil),
			OtherHost: "host", OtherKey: "key", RevisionFloor: 8, Deactivated: true, Deleted: true, HasSignedMove: true,
		},
		Head:   &Head{Block: signed.Block, Storage: 9, RecordCount: 10, NodeCount: 11},
		Events: []Event{{Frame: []byte("frame"), IsCommit: true}},
	}
}

func TestCommandRoundTrips(t *testing.T) {
	expected := newTestCommand(t)
	if actual, err := decodeCommand(expected.encode()); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
}

func FuzzDecodeCommand(f *testing.F) {
	f.Add(newTestCommand(f).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		command, err := decodeCommand(encoded)
		if err != nil {
			return
		}
		if again, err := decodeCommand(command.encode()); err != nil || !reflect.DeepEqual(again, command) {
			t.Errorf("decoded %+v with error %v, expected %+v", again, err, command)
		}
	})
}
