package command

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/purge"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestPurgeIsOneCommandAndCanBeReversed(t *testing.T) {
	host := hosttest.Start(t, identitytest.Start(t).URL)
	shell, rootTokenPath := userShell{t, t.TempDir()}, filepath.Join(host.Config.DataDir, daemon.AdminTokenFileName)
	writeFile := func(content string) string {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	t.Setenv("MUMBLE_URL", host.URL)
	t.Setenv("MUMBLE_ADMIN_TOKEN_FILE", writeFile(shell.expect(0, "", "admin", "token", "create", "mod", "--role", "moderator", "--admin-token-file", rootTokenPath)))
	alice := host.CreateAccount("alice")
	report := func(subject hostapi.Subject) {
		input := map[string]any{"reasonType": "com.atproto.moderation.defs#reasonSpam", "reason": "\x1b[2J", "subject": subject}
		if err := alice.Client.Procedure(t.Context(), "com.atproto.moderation.createReport", input, nil); err != nil {
			t.Fatal(err)
		}
	}
	var spammers []*hosttest.Account
	for index := range 4 {
		spammers = append(spammers, host.CreateAccount(fmt.Sprint("promo", index)))
		report(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(spammers[index].DID)})
	}
	report(hostapi.Subject{Type: hostapi.RecordSubjectType, URI: "at://" + string(spammers[1].DID) + "/app.bsky.feed.post/3333333333333"})
	report(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(alice.DID)})
	report(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(alice.DID)})
	expectCounts := func(expected string) {
		t.Helper()
		if actual := fmt.Sprint(decodeOutput[[]purge.Group](t, shell.expect(0, "", "admin", "accounts", "--count-by", "status", "--json"))); actual != expected {
			t.Fatalf("the statuses are %s, expected %s", actual, expected)
		}
	}
	shell.expect(0, string(alice.DID)+"  2 reports by 1 accounts", "admin", "reports")
	shell.expect(0, "5         127.0.0.0/24", "admin", "accounts", "--count-by", "network")
	shell.expect(0, "taken down = true", "admin", "takedown", spammers[0].Handle)

	takedown := []string{"admin", "takedown", "--handle-pattern", "promo*", "--created-after", "24h", "--reason", "spam wave"}
	shell.expect(0, "3 accounts would be taken down, and 1 needed no change. 4 reports would be closed.", append(takedown, "--dry-run")...)
	expectCounts("[{active 4} {takendown 1}]")
	_, reversal, _ := strings.Cut(shell.expect(0, "3 accounts were taken down, and 1 needed no change. 4 reports were closed.", takedown...), "To reverse it: mumble ")
	expectCounts("[{takendown 4} {active 1}]")
	shell.expect(0, "0 accounts were taken down, and 4 needed no change.", takedown...)
	shell.expect(0, "3333333333333", "admin", "reports", "--closed", "--subject", spammers[1].Handle)
	shell.expect(0, "Closed 2 reports", "admin", "resolve-report", alice.Handle)
	shell.expect(0, "No open reports", "admin", "reports")
	shell.expect(0, "3 accounts were reinstated", strings.Fields(reversal)...)
	expectCounts("[{active 4} {takendown 1}]")
	if log := strings.Join(strings.Fields(shell.expect(0, "", "admin", "audit-log", "--since", "24h", "--operator", "mod")), " "); !strings.Contains(log,
		"mod takedown (3 entries) - "+strings.Fields(reversal)[3]+" spam wave") || strings.Contains(log, "create-token") {
		t.Errorf("the audit log is %q, expected one line for the purge, and only changes by mod", log)
	}

	for _, args := range [][]string{{}, {"--dry-run"}, {alice.Handle, "--status", "active"}, {"--created-after", "yesterday"}, {"--created-after", ""}, {"--from-file", ""}} {
		shell.expect(exitUsage, "", append([]string{"admin", "takedown"}, args...)...)
	}
	shell.expect(exitFailure, "is empty", "admin", "takedown", "--created-after", "24h", "--invite", "")
	listing := shell.expect(0, "", "admin", "accounts", "--handle-pattern", "promo[01].*")
	deletion := []string{"admin", "delete-account", "--from-file", writeFile("\ufeff" + strings.ReplaceAll(listing, "\n", "\r\n") + "\r\n@unknown.test\r\n")}
	shell.expect(exitUsage, "--yes", deletion...)
	shell.expect(exitFailure, "requires the role admin", append(deletion, "--yes")...)
	expectCounts("[{active 4} {takendown 1}]")
	shell.expect(exitFailure, "2 accounts were deleted", append(deletion, "--yes", "--admin-token-file", rootTokenPath)...)
	expectCounts("[{active 3}]")
	shell.expect(0, "Revoked", "admin", "token", "revoke", "mod", "--admin-token-file", rootTokenPath)
	shell.expect(exitFailure, "has been revoked", "admin", "accounts")
}

// An unset shell variable gives an empty value. If it were ignored, the other flags would select more accounts.
func TestPurgeRefusesEveryEmptyValue(t *testing.T) {
	host := hosttest.Start(t, identitytest.Start(t).URL)
	t.Setenv("MUMBLE_URL", host.URL)
	t.Setenv("MUMBLE_ADMIN_TOKEN_FILE", filepath.Join(host.Config.DataDir, daemon.AdminTokenFileName))
	shell := userShell{t, t.TempDir()}
	host.CreateAccount("alice")
	for _, command := range [][]string{{"takedown"}, {"reinstate"}, {"delete-account", "--yes"}} {
		for _, empty := range [][]string{{"--from-file", ""}, {"--from-file="}, {"--ref", ""}, {"--ref", " "}, {"--created-before", ""}, {""}} {
			shell.expect(exitUsage, "", slices.Concat([]string{"admin"}, command, []string{"--status", "active"}, empty)...)
			shell.expect(exitUsage, "", slices.Concat([]string{"admin"}, command, empty, []string{"--status", "active"})...)
		}
		for _, flag := range selectionFlags {
			if !flag.isTime {
				shell.expect(exitFailure, "is empty", slices.Concat([]string{"admin"}, command, []string{"--status", "active", "--" + flag.name, ""})...)
			}
		}
	}
	shell.expect(0, "1         active", "admin", "accounts", "--count-by", "status")
}

func TestRateLimitFlagRefusesBadSettings(t *testing.T) {
	shell := userShell{t, t.TempDir()}
	host := []string{"host", "--data-dir", t.TempDir(), "--directory", "localhost:1", "--rate-limit"}
	shell.expect(exitUsage, "the limits are authorizations-per-address, ", append(host, "signups=1/1h")...)
	shell.expect(exitUsage, "as in signups-per-address=30/1h", append(host, "signups-per-address=5")...)
	shell.expect(exitUsage, "--no-rate-limits", append(host, "signups-per-address=5/1h", "--no-rate-limits")...)
	shell.expect(exitUsage, "operations-per-address", "directory", "--data-dir", t.TempDir(), "--rate-limit", "signups-per-address=5/1h")
}
