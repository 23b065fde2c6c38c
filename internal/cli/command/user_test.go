package command

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view/viewtest"
)

// userShell runs commands in this process, with a credentials file of its own.
type userShell struct {
	t               *testing.T
	configDirectory string
}

func (s userShell) runCommand(args ...string) (status int, stdout, stderr string) {
	s.t.Setenv("MUMBLE_CONFIG_DIR", s.configDirectory)
	var output, errorOutput strings.Builder
	root := newRootCommand()
	root.Reader, root.Writer, root.ErrWriter = strings.NewReader("correct horse battery\r\n"), &output, &errorOutput
	status = run(s.t.Context(), root, append([]string{"mumble"}, args...))
	return status, output.String(), errorOutput.String()
}

// expect checks a command's exit status, and that its output contains a text. It returns standard output.
func (s userShell) expect(expectedStatus int, expectedText string, args ...string) string {
	s.t.Helper()
	status, stdout, stderr := s.runCommand(args...)
	if status != expectedStatus || !strings.Contains(stdout+stderr, expectedText) || strings.ContainsAny(stdout+stderr, "\x1b\u009b") {
		s.t.Fatalf("mumble %q: status %d, stdout %q, stderr %q; expected status %d, the text %q and no control character", args, status, stdout, stderr, expectedStatus, expectedText)
	}
	return stdout
}

// waitForOutput repeats a command until its standard output contains expectedText.
func (s userShell) waitForOutput(expectedText string, args ...string) {
	s.t.Helper()
	daemontest.WaitUntil(s.t, fmt.Sprintf("mumble %q to print %q", args, expectedText), func() error {
		if _, stdout, stderr := s.runCommand(args...); !strings.Contains(stdout, expectedText) {
			return errors.New(stdout + stderr)
		}
		return nil
	})
}

func decodeOutput[T any](t *testing.T, output string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(output), &value); err != nil {
		t.Fatalf("output %q: %v", output, err)
	}
	return value
}

func startUserNetwork(t *testing.T) (first, second *hosttest.Host) {
	directory := identitytest.Start(t)
	first, second = hosttest.Start(t, directory.URL), hosttest.Start(t, directory.URL)
	reader := viewtest.Start(t, directory, first.URL, second.URL)
	t.Setenv("MUMBLE_DIRECTORY", directory.URL)
	t.Setenv("MUMBLE_VIEW", reader.URL+"/")
	return first, second
}

