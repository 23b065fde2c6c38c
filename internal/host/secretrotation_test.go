package host_test

import (
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestGroupSecretIsRotatedByRollingRestarts(t *testing.T) {
	t.Parallel()
	const oldSecret, newSecret = "the old secret of the group", "the new secret of the group"
	f, secrets := &fixture{TB: t, directory: identitytest.Start(t)}, [2]string{oldSecret}
	group := replicationtest.New(t, "host", 3, func(node *daemon.Node, config replication.Config) (*host.Host, error) {
		config.Secret, config.AcceptedSecret = secrets[0], secrets[1]
		return host.Open(node, host.Config{DirectoryURL: f.directory.URL, OpenSignup: true, CacheBytes: 16 << 20, Replication: config})
	})
	for _, member := range group.Members {
		member.Config.GroupSecret = oldSecret
	}
	group.Start()
	f.host = hosttest.Wrap(t, group.Members[0])
	oldAdmin := f.host.NewAdminClient()
	for _, secrets = range [][2]string{{oldSecret, newSecret}, {newSecret, oldSecret}, {newSecret}} {
		for _, member := range group.Members {
			f.check(member.Stop())
			member.Config.GroupSecret, member.Config.AcceptedGroupSecret = secrets[0], secrets[1]
			member.Start()
			member.WaitUntilReady() // It needs a leader, and no member can lead alone.
		}
		daemontest.WaitUntil(t, "the old token is valid exactly while its secret is", func() error {
			err := oldAdmin.Query(t.Context(), administration.MethodListTokens, nil, nil)
			if secrets[1] != "" {
				return err
			}
			if !xrpc.HasErrorName(err, "AuthenticationRequired") {
				t.Errorf("with the old token, error = %v, expected AuthenticationRequired", err)
			}
			return nil
		})
	}
}
