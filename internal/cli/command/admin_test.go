package command

import (
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestAdminCommandsManageAccounts(t *testing.T) {
	host := hosttest.Start(t, identitytest.Start(t).URL, func(h *hosttest.Host) { h.HostConfig.OpenSignup = false })
	shell, handle := userShell{t, t.TempDir()}, host.FormatHandle("alice")
	shell.expect(2, "--admin-token-file FILE", "admin", "invite", "--url", host.URL)
	t.Setenv("MUMBLE_URL", host.URL+"/")
	t.Setenv("MUMBLE_ADMIN_TOKEN_FILE", filepath.Join(host.Config.DataDir, daemon.AdminTokenFileName))
	expectError := func(err error, name string) {
		t.Helper()
		if (err == nil) != (name == "") || err != nil && !xrpc.HasErrorName(err, name) {
			t.Fatalf("error = %v, expected %q", err, name)
		}
	}
	openSession := func(method string, input map[string]string) error {
		_, err := host.OpenSession(t.Context(), "com.atproto.server."+method, "", input)
		return err
	}

	code := strings.TrimSpace(shell.expect(0, "", "admin", "invite", "--uses", "2"))
	expectError(openSession("createAccount", map[string]string{"handle": handle, "inviteCode": code}), "")
	shell.expect(0, code, "admin", "revoke-invite", code)
	expectError(openSession("createAccount", map[string]string{"handle": host.FormatHandle("bob"), "inviteCode": code}), "InvalidInviteCode")

	credentials := decodeOutput[map[string]string](t, shell.expect(0, "", "admin", "reset-password", "--json", "@"+handle))
	credentials["identifier"] = handle
	shell.expect(0, "taken down = true", "admin", "takedown", handle)
	expectError(openSession("createSession", credentials), "AccountTakedown")
	shell.expect(0, "taken down = false", "admin", "reinstate", handle)
	expectError(openSession("createSession", credentials), "")
	shell.expect(0, "Deleted", "admin", "delete-account", handle)
	shell.expect(1, "RepoNotFound", "admin", "takedown", handle)
	page, err := host.API.ListChangedRepos(t.Context(), "", 0, ids.AllSlots)
	expectError(err, "")
	_, lastSeq, _ := strings.Cut(page.Cursor, "-")
	shell.expect(0, "The stream is at seq "+lastSeq+".", "admin", "subscribers")
}

func TestTraceReportsRelayBanAndQuota(t *testing.T) {
	directory := identitytest.Start(t)
	host := hosttest.Start(t, directory.URL)
	relayNode := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: directory.URL, HostURLs: []string{host.URL}, CacheBytes: 32 << 20})
	}, func(config *daemon.Config) { config.AllowPrivateNetwork = true })
	t.Setenv("MUMBLE_DIRECTORY", directory.URL)
	t.Setenv("MUMBLE_HOST", host.URL)
	t.Setenv("MUMBLE_RELAY", relayNode.URL)
	t.Setenv("MUMBLE_URL", relayNode.URL)
	t.Setenv("MUMBLE_ADMIN_TOKEN_FILE", filepath.Join(relayNode.Config.DataDir, daemon.AdminTokenFileName))
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "Created", "account", "create", "alice")
	shell.waitForOutput(`"accountCount": 1`, "admin", "hosts", "--json")

	shell.expect(0, `"accountLimit": 1`, "admin", "limit-host", "--json", host.URL+"/", "1")
	shell.expect(0, "Created", "account", "create", "bob")
	shell.waitForOutput("exceeds its quota", "trace", "bob")

	shell.expect(0, `"bytesPerSecond": 1048576`, "admin", "throttle-host", "--json", host.URL, "1MiB")
	shell.expect(0, "spam.test", "admin", "ban-domain", "*.spam.test")
	shell.expect(exitFailure, "is a pattern", "admin", "ban-host", "*.club.test")
	shell.expect(exitFailure, "nothing has changed", "admin", "unban-host", "big.club.test")
	shell.expect(0, "did not know this host", "admin", "ban-host", "big.club.test")
	shell.expect(exitFailure, "https://big.club.test", "admin", "ban-host", "club.test")
	shell.expect(0, "nothing has changed", "admin", "unban-host", host.URL)
	shell.expect(0, "banned", "admin", "ban-host", host.URL)
	shell.expect(0, "at://", "post", "--account", "alice", "during the ban")
	shell.expect(exitFailure, "it has banned the host", "trace", "alice")
}