func TestUserPostsFollowsAndReads(t *testing.T) {
	first, second := startUserNetwork(t)
	shell := userShell{t, filepath.Join(t.TempDir(), "mumble")}
	shell.expect(exitFailure, "mumble account create", "post", "hello")
	bob := decodeOutput[useraccount.Description](t, shell.expect(0, "", "account", "create", "bob", "--host", second.URL, "--json"))
	shell.expect(0, first.FormatHandle("alice"), "account", "create", "@Alice", "--host", first.URL)
	if info, err := os.Stat(filepath.Join(shell.configDirectory, "accounts.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("credentials file: %v, %v, expected mode 0600", info, err)
	}
	shell.expect(exitUsage, "expected 1", "post", "two", "words")

	uri := strings.TrimSpace(shell.expect(0, "at://", "post", "--account", "bob", "red \x1b[31m\u009b2J\n@forged"))
	shell.expect(0, `red \u001b[31m\u009b2J`+"\n  | @forged", "timeline", "--account", "bob")
	shell.waitForOutput("Following", "follow", "@"+strings.ToUpper(bob.Handle))
	shell.expect(0, "Following @Bob", "follow", "@Bob")
	shell.expect(0, "@forged", "timeline", "--author", "bob")
	shell.expect(exitUsage, "mumble account list", "follow", "carol")
	shell.expect(exitUsage, "TEXT is empty", "post", " ")
	shell.expect(0, "matches "+bob.DID, "audit", "bob")
	shell.expect(exitUsage, "--host", "audit", bob.Handle)
	shell.expect(exitFailure, "right role", "account", "create", "carol", "--host", os.Getenv("MUMBLE_VIEW"))
	shell.expect(0, "at://", "post", "--reply-to", uri, "answer")
	feed := decodeOutput[client.Feed](t, shell.expect(0, "", "timeline", "--json"))
	if len(feed.Items) != 2 || feed.Items[0].Post.Record.Reply.Root.URI != uri || feed.Items[1].Post.Author.DID != bob.DID {
		t.Fatalf("timeline = %+v, expected the reply and the post %s", feed, uri)
	}
	shell.expect(0, "--cursor", "timeline", "--limit", "1")
	shell.expect(0, "Not following", "follow", "--undo", bob.DID)
	shell.expect(exitFailure, "is not a URI of the form", "delete", uri)
	shell.expect(0, "Deleted", "delete", feed.Items[0].Post.URI)
	shell.expect(0, "No posts", "timeline")

	firehose := []string{"firehose", "--relay", second.URL, "--cursor", "0", "--limit", "1", "--collection", "app.bsky.feed.post"}
	shell.expect(0, `2J\n@forged`, firehose...)
	if event := decodeOutput[map[string]any](t, shell.expect(0, `"text":"red`, append(firehose, "--json")...)); event["did"] != bob.DID {
		t.Fatalf("firehose event = %v, expected one of %s", event, bob.DID)
	}

	shell.expect(0, "Signed out", "account", "logout")
	shell.expect(exitFailure, "mumble account login", "timeline")
	shell.expect(exitFailure, "401", "account", "login", "alice", "--password", "incorrect")
	shell.expect(0, "Signed in", "account", "login", "alice")
	shell.expect(0, first.URL+"  (current)", "account", "list")
}

func TestUserMigratesAndRecovers(t *testing.T) {
	first, second := startUserNetwork(t)
	shell, files := userShell{t, t.TempDir()}, t.TempDir()
	shell.expect(0, "Created", "account", "create", "alice", "--host", first.URL)
	shell.expect(0, "at://", "post", "on the first host")
	shell.expect(0, "did:key:", "account", "rotate-key")
	shell.expect(0, "did:key:", "account", "rotate-key", "--rotation-key")
	shell.expect(exitFailure, "--to URL", "account", "migrate")
	shell.expect(0, "Removed the rotation key", "account", "migrate", "--to", second.URL)
	shell.expect(0, second.FormatHandle("alice"), "account", "migrate", "--to", second.URL)
	shell.expect(0, "at://", "post", "on the second host")
	shell.expect(0, "on the first host", "timeline")
	shell.expect(0, "2 records", "account", "export", filepath.Join(files, "alice.car"))
	backupDirectory, keyPath := filepath.Join(files, "backup"), filepath.Join(files, "key")
	shell.expect(0, "2 records", "account", "backup", backupDirectory)
	key := shell.expect(0, "z", "account", "export-key")
	if err := errors.Join(os.WriteFile(keyPath, []byte("\ufeff"+strings.ReplaceAll(key, "\n", "\r\n")), 0o600), second.Stop()); err != nil {
		t.Fatal(err)
	}
	shell.expect(exitFailure, "--from-backup", "account", "migrate", "--to", first.URL)

	otherMachine := userShell{t, t.TempDir()}
	recovery := []string{"account", "migrate", "--to", first.URL, "--from-backup", backupDirectory}
	otherMachine.expect(exitFailure, "--rotation-key-file", recovery...)
	otherMachine.expect(0, first.FormatHandle("alice"), append(recovery, "--rotation-key-file", keyPath)...)
	otherMachine.expect(0, first.FormatHandle("alice"), recovery...)
	otherMachine.expect(0, "at://", "post", "recovered")
	otherMachine.expect(0, "on the second host", "timeline")
}

func TestUnreachableHostIsReportedBeforeUnknownHandle(t *testing.T) {
	directory := identitytest.Start(t)
	running, stopped := hosttest.Start(t, directory.URL), hosttest.Start(t, directory.URL)
	if err := stopped.Stop(); err != nil {
		t.Fatal(err)
	}
	shell := userShell{t, t.TempDir()}
	for _, hostURLs := range []string{stopped.URL + "," + running.URL, running.URL + "," + stopped.URL} {
		shell.expect(exitFailure, stopped.URL, "trace", "alice.example.test", "--directory", directory.URL, "--host", hostURLs)
	}
}

func TestUserChangesPasswordAndDeletesTheFormerCopy(t *testing.T) {
	first, second := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "Created", "account", "create", "alice", "--host", first.URL)
	shell.expect(0, "Changed", "account", "change-password", "--new-password", "staple")
	shell.expect(exitFailure, "401", "account", "login", "alice")
	shell.expect(0, "--host "+first.URL, "account", "migrate", "--to", second.URL)
	shell.expect(exitFailure, "password", "account", "delete", "alice", "--host", first.URL)
	shell.expect(0, "Deleted", "account", "delete", "alice", "--host", first.URL, "--password", "staple")
	shell.expect(exitFailure, "401", "account", "login", "alice", "--host", first.URL, "--password", "staple")
	shell.expect(0, "at://", "post", "on the second host")
}

