package host_test

import (
	"fmt"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestHostNoticesAMoveBelowItsCursorInARestoredDirectory(t *testing.T) {
	f := newFixture(t)
	bob, rotationKey := f.signUpWithKey("bob")
	destination := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	createIdentities := func(prefix string) {
		for index := range 3 {
			f.directory.CreateAccount(fmt.Sprintf("%s%d.test", prefix, index), "https://other.test")
		}
	}
	earlierDirectory := t.TempDir()
	f.check(f.directory.Stop())
	f.check(os.CopyFS(earlierDirectory, os.DirFS(f.directory.Config.DataDir)))
	f.directory.Start()
	f.directory.WaitUntilReady()
	createIdentities("lost")
	f.restartWith(func() {})
	f.post(bob) // It follows the first poll, which stores the cursor.
	f.restartWith(func() {
		f.check(f.directory.Stop())
		f.directory.Config.DataDir = earlierDirectory
		f.directory.Start()
		f.directory.WaitUntilReady()
		f.moveWithOwnKey(destination, rotationKey)
		createIdentities("later")
	})
	daemontest.WaitUntil(t, "the account is fenced", func() error {
		if err := f.tryPost(bob); !xrpc.HasErrorName(err, "AccountMigrated") {
			return fmt.Errorf("the error of a post is %v", err)
		}
		return nil
	})
}

func TestReturnOfALostOperationLiftsItsFence(t *testing.T) {
	f := newFixture(t)
	refreshIdentity := func() {
		f.check(f.call(f.alice.Client, "com.atproto.identity.refreshIdentity", object{"identifier": f.alice.DID}))
	}
	earlierDirectory := t.TempDir()
	f.check(f.directory.Stop())
	f.check(os.CopyFS(earlierDirectory, os.DirFS(f.directory.Config.DataDir)))
	f.directory.Start()
	f.directory.WaitUntilReady()
	f.rotateAlicesKey()
	rotation, err := f.host.Service.GetBackend().FetchLastOperation(t.Context(), f.alice.DID)
	f.check(err)
	f.check(f.directory.Stop())
	f.directory.Config.DataDir = earlierDirectory
	f.directory.Start()
	f.directory.WaitUntilReady()
	refreshIdentity()
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.check(f.host.Service.GetBackend().SubmitOperation(t.Context(), f.alice.DID, rotation))
	refreshIdentity()
	f.post(f.alice)
	f.rotateAlicesKey()
	f.verifyExport(f.alice)
}
