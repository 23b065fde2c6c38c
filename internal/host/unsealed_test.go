package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestUpgradeSealsAccountsOfFormat2AndPreferences(t *testing.T) {
	f := newFixture(t)
	bob, store := f.host.CreateAccount("bob"), f.host.Service.GetBackend().Store
	upgradedKey := state.MetadataKey("accounts of format 4")
	daemontest.WaitUntil(t, "the new host has nothing to upgrade", func() error {
		if row, err := store.ReadRow(upgradedKey); row == nil {
			return fmt.Errorf("the marker is absent, with error %v", err)
		}
		return nil
	})
	previous, err := store.ReadSealTime(bob.DID)
	f.check(err)
	marker, downgrade := state.Command{DID: f.alice.DID}, state.Command{}
	marker.SetSealTime(0)
	downgrade.Delete(marker.Rows[0].Key)
	downgrade.Delete(upgradedKey)
	downgrade.Set(state.PreferencesKey(bob.DID), []byte(`{"preferences":[]}`))
	f.check(store.Execute(t.Context(), &downgrade))
	daemontest.WaitUntil(t, "both accounts have new seals", func() error {
		for _, did := range []ids.DID{f.alice.DID, bob.DID} {
			if sealedAt, err := store.ReadSealTime(did); sealedAt <= previous {
				return fmt.Errorf("%s has the seal time %s, with error %v", did, sealedAt, err)
			}
		}
		return nil
	})
}
