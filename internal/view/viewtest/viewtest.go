// Package viewtest runs a whole view inside a test process.
package viewtest

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view"
)

// Start runs a view that subscribes to hostURLs, and waits until it has listed each. Before that, it refuses reads
// about their new accounts. The directory gains one identity without a repository for each host.
func Start(t testing.TB, directory *identitytest.Directory, hostURLs ...string) *daemontest.Instance[*view.View] {
	t.Helper()
	var absentDIDs []ids.DID
	for _, hostURL := range hostURLs {
		absentDIDs = append(absentDIDs, directory.CreateAccount("absent.test", hostURL).DID)
	}
	instance := daemontest.Start(t, "view", func(node *daemon.Node) (*view.View, error) {
		return view.Open(node, view.Config{DirectoryURL: directory.URL, Relays: hostURLs, CacheBytes: 32 << 20})
	})
	for _, did := range absentDIDs {
		daemontest.WaitUntil(t, "the view has listed the host of "+string(did), func() error {
			err := instance.Client().Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {string(did)}}, nil)
			if err == nil || xrpc.ToError(err).Status != http.StatusBadRequest {
				return fmt.Errorf("getProfile gives the error %v, expected status 400", err)
			}
			return nil
		})
	}
	return instance
}