func TestCommandsWarnOfARemovedRotationKey(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell := userShell{t, t.TempDir()}
	shell.expect(0, "Created", "account", "create", "alice", "--host", host.URL, "--password", "staple")
	shell.expect(0, "did:key:", "account", "rotate-key", "--rotation-key")
	if _, _, stderr := shell.runCommand("post", "hello"); strings.Contains(stderr, "removed") {
		t.Fatalf("the owner's own rotation caused the warning %q", stderr)
	}
	session, err := client.Login(t.Context(), host.URL, host.FormatHandle("alice"), "staple", client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	input, signed := map[string]any{"token": "staple"}, map[string]any{}
	err = errors.Join(session.Query(t.Context(), "com.atproto.identity.getRecommendedDidCredentials", nil, &input),
		session.Procedure(t.Context(), "com.atproto.identity.signPlcOperation", input, &signed),
		session.Procedure(t.Context(), "com.atproto.identity.submitPlcOperation", signed, nil))
	if err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"post", "hello"}, {"account", "list"}, {"account", "export-key"}, {"account", "login", "alice", "--password", "staple"}} {
		daemontest.WaitUntil(t, fmt.Sprintf("mumble %q to warn", args), func() error { // The check has a short timeout.
			if _, _, stderr := shell.runCommand(args...); !strings.Contains(stderr, "undo it before") {
				return errors.New(stderr)
			}
			return nil
		})
	}
}

func TestUserManagesAppPasswords(t *testing.T) {
	host, _ := startUserNetwork(t)
	owner, bot := userShell{t, t.TempDir()}, userShell{t, t.TempDir()}
	owner.expect(0, "Created", "account", "create", "alice", "--host", host.URL)
	password := owner.expect(0, "-", "account", "apps", "add-password", "bot")
	bot.expect(0, "Signed in", "account", "login", host.FormatHandle("alice"), "--host", host.URL, "--password", password)
	bot.expect(0, "at://", "post", "hello")
	owner.expect(0, `"bot"  (app password)`, "account", "apps", "list")
	owner.expect(exitFailure, "has no session", "account", "apps", "revoke", "other")
	owner.expect(0, "Revoked", "account", "apps", "revoke", "bot")
	bot.expect(exitFailure, "sign in again", "post", "refused")
}

func TestOperatorActsOnAReport(t *testing.T) {
	host, _ := startUserNetwork(t)
	shell, reporter := userShell{t, t.TempDir()}, host.CreateAccount("bob")
	shell.expect(0, "Created", "account", "create", "alice", "--host", host.URL)
	uri := strings.TrimSpace(shell.expect(0, "at://", "post", "spam"))
	var report struct{ ID int64 }
	input := map[string]any{"reasonType": "spam", "reason": "\x1b[2J", "subject": map[string]string{"$type": "com.atproto.repo.strongRef", "uri": uri}}
	if err := reporter.Client.Procedure(t.Context(), "com.atproto.moderation.createReport", input, &report); err != nil {
		t.Fatal(err)
	}
	admin := []string{"admin", "--url", host.URL, "--admin-token-file", filepath.Join(host.Config.DataDir, daemon.AdminTokenFileName)}
	shell.expect(0, uri, append(admin, "reports")...)
	shell.expect(0, uri+": taken down = true", append(admin, "takedown", uri)...)
	shell.expect(0, "Resolved", append(admin, "resolve-report", fmt.Sprint(report.ID))...)
	shell.expect(0, "No open reports", append(admin, "reports")...)
	shell.waitForOutput("matches", "audit", "alice")
}

func TestLoginReplacesTheRevisionOfAWriteThatARecoveryHasLost(t *testing.T) {
	first, second := startUserNetwork(t)
	owner, otherDevice, backupDirectory := userShell{t, t.TempDir()}, userShell{t, t.TempDir()}, filepath.Join(t.TempDir(), "backup")
	did := decodeOutput[useraccount.Description](t, owner.expect(0, "", "account", "create", "alice", "--host", first.URL, "--json")).DID
	owner.expect(0, "at://", "post", "kept")
	owner.expect(0, "verified", "account", "backup", backupDirectory)
	otherDevice.expect(0, "Signed in", "account", "login", did)
	otherDevice.expect(0, "at://", "post", "lost")
	otherDevice.waitForOutput("lost", "timeline")
	if err := first.Stop(); err != nil {
		t.Fatal(err)
	}
	owner.expect(0, second.FormatHandle("alice"), "account", "migrate", "--to", second.URL, "--from-backup", backupDirectory)
	first.Restart()
	owner.expect(0, first.FormatHandle("alice"), "account", "migrate", "--to", first.URL)
	owner.waitForOutput("kept", "timeline")
	otherDevice.expect(0, "Signed in", "account", "login", did)
	otherDevice.expect(0, "kept", "timeline")
}
