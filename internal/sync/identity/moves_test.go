package identity

import (
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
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
