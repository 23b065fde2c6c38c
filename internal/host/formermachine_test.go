package host_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestSingleHostOnItsFormerMachineCatchesUp(t *testing.T) {
	f := newRestoreFixture(t, 1)
	member := f.cluster.Members[0]
	f.check(member.Stop())
	formerMachine := member.Config
	member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
	f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
	f.cluster.Start()
	last := f.post(f.alice)
	f.waitForRelayCursor()
	f.check(member.Stop())
	member.Config = formerMachine
	f.cluster.Start()
	f.expectHead(f.alice, last)
}

func TestSingleHostOnItsFormerMachineCatchesUpFromALateRelay(t *testing.T) {
	for _, subscribesFirst := range []bool{false, true} {
		t.Run(fmt.Sprintf("subscribesFirst=%t", subscribesFirst), func(t *testing.T) {
			const newPassword = "a later password"
			f := newRestoreFixture(t, 1)
			bob, member := f.host.CreateAccount("bob"), f.cluster.Members[0]
			f.check(member.Stop())
			formerMachine := member.Config
			member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
			f.check(os.CopyFS(member.Config.DataDir, os.DirFS(formerMachine.DataDir)))
			f.cluster.Start()
			last := f.post(f.alice)
			f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": newPassword})
			f.waitForRelayCursor()
			f.check(member.Stop())
			f.check(f.relayInstance.Stop())
			member.Config = formerMachine
			f.cluster.Start()
			interim := f.post(bob)
			if subscribesFirst {
				f.intercept.Store(new(func(http.ResponseWriter, *http.Request) bool { xrpc.AbortResponse(); return true }))
			}
			f.relayInstance.Start()
			f.waitForRelay(f.relay, bob.DID, interim.Commit.CID)
			f.intercept.Store(nil)
			daemontest.WaitUntil(t, "the later password is recovered", func() error {
				return f.call(f.host.API.XRPC, "com.atproto.server.createSession", object{"identifier": f.alice.DID, "password": newPassword})
			})
			f.waitForMetadataDeletion("seal deferral")
			f.expectHead(f.alice, last)
			f.expectHead(bob, interim)
		})
	}
}
