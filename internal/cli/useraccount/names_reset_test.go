package useraccount

import (
	"testing"

	"mumble.social/mumble/internal/cli/credentials"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestAccountOfADeletedNetworkDoesNotShadowItsHandle(t *testing.T) {
	directory := identitytest.Start(t)
	did := string(directory.CreateAccount("alice.host.test", "https://host.test").DID)
	for formerHandle, isUnique := range map[string]bool{"alice.host.test": true, "alice.other.test": false} {
		manager := &Manager{Store: credentials.Store{Directory: t.TempDir()}, Network: netclient.NewUnguarded(), DirectoryURL: directory.URL}
		defer manager.Network.Close()
		err := manager.Store.Update(func(file *credentials.File) {
			file.EnsureAccount("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa").Handle = formerHandle
			file.EnsureAccount(did).Handle = "alice.host.test"
		})
		if err != nil {
			t.Fatal(err)
		}
		if account, err := manager.FindStoredAccount("alice"); err != nil || account != nil != isUnique || isUnique && account.DID != did {
			t.Errorf("beside %s: account = %+v, error = %v, expected %s: %t", formerHandle, account, err, did, isUnique)
		}
	}
}
