package command

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// useHost points `mumble admin` at host, and gives that an account for each name.
func useHost(t *testing.T, host *hosttest.Host, names ...string) (shell userShell, accounts []*hosttest.Account) {
	t.Setenv("MUMBLE_URL", host.URL)
	t.Setenv("MUMBLE_ADMIN_TOKEN_FILE", filepath.Join(host.Config.DataDir, daemon.AdminTokenFileName))
	for _, name := range names {
		accounts = append(accounts, host.CreateAccount(name))
	}
	return userShell{t, t.TempDir()}, accounts
}

func TestPurgeRefusesEveryEmptyVariable(t *testing.T) {
	shell, _ := useHost(t, hosttest.Start(t, identitytest.Start(t).URL), "alice")
	for _, flag := range newPurgeCommands()[2].Flags {
		t.Run(flag.Names()[0], func(t *testing.T) {
			t.Setenv(formatVariable(flag.Names()[0]), "")
			userShell{t, t.TempDir()}.expect(exitUsage, "is empty", "admin", "delete-account", "--created-after", "2h", "--yes")
		})
	}
	shell.expect(0, "1         active", "admin", "accounts", "--count-by", "status")
}

func TestRepeatedFlagIsAUnionOrAnError(t *testing.T) {
	shell, accounts := useHost(t, hosttest.Start(t, identitytest.Start(t).URL), "alice", "bob")
	arguments := []string{"admin", "takedown"}
	for _, account := range accounts {
		path := filepath.Join(t.TempDir(), "a,b")
		if err := os.WriteFile(path, []byte(account.DID), 0o600); err != nil {
			t.Fatal(err)
		}
		arguments = append(arguments, "--from-file", path)
	}
	shell.expect(0, "2 accounts were taken down", arguments...)
	shell.expect(0, "2         takendown", "admin", "accounts", "--count-by", "status", "--status", "active,takendown")
	shell.expect(exitUsage, "created-after", "admin", "accounts", "--created-after", "1h", "--created-after", "0s")
	shell.expect(exitUsage, "duplicate", "restore", "--data-dir", t.TempDir(), "--data-dir", t.TempDir())
}

func TestPrintedReversalNamesOnlyItsPurge(t *testing.T) {
	shell, _ := useHost(t, hosttest.Start(t, identitytest.Start(t).URL), "earlier", "later")
	shell.expect(0, "1 accounts", "admin", "takedown", "--handle-pattern", "earlier*", "--ref", "spam")
	for _, ref := range []string{"spam,round2", "spam round2", "spam;it's $HOME*"} {
		_, reversal, _ := strings.Cut(shell.expect(0, "1 accounts", "admin", "takedown", "--handle-pattern", "later*", "--ref", ref), "To reverse it: mumble ")
		words, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\n' `+strings.SplitN(reversal, "\n", 2)[0]).Output()
		if err != nil {
			t.Fatal(err)
		}
		shell.expect(0, "1 accounts were reinstated", strings.Split(strings.TrimSpace(string(words)), "\n")...)
		shell.expect(0, "earlier", "admin", "accounts", "--status", "takendown")
	}
}

func TestPurgeSendsItsSelectionWithEachBatch(t *testing.T) {
	var beforeBatch func()
	host, publicURL := hosttest.StartBehindProxy(t, identitytest.Start(t).URL, func(r *http.Request) int {
		if strings.HasSuffix(r.URL.Path, "deleteAccounts") {
			beforeBatch()
		}
		return 0
	})
	shell, accounts := useHost(t, host, "appellant", "spammer")
	shell.expect(0, "2 accounts", "admin", "takedown", "--status", "active")
	beforeBatch = func() { shell.expect(0, "", "admin", "reinstate", accounts[0].Handle) }
	shell.expect(0, "1 accounts were skipped", "admin", "--url", publicURL, "delete-account", "--status", "takendown", "--yes")
	shell.expect(0, "1         active", "admin", "accounts", "--count-by", "status")
}

func TestAuditLogEndsWithTheLastChangeOfASubject(t *testing.T) {
	shell, accounts := useHost(t, hosttest.Start(t, identitytest.Start(t).URL), "alice")
	post, err := accounts[0].Post(t.Context(), "spam")
	requireNoError(t, err)
	uri := strings.Replace(post.URI, string(accounts[0].DID), accounts[0].Handle, 1)
	for _, command := range [][]string{{"takedown", "--ref", "case"}, {"reinstate"}, {"takedown", "--ref", "case"}} {
		shell.expect(0, "", append(append([]string{"admin"}, command...), uri)...)
	}
	if lines := strings.Split(strings.TrimSpace(shell.expect(0, "", "admin", "audit-log", "--subject", uri)), "\n"); len(lines) != 4 || !strings.Contains(lines[3], "takedown") {
		t.Errorf("the audit log is %q, expected a header and three changes, the last a takedown", lines)
	}
	shell.expect(0, "[]", "admin", "audit-log", "--json", "--since", "9999-01-01")
}

func TestPurgeRefusesAFlagAsTheValueOfAnother(t *testing.T) {
	shell, _ := useHost(t, hosttest.Start(t, identitytest.Start(t).URL), "alice")
	for _, flag := range []string{"--reason", "--ref", "--handle-pattern"} {
		shell.expect(exitUsage, flag+" has no value", "admin", "delete-account", "--handle-pattern", "alice*", "--yes", flag, "--dry-run")
	}
	shell.expect(exitUsage, "--takedown-ref has no value", "admin", "delete-account", "--yes", "--takedown-ref", "wave", "--takedown-ref", "--dry-run")
	shell.expect(0, "1         active", "admin", "accounts", "--count-by", "status")
}

func TestListOfAlternativesIsAppliedOrRefused(t *testing.T) {
	host := hosttest.Start(t, identitytest.Start(t).URL)
	shell, accounts := useHost(t, host, "alice", "bob")
	for _, account := range accounts {
		input := map[string]string{"account": string(account.DID), "email": "user@" + account.Handle}
		requireNoError(t, host.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.updateAccountEmail", input, nil))
	}
	shell.expect(0, "2 accounts were taken down", "admin", "takedown", "--email-pattern", "*@alice.*,*@bob.*", "--ref", "first")
	shell.expect(1, "repeat the flag", "admin", "reinstate", "--takedown-ref", "first,second")
	shell.expect(1, "repeat the flag", "admin", "accounts", "--takedown-ref", "first,second")
	shell.expect(1, "repeat the flag", "admin", "reinstate", "--handle-pattern", "alice*|bob*")
}

func TestMissingValueCancelsNoSpellingOfDryRun(t *testing.T) {
	shell, _ := useHost(t, hosttest.Start(t, identitytest.Start(t).URL), "alice")
	shell.expect(0, "1 accounts were taken down", "admin", "takedown", "--handle-pattern", "alice*", "--ref", "first", "--reason", "-1 trust")
	for _, flag := range []string{"-dry-run", "-dry-run=true", "-h"} {
		shell.expect(exitUsage, "--reason has no value", "admin", "delete-account", "--yes", "--takedown-ref", "first", "--reason", flag)
	}
	shell.expect(0, "0 accounts were reinstated", "admin", "reinstate", "--takedown-ref", "--dry-run")
	shell.expect(0, "1         takendown", "admin", "accounts", "--count-by", "status")
}
