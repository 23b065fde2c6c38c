package host_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication"
)

// The backup precedes two changes of the password and a takedown, and the relay still reports the account as active.
func TestStaleRelayRevivesNeitherAPasswordNorATakenDownAccount(t *testing.T) {
	const leakedPassword, currentPassword = "a leaked password", "the current password"
	f := newRestoreFixture(t, 1, withArchive)
	f.saveBackup()
	for _, password := range []string{leakedPassword, currentPassword} {
		f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": password})
	}
	f.setTakedown(f.alice.DID, true)
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		isStatus := strings.HasSuffix(r.URL.Path, "getRepoStatus")
		if isStatus {
			_ = xrpc.WriteJSON(w, object{"did": f.alice.DID, "active": true})
		}
		return isStatus
	}))
	f.loseMachines()
	_, err := replication.Restore(t.Context(), vfs.Default, f.host.Config.DataDir, bytes.NewReader(f.backup))
	f.check(err)
	f.cluster.Start()
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
	f.setTakedown(f.alice.DID, false)
	f.expectPassword(currentPassword, leakedPassword)
}
