package oauth_test

import (
	"net/http"
	"testing"

	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestProofIsValidOnceOnAllMembersAndAcrossRestarts(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		directory := identitytest.Start(t)
		group := replicationtest.Start(t, "host", memberCount, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
			return host.Open(node, host.Config{DirectoryURL: directory.URL, OpenSignup: true, DisableRateLimits: true, CacheBytes: 16 << 20, Replication: config})
		})
		var members []*hosttest.Host
		for _, instance := range group.Members {
			members = append(members, hosttest.Wrap(t, instance))
		}
		c := newTestClientAt(t, members[0], genericScope)
		token := c.obtainTokens().AccessToken
		var usedHeaders []http.Header
		replayEverywhere := func() {
			for _, c.host = range members {
				for _, header := range usedHeaders {
					// An election, which a busy machine can cause at any time, ends the nonce.
					if replay := c.sendRequest(http.MethodGet, getSession, header, ""); replay.Error != "use_dpop_nonce" {
						c.expectError(replay, "invalid_dpop_proof")
					}
				}
				c.expectError(c.sendWithProof(http.MethodGet, getSession, token, ""), "")
			}
		}
		for _, c.host = range members {
			usedHeaders = append(usedHeaders, c.expectError(c.sendWithProof(http.MethodGet, getSession, token, ""), "").requestHeader)
			c.expectError(c.sendRequest(http.MethodGet, "/oauth/_record-proof", nil, ""), "Forbidden")
		}
		replayEverywhere()
		for _, member := range members {
			member.Restart()
		}
		replayEverywhere()
	}
}
