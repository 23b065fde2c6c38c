package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestAccountOfFormat2GetsASeal(t *testing.T) {
	f := newFixture(t)
	marker := state.Command{DID: f.alice.DID}
	marker.SetSealTime(0)
	f.check(f.host.Service.GetBackend().Store.Execute(t.Context(), &state.Command{Rows: []state.Row{{Key: marker.Rows[0].Key}}}))
	f.host.Restart()
	daemontest.WaitUntil(t, "the account has a seal", func() error {
		var page hostapi.SealList
		if err := f.host.API.XRPC.Query(t.Context(), hostapi.MethodListSeals, nil, &page); len(page.Seals) != 1 {
			return fmt.Errorf("listSeals gave %d seals and the error %v", len(page.Seals), err)
		}
		return nil
	})
}
