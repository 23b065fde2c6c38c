package plc

import (
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/signing"
)

func TestLaterOperationInheritsNeitherACopyEpochNorAnInterimMarker(t *testing.T) {
	prev, data := cid.SumCBOR(nil), Data{}.WithSigningKey(signing.GenerateK256().Public())
	bound := data.WithKeptRev(7).WithCopyEpoch(prev, 5)
	own, repeating := Operation{Prev: prev, Data: bound}, Operation{Prev: cid.SumCBOR([]byte{1}), Data: bound}
	if bound.KeptRev() != 7 || own.CopyEpoch() != 5 || repeating.CopyEpoch() != 0 {
		t.Errorf("KeptRev = %d, CopyEpoch = %d and %d, expected 7, 5 and 0", bound.KeptRev(), own.CopyEpoch(), repeating.CopyEpoch())
	}
	interim := bound.WithInterimMarker()
	if !interim.HasInterimMarker() || interim.KeptRev() != 0 || interim.WithSigningKey(signing.GenerateK256().Public()).HasInterimMarker() {
		t.Errorf("services = %v, expected a marker of only the current key, and no revision", interim.Services)
	}
}
