package identity

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestRecordOfAReleaseWithoutMovesHasOneIfItsHostChanged(t *testing.T) {
	hosts := &hostTable{idByURL: map[string]uint32{"": 0}, accountCounts: []int64{0}, unsavedIDs: make(map[uint32]bool)}
	hosts.urls.Store(&[]string{""})
	lastOperationTime := time.UnixMilli(1_700_000_000_000)
	for secondHost, expected := range map[string][]Move{"https://one.example": nil, "https://two.example": {{Time: ids.NewTID(lastOperationTime, 0)}}} {
		stored := record{chain: plc.Chain{{CID: cid.SumCBOR(nil), CreatedAtMs: lastOperationTime.UnixMilli()}}}
		for index, host := range []string{"https://one.example", secondHost} {
			seed := []byte{byte(index)}
			stored.advance(cid.SumCBOR(seed), Identity{SigningKey: signing.DerivePrivateKey(signing.K256, seed).Public(), Host: host})
		}
		var decoded record
		if err := decoded.decode(stored.encode(hosts), hosts); err != nil || !slices.Equal(decoded.moves, expected) {
			t.Errorf("second host %s: moves = %v, error = %v; expected %v", secondHost, decoded.moves, err, expected)
		}
	}
}

// 2ed7ce04 names the revision in a recovery's interim operation, and again in the move, where it looks like another tool's repetition.
func TestKnownIssueEarlierRecoveryToAStandardHostLosesEveryRevision(t *testing.T) {
	backupTime := time.UnixMilli(1_700_000_000_000)
	keptRev := ids.NewTID(backupTime, 0)
	var stored record
	for index, step := range []struct {
		host    string
		keptRev ids.TID
	}{{"https://old.test", 0}, {"https://old.test", keptRev}, {"https://standard.test", keptRev}} {
		seed := []byte{byte(index)}
		next := Identity{SigningKey: signing.DerivePrivateKey(signing.K256, seed).Public(), Host: step.host}
		data := plc.Data{Services: map[string]plc.Service{}}.WithKeptRev(step.keptRev)
		stored.noteOperation(next, &plc.Operation{Data: data}, backupTime.Add(time.Duration(index)*time.Minute))
		stored.advance(cid.SumCBOR(seed), next)
	}
	if len(stored.moves) == 0 || stored.moves[0].KeptRev != keptRev {
		t.Fatalf("moves = %v, expected the first to keep rev=%d", stored.moves, keptRev)
	}
	var violation error
	if slices.ContainsFunc(stored.moves, func(move Move) bool { return move.KeptRev != keptRev }) {
		violation = fmt.Errorf("moves = %v, so a new view refuses the kept rev=%d", stored.moves, keptRev)
	}
	knownissue.ExpectFailure(t, violation)
}
