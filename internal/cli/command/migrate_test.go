package command

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const shellPassword = "correct horse battery"

// Progress lines, each printed just before the request that it names.
const (
	beforeImport      = "Uploading the repository"
	beforePublication = "Publishing the move"
)

// movingUser is alice, who starts on hosts[0], with one device.
type movingUser struct {
	userShell
	did       string
	directory plc.Client
	hosts     [3]*hosttest.Host
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startMovingUser(t *testing.T) *movingUser {
	directory, network := identitytest.Start(t), netclient.NewUnguarded()
	t.Cleanup(network.Close)
	t.Setenv("MUMBLE_DIRECTORY", directory.URL)
	u := &movingUser{userShell: userShell{t, t.TempDir()}, directory: plc.Client{HTTP: network.HTTP(), BaseURL: directory.URL}}
	for index := range u.hosts {
		u.hosts[index] = hosttest.Start(t, directory.URL)
	}
	u.did = decodeOutput[useraccount.Description](t, u.expect(0, "", "account", "create", "alice", "--host", u.hosts[0].URL, "--json")).DID
	u.expect(0, "at://", "post", "first")
	return u
}

// copyDevice returns a device with a copy of the credentials file and a session of its own.
func (u *movingUser) copyDevice() userShell {
	device := userShell{u.t, filepath.Join(u.t.TempDir(), "mumble")}
	requireNoError(u.t, os.CopyFS(device.configDirectory, os.DirFS(u.configDirectory)))
	device.expect(0, "Signed in", "account", "login", u.did)
	return device
}

func (u *movingUser) signInOnNewDevice() userShell {
	device := userShell{u.t, u.t.TempDir()}
	device.expect(0, "Signed in", "account", "login", u.did)
	return device
}

func (u *movingUser) openApp(hostIndex int) *client.Client {
	app, err := client.Login(u.t.Context(), u.hosts[hostIndex].URL, u.did, shellPassword, client.Options{HTTPClient: u.directory.HTTP})
	requireNoError(u.t, err)
	return app
}

func (u *movingUser) fetchIdentity() plc.Data {
	head, err := u.directory.FetchHead(u.t.Context(), ids.DID(u.did))
	requireNoError(u.t, err)
	return head.Data
}

// setRotationKeys has the first host sign and publish the change.
func (u *movingUser) setRotationKeys(keys ...string) {
	app, signed := u.openApp(0), map[string]any{}
	requireNoError(u.t, app.Procedure(u.t.Context(), "com.atproto.identity.signPlcOperation", map[string]any{"token": shellPassword, "rotationKeys": keys}, &signed))
	requireNoError(u.t, app.Procedure(u.t.Context(), "com.atproto.identity.submitPlcOperation", signed, nil))
}

func (u *movingUser) takeBackup() string {
	directory := u.t.TempDir()
	u.expect(0, "verified", "account", "backup", directory)
	return directory
}

// expectPosts checks that the directory names a host, and that it has exactly the posts with expectedTexts.
func (u *movingUser) expectPosts(hostIndex int, expectedTexts ...string) {
	u.t.Helper()
	if hostURL := u.fetchIdentity().Host(); hostURL != u.hosts[hostIndex].URL {
		u.t.Fatalf("the directory names %s, expected %s", hostURL, u.hosts[hostIndex].URL)
	}
	var output struct {
		Records []struct{ Value client.PostRecord }
	}
	requireNoError(u.t, u.openApp(hostIndex).Query(u.t.Context(), "com.atproto.repo.listRecords", url.Values{"repo": {u.did}, "collection": {"app.bsky.feed.post"}}, &output))
	var texts []string
	for _, record := range slices.Backward(output.Records) {
		texts = append(texts, record.Value.Text)
	}
	if !slices.Equal(texts, expectedTexts) {
		u.t.Fatalf("the host has the posts %q, expected %q", texts, expectedTexts)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// interruptMigration cancels `account migrate` when it prints progressText.
func (s userShell) interruptMigration(progressText string, args ...string) {
	s.t.Helper()
	s.t.Setenv("MUMBLE_CONFIG_DIR", s.configDirectory)
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	var output strings.Builder
	root := newRootCommand()
	root.Reader, root.Writer, root.ErrWriter = strings.NewReader(shellPassword+"\n"), io.Discard, writerFunc(func(line []byte) (int, error) {
		if strings.Contains(string(line), progressText) {
			cancel()
		}
		return output.Write(line)
	})
	if status := run(ctx, root, append([]string{"mumble", "account", "migrate"}, args...)); status != exitFailure || ctx.Err() == nil {
		s.t.Fatalf("migrate %q: status %d and output %q, expected an interruption at %q", args, status, &output, progressText)
	}
}

func TestResumedMigrationDoesNotOverwriteALaterHost(t *testing.T) {
	u := startMovingUser(t)
	otherDevice := u.copyDevice()
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL)
	otherDevice.expect(0, "is now", "account", "migrate", "--to", u.hosts[2].URL)
	otherDevice.expect(0, "at://", "post", "later")
	u.expect(exitFailure, "has moved since", "account", "migrate")
	u.expect(0, "stays on "+u.hosts[2].URL, "account", "migrate", "--abort")
	u.expectPosts(2, "first", "later")
}

func TestResumedRecoveryKeepsItsBackup(t *testing.T) {
	u := startMovingUser(t)
	backupDirectory := u.takeBackup()
	u.expect(0, "at://", "post", "of the distrusted host")
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL, "--from-backup", backupDirectory)
	u.expect(0, "any later write on the old host is lost", "account", "migrate")
	u.expectPosts(1, "first")
}

func TestResumedMigrationOfFormat3CopiesNothingFromARevokedHost(t *testing.T) {
	u := startMovingUser(t)
	backupDirectory := u.takeBackup()
	u.expect(0, "at://", "post", "of the distrusted host")
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL, "--from-backup", backupDirectory)
	path := filepath.Join(u.configDirectory, "accounts.json")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, []byte(strings.NewReplacer(`"migrationOptions"`, `"absent"`, `"sourceHost"`, `"absent"`).Replace(string(content))), 0o600))
	u.expect(exitFailure, "add its --from-backup", "account", "migrate")
	u.expect(0, "is now", "account", "migrate", "--from-backup", backupDirectory)
	u.expectPosts(1, "first")
}

