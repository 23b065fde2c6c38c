package replication_test

import (
	"errors"
	"net/url"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestEmptyViewReadsAHostWhoseFirstMemberIsDown(t *testing.T) {
	t.Parallel()
	host := startService(t, cluster.RoleHost, 3)
	account, view := createAccount(t, host.members[1].URL, "alice"), host.Manifest().SelectRole(cluster.RoleView)[0]
	post, err := account.Post(t.Context(), "before the failure")
	requireNoError(t, err)
	parameters := url.Values{"did": {string(account.DID)}, "actor": {string(account.DID)}}
	relay := xrpc.Client{HTTP: host.client.DirectHTTP(), BaseURL: host.Manifest().SelectRole(cluster.RoleRelay)[0].URL}
	daemontest.WaitUntil(t, "the relay follows the host", func() error {
		return relay.Query(t.Context(), "com.atproto.sync.getLatestCommit", parameters, nil)
	})

	requireNoError(t, errors.Join(host.Kill(host.members[0].Name), host.Kill(view.Name), os.RemoveAll(view.DataDir), host.Start(view.Name)))
	var output struct {
		Feed []struct{ Post struct{ URI string } }
	}
	daemontest.WaitUntil(t, "the view answers", func() error {
		err := xrpc.Client{HTTP: relay.HTTP, BaseURL: view.URL}.Query(t.Context(), "app.bsky.feed.getAuthorFeed", parameters, &output)
		if xrpc.HasErrorName(err, "InvalidRequest") {
			t.Fatalf("the view reports the account as absent: %v", err)
		}
		return err
	})
	if len(output.Feed) != 1 || output.Feed[0].Post.URI != post.URI {
		t.Fatalf("feed = %v, expected %s", output.Feed, post.URI)
	}
}
