package host_test

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueFailedAuditLogReadLeavesTheFenceOfALostOperation(t *testing.T) {
	f := newFixture(t)
	var store atomic.Pointer[state.Store] // While it is set, the reads that follow the fence fail.
	gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		current := store.Load()
		isRefused := current != nil && strings.HasSuffix(r.URL.Path, "/log/audit") && current.GetRepo(f.alice.DID).Fenced
		if isRefused {
			xrpc.WriteError(w, xrpc.Unavailable("injected failure"))
		}
		return isRefused
	})
	refreshIdentity := func() error {
		return f.call(f.alice.Client, "com.atproto.identity.refreshIdentity", object{"identifier": f.alice.DID})
	}
	earlierDirectory := t.TempDir()
	f.check(f.directory.Stop())
	f.check(os.CopyFS(earlierDirectory, os.DirFS(f.directory.Config.DataDir)))
	f.directory.Start()
	f.directory.WaitUntilReady()
	f.rotateAlicesKey()
	rotation, err := f.host.Service.GetBackend().FetchLastOperation(t.Context(), f.alice.DID)
	f.check(err)
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	store.Store(f.host.Service.GetBackend().Store)
	f.check(f.directory.Stop())
	f.directory.Config.DataDir = earlierDirectory
	f.directory.Start()
	f.directory.WaitUntilReady()
	_ = refreshIdentity() // The injected failure can reach it.
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.restartWith(func() { store.Store(nil) }) // No background read is then in progress.
	f.check(refreshIdentity())
	f.check(f.host.Service.GetBackend().SubmitOperation(t.Context(), f.alice.DID, rotation))
	f.check(refreshIdentity())
	if err = f.tryPost(f.alice); err != nil {
		f.expectError(err, "AccountMigrated")
	}
	knownissue.ExpectFailure(t, err)
}