func TestResumedMigrationKeepsTheKeptRotationKey(t *testing.T) {
	u := startMovingUser(t)
	keys, keptKey := u.fetchIdentity().RotationKeys, signing.GenerateK256().Public().DIDKey()
	u.setRotationKeys(keys[0], keptKey, keys[1])
	u.interruptMigration(beforePublication, "--to", u.hosts[1].URL, "--keep-rotation-key", keptKey)
	u.expect(0, "is now", "account", "migrate")
	if keys := u.fetchIdentity().RotationKeys; !slices.Contains(keys, keptKey) {
		t.Errorf("rotation keys = %v, expected %s among them", keys, keptKey)
	}
}

func TestMigrationCreatesALostAccountAgain(t *testing.T) {
	for name, progressText := range map[string]string{"copy": beforeImport, "switch": beforePublication, "signed by the host": beforePublication} {
		t.Run(name, func(t *testing.T) {
			u := startMovingUser(t)
			device, expectedTexts := u.userShell, []string{"first"}
			if name == "signed by the host" {
				device = u.signInOnNewDevice()
			}
			device.interruptMigration(progressText, "--to", u.hosts[1].URL)
			if progressText == beforeImport {
				device.expect(0, "at://", "post", "later")
				expectedTexts = append(expectedTexts, "later")
			}
			requireNoError(t, u.hosts[1].NewAdminClient().Procedure(t.Context(), "com.atproto.admin.deleteAccount", map[string]any{"did": u.did}, nil))
			device.expect(0, "is now", "account", "migrate")
			u.expectPosts(1, expectedTexts...)
		})
	}
}

func TestRecoveryNullifiesAnOutrankingKey(t *testing.T) {
	u := startMovingUser(t)
	thief, backupDirectory := u.signInOnNewDevice(), u.takeBackup()
	thief.expect(0, "did:key:", "account", "rotate-key", "--rotation-key")
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", backupDirectory)
	thief.expect(exitFailure, "no current rotation key", "account", "migrate", "--to", u.hosts[2].URL, "--from-backup", backupDirectory)
	u.expectPosts(1, "first")
}

func TestRecoveryToTheCurrentHostFailsWhileTheKeyIsRemoved(t *testing.T) {
	u := startMovingUser(t)
	recovery := []string{"account", "migrate", "--to", u.hosts[0].URL, "--from-backup", u.takeBackup()}
	u.expect(0, "the backup was not imported", recovery...)
	u.setRotationKeys(u.fetchIdentity().RotationKeys[1])
	u.expect(exitFailure, "needs another host", recovery...)
}

func TestReplacedRotationKeyIsReportedAndNeverReinstated(t *testing.T) {
	u := startMovingUser(t)
	replacedKey, backupDirectory := u.fetchIdentity().RotationKeys[0], u.takeBackup()
	u.copyDevice().expect(0, "did:key:", "account", "rotate-key", "--rotation-key")
	u.expect(exitFailure, "no current rotation key", "account", "export-key")
	u.expect(exitFailure, "cannot undo it", "account", "migrate", "--to", u.hosts[0].URL, "--from-backup", backupDirectory)
	u.expect(0, "can undo this move", "account", "migrate", "--to", u.hosts[1].URL)
	if keys := u.fetchIdentity().RotationKeys; slices.Contains(keys, replacedKey) {
		t.Errorf("rotation keys = %v, expected them without %s", keys, replacedKey)
	}
}

