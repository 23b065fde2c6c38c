package handover_test

import (
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
)

func TestFenceLimitsThePendingMoves(t *testing.T) {
	const limit = 64
	highKey, lowKey := signing.GenerateK256().Public(), signing.GenerateK256()
	data := plc.NewData(highKey, "alice.test", "https://host.test", highKey, lowKey.Public())
	operation, err := plc.NewGenesis(data, lowKey)
	if err != nil {
		t.Fatal(err)
	}
	o := handover.Observation{History: plc.History{DID: operation.DID()}, Time: time.Now()}
	for range limit + 1 {
		o.Time = o.Time.Add(time.Second)
		if o.History, err = o.History.Append(plc.AcceptedOperation{Operation: operation, Signer: lowKey.Public().DIDKey(), CreatedAt: o.Time}); err == nil {
			operation, err = plc.NewUpdate(operation.CID, data, lowKey)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	var hosting handover.Hosting
	for index, base := range slices.Backward(o.History.Operations) { // Each move would nullify the previous one.
		if hosting, err = hosting.Fence(o, handover.Move{Prev: base.CID, Signer: highKey.DIDKey()}); (err != nil) != (index == 0) {
			t.Fatalf("with %d moves: error = %v, expected one only above %d", len(hosting.Moves), err, limit)
		}
	}
	if _, err := hosting.Fence(o, hosting.Moves[limit-1]); err != nil {
		t.Errorf("repeating the last fence: %v", err)
	}
}
