package host_test

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/state"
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
	f.expireRetainedOperations()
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

func TestFenceOfALostOperationDependsOnNoLaterAuditLog(t *testing.T) {
	for _, returnsEarly := range []bool{false, true} {
		t.Run(fmt.Sprintf("returnsEarly=%t", returnsEarly), func(t *testing.T) {
			f := newFixture(t)
			refreshIdentity := func() error {
				return f.call(f.alice.Client, "com.atproto.identity.refreshIdentity", object{"identifier": f.alice.DID})
			}
			earlierDirectory := t.TempDir()
			f.check(f.directory.Stop())
			f.check(os.CopyFS(earlierDirectory, os.DirFS(f.directory.Config.DataDir)))
			f.directory.Start()
			f.directory.WaitUntilReady()
			f.rotateAlicesKey()
			f.expireRetainedOperations()
			rotation, err := f.host.Service.GetBackend().FetchLastOperation(t.Context(), f.alice.DID)
			f.check(err)
			var store atomic.Pointer[state.Store] // While it is set, the reads that follow the fence fail, or have the operation.
			gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
				if current := store.Load(); current == nil || !strings.HasSuffix(r.URL.Path, "/log/audit") || !current.GetRepo(f.alice.DID).IsFenced() {
					return false
				}
				if returnsEarly && f.directory.PLC.Submit(r.Context(), f.alice.DID, rotation) == nil {
					return false
				}
				xrpc.WriteError(w, xrpc.Unavailable("injected failure"))
				return true
			})
			f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
			store.Store(f.host.Service.GetBackend().Store)
			version := store.Load().GetRepo(f.alice.DID).Version
			f.check(f.directory.Stop())
			f.directory.Config.DataDir = earlierDirectory
			f.directory.Start()
			f.directory.WaitUntilReady()
			_ = refreshIdentity() // The injected failure can reach it.
			if !returnsEarly {
				f.expectError(f.tryPost(f.alice), "AccountMigrated")
			} else if store.Load().GetRepo(f.alice.DID).Version == version {
				t.Fatal("the account was never fenced")
			}
			f.restartWith(func() { store.Store(nil) }) // No background read is then in progress.
			f.check(refreshIdentity())
			f.check(f.host.Service.GetBackend().SubmitOperation(t.Context(), f.alice.DID, rotation))
			f.check(refreshIdentity())
			f.post(f.alice)
		})
	}
}

// runWithEmptyDirectory calls run while the directory has an empty disk, and then returns its former one.
func (f *fixture) runWithEmptyDirectory(run func()) {
	f.Helper()
	replaceDisk := func(dataDirectory string) {
		f.check(f.directory.Stop())
		f.directory.Config.DataDir = dataDirectory
		f.directory.Start()
		f.directory.WaitUntilReady()
	}
	formerDisk := f.directory.Config.DataDir
	f.restartWith(func() { replaceDisk(f.TempDir()) })
	run()
	replaceDisk(formerDisk)
}

func TestSignUpIsRefusedWhileTheDirectoryHasASecondLog(t *testing.T) {
	f := newFixture(t)
	f.runWithEmptyDirectory(func() {
		_, err := f.signUp(object{"handle": f.host.FormatHandle("bob")})
		f.expectError(err, "ServiceUnavailable")
	})
	f.resolve(f.host.CreateAccount("bob").DID)
}

func TestSecondLogIsDetectedWithoutACheckpoint(t *testing.T) {
	f := newFixture(t)
	gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/checkpoint" {
			xrpc.WriteError(w, xrpc.Unavailable("injected failure"))
		}
		return r.URL.Path == "/checkpoint"
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	f.runWithEmptyDirectory(func() {
		_, err := f.signUp(object{"handle": f.host.FormatHandle("bob")})
		f.expectError(err, "ServiceUnavailable")
		f.check(f.host.Stop()) // The gateway must not read f.directory while that restarts.
	})
	f.host.Start()
	f.host.WaitUntilReady()
	f.resolve(f.host.CreateAccount("carol").DID)
}

func TestHostWithoutAccountsFollowsANewDirectory(t *testing.T) {
	f := newFixture(t)
	f.check(f.call(f.newAdminClient(f.host), "com.atproto.admin.deleteAccount", object{"did": f.alice.DID}))
	f.runWithEmptyDirectory(func() { f.resolve(f.host.CreateAccount("bob").DID) })
}