// The key that can do so could also be a thief's. See journal/bugs/replaced-key-cannot-undo.md.
func TestReplacedRotationKeyCannotUndoItsReplacement(t *testing.T) {
	u := startMovingUser(t)
	backupDirectory := u.takeBackup()
	u.copyDevice().expect(0, "did:key:", "account", "rotate-key", "--rotation-key")
	u.expect(exitFailure, "A key that was replaced", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", backupDirectory)
}

func TestAbortFailsAfterARecoveryHasChangedTheDirectory(t *testing.T) {
	u := startMovingUser(t)
	var hasRefused atomic.Bool
	u.hosts[1].Node.Router.AddGuard(func(r *http.Request) error { // An earlier release accepts no token of a rotation key.
		if strings.HasSuffix(r.URL.Path, ".createAccount") && !hasRefused.Swap(true) {
			return xrpc.NewError(http.StatusUnauthorized, "BadJwtSignature", "the token is not signed by the signing key")
		}
		return nil
	})
	u.expect(exitFailure, "--handle", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", u.takeBackup(), "--handle", "admin") // Only createAccount refuses a reserved name.
	u.expect(exitFailure, "can only be completed", "account", "migrate", "--abort")
	u.expect(0, "is now", "account", "migrate", "--handle", "alice")
	u.expectPosts(1, "first")
}

func TestAbortUsesTheRotationKeyFile(t *testing.T) {
	u := startMovingUser(t)
	keyPath := filepath.Join(t.TempDir(), "key")
	requireNoError(t, os.WriteFile(keyPath, []byte(u.expect(0, "z", "account", "export-key")), 0o600))
	u.interruptMigration(beforePublication, "--to", u.hosts[1].URL)
	device := u.signInOnNewDevice()
	device.expect(0, "stays on", "account", "migrate", "--abort", "--rotation-key-file", keyPath)
	device.expect(0, "at://", "post", "later")
}

func TestDeactivatedAccountStaysSoAfterAnAbortOrAMove(t *testing.T) {
	u := startMovingUser(t)
	expectInactive := func(host *hosttest.Host) {
		t.Helper()
		if status, err := host.API.GetRepoStatus(t.Context(), ids.DID(u.did)); err != nil || status.Active {
			t.Fatalf("status = %+v, error %v, expected a deactivated account", status, err)
		}
	}
	requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	u.interruptMigration(beforePublication, "--to", u.hosts[1].URL)
	u.expect(0, "stays on", "account", "migrate", "--abort")
	expectInactive(u.hosts[0])
	u.expect(0, "stays deactivated", "account", "migrate", "--to", u.hosts[1].URL)
	expectInactive(u.hosts[1])
	u.takeBackup()
	requireNoError(t, u.openApp(1).Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
	u.expect(0, "at://", "post", "later")
	u.expectPosts(1, "first", "later")
}

func TestReturnToAFormerHostTakesTheNewHandle(t *testing.T) {
	u := startMovingUser(t)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--handle", "alicia")
	u.expect(0, u.hosts[0].FormatHandle("alicia"), "account", "migrate", "--to", u.hosts[0].URL)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--handle", "alison")
	if handle, expected := u.fetchIdentity().Handle(), u.hosts[1].FormatHandle("alison"); handle != expected {
		t.Errorf("handle = %s, expected %s", handle, expected)
	}
}

func (u *movingUser) putInterest(hostIndex int, tag string) {
	input := map[string]any{"preferences": []any{map[string]any{"$type": "app.bsky.actor.defs#interestsPref", "tags": []string{tag}}}}
	requireNoError(u.t, u.openApp(hostIndex).Procedure(u.t.Context(), "app.bsky.actor.putPreferences", input, nil))
}

func (u *movingUser) expectInterest(hostIndex int, tag string) {
	u.t.Helper()
	var preferences json.RawMessage
	requireNoError(u.t, u.openApp(hostIndex).Query(u.t.Context(), "app.bsky.actor.getPreferences", nil, &preferences))
	if !strings.Contains(string(preferences), tag) {
		u.t.Errorf("preferences = %s, expected the tag %q", preferences, tag)
	}
}

func TestRecoveryDoesNotOverwriteANewerCopyOnAFormerHost(t *testing.T) {
	for name, hasLaterPost := range map[string]bool{"repository": true, "preferences": false} {
		t.Run(name, func(t *testing.T) {
			u := startMovingUser(t)
			u.putInterest(0, "earlier")
			backupDirectory, expectedTexts := u.takeBackup(), []string{"first"}
			if u.putInterest(0, "later"); hasLaterPost {
				u.expect(0, "at://", "post", "later")
				expectedTexts = append(expectedTexts, "later")
			}
			u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
			if hasLaterPost {
				u.expect(exitFailure, "newer copy", "account", "migrate", "--to", u.hosts[0].URL, "--from-backup", backupDirectory)
				backupDirectory = filepath.Join(u.configDirectory, "migrations", url.QueryEscape(u.did)+".backup-retained")
			}
			u.expect(0, "is now", "account", "migrate", "--to", u.hosts[0].URL, "--from-backup", backupDirectory)
			u.expectPosts(0, expectedTexts...)
			u.expectInterest(0, "later")
		})
	}
}

func TestRecoveryPrefersTheDownloadOfAnInterruptedMove(t *testing.T) {
	u := startMovingUser(t)
	u.putInterest(0, "earlier")
	backupDirectory := u.takeBackup()
	u.putInterest(0, "later")
	u.expect(0, "at://", "post", "later")
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL)
	requireNoError(t, u.hosts[0].Stop())
	u.expect(0, "is now", "account", "migrate", "--from-backup", backupDirectory)
	u.expectPosts(1, "first", "later")
	u.expectInterest(1, "later")
}

func TestRecoveryTakesThePreferencesOfALaterBackupOfTheSameRevision(t *testing.T) {
	for name, isAborted := range map[string]bool{"download": false, "copy of an aborted move": true} {
		t.Run(name, func(t *testing.T) {
			u := startMovingUser(t)
			u.putInterest(0, "earlier")
			if isAborted {
				u.interruptMigration(beforePublication, "--to", u.hosts[1].URL)
				u.expect(0, "stays on", "account", "migrate", "--abort")
			} else {
				u.interruptMigration("Creating the account", "--to", u.hosts[1].URL)
			}
			u.putInterest(0, "later")
			u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", u.takeBackup())
			u.expectInterest(1, "later")
		})
	}
}

func TestMoveThatAnotherDeviceHasCompletedCanBeDiscarded(t *testing.T) {
	u := startMovingUser(t)
	otherDevice := u.copyDevice()
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL)
	otherDevice.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	u.expect(exitFailure, "--abort", "account", "migrate")
	u.expect(0, "stays on "+u.hosts[1].URL, "account", "migrate", "--abort")
	u.expect(0, "Signed in", "account", "login", u.did)
	u.expect(0, "at://", "post", "second")
}

func TestResumedMoveLeavesAnAccountThatHasBeenInUse(t *testing.T) {
	u := startMovingUser(t)
	u.putInterest(0, "earlier")
	u.interruptMigration("Activating the account", "--to", u.hosts[1].URL)
	app := u.openApp(1)
	requireNoError(t, app.Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
	u.putInterest(1, "later")
	requireNoError(t, app.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	u.expect(0, "is now", "account", "migrate")
	u.expectInterest(1, "later")
	if status, err := u.hosts[1].API.GetRepoStatus(t.Context(), ids.DID(u.did)); err != nil || status.Active {
		t.Errorf("status = %+v, error %v, expected a deactivated account", status, err)
	}
}

func TestRecoveryThatCompletesAMoveKeepsTheAccountDeactivated(t *testing.T) {
	u := startMovingUser(t)
	backupDirectory := u.takeBackup()
	requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	u.signInOnNewDevice().expect(0, "stays on", "account", "migrate", "--abort")
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL)
	u.expect(0, "stays deactivated", "account", "migrate", "--from-backup", backupDirectory)
}

func TestRecoveryToAnotherHostKeepsTheAccountDeactivated(t *testing.T) {
	u := startMovingUser(t)
	backupDirectory := u.takeBackup()
	requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	u.interruptMigration("Creating the account", "--to", u.hosts[1].URL)
	u.expect(0, "stays deactivated", "account", "migrate", "--to", u.hosts[2].URL, "--from-backup", backupDirectory)
}

func TestRecoveryKeepsTheStatusOfItsBackup(t *testing.T) {
	for _, isReactivated := range []bool{false, true} {
		t.Run(fmt.Sprintf("isReactivated=%t", isReactivated), func(t *testing.T) {
			u := startMovingUser(t)
			app := u.openApp(0)
			requireNoError(t, app.Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
			backupDirectory := u.takeBackup()
			if isReactivated {
				requireNoError(t, app.Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
				u.expect(0, "", "account", "backup", backupDirectory)
			}
			u.expect(0, "", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", backupDirectory)
			var status struct{ Activated bool }
			requireNoError(t, u.openApp(1).Query(t.Context(), "com.atproto.server.checkAccountStatus", nil, &status))
			if status.Activated != isReactivated {
				t.Errorf("activated = %t, expected %t", status.Activated, isReactivated)
			}
		})
	}
}
