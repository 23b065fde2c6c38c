package standarddirectory

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view"
)

func TestKnownIssueTokenOfANewKeyIsRefusedDuringTheIdentityLag(t *testing.T) {
	directory := identitytest.Start(t)
	host, relay := startHost(t, directory, "alice.test"), new(standardRelay)
	relayServer := httptest.NewServer(relay)
	t.Cleanup(relayServer.Close)
	instance := daemontest.Start(t, "view", func(node *daemon.Node) (*view.View, error) {
		// The log is signed, so the view has only its polls, and the second follows the first after 2 minutes.
		options := identity.Options{Standard: &identity.StandardOptions{RequestsPerMinute: 1, MaxLag: time.Hour}}
		return view.Open(node, view.Config{DirectoryURL: directory.URL, DirectoryOptions: options, Relays: []string{relayServer.URL}, CacheBytes: 64 << 20})
	}, func(config *daemon.Config) { config.AllowPrivateNetwork = true })
	commit, reader := host.createPost(), instance.Client()
	daemontest.WaitUntil(t, "the view subscribes", func() error { return relay.publish(commit) })
	waitForCommit(t, reader, commit)
	readTimeline := func() error {
		const method = "app.bsky.feed.getTimeline"
		now := time.Now()
		claims := servicetoken.Claims{Issuer: host.account.DID, Audience: instance.Node.DID, Method: method, IssuedAt: now.Unix(), ExpiresAt: now.Add(time.Minute).Unix()}
		token, err := servicetoken.Sign(claims, host.account.SigningKey)
		if err != nil {
			t.Fatal(err)
		}
		reader.Header = http.Header{"Authorization": {"Bearer " + token}}
		return reader.Query(t.Context(), method, nil, nil)
	}
	daemontest.WaitUntil(t, "the view accepts the first key", readTimeline)

	directory.RotateKey(host.account)
	violation := readTimeline()
	if !xrpc.HasErrorName(violation, "BadJwtSignature") {
		violation = nil
	}
	knownissue.ExpectFailure(t, violation)
}
